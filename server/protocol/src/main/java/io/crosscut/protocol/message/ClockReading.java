package io.crosscut.protocol.message;

import java.util.UUID;

/** A value of one host's monotonic clock, meaningful only within the boot {@code bootId}. */
public record ClockReading(String node, UUID bootId, long monotonicNanos) {
  /** The assumed limit on the rate difference between any two monotonic clocks: 1 in this many. */
  public static final long DRIFT_DIVISOR = 500;

  /** Returns at least the time that any clock measures while one measures {@code elapsedNanos}. */
  public static long addDriftMargin(long elapsedNanos) {
    return elapsedNanos + Math.ceilDiv(elapsedNanos, DRIFT_DIVISOR);
  }

  /** Returns at most the time that any clock measures while one measures {@code elapsedNanos}. */
  public static long subtractDriftMargin(long elapsedNanos) {
    return elapsedNanos - Math.ceilDiv(elapsedNanos, DRIFT_DIVISOR);
  }
}
