package io.crosscut.restore;

import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.TaskScope;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Copies blobs from the standbys to one source's storage, several at a time. */
final class BlobCopier implements AutoCloseable {
  /** A thread waits for each write and sync, so it takes this many to keep the disk busy. */
  private static final int THREAD_COUNT = 24;

  private static final int MAX_PENDING_READS = 4;

  /** A standby's reply fits this many incompressible chunks. */
  private static final int CHUNKS_PER_REQUEST = 4;

  private final DeltaReader reader;
  private final SourceWriter writer;
  private final SequenceId sequence;
  private final TaskScope copies = new TaskScope(Executors.newFixedThreadPool(THREAD_COUNT));

  BlobCopier(DeltaReader reader, SourceWriter writer, SequenceId sequence) {
    this.sequence = sequence;
    this.reader = reader;
    this.writer = writer;
  }

  /**
   * Starts copying a blob of delta {@code number}. The result is its size, and is available when
   * the blob is verified and durable.
   */
  Future<Long> startCopy(long number, BlobReference blob) {
    BlobExtent extent = new BlobExtent(blob.id(), blob.size());
    FrameRange chunks =
        new FrameRange(sequence, number, extent.getFrameSet(), 0, extent.getChunkCount());
    return copies.submitTask(() -> copyBlob(blob, chunks));
  }

  private long copyBlob(BlobReference blob, FrameRange chunks) throws IOException {
    MessageDigest sha256 = Hashes.createSha256();
    long offset = 0;
    try (Prefetcher<List<Frame>> reads =
            Prefetcher.fromRequests(
                MAX_PENDING_READS,
                chunks.splitIntoRequests(CHUNKS_PER_REQUEST),
                request -> request.readFrames(reader));
        SourceWriter.BlobWriter file = writer.createBlob(blob.id())) {
      for (List<Frame> frames = reads.takeResult(); frames != null; frames = reads.takeResult()) {
        for (Frame frame : frames) {
          byte[] chunk = Frames.decode(frame);
          sha256.update(chunk);
          file.writeChunk(offset, ByteBuffer.wrap(chunk));
          offset += chunk.length;
        }
      }
      if (!Arrays.equals(sha256.digest(), blob.sha256())) {
        throw new CorruptDataException(
            "blob "
                + blob.id()
                + " in "
                + chunks.sequence().describeDelta(chunks.number())
                + " does not match the SHA-256 in its record");
      }
      file.syncBlob();
    }
    return offset;
  }

  /** Cancels the unfinished copies. */
  @Override
  public void close() {
    copies.close();
  }
}
