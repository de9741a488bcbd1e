package io.crosscut.admin.decision;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Fenced;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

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

  /** Returns each source's earliest unreported break that flags the final cut. */
  List<HistoryBreak> listUnreportedBreaks() {
    long finalEpoch = getFinalWatermark().epoch();
    Map<String, HistoryBreak> breaksBySource = new TreeMap<>();
    Stream.concat(catalogNodes.stream(), otherNodes.stream())
        .flatMap(
            node ->
                node instanceof Fenced fenced ? fenced.unreportedBreaks().stream() : Stream.empty())
        .filter(claimed -> claimed.lastClosedEpoch() < finalEpoch)
        .sorted(Comparator.comparingLong(HistoryBreak::lastClosedEpoch))
        .forEach(
            claimed ->
                breaksBySource.putIfAbsent(
                    claimed.source(),
                    HistoryBreak.createFromCopy(
                        claimed.source(),
                        finalEpoch,
                        claimed.lastClosedEpoch(),
                        claimed.detail())));
    return List.copyOf(breaksBySource.values());
  }
}
