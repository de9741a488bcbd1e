package io.crosscut.systemtests.simulation;

import io.crosscut.platform.Clock;
import java.util.UUID;

/** Returns a fixed monotonic time until {@link #unpinTime}, so that two starts get one run id. */
final class PinnedClock implements Clock {
  private final Clock clock;
  private Long pinnedNanos;

  /** {@code pinnedNanos} is null for the time of {@code clock}. */
  PinnedClock(Clock clock, Long pinnedNanos) {
    this.clock = clock;
    this.pinnedNanos = pinnedNanos;
  }

  void unpinTime() {
    pinnedNanos = null;
  }

  @Override
  public long getMonotonicNanos() {
    return pinnedNanos == null ? clock.getMonotonicNanos() : pinnedNanos;
  }

  @Override
  public long getWallMicros() {
    return clock.getWallMicros();
  }

  @Override
  public UUID getBootId() {
    return clock.getBootId();
  }
}
