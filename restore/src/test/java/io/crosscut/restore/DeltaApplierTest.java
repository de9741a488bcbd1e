package io.crosscut.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.RecordBatch;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.frame.StreamChains;
import io.crosscut.core.restore.SourceWriter;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.Marker;
import io.crosscut.core.source.MarkerEntry;
import io.crosscut.core.source.MutationVisitor;
import io.crosscut.core.source.MutationWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DeltaApplierTest {
  private static final SourceTopology SOURCE =
      new SourceTopology("objects-0", "objects", List.of("objects/0"));
  private static final byte[] CONTENT = "receipt".getBytes(UTF_8);
  private static final BlobReference BLOB =
      new BlobReference(new UUID(1, 2), CONTENT.length, Hashes.createSha256().digest(CONTENT));

  private final List<String> writes = new ArrayList<>();
  private final DeltaApplier applier =
      new DeltaApplier(
          SOURCE,
          new SourceWriter() {
            @Override
            public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) {
              writes.add("record");
            }

            @Override
            public void writeBlob(UUID blobId, long offset, ByteBuffer content) {
              writes.add("blob");
            }

            @Override
            public void scanStream(int streamIndex, MutationVisitor visitor) {
              throw new UnsupportedOperationException();
            }
          });
  private final StreamChains chains = new StreamChains(new long[1]);

  @Test
  void writesBlobThenRecordAndAcceptsMatchingChain() throws IOException {
    applyBlob(CONTENT);
    applyRecord();
    applier.finishDelta(createManifest());
    assertThat(writes).containsExactly("blob", "record");
  }

  @Test
  void rejectsRecordWhoseBlobHasOtherContent() throws IOException {
    applyBlob("reciept".getBytes(UTF_8));
    assertThatThrownBy(this::applyRecord).hasMessageContaining("SHA-256");
  }

  @Test
  void rejectsDeltaThatLacksARecord() {
    chains.addRecord(0, CONTENT, 0, CONTENT.length);
    assertThatThrownBy(() -> applier.finishDelta(createManifest()))
        .hasMessageContaining("hash chains");
  }

  private void applyBlob(byte[] content) throws IOException {
    applier.applyFrame(
        Frames.encode(
            new SequenceId(SOURCE.name(), 1, 1, 0),
            FrameSetId.forBlob(BLOB.id()),
            0,
            content,
            content.length));
  }

  private void applyRecord() throws IOException {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).putBlob(UTF_8.encode("key"), BLOB);
    chains.addRecord(0, record.getArray(), 0, record.getSize());
    ByteWriter batch = new ByteWriter();
    RecordBatch.appendRecord(batch, 0, record.getArray(), 0, record.getSize());
    applier.applyFrame(
        Frames.encode(
            new SequenceId(SOURCE.name(), 1, 1, 0),
            FrameSetId.forRecords(1, 1),
            0,
            batch.getArray(),
            batch.getSize()));
  }

  private DeltaManifest createManifest() {
    Marker marker = new Marker(1, new long[] {10}, new long[1]);
    return new DeltaManifest(
        new MarkerEntry(1, marker, null, 0),
        1,
        1,
        1,
        List.of(),
        0,
        chains.addMarker(marker),
        DeltaManifest.Context.NONE,
        null);
  }
}
