package io.crosscut.core.net;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Spreads messages over parallel connections in turn, and skips those whose congestion window is
 * full. A message would wait for round trips on a connection that is in slow start, recovers from a
 * loss, or is in BBR's periodic PROBE_RTT phase.
 */
public final class StripeSelector<T> {
  private final List<T> stripes;
  private final Function<T, Dialer> dialerAccessor;
  private int nextIndex;

  public StripeSelector(List<T> stripes, Function<T, Dialer> dialerAccessor) {
    this.stripes = stripes;
    this.dialerAccessor = dialerAccessor;
  }

  /**
   * Returns the next eligible stripe whose window has room for {@code messageBytes}, or else the
   * one with the most room. Empty if every eligible stripe is disconnected or has queued bytes.
   */
  public Optional<T> selectStripe(int messageBytes, Predicate<T> isEligible) {
    int selectedIndex = -1;
    long selectedWindowBytes = -1;
    for (int step = 0; step < stripes.size() && selectedWindowBytes < messageBytes; step++) {
      int index = (nextIndex + step) % stripes.size();
      Dialer dialer = dialerAccessor.apply(stripes.get(index));
      if (dialer.isConnected()
          && dialer.getQueuedBytes() == 0
          && isEligible.test(stripes.get(index))) {
        long windowBytes = dialer.getFreeWindowBytes();
        if (windowBytes > selectedWindowBytes) {
          selectedIndex = index;
          selectedWindowBytes = windowBytes;
        }
      }
    }
    if (selectedIndex < 0) {
      return Optional.empty();
    }
    nextIndex = selectedIndex + 1;
    return Optional.of(stripes.get(selectedIndex));
  }
}
