package io.crosscut.bench.workload.check;

/** A range of {@link System#nanoTime} values that excludes {@code toNanos}. */
public record Interval(long fromNanos, long toNanos) {
  public boolean contains(long nanos) {
    return fromNanos <= nanos && nanos < toNanos;
  }

  public boolean overlaps(Interval other) {
    return fromNanos < other.toNanos && other.fromNanos < toNanos;
  }

  /** Returns the common part, which is empty unless the intervals overlap. */
  public Interval intersect(Interval other) {
    return new Interval(Math.max(fromNanos, other.fromNanos), Math.min(toNanos, other.toNanos));
  }

  public long getLengthNanos() {
    return Math.max(0, toNanos - fromNanos);
  }
}
