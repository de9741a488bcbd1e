package io.crosscut.bench.local;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.hosts.HostsFile;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.services.StandinServices;
import io.crosscut.bench.workload.Workload;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a new local cluster.
 *
 * @param topics the partition count by topic name
 * @param limits supplies the retention times and byte limits; null for the defaults
 * @param epochIntervalMs null for the default
 */
public record ClusterPlan(
    int shardCount,
    Map<String, Integer> topics,
    int objectPartitionCount,
    HostCounts hosts,
    Workload.@Nullable TopologySpec limits,
    Workload.LinkSpec link,
    @Nullable Integer epochIntervalMs,
    GroupPlan groups) {

  private static final String LINK_NAME = "link";
  private static final double DEFAULT_RTT_MS = 80;
  private static final double DEFAULT_MBIT_S = 4000;

  /** Creates a plan with one replica group. */
  public ClusterPlan(
      int shardCount,
      Map<String, Integer> topics,
      int objectPartitionCount,
      HostCounts hosts,
      Workload.@Nullable TopologySpec limits,
      Workload.LinkSpec link,
      @Nullable Integer epochIntervalMs) {
    this(
        shardCount,
        topics,
        objectPartitionCount,
        hosts,
        limits,
        link,
        epochIntervalMs,
        new GroupPlan(1, Map.of()));
  }

  /** Returns the plan of a cluster without a workload: one host for each service. */
  public static ClusterPlan createDefault() {
    return new ClusterPlan(
        40,
        Map.of("settlement", 64),
        8,
        new HostCounts(1, 1, 1),
        null,
        new Workload.LinkSpec(null, null, null, null, null),
        null);
  }

  public static ClusterPlan fromWorkload(Workload workload, @Nullable Duration epochInterval) {
    Workload.TopologySpec topology = workload.getTopology();
    return new ClusterPlan(
        topology.getDbShards(),
        topology.topics(),
        topology.getObjectPartitions(),
        HostCounts.fromWorkload(workload, Runtime.getRuntime().availableProcessors()),
        topology,
        workload.getLink(),
        epochInterval == null ? null : Math.toIntExact(epochInterval.toMillis()),
        GroupPlan.fromWorkload(workload));
  }

  /**
   * Returns the plan of {@code workload} on the hosts of {@code placement}. The standbys of the
   * last {@code laterGroupCount} groups in a hosts file are left for {@code add_group}.
   */
  public static ClusterPlan fromWorkload(
      Workload workload,
      @Nullable Duration epochInterval,
      Placement placement,
      int laterGroupCount) {
    ClusterPlan local = fromWorkload(workload, epochInterval);
    HostsFile file = placement.file();
    if (file == null) {
      return local;
    }
    int groupCount = file.standbys().size() / ClusterConfig.GROUP_SIZE - laterGroupCount;
    if (groupCount < local.groups.groupCount()) {
      throw new UsageException(
          "the hosts file has "
              + file.standbys().size()
              + " standbys; list "
              + (local.groups.groupCount() + laterGroupCount) * ClusterConfig.GROUP_SIZE
              + " for the workload's replica_groups and add_group faults");
    }
    return new ClusterPlan(
        local.shardCount,
        local.topics,
        local.objectPartitionCount,
        new HostCounts(
            countSources("database", file.database(), local.listShards()),
            countSources("queue", file.queue(), local.listPartitions()),
            countSources("objects", file.objects(), local.listObjectPartitions())),
        local.limits,
        local.link,
        local.epochIntervalMs,
        new GroupPlan(groupCount, local.groups.bytesPerSByService()));
  }

  private static int countSources(String key, List<String> hosts, List<String> streams) {
    if (hosts.isEmpty() != streams.isEmpty() || hosts.size() > streams.size()) {
      throw new UsageException(
          key
              + " in the hosts file has "
              + hosts.size()
              + " entries; for the workload's "
              + streams.size()
              + " streams, list from "
              + Math.min(1, streams.size())
              + " to "
              + streams.size());
    }
    return hosts.size();
  }

  /** Returns the workload's {@code [link]} with its defaults. */
  public LinkSettings getLinkSettings() {
    return LinkSettings.fromConfig(createLinkConfig(new Address("unused", 1)));
  }

  private LinkConfig createLinkConfig(Address controlAddress) {
    return new LinkConfig(
        LINK_NAME,
        controlAddress,
        requireNonNullElse(link.rttMs(), DEFAULT_RTT_MS),
        link.jitterMs(),
        requireNonNullElse(link.mbitS(), DEFAULT_MBIT_S));
  }

  /** Issues the certificates that the nodes on the hosts of {@code placement} share. */
  public void issueCertificates(Placement placement) throws IOException {
    placement.createClusterId();
    try (AddressAllocator ports = new AddressAllocator(placement)) {
      CertificateAuthority.issueMissing(
          createConfig(Path.of("/"), ports, true, new StandinServices()));
    }
  }

  /** Returns the names of all streams, service by service. */
  public List<String> listStreams() {
    return Stream.of(listShards(), listPartitions(), listObjectPartitions())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns a configuration with its data under {@code directory}; only sources without backup. */
  ClusterConfig createConfig(
      Path directory, AddressAllocator ports, boolean withBackup, Services services)
      throws IOException {
    Path dataRoot = directory.resolve(LocalCluster.DATA_DIRECTORY);
    List<? extends SourceConfig> sources = services.createSources(this, dataRoot, ports);
    List<CoordinatorConfig> coordinators = new ArrayList<>();
    List<StandbyConfig> standbys = new ArrayList<>();
    List<AgentConfig> agents = new ArrayList<>();
    LinkConfig linkConfig = null;
    if (withBackup) {
      for (int index = 0; index < ClusterConfig.GROUP_SIZE; index++) {
        String coordinator = "coordinator-" + index;
        coordinators.add(
            new CoordinatorConfig(
                coordinator,
                ports.allocateAddress(coordinator),
                dataRoot.resolve(coordinator),
                ports.allocateAddress(coordinator)));
      }
      for (int group = 1; group <= groups.groupCount(); group++) {
        standbys.addAll(
            createGroup(
                group,
                roundBytes(getLimit(Workload.TopologySpec::standbyDiskBytes)),
                dataRoot,
                ports));
      }
      Map<String, Integer> groupsBySource = groups.assignSources(sources);
      for (SourceConfig source : sources) {
        for (String agent : services.listAgentNames(source.name())) {
          agents.add(
              new AgentConfig(
                  agent,
                  source.name(),
                  dataRoot.resolve(agent),
                  groupsBySource.get(source.name()),
                  allocateAddressPair(ports, agent)));
        }
      }
      if (ports.getPlacement().emulatesLink()) {
        linkConfig = createLinkConfig(ports.allocateLoopbackAddress());
      }
    }
    Path tlsDirectory = ports.getPlacement().tlsDirectory();
    return new ClusterConfig(
        ports.getPlacement().readClusterId(),
        null,
        epochIntervalMs,
        null,
        getLimit(Workload.TopologySpec::retentionS),
        null,
        coordinators,
        standbys,
        sources,
        agents,
        linkConfig,
        tlsDirectory == null ? null : new TlsConfig(tlsDirectory, null));
  }

  /**
   * Returns the tables of the replica group {@code group}. The nodes of all groups are numbered
   * consecutively.
   */
  static List<StandbyConfig> createGroup(
      int group, @Nullable Long diskLimitBytes, Path dataRoot, AddressAllocator ports)
      throws IOException {
    List<StandbyConfig> standbys = new ArrayList<>();
    for (int index = (group - 1) * ClusterConfig.GROUP_SIZE;
        index < group * ClusterConfig.GROUP_SIZE;
        index++) {
      String name = "standby-" + index;
      standbys.add(
          new StandbyConfig(
              name,
              ports.allocateAddress(name),
              ports.getPlacement().emulatesLink() ? ports.allocateAddress(LINK_NAME) : null,
              dataRoot.resolve(name),
              diskLimitBytes,
              group,
              ports.allocateAddress(name),
              ports.allocateAddress(name)));
    }
    return standbys;
  }

  /** An agent's spare listens on the port after the returned one. */
  private static Address allocateAddressPair(AddressAllocator ports, String name)
      throws IOException {
    Address first = ports.allocateAddress(name);
    return ports.allocateAddress(name).port() == first.port() + 1
        ? first
        : allocateAddressPair(ports, name);
  }

  public List<StandinConfig> createStandins(Path dataRoot, AddressAllocator ports)
      throws IOException {
    List<StandinConfig> standins = new ArrayList<>();
    standins.addAll(createStandins("database", listShards(), hosts.database(), dataRoot, ports));
    standins.addAll(createStandins("queue", listPartitions(), hosts.queue(), dataRoot, ports));
    standins.addAll(
        createStandins("objects", listObjectPartitions(), hosts.objects(), dataRoot, ports));
    return standins;
  }

  /** Assigns {@code streams} to {@code hostCount} stand-ins, round robin. */
  private List<StandinConfig> createStandins(
      String service, List<String> streams, int hostCount, Path dataRoot, AddressAllocator ports)
      throws IOException {
    List<StandinConfig> standins = new ArrayList<>();
    for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
      String name = service + "-" + hostIndex;
      List<String> hostStreams =
          IntStream.iterate(hostIndex, index -> index < streams.size(), index -> index + hostCount)
              .mapToObj(streams::get)
              .toList();
      standins.add(
          new StandinConfig(
              name,
              service,
              ports.allocateAddress(name),
              dataRoot.resolve(name),
              hostStreams,
              service.equals("queue") ? getLimit(Workload.TopologySpec::queueRetentionS) : null,
              roundBytes(getLimit(Workload.TopologySpec::backlogLimitBytes)),
              ports.allocateAddress(name)));
    }
    return standins;
  }

  private List<String> listShards() {
    return listNames("db/", shardCount);
  }

  private List<String> listPartitions() {
    return topics.entrySet().stream()
        .flatMap(topic -> listNames("queue/" + topic.getKey() + "/", topic.getValue()).stream())
        .toList();
  }

  private List<String> listObjectPartitions() {
    return listNames("objects/", objectPartitionCount);
  }

  private static List<String> listNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static @Nullable Long roundBytes(@Nullable Double byteCount) {
    return byteCount == null ? null : Math.round(byteCount);
  }

  private @Nullable Double getLimit(Function<Workload.TopologySpec, @Nullable Double> accessor) {
    return limits == null ? null : accessor.apply(limits);
  }
}
