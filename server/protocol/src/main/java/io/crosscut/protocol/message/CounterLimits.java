package io.crosscut.protocol.message;

/** Keeps one peer from exhausting the range of epochs or incarnations. */
public final class CounterLimits {
  /** Leaves room for the epochs that follow. No stand-in accepts a greater unverified epoch. */
  public static final long MAX_SKIP_TARGET = 7L << 60;

  /** No epoch can be opened above this one, so sums of epochs do not overflow. */
  public static final long MAX_OPENED_EPOCH = 15L << 59;

  /** Over 300 years of epochs at the shortest interval. */
  private static final long MAX_LEAD = 1L << 40;

  private CounterLimits() {}

  /** Returns whether a peer can have {@code value} while this node has {@code knownValue}. */
  public static boolean isPlausible(long value, long knownValue) {
    return value <= MAX_SKIP_TARGET || value - MAX_LEAD <= knownValue;
  }
}
