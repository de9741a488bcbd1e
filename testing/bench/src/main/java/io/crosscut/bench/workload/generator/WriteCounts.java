package io.crosscut.bench.workload.generator;

import java.util.Arrays;

/**
 * The writes of a run by the time at which they were due, in slots of {@link #SLOT_NANOS} from time
 * zero. It leaves out offset commits, abandoned uploads, and the writes of a killed client.
 *
 * @param completed the writes of the steps that were acknowledged at any time
 * @param completedDuringLoad those of {@code completed} that were acknowledged before the end of
 *     load
 * @param scheduledUntilS the time of the first instance that the generator neither started nor
 *     dropped
 */
public record WriteCounts(
    long[] offered, long[] completed, long[] completedDuringLoad, double scheduledUntilS) {
  public static final long SLOT_NANOS = 100_000_000;
  public static final WriteCounts NONE =
      new WriteCounts(new long[0], new long[0], new long[0], Double.MAX_VALUE);

  /** Returns the sum with the counts of another generator that has the same time zero. */
  public WriteCounts merge(WriteCounts other) {
    return new WriteCounts(
        addSlots(offered, other.offered),
        addSlots(completed, other.completed),
        addSlots(completedDuringLoad, other.completedDuringLoad),
        Math.min(scheduledUntilS, other.scheduledUntilS));
  }

  private static long[] addSlots(long[] first, long[] second) {
    long[] sums = Arrays.copyOf(first, Math.max(first.length, second.length));
    Arrays.setAll(sums, slot -> sums[slot] + (slot < second.length ? second[slot] : 0));
    return sums;
  }
}
