package io.crosscut.bench.link;

/**
 * The reply to a {@link LinkRequest}.
 *
 * @param monotonicNanos when the counters were read, on the emulator's monotonic clock
 */
public record LinkStatus(
    long monotonicNanos,
    LinkSettings settings,
    int connectionCount,
    Counters toStandby,
    Counters toPrimary) {
  /**
   * The totals of one direction since the emulator started.
   *
   * @param bytes the bytes delivered at the far end
   * @param busyNanos the time spent transmitting
   * @param lateNanos the sum of the times by which the emulator itself delayed {@code chunkCount}
   *     chunks
   */
  public record Counters(long bytes, long busyNanos, long chunkCount, long lateNanos) {}
}
