package io.crosscut.cli;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.config.HostLayout;
import io.crosscut.protocol.config.HttpAddresses;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code init} that assign nodes to hosts and streams to nodes. */
final class ClusterLayoutOptions {
  private static final String HOST = "HOST";
  private static final String LOOPBACK = "127.0.0.1";
  private static final int MAX_STREAM_COUNT = 10_000;

  @Option(
      names = {"--coordinators", "--coordinator"},
      split = ",",
      paramLabel = HOST,
      description = "Three hosts in the primary region.")
  List<String> coordinatorHosts = Collections.nCopies(ClusterConfig.GROUP_SIZE, LOOPBACK);

  @Option(
      names = {"--standbys", "--standby"},
      split = ",",
      paramLabel = HOST,
      description =
          "Hosts in the standby region. Every three in a row form a replica group, and the sources"
              + " are assigned to the groups in turn.")
  List<String> standbyHosts = Collections.nCopies(ClusterConfig.GROUP_SIZE, LOOPBACK);

  @Option(names = "--database-hosts", split = ",", paramLabel = HOST, description = "For shards.")
  List<String> databaseHosts = List.of(LOOPBACK);

  @Option(names = "--queue-hosts", split = ",", paramLabel = HOST, description = "For topics.")
  List<String> queueHosts = List.of(LOOPBACK);

  @Option(names = "--object-hosts", split = ",", paramLabel = HOST, description = "For objects.")
  List<String> objectHosts = List.of(LOOPBACK);

  @Option(
      names = "--failover-hosts",
      split = ",",
      paramLabel = HOST,
      description =
          "Hosts in the standby region that run production after 'crosscut promote'. The sources"
              + " and the coordinators are assigned to them in turn.")
  List<String> failoverHosts = List.of();

  @Option(
      names = "--failback-hosts",
      split = ",",
      paramLabel = HOST,
      description = "Likewise in the primary region, for 'crosscut promote --to primary'.")
  List<String> failbackHosts = List.of();

  @Option(names = "--shards", paramLabel = "COUNT", description = "Database shards.")
  int shardCount = 40;

  @Option(names = "--topic", paramLabel = "NAME=COUNT", description = "A topic and its partitions.")
  Map<String, Integer> topics = Map.of("settlement", 64);

  @Option(names = "--object-partitions", paramLabel = "COUNT", description = "Object partitions.")
  int objectPartitionCount = 8;

  @Option(
      names = "--data-root",
      paramLabel = "DIR",
      description =
          "The parent of each data directory; absolute, or relative to crosscut.toml. The systemd"
              + " units need /var/lib/crosscut.")
  Path dataRoot = Path.of("data");

  @Option(
      names = "--expose-http",
      description =
          "Serves metrics, health and the dashboard on each host's address instead of loopback."
              + " They have no TLS and no authentication.")
  boolean exposeHttp;

  private final Map<Role, Integer> nodeCountsByRole = new EnumMap<>(Role.class);
  private int nextPort = 7400;

