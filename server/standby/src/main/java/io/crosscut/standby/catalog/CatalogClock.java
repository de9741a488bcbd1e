package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ClockReading;

/**
 * Catalog time: the time in the newest applied command, plus the monotonic time since this member
 * applied it. Between two commands it advances by at most the real time between them. Followers
 * keep it too, so a change of leader loses none of it. See journal/catalog-time.md.
 */
final class CatalogClock {
  private final Clock clock;
  private long committedTimeMs;
  private long appliedAtNanos;

  CatalogClock(Clock clock) {
    this.clock = clock;
    appliedAtNanos = clock.getMonotonicNanos();
  }

  void acceptCommittedTime(long timeMs) {
    committedTimeMs = timeMs;
    appliedAtNanos = clock.getMonotonicNanos();
  }

  long getTimeMs() {
    return committedTimeMs
        + NANOSECONDS.toMillis(
            ClockReading.subtractDriftMargin(clock.getMonotonicNanos() - appliedAtNanos));
  }
}
