package io.crosscut.standby.ingest;

import static io.crosscut.platform.Invariants.checkInvariant;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a standby checks before it changes its store. The checks restate the rules, and share no
 * logic with the code that proposes the change.
 */
public final class StoreInvariants {
  private StoreInvariants() {}

  /** Checks that no part of {@code previous} goes back when these values are persisted (P3). */
  public static void checkMetadata(
      DurableState previous,
      int timeline,
      Watermark watermark,
      Topology topology,
      Retention retention) {
    Watermark durable = previous.getWatermark();
    checkInvariant(
        timeline >= Math.max(previous.getState().timeline(), watermark.timeline()),
        "timeline %s is below the fence of timeline %s or the watermark of timeline %s",
        timeline,
        previous.getState().timeline(),
        watermark.timeline());
    checkInvariant(
        watermark.timeline() > durable.timeline()
            || (watermark.timeline() == durable.timeline()
                && durable.savedEpochs().subtract(watermark.savedEpochs()).isEmpty()),
        "%s would replace %s",
        watermark,
        durable);
    checkInvariant(
        !previous.getTopology().isNewerThan(topology),
        "topology %s would replace %s",
        topology.getVersion(),
        previous.getTopology().getVersion());
    checkInvariant(
        !previous.getRetention().isNewerThan(retention),
        "%s would replace %s",
        retention,
        previous.getRetention());
  }

  /**
   * Checks the cuts that this node adds to {@code current}: they are newer (P3), on the unfenced
   * {@code timeline} (rule 16), and confirmed by every group that has a share of them (rule 10).
   */
  public static void checkSavedCuts(
      GroupView view,
      int timeline,
      Map<Integer, Confirmation> confirmations,
      Watermark current,
      Watermark next) {
    IntervalSet added = next.savedEpochs().subtract(current.savedEpochs());
    if (added.isEmpty()) {
      return;
    }
    checkInvariant(
        added.findFirstPresent(0) > current.epoch() && next.timeline() == timeline,
        "cuts %s of timeline %s would be saved after cut %s on timeline %s",
        added,
        next.timeline(),
        current.epoch(),
        timeline);
    view.getEpochsByGroup()
        .forEach(
            (group, share) -> {
              IntervalSet confirmed = confirmations.getOrDefault(group, Confirmation.NONE).cuts();
              IntervalSet unconfirmed = added.intersect(share).subtract(confirmed);
              checkInvariant(
                  unconfirmed.isEmpty(), "group %s has not confirmed cuts %s", group, unconfirmed);
            });
  }

  /**
   * Checks that the node can still reproduce its share of each restorable cut after it has deleted
   * {@code bases}, and each generation's deltas through its entry in {@code lastEpochs} (rule 14).
   */
  static void checkDeletion(
      DurableState state, List<SequenceId> bases, Map<SequenceId, Long> lastEpochs) {
    IntervalSet restorable =
        state.getRetention().selectRestorable(state.getWatermark().savedEpochs());
    for (SequenceId generation : state.listGenerations()) {
      IntervalSet before = IntervalSet.EMPTY;
      IntervalSet after = IntervalSet.EMPTY;
      Set<Long> remainingStarts = listStartsAfterDeletion(state, generation, bases);
      for (long start : state.listStartEpochs(generation)) {
        long end = state.getSequence(generation).findChainEnd(start);
        before = before.unite(IntervalSet.ofRange(start, end));
        if (remainingStarts.contains(start)) {
          boolean retainsDeltas = start >= lastEpochs.getOrDefault(generation, 0L);
          after = after.unite(IntervalSet.ofRange(start, retainsDeltas ? end : start));
        }
      }
      IntervalSet lost =
          before
              .subtract(after)
              .intersect(restorable)
              .intersect(state.view().getShare(generation).assignedEpochs());
      checkInvariant(
          lost.isEmpty(), "a deletion would lose restorable cuts %s of %s", lost, generation);
    }
  }

  /** Returns the epochs at which a chain of layers ends that has none of {@code deletedLayers}. */
  private static Set<Long> listStartsAfterDeletion(
      DurableState state, SequenceId generation, List<SequenceId> deletedLayers) {
    Set<Long> epochs = new HashSet<>();
    if (state.view().getShare(generation).startsEmpty()) {
      epochs.add(generation.generation() - 1);
    }
    state.layers().listCompleteLayers(generation).stream()
        .filter(layer -> !deletedLayers.contains(layer))
        .sorted(Comparator.comparingLong(SequenceId::baseEpoch))
        .forEachOrdered(
            layer -> {
              if (!layer.isIncremental() || epochs.contains(layer.firstEpoch() - 1)) {
                epochs.add(layer.baseEpoch());
              }
            });
    return epochs;
  }
}
