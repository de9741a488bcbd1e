package io.crosscut.protocol.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.TcpState;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Spreads messages over parallel connections in turn, and skips those on which TCP would delay
 * them: in slow start, in loss recovery, or in BBR's periodic PROBE_RTT phase. Small messages that
 * are sent together share a turn, and with it a system call.
 */
public final class StripeSelector<T> {
  private static final long DELAY_TOLERANCE_NANOS = MILLISECONDS.toNanos(15);
  private static final long UNAVAILABLE = Long.MAX_VALUE;

  private static final long TCP_STATE_MAX_AGE_NANOS = MILLISECONDS.toNanos(1);
  private static final int MAX_TURN_BYTES = 256 << 10;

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
    Optional<TcpState> tcpState = Optional.empty();
    long stateReadAtNanos;
    long bytesSinceState;

    Stripe(T value, Dialer dialer) {
      this.value = value;
      this.dialer = dialer;
      stateReadAtNanos = dialer.getMonotonicNanos() - TCP_STATE_MAX_AGE_NANOS;
    }

    boolean hasRecentState() {
      return dialer.getMonotonicNanos() - stateReadAtNanos < TCP_STATE_MAX_AGE_NANOS;
    }

    long estimateDelayNanos(int messageBytes, Predicate<T> isEligible) {
      if (!dialer.isConnected() || dialer.getQueuedBytes() > 0 || !isEligible.test(value)) {
        return UNAVAILABLE;
      }
      if (!hasRecentState()) {
        tcpState = dialer.readTcpState();
        stateReadAtNanos = dialer.getMonotonicNanos();
        bytesSinceState = 0;
      }
      return tcpState.isEmpty()
          ? 0
          : tcpState.get().estimateSendDelayNanos(bytesSinceState + messageBytes);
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
  private int turnIndex;
  private long turnBytes;

  public StripeSelector(List<T> values, Function<T, Dialer> dialerAccessor) {
    stripes = values.stream().map(value -> new Stripe(value, dialerAccessor.apply(value))).toList();
    turnIndex = stripes.size() - 1;
  }

  /**
   * Returns the next eligible stripe that would send {@code messageBytes} about as soon as any.
   * Empty if every eligible stripe is disconnected or has queued bytes.
   */
  public Optional<T> selectStripe(int messageBytes, Predicate<T> isEligible) {
    if (turnBytes + messageBytes > MAX_TURN_BYTES || !stripes.get(turnIndex).hasRecentState()) {
      advanceTurn();
    }
    if (stripes.get(turnIndex).estimateDelayNanos(messageBytes, isEligible) > DELAY_TOLERANCE_NANOS
        && !skipSlowStripes(messageBytes, isEligible)) {
      return Optional.empty();
    }
    Stripe selected = stripes.get(turnIndex);
    selected.bytesSinceState += messageBytes;
    turnBytes += messageBytes;
    return Optional.of(selected.value);
  }

  /** Advances to a stripe that is about as fast as any, and returns whether there is one. */
  private boolean skipSlowStripes(int messageBytes, Predicate<T> isEligible) {
    long bestDelayNanos = UNAVAILABLE;
    for (Stripe stripe : stripes) {
      stripe.delayNanos = stripe.estimateDelayNanos(messageBytes, isEligible);
      bestDelayNanos = Math.min(bestDelayNanos, stripe.delayNanos);
    }
    while (stripes.get(turnIndex).delayNanos - bestDelayNanos > DELAY_TOLERANCE_NANOS) {
      Stripe skipped = stripes.get(turnIndex);
      skipped.skippedBytes += skipped.delayNanos == UNAVAILABLE ? 0 : messageBytes;
      advanceTurn();
    }
    return bestDelayNanos != UNAVAILABLE;
  }

  private void advanceTurn() {
    turnIndex = (turnIndex + 1) % stripes.size();
    turnBytes = 0;
  }

  /**
   * Takes idle connections with a long round trip through slow start with padding, so that no
   * message has to wait for that. Call it periodically.
   */
  public void warmUpConnections() {
    stripes.forEach(stripe -> stripe.dialer.readTcpState().ifPresent(stripe::sendPaddingIfCold));
  }
}
