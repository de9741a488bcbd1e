package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Groups writes: one batch is on a disk thread at a time, and the next one collects meanwhile.
 * Frames of the open epoch wait for a larger batch, because no cut needs them yet.
 */
public final class BatchQueue<T> {
  /** A callback that runs once the total count of stored frames reaches {@code frameCount}. */
  private record Waiter(long frameCount, Runnable callback) {}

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

  private final EventLoop loop;
  private final Worker diskThread;
  private final Function<List<Frame>, Worker.Task<T>> taskFactory;
  private final Consumer<T> resultListener;
  private final Deque<Frame> queuedFrames = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long takenFrameCount;
  private long queuedBytes;
  private boolean writing;
  private boolean batchDue;
  private boolean timerRunning;
  private long newestManifestEpoch;

  /** Calls {@code taskFactory} and {@code resultListener} on the event loop, around each batch. */
  public BatchQueue(
      EventLoop loop,
      String threadName,
      long maxQueuedBytes,
      Function<List<Frame>, Worker.Task<T>> taskFactory,
      Consumer<T> resultListener) {
    this.loop = loop;
    diskThread = loop.createWorker(threadName);
    this.maxQueuedBytes = maxQueuedBytes;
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

  /** Stores {@code frame} unless the queue is full. */
  public void offerFrame(Frame frame) {
    if (queuedBytes < maxQueuedBytes) {
      queueFrame(frame);
      if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
        newestManifestEpoch = Math.max(newestManifestEpoch, frame.set().getEpoch());
      }
      if (queuedBytes >= BATCH_BYTES
          || (frame.set().kind() != FrameSetId.Kind.BLOB
              && frame.set().getEpoch() <= newestManifestEpoch)) {
        requestBatch();
      } else if (!timerRunning) {
        timerRunning = true;
        loop.schedule(MAX_DELAY_NANOS, this::writeDelayedFrames);
      }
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
    Worker.Task<T> task = taskFactory.apply(takeFrames());
    List<Runnable> callbacks = new ArrayList<>();
    while (!waiters.isEmpty() && waiters.getFirst().frameCount() <= takenFrameCount) {
      callbacks.add(waiters.removeFirst().callback());
    }
    batchDue = !queuedFrames.isEmpty();
    diskThread.submit(
        task,
        result -> {
          resultListener.accept(result);
          callbacks.forEach(Runnable::run);
          writing = false;
          if (batchDue) {
            requestBatch();
          }
        });
  }

  private void queueFrame(Frame frame) {
    queuedFrames.add(frame);
    queuedBytes += getQueueBytes(frame);
  }

  private List<Frame> takeFrames() {
    List<Frame> frames = new ArrayList<>();
    long remainingBytes = queuedBytes - MAX_BATCH_BYTES;
    long manifestBytes = 0;
    while (!queuedFrames.isEmpty()
        && queuedBytes > remainingBytes
        && manifestBytes < MAX_BATCH_MANIFEST_BYTES) {
      Frame frame = queuedFrames.removeFirst();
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
