package io.crosscut.kafka.cut;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Maps a cut to the backup's records. An entry of a partition's stream is one record batch as the
 * broker stores it, at the batch's last offset, so that a trim keeps a batch that is partly live.
 * Stream 0 also has the {@link CutState} under the empty key. All other keys are the parts of
 * {@link CompactedPrefixes}.
 */
public final class CutRecords {
  private static final ByteBuffer EMPTY_KEY = ByteBuffer.allocate(0);

  private final ByteWriter record = new ByteWriter();
  private final MutationWriter mutations = new MutationWriter(record);

  public void writeBatch(RecordSink sink, int streamIndex, long lastOffset, ByteBuffer batch)
      throws IOException {
    record.clear();
    mutations.append(lastOffset, EMPTY_KEY, batch);
    sendRecord(sink, streamIndex);
  }

  public void writeTrim(RecordSink sink, int streamIndex, long startOffset) throws IOException {
    record.clear();
    mutations.trim(startOffset);
    sendRecord(sink, streamIndex);
  }

  /** Adds and deletes the parts in which the states of two consecutive markers differ. */
  public void writeParts(RecordSink sink, CompactedPrefixes start, CompactedPrefixes end)
      throws IOException {
    for (Map.Entry<Integer, CompactedPrefixes.Prefix> entry : start.prefixesByStream().entrySet()) {
      deleteDroppedParts(sink, entry.getKey(), entry.getValue(), end);
    }
    CompactedPrefixes.Next previous = start.next();
    if (previous != null) {
      deleteDroppedParts(sink, previous.streamIndex(), previous.prefix(), end);
    }
    CompactedPrefixes.Next next = end.next();
    if (next != null && !next.equals(previous)) {
      record.clear();
      mutations.putBlob(next.prefix().encodeKey(next.prefix().partCount() - 1), next.getLastPart());
      sendRecord(sink, next.streamIndex());
    }
  }

  private void deleteDroppedParts(
      RecordSink sink, int streamIndex, CompactedPrefixes.Prefix prefix, CompactedPrefixes end)
      throws IOException {
    for (int index = end.countParts(streamIndex, prefix.id());
        index < prefix.partCount();
        index++) {
      record.clear();
      mutations.delete(prefix.encodeKey(index));
      sendRecord(sink, streamIndex);
    }
  }

  /** Stores the marker's own bytes, because another release can encode its state differently. */
  public void writeState(RecordSink sink, Marker marker) throws IOException {
    record.clear();
    mutations.put(EMPTY_KEY, ByteBuffer.wrap(marker.positions().getFirst().bytes()));
    sendRecord(sink, 0);
  }

  private void sendRecord(RecordSink sink, int streamIndex) throws IOException {
    sink.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
  }
}
