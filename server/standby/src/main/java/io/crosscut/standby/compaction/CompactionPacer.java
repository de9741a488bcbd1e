package io.crosscut.standby.compaction;

import io.crosscut.platform.Clock;

/**
 * Spreads compaction over time, so that it does not saturate the disk or the processors on which
 * the next cut depends. Measurements: journal/compaction-pacing.md.
 */
final class CompactionPacer {
  /** Reading an input for the selection of a layer counts as its size divided by this. */
  static final long SELECTION_COST_DIVISOR = 4;

  /** Lets a compaction finish in half of the time until the next one. */
  private static final double SPEED_MARGIN = 2;

  private static final double MIN_BYTES_PER_SECOND = 20e6;
  private static final double AVERAGING_SECONDS = 5;

  private final Clock clock;
  private double ingestBytesPerSecond;
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private long storedBytes;
  private long sampledAtNanos;
  private long resumeAtNanos;

  CompactionPacer(Clock clock, long storedBytes) {
    this.clock = clock;
    this.storedBytes = storedBytes;
    sampledAtNanos = clock.getMonotonicNanos();
    resumeAtNanos = sampledAtNanos;
  }

  /**
   * Takes the present sizes of all deltas, of those below the floor, and of all bases and sorted
   * runs. Each of {@code deltasPerSecond} adds the overhead that a step counts for it.
   */
  void updateRate(long deltaBytes, long expiredBytes, long liveBytes, double deltasPerSecond) {
    long nowNanos = clock.getMonotonicNanos();
    ingestBytesPerSecond =
        ingestBytesPerSecond * Math.exp((sampledAtNanos - nowNanos) / 1e9 / AVERAGING_SECONDS)
            + Math.max(0, deltaBytes - storedBytes) / AVERAGING_SECONDS;
    storedBytes = deltaBytes;
    sampledAtNanos = nowNanos;
    // Old bases are read, and new ones are written. The size of the sorted runs estimates what
    // remains to be written.
    double workPerIngestedByte = 1 + Math.min(4, liveBytes / (expiredBytes + 1.0));
    double overheadBytesPerSecond = deltasPerSecond * CompactionInput.INPUT_OVERHEAD_BYTES;
    bytesPerSecond =
        Math.max(MIN_BYTES_PER_SECOND, SPEED_MARGIN * workPerIngestedByte * ingestBytesPerSecond)
            + SPEED_MARGIN * overheadBytesPerSecond;
  }

  /**
   * Counts a step that began at {@code startedAtNanos}, and returns the delay before the job's next
   * step.
   */
  long reserveDelayNanos(long processedBytes, long startedAtNanos) {

    resumeAtNanos +=
        Math.max(0, startedAtNanos - resumeAtNanos)
            + (long) (1e9 * processedBytes / bytesPerSecond / (1 + 1.0 / SELECTION_COST_DIVISOR));
    return Math.max(0, resumeAtNanos - clock.getMonotonicNanos());
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }
}
