package io.crosscut.restore;

import io.crosscut.catalog.DeltaReader;
import io.crosscut.catalog.Futures;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.restore.SourceWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rest of one range. Other threads read and decode batches ahead, within a fixed
 * window, and the calling thread commits them in order.
 */
final class RangeApplier implements Closeable {
  /** At most about 32 MiB of records, and enough small deltas to copy several blobs at once. */
  private static final int MAX_PENDING_FRAMES = 128;

  /** More threads only contend on the profile counters of code that is not yet optimized. */
  private static final Semaphore DECODER_PERMITS = new Semaphore(6, true);

  private record PendingBatch(
      DecodedBatch batch,
      int frameCount,
      Future<Long> decoding,
      @Nullable DeltaManifest endedDelta) {}

  private final DeltaReader reader;
  private final SourceWriter writer;
  private final Consumer<SourceProgress> progressListener;
  private final BlobCopier blobCopier;
  private final TaskScope decoders = new TaskScope(Executors.newVirtualThreadPerTaskExecutor());
  private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private int pendingFrameCount;
  private SourceProgress progress;

  RangeApplier(
      DeltaReader reader,
      SourceWriter writer,
      SourceProgress progress,
      Consumer<SourceProgress> progressListener) {
    this.reader = reader;
    this.writer = writer;
    this.progress = progress;
    this.progressListener = progressListener;
    blobCopier = new BlobCopier(reader, writer);
  }

  /** Applies the deltas or parts up to {@code lastNumber}, and returns the progress after them. */
  SourceProgress applyDeltasThrough(long lastNumber) throws IOException {
    long skipCount = progress.recordCount();
    for (long number = progress.nextNumber(); number <= lastNumber; ) {
      for (Delta delta : reader.readDeltas(progress.sequence(), number, lastNumber)) {
        startDelta(progress.sequence(), number++, delta.manifest(), skipCount);
        skipCount = 0;
      }
    }
    while (!pendingBatches.isEmpty()) {
      commitOldestBatch();
    }
    return progress;
  }

  private void startDelta(SequenceId sequence, long number, DeltaManifest manifest, long skipCount)
      throws IOException {
    FrameRange frames =
        new FrameRange(sequence, number, manifest.getRecordSet(), 0, manifest.recordFrameCount());
    long remainingSkipCount = skipCount;
    for (FrameRange request : frames.splitIntoRequests()) {
      DecodedBatch batch =
          new DecodedBatch(
              writer.createBatch(),
              manifest.chains().length,
              remainingSkipCount,
              blob -> blobCopier.startCopy(sequence, number, blob));
      Future<Long> decoding =
          decoders.submitTask(() -> decodeFrames(batch, request.readContents(reader)));
      int frameCount = Math.max(1, request.endIndex() - request.firstIndex());
      pendingFrameCount += frameCount;
      pendingBatches.addLast(
          new PendingBatch(
              batch,
              frameCount,
              decoding,
              request.endIndex() == frames.endIndex() ? manifest : null));
      if (remainingSkipCount > 0) {
        remainingSkipCount = Futures.awaitResult(decoding);
      }
      while (pendingFrameCount >= MAX_PENDING_FRAMES) {
        commitOldestBatch();
      }
    }
  }

  private static long decodeFrames(DecodedBatch batch, List<byte[]> contents)
      throws IOException, InterruptedException {
    DECODER_PERMITS.acquire();
    try {
      return batch.addFrames(contents);
    } finally {
      DECODER_PERMITS.release();
    }
  }

  private void commitOldestBatch() throws IOException {
    PendingBatch oldest = pendingBatches.getFirst();
    var _ = Futures.awaitResult(oldest.decoding());
    progress = oldest.batch().commitAfter(progress, oldest.endedDelta());
    pendingFrameCount -= oldest.frameCount();
    pendingBatches.removeFirst().batch().close();
    progressListener.accept(progress);
    // Waiting for a finished task does not detect an interruption.
    if (Thread.currentThread().isInterrupted()) {
      throw Futures.convertInterruption();
    }
  }

  /** Discards the uncommitted batches. No thread uses the writer afterwards. */
  @Override
  public void close() throws IOException {
    decoders.close();
    blobCopier.close();
    for (PendingBatch pending : pendingBatches) {
      pending.batch().close();
    }
  }
}
