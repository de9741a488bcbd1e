package io.crosscut.admin;

import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Derives the state of each node from the standbys' reports. */
final class NodeStatusBuilder {
  private final ClusterConfig config;
  private final Map<String, NodeReport> reportsByNode;
  private final IntervalSet savedEpochs;
  private final LostCuts lostCuts;
  private final Map<String, CoordinatorReport> coordinators = new HashMap<>();
  private final Map<String, NodeVersion> versions = new HashMap<>();

  NodeStatusBuilder(
      ClusterConfig config, IntervalSet savedEpochs, Map<String, NodeReport> reportsByNode) {
    this.config = config;
    this.savedEpochs = savedEpochs;
    this.reportsByNode = reportsByNode;
    lostCuts =
        reportsByNode.values().stream()
            .map(report -> report.storage().lostCuts())
            .reduce(LostCuts.NONE, LostCuts::unite);
    BinaryOperator<CoordinatorReport> selectNewest =
        BinaryOperator.maxBy(
            Comparator.comparingLong(CoordinatorReport::term)
                .thenComparingLong(CoordinatorReport::openEpoch));
    for (NodeReport report : reportsByNode.values()) {
      versions.putAll(report.versions());
      report
          .coordinators()
          .forEach((name, coordinator) -> coordinators.merge(name, coordinator, selectNewest));
    }
  }

  boolean isAnyCoordinatorReachable() {
    return !coordinators.isEmpty();
  }

  /** Returns why the leader opens no epoch without further standbys, and the remedy. */
  Optional<String> findCoordinatorObstacle() {
    return coordinators.values().stream()
        .map(CoordinatorReport::awaitedStandbys)
        .filter(standbys -> !standbys.isEmpty())
        .findFirst()
        .map(
            standbys ->
                "the coordinators may have lost epochs, and open none before they have the highest"
                    + " epoch of "
                    + String.join(" and ", standbys)
                    + "; start or reconnect each, or start it with an empty data_directory if its"
                    + " disk is lost");
  }

  /** Returns the external sources whose markers the leader is waiting for. */
  List<String> listAwaitedSources() {
    return coordinators.values().stream()
        .filter(coordinator -> coordinator.state().equals(NodeStatus.LEADER))
        .max(Comparator.comparingLong(CoordinatorReport::term))
        .map(CoordinatorReport::awaitedSources)
        .orElse(List.of());
  }

  /** Returns the open epoch, if a leader has reported it recently. */
  OptionalLong findOpenEpoch() {
    return coordinators.values().stream()
        .filter(coordinator -> coordinator.state().equals(NodeStatus.LEADER))
        .mapToLong(CoordinatorReport::openEpoch)
        .max();
  }

  /** Lists the configured nodes, and the agents that only the topology has. */
  List<NodeStatus> listNodes(Map<String, SourceStatusBuilder> sourcesByName) {
    List<NodeStatus> nodes = new ArrayList<>();
    config.standbys().forEach(standby -> nodes.add(createStandbyStatus(standby)));
    for (CoordinatorConfig coordinator : config.coordinators()) {
      CoordinatorReport report = coordinators.get(coordinator.name());
      nodes.add(
          new NodeStatus(
              coordinator.name(),
              Role.COORDINATOR,
              report == null ? NodeStatus.UNREACHABLE : formatState(report),
              null,
              null,
              null,
              null,
              versions.get(coordinator.name()),
              report == null ? null : report.obstacle()));
    }
    sourcesByName.values().forEach(source -> nodes.addAll(listAgents(source)));
    for (AgentConfig agent : config.agents()) {
      if (!sourcesByName.containsKey(agent.source())) {
        nodes.add(
            new NodeStatus(
                agent.name(),
                Role.AGENT,
                NodeStatus.formatState(AgentState.NOT_IN_TOPOLOGY),
                versions.get(agent.name())));
      }
    }
    return nodes;
  }

  /** A node that has missed a renewal reports an older epoch, so the greatest one counts. */
  List<FollowerStatus> listFollowers() {
    Map<String, Long> epochs = new TreeMap<>();
    for (NodeReport report : reportsByNode.values()) {
      report
          .followerEpochs()
          .forEach((location, epoch) -> epochs.merge(location, epoch, Math::max));
    }
    return epochs.entrySet().stream()
        .map(
            entry ->
                new FollowerStatus(
                    entry.getKey(),
                    entry.getValue(),
                    NodeStatus.isLagging(entry.getValue(), savedEpochs, config.getEpochInterval())))
        .toList();
  }

  private List<NodeStatus> listAgents(SourceStatusBuilder source) {
    String baseName = source.getHistory().agent();
    List<String> names =
        config.listAgentsOf(source.getHistory().getName()).stream()
            .filter(agent -> agent.getBaseName().equals(baseName))
            .map(AgentConfig::name)
            .toList();
    if (names.isEmpty() || names.equals(List.of(baseName))) {
      // The writer's report, because a copy has the same name.
      return List.of(createAgentStatus(baseName, source.findAgentReport().map(AgentReport::state)));
    }
    return names.stream()
        .map(name -> createAgentStatus(name, source.findAgentState(name)))
        .toList();
  }

  private NodeStatus createAgentStatus(String name, Optional<AgentState> state) {
    return new NodeStatus(
        name,
        Role.AGENT,
        state.map(NodeStatus::formatState).orElse(NodeStatus.UNREACHABLE),
        versions.get(name));
  }

  /** A coordinator whose disk hangs keeps reporting its last role, term and epoch. */
  private String formatState(CoordinatorReport report) {
    for (CoordinatorReport leader : coordinators.values()) {
      if (leader.state().equals(NodeStatus.LEADER) && NodeStatus.isWorkingState(report.state())) {
        boolean isDeposed =
            report.state().equals(NodeStatus.LEADER) && report.term() < leader.term();
        IntervalSet openedEpochs =
            savedEpochs.intersect(IntervalSet.ofRange(0, leader.openEpoch()));
        if (isDeposed
            || NodeStatus.isLagging(report.openEpoch(), openedEpochs, config.getEpochInterval())) {
          return NodeStatus.LAGGING;
        }
      }
    }
    return report.state();
  }

  private NodeStatus createStandbyStatus(StandbyConfig standby) {
    NodeReport report = reportsByNode.get(standby.name());
    return report == null
        ? new NodeStatus(
            standby.name(),
            Role.STANDBY,
            NodeStatus.UNREACHABLE,
            standby.getGroup(),
            null,
            null,
            null,
            null,
            null)
        : NodeStatus.ofStandby(standby, report, savedEpochs, lostCuts, config.getEpochInterval());
  }
}
