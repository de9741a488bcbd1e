package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;

/** The logical state that records produce, as a restore would build it. Values are hashed. */
final class StateCopy implements RecordSink, MutationVisitor {
  /** Sorted like the records of a snapshot. A value is a blob's id, or else a number. */
  final TreeMap<String, Object> values = new TreeMap<>();

  final List<UUID> referencedBlobIds = new ArrayList<>();
  private int streamIndex;

  /** Reads all of {@code snapshot}, and asserts that its records are single, sorted mutations. */
  static StateCopy readSnapshot(SourceSnapshot snapshot) throws IOException {
    StateCopy copy = new StateCopy();
    RecordSink sink =
        (streamIndex, bytes, offset, length) -> {
          StateCopy record = new StateCopy();
          record.acceptRecord(streamIndex, bytes, offset, length);
          assertThat(record.values).hasSize(1);
          assertThat(copy.values.ceilingKey(record.values.firstKey())).isNull();
          copy.acceptRecord(streamIndex, bytes, offset, length);
        };
    for (boolean isAtEnd = false; !isAtEnd; ) {
      isAtEnd = snapshot.readRecords(10_000, sink);
    }
    return copy;
  }

  /** Applies the records between two markers. */
  StateCopy applyDelta(StandinSource source, Marker start, Marker end) throws IOException {
    SourceCursor cursor = source.openCursor(start);
    for (boolean isAtMarker = false; !isAtMarker; ) {
      isAtMarker = cursor.readToMarker(end, 1 << 20, this);
    }
    return this;
  }

  /** Returns a marker after all committed records. */
  static Marker placeMarker(StandinSource source, Marker previous) throws IOException {
    return source.placeMarker(source.getHighestEpoch() + 1, previous);
  }

  void assertBlobsReadable(StandinSource source) throws IOException {
    for (UUID blobId : referencedBlobIds) {
      assertThat(source.readBlob(blobId, 0, ByteBuffer.allocate(1))).as("blob %s", blobId).isTrue();
    }
  }

  @Override
  public void acceptRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    values.put(formatKey(key), value.hashCode());
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    values.put(formatKey(key), blob.id());
    referencedBlobIds.add(blob.id());
  }

  @Override
  public void delete(ByteBuffer key) {
    values.remove(formatKey(key));
  }

  /** Fails if a snapshot and the delta after it overlap. */
  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    assertThat(values.put(formatOffset(offset), key.hashCode() ^ value.hashCode())).isNull();
  }

  @Override
  public void trim(long startOffset) {
    values.put(streamIndex + "/1", startOffset);
    values.subMap(formatOffset(0), formatOffset(startOffset)).clear();
  }

  private String formatKey(ByteBuffer key) {
    return streamIndex + "/0/" + UTF_8.decode(key);
  }

  private String formatOffset(long offset) {
    return streamIndex + "/2/" + (1_000_000_000 + offset);
  }
}
