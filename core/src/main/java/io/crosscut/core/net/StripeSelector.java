package io.crosscut.core.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.core.platform.TcpState;
import io.crosscut.core.protocol.SessionProtocol.Padding;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Spreads messages over parallel connections in turn, and skips those on which TCP would delay
 * them: in slow start, in loss recovery, or in BBR's periodic PROBE_RTT phase.
 */
public final class StripeSelector<T> {
  private static final long DELAY_TOLERANCE_NANOS = MILLISECONDS.toNanos(15);
  private static final long UNAVAILABLE = Long.MAX_VALUE;

  private static final Padding PADDING = new Padding(new byte[512 << 10]);
  private static final long MAX_WARM_UP_BYTES = 2 << 20;

  /** A connection that was skipped for this many bytes gets another warm-up. */
  private static final long WARM_UP_INTERVAL_BYTES = 1 << 30;

  private final class Stripe {
    final T value;
    final Dialer dialer;
    long delayNanos;
    long skippedBytes;
    long warmUpOffset;

    Stripe(T value, Dialer dialer) {
      this.value = value;
      this.dialer = dialer;
    }

    long estimateDelayNanos(int messageBytes) {
      return dialer.isConnected() && dialer.getQueuedBytes() == 0
          ? dialer
              .readTcpState()
              .map(state -> state.estimateSendDelayNanos(messageBytes))
              .orElse(0L)
          : UNAVAILABLE;
    }

    void sendPaddingIfCold(TcpState state) {
      long offset = state.acknowledgedBytes();
      if (skippedBytes >= WARM_UP_INTERVAL_BYTES || offset < warmUpOffset) {
        skippedBytes = 0;
        warmUpOffset = offset;
      }
      if (offset - warmUpOffset < MAX_WARM_UP_BYTES
          && state.unsentBytes() + dialer.getQueuedBytes() == 0
          && state.windowBytes() < 2L * PADDING.bytes().length
          && state.roundTripNanos() > DELAY_TOLERANCE_NANOS) {
        dialer.send(PADDING);
      }
    }
  }

  private final List<Stripe> stripes;
  private int nextIndex;

  public StripeSelector(List<T> values, Function<T, Dialer> dialerAccessor) {
    stripes = values.stream().map(value -> new Stripe(value, dialerAccessor.apply(value))).toList();
  }

  /**
   * Returns the next eligible stripe that would send {@code messageBytes} about as soon as any.
   * Empty if every eligible stripe is disconnected or has queued bytes.
   */
  public Optional<T> selectStripe(int messageBytes, Predicate<T> isEligible) {
    long bestDelayNanos = UNAVAILABLE;
    for (Stripe stripe : stripes) {
      stripe.delayNanos =
          isEligible.test(stripe.value) ? stripe.estimateDelayNanos(messageBytes) : UNAVAILABLE;
      bestDelayNanos = Math.min(bestDelayNanos, stripe.delayNanos);
    }
    if (bestDelayNanos == UNAVAILABLE) {
      return Optional.empty();
    }
    while (true) {
      Stripe stripe = stripes.get(nextIndex);
      nextIndex = (nextIndex + 1) % stripes.size();
      if (stripe.delayNanos - bestDelayNanos <= DELAY_TOLERANCE_NANOS) {
        return Optional.of(stripe.value);
      }
      stripe.skippedBytes += stripe.delayNanos == UNAVAILABLE ? 0 : messageBytes;
    }
  }

  /**
   * Takes idle connections with a long round trip through slow start with padding, so that no
   * message has to wait for that. Call it periodically.
   */
  public void warmUpConnections() {
    stripes.forEach(stripe -> stripe.dialer.readTcpState().ifPresent(stripe::sendPaddingIfCold));
  }
}
