package io.crosscut.protocol.message;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.EpochProtocol.SourceHint;
import io.crosscut.protocol.message.TopologyProtocol.PatchTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyPatch;
import java.util.List;
import java.util.Map;

/**
 * Checks a received message before any handler sees it. No node sends an inconsistent one, so that
 * closes its connection. The checks that need a node's state are in its sessions.
 */
public final class MessageValidator {
  private MessageValidator() {}

  /** Returns whether the components of {@code message} agree with each other. */
  public static boolean isConsistent(Message message) {
    return switch (message) {
      case TopologyUpdate(Topology topology) -> isValidTopology(topology);
      case PatchTopology(TopologyPatch patch) ->
          patch.epoch() > patch.base().epoch()
              && patch.sources().stream()
                  .allMatch(
                      source ->
                          source.timeline() == patch.base().timeline()
                              && isValidSource(source, patch.epoch()));
      case SourceHint(SourceHistory source) -> isValidSource(source, Topology.MAX_EPOCH);
      default -> true;
    };
  }

  private static boolean isValidTopology(Topology topology) {
    List<SourceHistory> sources = topology.sources();
    if (sources.isEmpty()) {
      return topology.equals(Topology.NONE);
    }
    return topology.epoch() >= 0
        && topology.epoch() < Topology.MAX_EPOCH
        && sources.getLast().timeline() == topology.timeline()
        && isSorted(sources.stream().map(source -> (long) source.timeline()).toList(), 1, SequenceId.MAX_TIMELINE)
        && sources.stream().allMatch(source -> isValidSource(source, Math.max(1, topology.epoch())))
        && sources.stream()
                .map(source -> Map.entry(source.timeline(), source.getName()))
                .distinct()
                .count()
            == sources.size();
  }

  private static boolean isValidSource(SourceHistory source, long topologyEpoch) {
    List<Long> generations = source.generations().stream().map(Generation::firstEpoch).toList();
    return !generations.isEmpty()
        && isSorted(generations, 1, topologyEpoch)
        && source.streamFirstEpochs().size() == source.definition().streams().size()
        && isSorted(source.streamFirstEpochs(), 1, topologyEpoch)
        && isSorted(
            source.placement().assignments().stream()
                .map(Placement.Assignment::firstEpoch)
                .toList(),
            1,
            topologyEpoch);
  }

  private static boolean isSorted(List<Long> values, long minValue, long maxValue) {
    long previous = minValue;
    for (long value : values) {
      if (value < previous) {
        return false;
      }
      previous = value;
    }
    return previous <= maxValue;
  }
}
