package io.crosscut.standby.cut;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.store.GroupView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * On a catalog node, saves the cuts that every replica group with a share has confirmed (rule 10).
 * For the disk thread.
 */
public final class CutCombiner {
  private static final int MAX_EVIDENCE_COUNT = 256;

  /** By group and cut. The age evidence of a later cut is not valid for an earlier one. */
  private final Map<Integer, NavigableMap<Long, EpochRecord>> evidence = new HashMap<>();

  /** Returns {@code current} with those of {@code openEpochs} that are now saved. */
  public Watermark saveCuts(
      GroupView view,
      IntervalSet openEpochs,
      Map<Integer, Confirmation> confirmations,
      Watermark current) {
    if (openEpochs.isEmpty()) {
      evidence.clear();
      return current;
    }
    IntervalSet saved = IntervalSet.EMPTY;
    IntervalSet untracked = IntervalSet.EMPTY;
    for (Map.Entry<Integer, Confirmation> entry : confirmations.entrySet()) {
      saved = saved.unite(entry.getValue().cuts());
      untracked = untracked.unite(entry.getValue().untrackedCuts());
      addEvidence(entry.getKey(), entry.getValue());
    }
    saved = saved.intersect(openEpochs).subtract(IntervalSet.ofRange(0, current.epoch()));
    for (Map.Entry<Integer, IntervalSet> share : view.getEpochsByGroup().entrySet()) {
      saved =
          saved.subtract(
              share
                  .getValue()
                  .subtract(confirmations.getOrDefault(share.getKey(), Confirmation.NONE).cuts()));
    }
    long previousEpoch = current.epoch();
    for (IntervalSet.Range range : saved.listRanges()) {
      // After a move, the new group can confirm its first cut before the previous group confirms
      // its last.
      if (range.first() == previousEpoch + 1 || view.canFollowGap(range.first())) {
        previousEpoch = range.last();
      } else {
        saved = saved.subtract(IntervalSet.ofRange(range.first(), range.last()));
      }
    }
    return saved.isEmpty()
        ? current
        : current.getMaximum(
            new Watermark(
                view.getTopology().timeline(),
                current.savedEpochs().unite(saved),
                findEvidence(view, saved.getLast()).orElse(current.ageEvidence()),
                view.getTopology().getVersion(),
                0,
                untracked.intersect(saved)));
  }

  private void addEvidence(int group, Confirmation confirmation) {
    if (confirmation.ageEvidence() != null) {
      NavigableMap<Long, EpochRecord> records = getEvidence(group);
      records.put(confirmation.cuts().getLast(), confirmation.ageEvidence());
      if (records.size() > MAX_EVIDENCE_COUNT) {
        List<Long> epochs = List.copyOf(records.keySet());
        for (int index = 1; index < epochs.size(); index += 2) {
          records.remove(epochs.get(index));
        }
      }
    }
  }

  /**
   * Returns the minimum of the groups' age evidence for cut {@code epoch}; empty if a group has
   * none.
   */
  private Optional<EpochRecord> findEvidence(GroupView view, long epoch) {
    List<EpochRecord> found = new ArrayList<>();
    for (Map.Entry<Integer, IntervalSet> share : view.getEpochsByGroup().entrySet()) {
      if (share.getValue().contains(epoch)) {
        NavigableMap<Long, EpochRecord> records = getEvidence(share.getKey());
        Map.Entry<Long, EpochRecord> newest = records.floorEntry(epoch);
        if (newest == null || view.findLastSimilarEpoch(newest.getKey()) < epoch) {
          return Optional.empty();
        }
        records.headMap(newest.getKey()).clear();
        found.add(newest.getValue());
      }
    }
    return found.stream().reduce(EpochRecord::getMinimum);
  }

  private NavigableMap<Long, EpochRecord> getEvidence(int group) {
    return evidence.computeIfAbsent(group, _ -> new TreeMap<>());
  }
}
