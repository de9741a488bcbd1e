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

  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1);
  private static final long ROUND_TRIP_MAX_AGE_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_REPORTED_DELAY_NANOS = SECONDS.toNanos(1);

  /** The peer would repair a frame that waits this long, and so receive it twice. */
  private static final long MAX_QUEUEING_NANOS = 2 * MAX_REPORTED_DELAY_NANOS;

  private static final long OVERLOAD_QUEUEING_NANOS = MILLISECONDS.toNanos(10);

  /** About the time for which the socket buffers delay a frame when they are full. */
  private static final long OVERLOAD_DURATION_NANOS = MILLISECONDS.toNanos(100);

  private record QueuedFrame(Frame frame, long queuedAtNanos) {}

  private final Platform platform;
  private final List<Dialer> dialers;
  private final StripeSelector<Dialer> selector;
  private final Deque<QueuedFrame> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long progressAtNanos;
  private boolean blocked;
  private long overloadedUntilNanos;

  FrameForwarder(Platform platform, Endpoint peer, Hello hello) {
    this.platform = platform;
    overloadedUntilNanos = platform.clock().getMonotonicNanos();
    dialers =
        Stream.generate(() -> new Dialer(platform, peer, hello, _ -> {}))
            .limit(CONNECTION_COUNT)
            .toList();
    selector = new StripeSelector<>(dialers, Function.identity());
  }

  void forwardFrame(Frame frame) {
    if (queuedBytes < MAX_QUEUED_BYTES && getQueueingNanos() < MAX_QUEUEING_NANOS) {
      queue.addLast(new QueuedFrame(frame, platform.clock().getMonotonicNanos()));
      queuedBytes += frame.payload().length;
      // A longer queue has a retry scheduled.
      if (queue.size() == 1) {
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

  /** Returns whether the peer accepts frames, but more slowly than they arrive. */
  boolean isOverloaded() {
    return platform.clock().getMonotonicNanos() - overloadedUntilNanos < 0;
  }

  /** Estimates how long a forwarded frame currently takes to reach the peer. */
  long getDelayNanos() {
    long roundTripNanos = dialers.stream().mapToLong(Dialer::getRoundTripNanos).max().orElseThrow();
    return Math.min(getQueueingNanos() + roundTripNanos, MAX_REPORTED_DELAY_NANOS);
  }

  private void sendQueuedFrames() {
    while (!queue.isEmpty() && trySendFrame(queue.getFirst().frame())) {
      if (getQueueingNanos() > OVERLOAD_QUEUEING_NANOS) {
        overloadedUntilNanos = platform.clock().getMonotonicNanos() + OVERLOAD_DURATION_NANOS;
      }
      queuedBytes -= queue.removeFirst().frame().payload().length;
      blocked = false;
    }
    if (queue.isEmpty()) {
      return;
    }
    long nowNanos = platform.clock().getMonotonicNanos();
    if (!blocked) {
      blocked = true;
      progressAtNanos = nowNanos;
    }
    if (nowNanos - progressAtNanos < STALL_TIMEOUT_NANOS) {
      platform.loop().schedule(RETRY_DELAY_NANOS, this::sendQueuedFrames);
    } else {
      queue.clear();
      queuedBytes = 0;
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
