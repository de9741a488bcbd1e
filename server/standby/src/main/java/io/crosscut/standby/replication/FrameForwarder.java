package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.session.StripeSelector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Forwards frames to one peer, striped over several connections because one TCP window limits the
 * rate. A peer that stops reading or falls too far behind misses frames, and requests them later.
 */
final class FrameForwarder {
  private static final int CONNECTION_COUNT = 4;

  /** Has space for the frames that arrive before the agents have noticed the forwarding delay. */
  private static final long MAX_QUEUED_BYTES = 40 << 20;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1);
  private static final long ROUND_TRIP_MAX_AGE_NANOS = MILLISECONDS.toNanos(100);

  /** The peer would repair a frame that waits this long, and so receive it twice. */
  static final long MAX_QUEUEING_NANOS = SECONDS.toNanos(2);

  private record QueuedFrame(Frame frame, long queuedAtNanos) {}

  private final Platform platform;
  private final List<Dialer> dialers;
  private final StripeSelector<Dialer> selector;
  private final Deque<QueuedFrame> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isRetryScheduled;

  FrameForwarder(Platform platform, Endpoint peer, Hello hello) {
    this.platform = platform;
    dialers =
        Stream.generate(() -> new Dialer(platform, peer, hello, _ -> {}))
            .limit(CONNECTION_COUNT)
            .toList();
    selector = new StripeSelector<>(dialers, Function.identity());
  }

  void forwardFrame(Frame frame) {
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queue.addLast(new QueuedFrame(frame, platform.clock().getMonotonicNanos()));
      queuedBytes += frame.payload().length;
      if (!isRetryScheduled) {
        sendQueuedFrames();
      }
    }
  }

  /** Returns how long the oldest frame has been waiting for a connection. */
  long getQueueingNanos() {
    return queue.isEmpty()
        ? 0
        : platform.clock().getMonotonicNanos() - queue.getFirst().queuedAtNanos();
  }

  /** Estimates how long a forwarded frame currently takes to reach the peer. */
  long getDelayNanos() {
    return getQueueingNanos()
        + dialers.stream().mapToLong(Dialer::getDelayNanos).max().orElseThrow();
  }

  void clearQueue() {
    queue.clear();
    queuedBytes = 0;
  }

  private void sendQueuedFrames() {
    while (!queue.isEmpty()
        && (getQueueingNanos() > MAX_QUEUEING_NANOS || trySendFrame(queue.getFirst().frame()))) {
      queuedBytes -= queue.removeFirst().frame().payload().length;
    }
    isRetryScheduled = !queue.isEmpty();
    if (isRetryScheduled) {
      platform.loop().schedule(RETRY_DELAY_NANOS, this::sendQueuedFrames);
    }
  }

  private boolean trySendFrame(Frame frame) {
    Optional<Dialer> selected = selector.selectStripe(frame.payload().length, _ -> true);
    selected.ifPresent(
        dialer -> {
          dialer.send(frame);
          dialer.pingIfOlderThan(ROUND_TRIP_MAX_AGE_NANOS);
        });
    return selected.isPresent();
  }
}
