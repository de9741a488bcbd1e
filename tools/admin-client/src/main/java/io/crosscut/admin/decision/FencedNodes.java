package io.crosscut.admin.decision;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Fenced;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.Watermark;
import java.util.List;

/** The answers to a promotion's fence, from two nodes of each replica group. */
record FencedNodes(List<Fenced> catalogNodes, List<Outcome> otherNodes, IntervalSet droppedCuts) {
  Watermark getFinalWatermark() {
    Watermark newest =
        catalogNodes.stream().map(Fenced::watermark).reduce(Watermark.NONE, Watermark::getMaximum);
    if (!droppedCuts.contains(newest.epoch())) {
      return newest;
    }
    IntervalSet keptCuts = newest.savedEpochs().subtract(droppedCuts);
    return new Watermark(
        newest.timeline(),
        keptCuts,
        /* ageEvidence= */ null,
        newest.topologyVersion(),
        newest.finalBelowEpoch(),
        // The next timeline can reuse the dropped epochs.
        newest.untrackedCuts().intersect(IntervalSet.ofRange(1, keptCuts.getLast())));
  }
}
