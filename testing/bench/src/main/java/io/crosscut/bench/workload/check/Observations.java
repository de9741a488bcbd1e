package io.crosscut.bench.workload.check;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the runner observed of the backup. Times are {@link System#nanoTime} values.
 *
 * @param announcements in the order observed; a repeated epoch is ignored
 * @param cuts every saved cut from the first announced epoch to the last, as the product listed
 *     them
 * @param gaps the ranges of epochs that the product reported as skipped
 * @param quorumOutages when fewer than two standbys were running
 */
public record Observations(
    List<Announcement> announcements,
    List<CutMarkers> cuts,
    List<AgeSample> ages,
    List<Gap> gaps,
    List<Expiry> expiries,
    List<Interval> quorumOutages) {
  /**
   * Cut {@code epoch} ceased to be restorable.
   *
   * @param retainedFromNanos the time of that observation less the retention
   */
  public record Expiry(long epoch, long retainedFromNanos) {}

  /** The runner saw at {@code observedNanos} that {@code epoch} is the newest saved cut. */
  public record Announcement(long epoch, long observedNanos) {}

  /**
   * A cut's content: a write is in it if its position is at most that of its stream.
   *
   * @param positions the marker position by stream name
   * @param endedNanos when the runner saw the epoch end, or null; see {@link
   *     LossWindow#measureFreshness}
   */
  public record CutMarkers(long epoch, Map<String, Long> positions, @Nullable Long endedNanos) {
    public CutMarkers(long epoch, Map<String, Long> positions) {
      this(epoch, positions, null);
    }
  }

  /**
   * A status, requested at {@code requestedNanos}, that reported {@code ageMs} for cut {@code
   * epoch}.
   */
  public record AgeSample(long requestedNanos, long epoch, double ageMs) {}

  /** The epochs from {@code firstEpoch} to {@code lastEpoch}, both included. */
  public record Gap(long firstEpoch, long lastEpoch) {}
}
