package io.crosscut.restore.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds the backup's nodes to the configuration of promoted services. Their names stay, so that
 * production's certificates and the standbys' configuration admit them.
 */
final class PromotedConfig {
  /** The files of a promoted directory whose names are valid for a node. */
  private static final Set<String> RESERVED_NAMES =
      Set.of(OwnerFile.FILE_NAME, NodeSupervisor.LOG_DIRECTORY);

  private static final Pattern AGENT_HEADER =
      Pattern.compile("(?m)^\\h*\\[\\[\\h*agent\\h*]].*\\R");

  private final ClusterConfig production;
  private final Function<String, Address> coordinatorAddresses;
  private final Function<String, @Nullable Address> httpAddresses;
  private final boolean keepsLinkAddresses;

  /** Puts all nodes on this host. */
  PromotedConfig(ClusterConfig production, PortReservation ports) throws IOException {
    this(production, allocateAddresses(production, ports), _ -> null, false);
  }

  /**
   * Takes the addresses from two functions of a node's name.
   *
   * @param keepsLinkAddresses whether the nodes run in the primary region
   */
  PromotedConfig(
      ClusterConfig production,
      Function<String, Address> coordinatorAddresses,
      Function<String, @Nullable Address> httpAddresses,
      boolean keepsLinkAddresses) {
    this.production = production;
    this.coordinatorAddresses = coordinatorAddresses;
    this.httpAddresses = httpAddresses;
    this.keepsLinkAddresses = keepsLinkAddresses;
  }

  private static Function<String, Address> allocateAddresses(
      ClusterConfig production, PortReservation ports) throws IOException {
    Map<String, Address> addressesByName = new HashMap<>();
    for (CoordinatorConfig coordinator : production.coordinators()) {
      addressesByName.put(coordinator.name(), ports.allocateAddress());
    }
    return name -> requireNonNull(addressesByName.get(name));
  }

  /** Returns {@code services} with a backup. {@code breaks} flag the promoted cut. */
  ClusterConfig addBackupNodes(ClusterConfig services, List<HistoryBreak> breaks) {
    List<CoordinatorConfig> coordinators =
        production.coordinators().stream()
            .map(CoordinatorConfig::name)
            .map(
                name ->
                    new CoordinatorConfig(
                        name,
                        coordinatorAddresses.apply(name),
                        getDataDirectory(name),
                        httpAddresses.apply(name)))
            .toList();
    List<StandbyConfig> standbys =
        production.standbys().stream()
            .map(
                standby ->
                    new StandbyConfig(
                        standby.name(),
                        standby.address(),
                        keepsLinkAddresses ? standby.linkAddress() : null,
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
            production.tls())
        .withHistoryOf(production);
  }

  /**
   * Inserts {@code breaks} into a {@code configFile} that was written before its cut was flagged.
   * Preserves the other lines, which an operator may have edited.
   */
  static void addLateBreaks(Path configFile, List<HistoryBreak> breaks) throws IOException {
    if (breaks.isEmpty()) {
      return;
    }
    ClusterConfig config = ConfigFiles.read(configFile);
    List<AgentConfig> agents = config.agents();
    if (agents.stream().anyMatch(agent -> agent.inheritedBreak() != null)) {
      return;
    }
    StringBuilder text = new StringBuilder(Files.readString(configFile));
    List<Integer> offsets = AGENT_HEADER.matcher(text).results().map(MatchResult::end).toList();
    if (offsets.size() != agents.size()) {
      throw new UsageException(
          ("the promoted cut is flagged, but no agent in %s has inherited_break; set that key of"
                  + " one agent to a description of the break, and repeat this command")
              .formatted(configFile));
    }
    Map<String, String> breaksBySource = describeBreaks(config, breaks);
    for (int index = agents.size() - 1; index >= 0; index--) {
      String detail = breaksBySource.get(agents.get(index).source());
      if (detail != null) {
        text.insert(offsets.get(index), ConfigFiles.formatAssignment("inherited_break", detail));
      }
    }
    AtomicFiles.replace(new SystemDisk(), configFile.toRealPath(), UTF_8.encode(text.toString()));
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
        httpAddresses.apply(name),
        inheritedBreak,
        /* promotedEmpty= */ null);
  }

  private static Path getDataDirectory(String nodeName) {
    return Path.of(RESERVED_NAMES.contains(nodeName) ? nodeName + ".data" : nodeName);
  }
}
