package io.crosscut.restore;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.TaskScope;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.restore.RecordFrameReader.FrameGroup;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rest of one range. Other threads read and decode batches ahead, within a fixed
 * window, and the calling thread commits them in order.
 */
final class RangeApplier implements Closeable {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  /** Enough deltas with one blob each to keep every thread of the {@link BlobCopier} busy. */
  private static final int MAX_PENDING_BATCHES = 64;

  /** More threads only contend on the profile counters of code that is not yet optimized. */
  private static final int DECODER_COUNT = 8;

  /** A thread of this process decodes only while it has acquired one of these. */
  private static final BlockingQueue<byte[]> CONTENT_BUFFERS =
      Stream.generate(() -> new byte[2 * Frames.TARGET_BYTES])
          .limit(DECODER_COUNT)
          .collect(Collectors.toCollection(LinkedBlockingQueue::new));

  private record PendingBatch(DecodedBatch batch, Future<Long> decoding) {}

  private final DeltaReader reader;
  private final SourceWriter writer;
  private final @Nullable DigestLog digestLog;
  private final @Nullable RecordFilter filter;
  private final Consumer<SourceProgress> progressListener;
  private final BlobCopier blobCopier;
  private final TaskScope decoders = new TaskScope(Executors.newVirtualThreadPerTaskExecutor());
  private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private DecodedBatch openBatch;
  private long pendingBytes;
  private long skipCount;
  private SourceProgress progress;

  RangeApplier(
      DeltaReader reader,
      SourceWriter writer,
      @Nullable DigestLog digestLog,
      @Nullable RecordFilter filter,
      SourceProgress progress,
      Consumer<SourceProgress> progressListener) {
    this.reader = reader;
    this.writer = writer;
    this.digestLog = digestLog;
    this.filter = filter;
    this.progress = progress;
    this.progressListener = progressListener;
    blobCopier = new BlobCopier(reader, writer, progress.sequence());
    openBatch = new DecodedBatch(writer.createBatch(), digestLog, filter);
    skipCount = progress.recordCount();
  }

  /** Applies the deltas or parts up to {@code lastNumber}, and returns the progress after them. */
  SourceProgress applyDeltasThrough(long lastNumber) throws IOException {
    try (RecordFrameReader frames =
        new RecordFrameReader(reader, progress.sequence(), progress.nextNumber(), lastNumber)) {
      for (FrameGroup group = readGroup(frames); group != null; group = readGroup(frames)) {
        for (Frame frame : group.frames()) {
          openBatch.addFrame(group.manifest(), frame);
          submitBatchIfFull();
        }
        if (group.endsDelta()) {
          openBatch.endDelta(group.manifest());
          submitBatchIfFull();
        }
      }
    }
    commitAllBatches();
    return progress;
  }

  /** Commits what precedes an unavailable frame, so that a retry starts there. */
  private @Nullable FrameGroup readGroup(RecordFrameReader frames) throws IOException {
    try {
      return frames.readGroup();
    } catch (DataUnavailableException e) {
      commitAllBatches();
      throw e;
    }
  }

  private void submitBatchIfFull() throws IOException {
    if (openBatch.isFull()) {
      submitBatch();
      while (pendingBytes >= MAX_PENDING_BYTES || pendingBatches.size() >= MAX_PENDING_BATCHES) {
        commitOldestBatch();
      }
    }
  }

  private void submitBatch() throws IOException {
    DecodedBatch batch = openBatch;
    long batchSkipCount = skipCount;
    Future<Long> decoding = decoders.submitTask(() -> decodeBatch(batch, batchSkipCount));
    pendingBatches.addLast(new PendingBatch(batch, decoding));
    pendingBytes += batch.getContentBytes();
    openBatch = new DecodedBatch(writer.createBatch(), digestLog, filter);
    if (skipCount > 0) {
      skipCount = Futures.awaitResult(decoding);
    }
  }

  private long decodeBatch(DecodedBatch batch, long batchSkipCount)
      throws IOException, InterruptedException {
    byte[] contentBuffer = CONTENT_BUFFERS.take();
    try {
      return batch.decodeFrames(batchSkipCount, blobCopier, contentBuffer);
    } finally {
      CONTENT_BUFFERS.add(contentBuffer);
    }
  }

  private void commitAllBatches() throws IOException {
    if (!openBatch.isEmpty()) {
      submitBatch();
    }
    while (!pendingBatches.isEmpty()) {
      commitOldestBatch();
    }
  }

  private void commitOldestBatch() throws IOException {
    PendingBatch oldest = pendingBatches.getFirst();
    var _ = Futures.awaitResult(oldest.decoding());
    progress = oldest.batch().commitAfter(progress);
    pendingBytes -= oldest.batch().getContentBytes();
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
    openBatch.close();
    for (PendingBatch pending : pendingBatches) {
      pending.batch().close();
    }
  }
}
