package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Groups writes: one batch is on a disk thread at a time, and the next one collects meanwhile.
 * Frames wait for a larger batch until their epoch has every manifest, because no cut can be stored
 * before.
 */
public final class BatchQueue<T> {
  /** A callback that runs once the total count of stored frames reaches {@code frameCount}. */
  private record Waiter(long frameCount, Runnable callback) {}

  private record QueuedFrame(Frame frame, long queuedAtNanos) {}

  /** Bounds how long a watermark or an acknowledgement waits behind a backlog. */
  static final int MAX_BATCH_BYTES = 8 << 20;

  /** The store keeps the manifests of a batch decoded, at several times this uncompressed size. */
  private static final int MAX_BATCH_MANIFEST_BYTES = 8 << 20;

  private static final long CONGESTION_BYTES = 32 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 256;
  private static final long BATCH_BYTES = 1 << 20;
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(8);

  /**
   * Above this limit, {@link #offerFrame} drops frames, so that a slow disk delays no sender. They
   * are repaired later.
   */
  private final long maxQueuedBytes;

  private final Clock clock;
  private final EventLoop loop;
  private final Worker diskThread;
  private final Function<List<Frame>, Worker.Task<T>> taskFactory;
  private final Consumer<T> resultListener;
  private final LongToIntFunction manifestCounter;
  private final Deque<QueuedFrame> queuedFrames = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private @Nullable QueuedFrame firstFrameOfBatch;
  private long takenFrameCount;
  private long queuedBytes;
  private boolean writing;
  private boolean batchDue;
  private boolean timerRunning;
  private long newestManifestEpoch;
  private int missingManifestCount;

  /**
   * Calls {@code taskFactory} and {@code resultListener} on the event loop, around each batch.
   *
   * @param manifestCounter returns the number of manifests that complete an epoch
   */
  public BatchQueue(
      Platform platform,
      String threadName,
      long maxQueuedBytes,
      LongToIntFunction manifestCounter,
      Function<List<Frame>, Worker.Task<T>> taskFactory,
      Consumer<T> resultListener) {
    clock = platform.clock();
    loop = platform.loop();
    diskThread = loop.createWorker(threadName);
    this.maxQueuedBytes = maxQueuedBytes;
    this.manifestCounter = manifestCounter;
    this.taskFactory = taskFactory;
    this.resultListener = resultListener;
  }

  /**
   * Returns true before the queue reaches {@code maxQueuedBytes}, to leave space for the frames
   * that are in flight when the agents pause.
   */
  boolean isCongested() {
    return queuedBytes >= CONGESTION_BYTES;
  }

  /**
   * Returns whether a full batch of records waits behind the one that is being written. Blobs do
   * not count, because an upload fills the queue although no cut waits for it.
   */
  boolean hasBacklog() {
    return queuedBytes >= MAX_BATCH_BYTES
        && queuedFrames.stream()
                .map(QueuedFrame::frame)
                .filter(frame -> frame.set().kind() == FrameSetId.Kind.RECORDS)
                .mapToLong(BatchQueue::getQueueBytes)
                .sum()
            >= MAX_BATCH_BYTES;
  }

  /** Returns the age of the oldest queued frame that is not durable yet, or 0. */
  long getWriteDelayNanos() {
    QueuedFrame oldest = firstFrameOfBatch != null ? firstFrameOfBatch : queuedFrames.peekFirst();
    return oldest == null ? 0 : clock.getMonotonicNanos() - oldest.queuedAtNanos();
  }

  /** Stores {@code frame} unless the queue is full. */
  public void offerFrame(Frame frame) {
    if (queuedBytes < maxQueuedBytes) {
      queueFrame(frame);
      if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
        countManifest(frame.set().getEpoch());
      }
      if (queuedBytes >= BATCH_BYTES
          || (frame.set().kind() != FrameSetId.Kind.BLOB
              && frame.set().getEpoch()
                  <= newestManifestEpoch - (missingManifestCount > 0 ? 1 : 0))) {
        requestBatch();
      } else if (!timerRunning) {
        timerRunning = true;
        loop.schedule(MAX_DELAY_NANOS, this::writeDelayedFrames);
      }
    }
  }

  private void countManifest(long epoch) {
    if (epoch > newestManifestEpoch) {
      newestManifestEpoch = epoch;
      missingManifestCount = manifestCounter.applyAsInt(epoch);
    }
    if (epoch == newestManifestEpoch) {
      missingManifestCount--;
    }
  }

  private void writeDelayedFrames() {
    timerRunning = false;
    if (!queuedFrames.isEmpty()) {
      requestBatch();
    }
  }

  /** Stores {@code frames}, and runs {@code callback} after a batch that starts from now on. */
  void storeFrames(List<Frame> frames, Runnable callback) {
    frames.forEach(this::queueFrame);
    waiters.addLast(new Waiter(takenFrameCount + queuedFrames.size(), callback));
    requestBatch();
  }

  /** Runs {@code task} between two batches, and {@code callback} after the second. */
  <R> void modifyStore(Worker.Task<R> task, Consumer<R> callback) {
    diskThread.submit(task, result -> storeFrames(List.of(), () -> callback.accept(result)));
  }

  /** Runs {@code task} between two batches. */
  <R> void runBetweenBatches(Worker.Task<R> task, Consumer<R> callback) {
    diskThread.submit(task, callback);
  }

  void requestBatch() {
    batchDue = writing;
    if (writing) {
      return;
    }
    writing = true;
    firstFrameOfBatch = queuedFrames.peekFirst();
    Worker.Task<T> task = taskFactory.apply(takeFrames());
    List<Runnable> callbacks = new ArrayList<>();
    while (!waiters.isEmpty() && waiters.getFirst().frameCount() <= takenFrameCount) {
      callbacks.add(waiters.removeFirst().callback());
    }
    batchDue = !queuedFrames.isEmpty();
    diskThread.submit(
        task,
        result -> {
          firstFrameOfBatch = null;
          resultListener.accept(result);
          callbacks.forEach(Runnable::run);
          writing = false;
          if (batchDue) {
            requestBatch();
          }
        });
  }

  private void queueFrame(Frame frame) {
    queuedFrames.add(new QueuedFrame(frame, clock.getMonotonicNanos()));
    queuedBytes += getQueueBytes(frame);
  }

  private List<Frame> takeFrames() {
    List<Frame> frames = new ArrayList<>();
    long remainingBytes = queuedBytes - MAX_BATCH_BYTES;
    long manifestBytes = 0;
    while (!queuedFrames.isEmpty()
        && queuedBytes > remainingBytes
        && manifestBytes < MAX_BATCH_MANIFEST_BYTES) {
      Frame frame = queuedFrames.removeFirst().frame();
      frames.add(frame);
      queuedBytes -= getQueueBytes(frame);
      manifestBytes += frame.set().kind() == FrameSetId.Kind.MANIFEST ? frame.contentBytes() : 0;
    }
    takenFrameCount += frames.size();
    return frames;
  }

  private static long getQueueBytes(Frame frame) {
    return (long) frame.payload().length + FRAME_OVERHEAD_BYTES;
  }
}
