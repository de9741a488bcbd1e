package io.crosscut.restore.directory;

import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the backup's nodes to the configuration of promoted services. Their names stay, so that
 * production's certificates and the standbys' configuration admit them.
 */
final class PromotedConfig {
  /** The files of a promoted directory whose names are valid for a node. */
  private static final Set<String> RESERVED_NAMES =
      Set.of(OwnerFile.FILE_NAME, NodeSupervisor.LOG_DIRECTORY);

  private final ClusterConfig production;
  private final List<CoordinatorConfig> coordinators = new ArrayList<>();

  PromotedConfig(ClusterConfig production, PortReservation ports) throws IOException {
    this.production = production;
    for (CoordinatorConfig coordinator : production.coordinators()) {
      coordinators.add(
          new CoordinatorConfig(
              coordinator.name(), ports.allocateAddress(), getDataDirectory(coordinator.name())));
    }
  }

  /** Returns {@code services} with a backup. {@code breaks} flag the promoted cut. */
  ClusterConfig addBackupNodes(ClusterConfig services, List<HistoryBreak> breaks) {
    List<StandbyConfig> standbys =
        production.standbys().stream()
            .map(
                standby ->
                    new StandbyConfig(
                        standby.name(),
                        standby.address(),
                        null,
                        standby.dataDirectory(),
                        standby.diskLimitBytes(),
                        standby.group(),
                        standby.httpAddress(),
                        standby.waitAddress()))
            .toList();
    Map<String, String> breaksBySource = describeBreaks(services, breaks);
    List<AgentConfig> agents =
        services.sources().stream()
            .map(source -> createAgent(source.name(), breaksBySource.get(source.name())))
            .toList();
    return new ClusterConfig(
        services.clusterId(),
        services.timeline(),
        production.epochIntervalMs(),
        production.maxClockErrorMs(),
        production.retentionS(),
        null,
        coordinators,
        standbys,
        services.sources(),
        agents,
        null,
        production.tls());
  }

  /** The break of a source that only an earlier timeline has is assigned to the first source. */
  private static Map<String, String> describeBreaks(
      ClusterConfig services, List<HistoryBreak> breaks) {
    Map<String, String> breaksBySource = new HashMap<>();
    for (HistoryBreak loss : breaks) {
      boolean hasSource = services.findSource(loss.source()).isPresent();
      breaksBySource.putIfAbsent(
          hasSource ? loss.source() : services.sources().getFirst().name(),
          "%s, before timeline %d: %s"
              .formatted(loss.source(), services.getTimeline(), loss.detail()));
    }
    return breaksBySource;
  }

  private AgentConfig createAgent(String source, @Nullable String inheritedBreak) {
    Optional<AgentConfig> agent = production.findAgentOf(source);
    String name = agent.map(AgentConfig::name).orElse("agent-" + source);
    return new AgentConfig(
        name,
        source,
        getDataDirectory(name),
        agent.map(AgentConfig::group).orElse(null),
        null,
        inheritedBreak,
        /* promotedEmpty= */ null);
  }

  private static Path getDataDirectory(String nodeName) {
    return Path.of(RESERVED_NAMES.contains(nodeName) ? nodeName + ".data" : nodeName);
  }
}
