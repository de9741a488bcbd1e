package io.crosscut.restore.fleet;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostPlacement.HostAssignment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Assigns the sources and coordinators of a configuration to the hosts of one region. */
record PlacementPlanner(ClusterConfig config, String region) {
  /** Returns the placement of the {@code [[host]]} tables. */
  HostPlacement planConfiguredHosts(EpochKey epochKey) {
    return new HostPlacement(
        region,
        1,
        config.listHosts(region).stream()
            .map(host -> createAssignment(host, host.ports()))
            .toList(),
        epochKey);
  }

  /**
   * Moves the nodes of all other hosts to {@code availableNames}, which is not empty. Each goes to
   * the host with the fewest nodes of its kind, and no other node moves.
   */
  HostPlacement planReplacement(HostPlacement placement, Set<String> availableNames, int number) {
    List<HostAssignment> hosts =
        config.listHosts(region).stream()
            .filter(host -> availableNames.contains(host.name()))
            .map(
                host ->
                    createAssignment(
                        host,
                        placement
                            .findHost(host.name())
                            .map(HostAssignment::portsByNode)
                            .orElse(Map.of())))
            .toList();
    for (HostAssignment lostHost : placement.hosts()) {
      if (!availableNames.contains(lostHost.name())) {
        new TreeMap<>(lostHost.portsByNode())
            .forEach((node, port) -> selectHost(hosts, node).portsByNode().put(node, port));
      }
    }
    return new HostPlacement(region, number, hosts, placement.epochKey());
  }

  private HostAssignment selectHost(List<HostAssignment> hosts, String nodeName) {
    Predicate<String> isSameKind = other -> isCoordinator(other) == isCoordinator(nodeName);
    return hosts.stream()
        .min(
            Comparator.comparingLong(
                host -> host.portsByNode().keySet().stream().filter(isSameKind).count()))
        .orElseThrow();
  }

  private boolean isCoordinator(String nodeName) {
    return config.coordinators().stream().anyMatch(node -> node.name().equals(nodeName));
  }

  private static HostAssignment createAssignment(HostConfig host, Map<String, Integer> ports) {
    return new HostAssignment(host.name(), host.address().host(), new TreeMap<>(ports));
  }
}
