package io.crosscut.systemtests.simulation;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.restore.ProgressCounters;
import io.crosscut.restore.SourceRestorer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production restore of one source, which verifies hash chains and blobs, and passes the
 * committed records to a sink on the calling thread.
 */
final class RecordRestorer implements RestoreTarget, SourceWriter {
  private record SingleDelta(DeltaManifest manifest, List<Frame> frames) implements DeltaReader {
    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) {
      return List.of(new Delta(manifest, 0));
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      return List.of(
          frames.stream()
              .filter(
                  frame -> frame.set().equals(query.set()) && frame.index() == query.firstIndex())
              .findFirst()
              .orElseThrow(() -> new AssertionError("P1: no frame answers " + query)));
    }
  }

  private final RecordSink sink;
  private byte @Nullable [] storedProgress;

  RecordRestorer(RecordSink sink) {
    this.sink = sink;
  }

  /** Applies the last delta or part of {@code range}. The earlier ones must have been applied. */
  void applyLastDelta(
      SourceTopology source, DeltaRange range, DeltaManifest manifest, List<Frame> frames)
      throws IOException {
    var _ =
        new SourceRestorer(new SingleDelta(manifest, frames), this, new ProgressCounters())
            .applyPlan(new SourcePlan(source, List.of(range)));
  }

  @Override
  public byte @Nullable [] readProgress() {
    return storedProgress;
  }

  @Override
  public Batch createBatch() {
    ByteWriter records = new ByteWriter();
    return new Batch() {
      @Override
      public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) {
        RecordBatch.appendRecord(records, streamIndex, bytes, offset, length);
      }

      @Override
      public void commitRecords(byte[] progress) throws IOException {
        RecordBatch.readRecords(Arrays.copyOf(records.getArray(), records.getSize()), sink);
        storedProgress = progress;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public BlobWriter createBlob(UUID blobId) {
    return new BlobWriter() {
      @Override
      public void writeChunk(long offset, ByteBuffer chunk) {}

      @Override
      public void syncBlob() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public void syncRecords() {}

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SourceWriter openSource(SourceTopology source) {
    return this;
  }

  @Override
  public List<SourceWriter> listOpenWriters() {
    return List.of(this);
  }

  @Override
  public List<String> listSourceNames() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void completeRestore(ClusterView config) {}

  @Override
  public void close() {}

  @Override
  public void deleteSource(String sourceName) {
    throw new AssertionError("a range of " + sourceName + " does not continue the previous one");
  }
}
