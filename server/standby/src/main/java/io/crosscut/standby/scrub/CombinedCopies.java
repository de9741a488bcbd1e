package io.crosscut.standby.scrub;

import static java.util.stream.Collectors.groupingBy;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.IntactDeltas;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.SequenceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;

/**
 * Finds the cuts that no node of a group has whole, but that they have together. A restore takes
 * its base from one node that reaches the floor, and reads each later delta from any node.
 */
final class CombinedCopies {
  private CombinedCopies() {}

  /** Describes the generations of the {@code missing} cuts. */
  static List<IntactDeltas> listIntactDeltas(DurableState durableState, LostCuts missing) {
    List<IntactDeltas> listed = new ArrayList<>();
    for (SourceHistory source : durableState.view().listSources()) {
      IntervalSet cuts = missing.epochsBySource().getOrDefault(source.getName(), IntervalSet.EMPTY);
      for (Generation generation : source.generations()) {
        SequenceId sequence = source.getSequence(generation);
        IntervalSet epochs = durableState.view().getShare(sequence).epochs();
        if (!cuts.intersect(epochs).isEmpty()) {
          SequenceSnapshot content = durableState.getSequence(sequence);
          listed.add(
              new IntactDeltas(
                  sequence,
                  findFirstMissingEpoch(durableState, sequence),
                  content
                      .getStoredEpochs()
                      .subtract(content.brokenEpochs())
                      .subtract(content.corruptEpochs())
                      .intersect(epochs)));
        }
      }
    }
    return listed;
  }

  private static long findFirstMissingEpoch(DurableState durableState, SequenceId generation) {
    NavigableSet<Long> startEpochs = durableState.listStartEpochs(generation);
    if (startEpochs.isEmpty()) {
      return 0;
    }
    long lastEpoch = durableState.getSequence(generation).findChainEnd(startEpochs.getLast());
    return lastEpoch < durableState.getRetention().floorEpoch() ? 0 : lastEpoch + 1;
  }

  /** Returns, of each source, the cuts that one node's state and the others' deltas reproduce. */
  static Map<String, IntervalSet> findRestorableCuts(List<MissingCuts> reports) {
    Map<String, IntervalSet> restorable = new TreeMap<>();
    reports.stream()
        .flatMap(report -> report.intactDeltas().stream())
        .collect(groupingBy(IntactDeltas::generation))
        .forEach(
            (generation, nodes) -> {
              IntervalSet deltas =
                  nodes.stream()
                      .map(IntactDeltas::epochs)
                      .reduce(IntervalSet.EMPTY, IntervalSet::unite);
              for (IntactDeltas node : nodes) {
                long firstEpoch = node.firstMissingEpoch();
                if (firstEpoch > 0) {
                  restorable.merge(
                      generation.source(),
                      IntervalSet.ofRange(firstEpoch, deltas.findFirstAbsent(firstEpoch) - 1),
                      IntervalSet::unite);
                }
              }
            });
    return restorable;
  }
}
