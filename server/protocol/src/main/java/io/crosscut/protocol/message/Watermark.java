package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import org.jspecify.annotations.Nullable;

/**
 * The cuts known to be saved.
 *
 * @param timeline a watermark of a later timeline replaces any of an earlier one, even a higher
 *     one: that was never announced, or the promotion would have seen it
 * @param ageEvidence the newest known record of an epoch up to {@code epoch() + 1}; the newest cut
 *     contains every write that was acknowledged before that record was proposed
 * @param topologyVersion a topology that describes all these cuts. A reader or the catalog log can
 *     deliver the watermark before it
 * @param finalBelowEpoch no further cut below it can be saved, because all catalog nodes have
 *     abandoned them
 * @param untrackedCuts has every saved cut that adds an untracked write to the preceding saved cut
 *     (rule 22), and can have other epochs. Releases up to 2.0.0 stored null, which stands for all
 *     their cuts
 */
public record Watermark(
    int timeline,
    IntervalSet savedEpochs,
    @Nullable EpochRecord ageEvidence,
    TopologyVersion topologyVersion,
    long finalBelowEpoch,
    @Nullable IntervalSet untrackedCuts) {
  /** Every message between standbys has a watermark, so further ranges are merged. */
  public static final int MAX_UNTRACKED_RANGE_COUNT = 64;

  public static final Watermark NONE = new Watermark(0, IntervalSet.EMPTY, null);

  public Watermark {
    untrackedCuts =
        untrackedCuts == null
            ? IntervalSet.ofRange(1, savedEpochs.getLast())
            : untrackedCuts.limitRangeCount(MAX_UNTRACKED_RANGE_COUNT);
  }

  /** Creates a watermark without an untracked cut. */
  public Watermark(
      int timeline,
      IntervalSet savedEpochs,
      @Nullable EpochRecord ageEvidence,
      TopologyVersion topologyVersion,
      long finalBelowEpoch) {
    this(timeline, savedEpochs, ageEvidence, topologyVersion, finalBelowEpoch, IntervalSet.EMPTY);
  }

  /** Creates a watermark that names no topology, abandons no cut and has no untracked cut. */
  public Watermark(int timeline, IntervalSet savedEpochs, @Nullable EpochRecord ageEvidence) {
    this(timeline, savedEpochs, ageEvidence, Topology.NONE.getVersion(), 0);
  }

  @Override
  public IntervalSet untrackedCuts() {
    return requireNonNull(untrackedCuts);
  }

  /** Returns the newest saved cut, or 0. */
  public long epoch() {
    return savedEpochs.getLast();
  }

  /** Returns what this watermark and {@code other} show together. */
  public Watermark getMaximum(Watermark other) {
    if (other.timeline != timeline) {
      return other.timeline > timeline ? other : this;
    }
    return new Watermark(
        timeline,
        savedEpochs.unite(other.savedEpochs),
        other.epoch() > epoch() ? other.ageEvidence : ageEvidence,
        other.topologyVersion.isNewerThan(topologyVersion)
            ? other.topologyVersion
            : topologyVersion,
        Math.max(finalBelowEpoch, other.finalBelowEpoch),
        untrackedCuts().unite(other.untrackedCuts()));
  }

  /** Returns whether {@code other} would add nothing to this watermark. */
  public boolean includes(Watermark other) {
    return getMaximum(other).equals(this);
  }

  /** Returns this watermark as the final cut before {@code newTimeline}. */
  public Watermark moveToTimeline(int newTimeline) {
    return new Watermark(newTimeline, savedEpochs, ageEvidence, topologyVersion, 0, untrackedCuts);
  }
}