  /** Returns the configuration of a new cluster, not yet validated. */
  ClusterConfig createConfig() throws IOException {
    int groupCount = standbyHosts.size() / ClusterConfig.GROUP_SIZE;
    if (coordinatorHosts.size() != ClusterConfig.GROUP_SIZE) {
      throw new UsageException("--coordinators is " + coordinatorHosts + "; name exactly 3 hosts");
    }
    if (groupCount == 0 || standbyHosts.size() % ClusterConfig.GROUP_SIZE != 0) {
      throw new UsageException(
          "--standbys is " + standbyHosts + "; name exactly 3 hosts for each replica group");
    }
    List<CoordinatorConfig> coordinators = new ArrayList<>();
    for (Address address : assignAddresses("--coordinators", coordinatorHosts)) {
      String name = "coordinator-" + coordinators.size();
      coordinators.add(
          new CoordinatorConfig(
              name, address, dataRoot.resolve(name), assignHttpAddress(address, Role.COORDINATOR)));
    }
    List<StandbyConfig> standbys = new ArrayList<>();
    for (Address address : assignAddresses("--standbys", standbyHosts)) {
      String name = "standby-" + standbys.size();
      int group = 1 + standbys.size() / ClusterConfig.GROUP_SIZE;
      Address httpAddress = assignHttpAddress(address, Role.STANDBY);
      Address waitAddress = new Address(address.host(), nextPort++);
      standbys.add(
          new StandbyConfig(
              name, address, null, dataRoot.resolve(name), null, group, httpAddress, waitAddress));
    }
    List<StandinConfig> standins = createStandins();
    List<AgentConfig> agents = new ArrayList<>();
    for (StandinConfig source : standins) {
      String name = "agent-" + source.name();
      int group = 1 + agents.size() % groupCount;
      agents.add(
          new AgentConfig(
              name,
              source.name(),
              dataRoot.resolve(name),
              group,
              assignHttpAddress(source.address(), Role.AGENT)));
    }
    ClusterConfig config =
        ClusterConfig.createWithDefaults(
            UUID.randomUUID(), coordinators, standbys, standins, agents);
    List<HostConfig> hosts = new ArrayList<>();
    hosts.addAll(createHosts(config, HostConfig.DEFAULT_REGION, "--failover-hosts", failoverHosts));
    hosts.addAll(createHosts(config, HostConfig.PRIMARY_REGION, "--failback-hosts", failbackHosts));
    return config.withHosts(hosts);
  }

  private List<HostConfig> createHosts(
      ClusterConfig config, String region, String option, List<String> machines)
      throws IOException {
    return HostLayout.createHosts(
        config, region, assignAddresses(option, machines), dataRoot, () -> nextPort++);
  }

  private List<StandinConfig> createStandins() {
    List<String> partitions = new ArrayList<>();
    topics.forEach(
        (topic, count) -> partitions.addAll(listStreams("--topic", "queue/" + topic + "/", count)));
    List<String> shards = listStreams("--shards", "db/", shardCount);
    List<String> objectPartitions =
        listStreams("--object-partitions", "objects/", objectPartitionCount);
    return Stream.of(
            createService("database", assignAddresses("--database-hosts", databaseHosts), shards),
            createService("queue", assignAddresses("--queue-hosts", queueHosts), partitions),
            createService(
                "objects", assignAddresses("--object-hosts", objectHosts), objectPartitions))
        .flatMap(List::stream)
        .toList();
  }

  /** Gives each address one contiguous range of {@code streams}. */
  private List<StandinConfig> createService(
      String service, List<Address> addresses, List<String> streams) {
    if (addresses.size() > streams.size()) {
      throw new UsageException(
          "the %s service has %s hosts for %s streams; give it at least one stream for each host"
              .formatted(service, addresses.size(), streams.size()));
    }
    List<StandinConfig> standins = new ArrayList<>();
    for (Address address : addresses) {
      int index = standins.size();
      String name = service + "-" + index;
      List<String> range =
          streams.subList(
              index * streams.size() / addresses.size(),
              (index + 1) * streams.size() / addresses.size());
      Path directory = dataRoot.resolve(name);
      Address httpAddress = assignHttpAddress(address, Role.STANDIN);
      standins.add(
          new StandinConfig(name, service, address, directory, range, null, null, httpAddress));
    }
    return standins;
  }

  private List<Address> assignAddresses(String option, List<String> hosts) {
    try {
      return hosts.stream()
          .map(String::strip)
          .map(
              host ->
                  Address.isIpv6Literal(host) && !host.startsWith("[") ? "[" + host + "]" : host)
          .map(
              host ->
                  Address.parse(
                      host.contains(":") && !host.endsWith("]") ? host : host + ":" + nextPort++))
          .toList();
    } catch (IllegalArgumentException e) {
      throw new UsageException(option + ": " + e.getMessage(), e);
    }
  }

  private @Nullable Address assignHttpAddress(Address nodeAddress, Role role) {
    int index = nodeCountsByRole.merge(role, 1, Integer::sum) - 1;
    return exposeHttp
        ? new Address(nodeAddress.host(), HttpAddresses.getDefaultPort(role, index))
        : null;
  }

  private static List<String> listStreams(String option, String prefix, int count) {
    if (count < 1 || count > MAX_STREAM_COUNT) {
      throw new UsageException(
          option + " has the count " + count + "; use 1 to " + MAX_STREAM_COUNT);
    }
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
