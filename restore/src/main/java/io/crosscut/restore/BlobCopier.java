package io.crosscut.restore;

import io.crosscut.catalog.DeltaReader;
import io.crosscut.catalog.Futures;
import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.frame.BlobExtent;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.restore.SourceWriter;
import io.crosscut.core.source.BlobReference;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Copies blobs from the standbys to one source's storage, several at a time. */
final class BlobCopier implements AutoCloseable {
  /** SHA-256 limits one blob to the speed of one core. */
  private static final int THREAD_COUNT = 8;

  private static final int MAX_PENDING_READS = 8;

  private final DeltaReader reader;
  private final SourceWriter writer;
  private final TaskScope copies = new TaskScope(Executors.newFixedThreadPool(THREAD_COUNT));

  BlobCopier(DeltaReader reader, SourceWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  /**
   * Starts copying a blob of delta {@code number}. The result is its size, and is available when
   * the blob is verified and durable.
   */
  Future<Long> startCopy(SequenceId sequence, long number, BlobReference blob) {
    BlobExtent extent = new BlobExtent(blob.id(), blob.size());
    FrameRange chunks =
        new FrameRange(sequence, number, extent.getFrameSet(), 0, extent.getChunkCount());
    return copies.submitTask(() -> copyBlob(blob, chunks));
  }

  private long copyBlob(BlobReference blob, FrameRange chunks) throws IOException {
    MessageDigest sha256 = Hashes.createSha256();
    long offset = 0;
    try (TaskScope reads = new TaskScope(Executors.newVirtualThreadPerTaskExecutor());
        SourceWriter.BlobWriter file = writer.createBlob(blob.id())) {
      Iterator<FrameRange> requests = chunks.splitIntoRequests().iterator();
      Deque<Future<List<byte[]>>> pendingReads = new ArrayDeque<>();
      do {
        while (requests.hasNext() && pendingReads.size() < MAX_PENDING_READS) {
          FrameRange request = requests.next();
          pendingReads.addLast(reads.submitTask(() -> request.readContents(reader)));
        }
        for (byte[] chunk : Futures.awaitResult(pendingReads.removeFirst())) {
          sha256.update(chunk);
          file.writeChunk(offset, ByteBuffer.wrap(chunk));
          offset += chunk.length;
        }
      } while (!pendingReads.isEmpty());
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
