package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostPlacement.HostAssignment;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.systemtests.simulation.ModelHostMachine.TimelineDirectory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks rule 30 at each start of a service, which is taken to accept a write at once. */
final class FleetChecker {
  private record ServedSource(int timeline, String source) {}

  private final List<String> sourceNames;
  private final Map<String, Set<String>> restoredNodesByHost = new HashMap<>();
  private final Map<ServedSource, TimelineDirectory> directoriesBySource = new HashMap<>();
  private final Map<Integer, HostPlacement> placementsByTimeline = new HashMap<>();

  FleetChecker(List<String> sourceNames) {
    this.sourceNames = sourceNames;
  }

  List<String> selectSources(Set<String> nodeNames) {
    return sourceNames.stream().filter(nodeNames::contains).toList();
  }

  void recordFinalCut(String hostName, Set<String> nodeNames) {
    restoredNodesByHost.computeIfAbsent(hostName, _ -> new HashSet<>()).addAll(nodeNames);
  }

  void checkServiceStart(int timeline, TimelineDirectory directory) {
    HostPlacement placement = directory.placement;
    HostPlacement first = placementsByTimeline.computeIfAbsent(timeline, _ -> placement);
    requireTrue(
        first.hosts().equals(placement.hosts()),
        "rule 30: timeline %d is served under placements %d and %d",
        timeline,
        first.number(),
        placement.number());
    requireTrue(
        directory.decisions.stream().map(SourceDecisions::source).toList().containsAll(sourceNames),
        "rule 30: %s has resolved its transactions without the decisions of every source",
        directory.hostName);
    for (HostAssignment host : placement.hosts()) {
      requireTrue(
          restoredNodesByHost
              .getOrDefault(host.name(), Set.of())
              .containsAll(host.portsByNode().keySet()),
          "rule 30: %s takes writes before %s has the final cut",
          directory.hostName,
          host.name());
    }
    for (String source : selectSources(placement.listNodeNames(directory.hostName))) {
      TimelineDirectory earlier =
          directoriesBySource.computeIfAbsent(new ServedSource(timeline, source), _ -> directory);
      requireTrue(
          earlier.equals(directory),
          "rule 30: %s serves %s without the writes that it took on %s",
          directory.hostName,
          source,
          earlier.hostName);
    }
  }
}
