package io.crosscut.protocol.frame;

import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.PartialSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The partial sets that a standby has reported on one connection. Both ends keep a copy, so that an
 * acknowledgement carries only the changes, and an abandoned upload crosses the link once.
 */
public final class PartialSetTable {
  private final Map<FrameSetId, IntervalSet> indexesBySet = new LinkedHashMap<>();
  private List<PartialSet> extractedSets = List.of();

  public IntervalSet getIndexes(FrameSetId set) {
    return indexesBySet.getOrDefault(set, IntervalSet.EMPTY);
  }

  /**
   * Updates this table to {@code inventory}, and returns it with only the changed sets. A set that
   * is gone has no indexes.
   */
  public Inventory extractChanges(Inventory inventory) {
    List<PartialSet> candidates =
        PartialSetList.listUnsharedSets(inventory.partialSets(), extractedSets);
    Set<FrameSetId> present = candidates.stream().map(PartialSet::set).collect(Collectors.toSet());
    List<PartialSet> changes = new ArrayList<>();
    candidates.stream()
        .filter(partial -> !partial.indexes().equals(getIndexes(partial.set())))
        .forEach(changes::add);
    PartialSetList.listUnsharedSets(extractedSets, inventory.partialSets()).stream()
        .map(PartialSet::set)
        .filter(set -> !present.contains(set))
        .forEach(set -> changes.add(new PartialSet(set, IntervalSet.EMPTY)));
    Inventory changed = new Inventory(inventory.completeEpochs(), changes);
    applyChanges(changed);
    extractedSets = inventory.partialSets();
    return changed;
  }

  /** Applies a result of {@link #extractChanges}. None may be skipped. */
  public void applyChanges(Inventory changed) {
    for (PartialSet partial : changed.partialSets()) {
      if (partial.indexes().isEmpty()) {
        indexesBySet.remove(partial.set());
      } else {
        indexesBySet.put(partial.set(), partial.indexes());
      }
    }
  }
}
