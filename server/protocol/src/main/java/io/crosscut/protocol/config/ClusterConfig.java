package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code crosscut.toml}. A file with sources only describes services without backup,
 * such as a restored copy. {@link ConfigFiles} reads and validates it.
 *
 * @param promotionId the owner of the promotion that has written the file, if one has
 * @param sources the tables of all connectors, which {@link SourceTables} reads and writes
 */
public record ClusterConfig(
    UUID clusterId,
    @Nullable Integer timeline,
    @Nullable UUID promotionId,
    @Nullable Integer epochIntervalMs,
    @Nullable Integer maxClockErrorMs,
    @Nullable Double retentionS,
    @Nullable Path controlDirectory,
    @JsonProperty("coordinator") List<CoordinatorConfig> coordinators,
    @JsonProperty("standby") List<StandbyConfig> standbys,
    @JsonIgnore List<? extends SourceConfig> sources,
    @JsonProperty("agent") List<AgentConfig> agents,
    @Nullable LinkConfig link,
    @Nullable TlsConfig tls,
    @Nullable ScheduleConfig schedule,
    @Nullable ArchiveConfig archive,
    @JsonProperty("host") List<HostConfig> hosts)
    implements ClusterView {

  /** The replica group that keeps the catalog, and the default of every {@code group} key. */
  public static final int CATALOG_GROUP = 1;

  /** The number of coordinators, and of standbys in each replica group. */
  public static final int GROUP_SIZE = 3;

  /** A majority of a group. Any two majorities share a node. */
  public static final int QUORUM = GROUP_SIZE / 2 + 1;

  /** Creates a configuration without the tables about long-term history. */
  public ClusterConfig(
      UUID clusterId,
      @Nullable Integer timeline,
      @Nullable Integer epochIntervalMs,
      @Nullable Integer maxClockErrorMs,
      @Nullable Double retentionS,
      @Nullable Path controlDirectory,
      List<CoordinatorConfig> coordinators,
      List<StandbyConfig> standbys,
      List<? extends SourceConfig> sources,
      List<AgentConfig> agents,
      @Nullable LinkConfig link,
      @Nullable TlsConfig tls) {
    this(
        clusterId,
        timeline,
        null,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        agents,
        link,
        tls,
        null,
        null,
        List.of());
  }

  /** Returns a configuration that sets only {@code cluster_id} and the node tables. */
  public static ClusterConfig createWithDefaults(
      UUID id,
      List<CoordinatorConfig> coordinators,
      List<StandbyConfig> standbys,
      List<? extends SourceConfig> sources,
      List<AgentConfig> agents) {
    return new ClusterConfig(
        id, null, null, null, null, null, coordinators, standbys, sources, agents, null, null);
  }

  public ClusterConfig withPromotionId(UUID newPromotionId) {
    return new ClusterConfig(
        clusterId,
        timeline,
        newPromotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        agents,
        link,
        tls,
        schedule,
        archive,
        hosts);
  }

  public ClusterConfig withTls(TlsConfig newTls) {
    return new ClusterConfig(
        clusterId,
        timeline,
        promotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        agents,
        link,
        newTls,
        schedule,
        archive,
        hosts);
  }

  public ClusterConfig withAgents(List<AgentConfig> newAgents) {
    return new ClusterConfig(
        clusterId,
        timeline,
        promotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        newAgents,
        link,
        tls,
        schedule,
        archive,
        hosts);
  }

  public ClusterConfig withSources(List<? extends SourceConfig> newSources) {
    return new ClusterConfig(
        clusterId,
        timeline,
        promotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        newSources,
        agents,
        link,
        tls,
        schedule,
        archive,
        hosts);
  }

  public ClusterConfig withHistory(
      @Nullable ScheduleConfig newSchedule, @Nullable ArchiveConfig newArchive) {
    return new ClusterConfig(
        clusterId,
        timeline,
        promotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        agents,
        link,
        tls,
        newSchedule,
        newArchive,
        hosts);
  }

  /** Returns a copy with the tables about long-term history of {@code other}. */
  public ClusterConfig withHistoryOf(ClusterConfig other) {
    return withHistory(other.schedule, other.archive);
  }

  public ClusterConfig withHosts(List<HostConfig> newHosts) {
    return new ClusterConfig(
        clusterId,
        timeline,
        promotionId,
        epochIntervalMs,
        maxClockErrorMs,
        retentionS,
        controlDirectory,
        coordinators,
        standbys,
        sources,
        agents,
        link,
        tls,
        schedule,
        archive,
        newHosts);
  }

  /** Returns a configuration whose commands use the key of the operator {@code name}. */
  public ClusterConfig withOperator(String name) {
    return withTls(new TlsConfig(getTlsDirectory(), name));
  }

  public HostConfig getHost(String name) {
    return hosts.stream()
        .filter(host -> host.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "the configuration has no [[host]] named '%s'; use one of %s"
                        .formatted(name, hosts.stream().map(HostConfig::name).toList())));
  }

  public List<HostConfig> listHosts(String region) {
    return hosts.stream().filter(host -> host.getRegion().equals(region)).toList();
  }

  /** Returns the regions of the {@code [[host]]} tables. */
  public List<String> listRegions() {
    return hosts.stream().map(HostConfig::getRegion).distinct().toList();
  }

  /** Returns the directory of keys and certificates. {@link ConfigFiles#read} sets its default. */
  public Path getTlsDirectory() {
    return requireNonNull(tls == null ? null : tls.directory(), "tls.directory is not set");
  }

  /** Returns the operator whose certificate commands use. */
  public String getOperatorName() {
    return requireNonNullElse(tls == null ? null : tls.operator(), "admin");
  }

  @Override
  public int getTimeline() {
    return requireNonNullElse(timeline, 1);
  }

  public Duration getEpochInterval() {
    return Duration.ofMillis(requireNonNullElse(epochIntervalMs, 100));
  }

  /** Returns the error of any source host's wall clock that {@code restore --time} allows for. */
  public Duration getMaxClockError() {
    return Duration.ofMillis(requireNonNullElse(maxClockErrorMs, 250));
  }

  /** Returns the time for which a saved cut stays restorable at least. */
  public Duration getRetention() {
    return retentionS == null
        ? Duration.ofDays(1)
        : Duration.ofMillis(Math.round(retentionS * 1000));
  }

  @Override
  public Path getControlDirectory() {
    // Promoted services can share a host with those of an earlier timeline.
    String name = "crosscut-" + clusterId + (getTimeline() == 1 ? "" : "-" + getTimeline());
    return requireNonNullElse(controlDirectory, Path.of("/dev/shm", name));
  }

  /** Returns the file that the service of {@code sourceName} locks while it uses that directory. */
  public Path getControlLockFile(String sourceName) {
    return getControlDirectory().resolve(sourceName + "-" + clusterId + ".lock");
  }

  /** Returns the sources whose service is a {@code crosscut} process. */
  public List<NodeConfig> listSourceNodes() {
    return sources.stream()
        .filter(NodeConfig.class::isInstance)
        .map(NodeConfig.class::cast)
        .toList();
  }

  public List<NodeConfig> listNodes() {
    return Stream.<List<? extends NodeConfig>>of(coordinators, standbys, listSourceNodes(), agents)
        .<NodeConfig>flatMap(List::stream)
        .toList();
  }

  /**
   * Returns the host of each node and source by name. An agent without {@code host} runs on that of
   * its source.
   */
  public Map<String, String> indexHostsByNode() {
    Map<String, String> hosts = new HashMap<>();
    for (NodeConfig node : listNodes()) {
      node.findAddress().ifPresent(address -> hosts.put(node.name(), address.host()));
    }
    sources.forEach(source -> hosts.put(source.name(), source.getHost()));
    agents.forEach(
        agent ->
            hosts.put(agent.name(), requireNonNullElse(agent.host(), hosts.get(agent.source()))));
    return hosts;
  }

  public NodeConfig getNode(String name) {
    return getNode(listNodes(), "node", name);
  }

  public CoordinatorConfig getCoordinator(String name) {
    return getNode(coordinators, "[[coordinator]]", name);
  }

  public StandbyConfig getStandby(String name) {
    return getNode(standbys, "[[standby]]", name);
  }

  /** Returns the nodes of replica group {@code group}; none if it is not configured. */
  public List<StandbyConfig> listStandbys(int group) {
    return standbys.stream().filter(standby -> standby.getGroup() == group).toList();
  }

  /** Returns the other nodes of the replica group of {@code node}. */
  public List<StandbyConfig> listPeers(StandbyConfig node) {
    return listStandbys(node.getGroup()).stream()
        .filter(peer -> !peer.name().equals(node.name()))
        .toList();
  }

  public AgentConfig getAgent(String name) {
    return getNode(agents, "[[agent]]", name);
  }

  /** Returns the agents that back up {@code source}. Only an external source has several. */
  public List<AgentConfig> listAgentsOf(String source) {
    return agents.stream().filter(agent -> agent.source().equals(source)).toList();
  }

  /** Returns the first of {@link #listAgentsOf}. */
  public Optional<AgentConfig> findAgentOf(String source) {
    return agents.stream().filter(agent -> agent.source().equals(source)).findFirst();
  }

  public DataDirectory.Identity getIdentity(NodeConfig node) {
    boolean endsWithTimeline = node.getRole() == Role.AGENT || node.getRole() == Role.STANDIN;
    return new DataDirectory.Identity(
        clusterId,
        node.getRole(),
        node.name(),
        endsWithTimeline ? getTimeline() : DataDirectory.Identity.ANY_TIMELINE);
  }

  private static <T extends NodeConfig> T getNode(List<T> nodes, String kind, String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "the configuration has no "
                        + kind
                        + " named '"
                        + name
                        + "'; use one of "
                        + nodes.stream().map(NodeConfig::name).toList()));
  }
}
