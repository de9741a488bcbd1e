package io.crosscut.cli;

import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.ConfigFiles;
import io.crosscut.core.config.NodeConfig.AgentConfig;
import io.crosscut.core.config.NodeConfig.CoordinatorConfig;
import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.config.NodeConfig.StandinConfig;
import io.crosscut.core.platform.Address;
import io.crosscut.core.system.SystemDisk;
import io.crosscut.core.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut init}. */
@Command(
    name = "init",
    description =
        "Writes the configuration and the certificates of a new cluster, and contacts no host. An"
            + " ADDRESS is HOST or HOST:PORT. Stand-ins have no TLS, so give them only addresses on"
            + " a private network.",
    showDefaultValues = true,
    footerHeading = "%nExample:%n",
    footer = "  crosscut init --dir cluster --coordinators p1,p2,p3 --standbys s1,s2,s3")
final class InitCommand implements Callable<Integer> {
  record Report(UUID clusterId, String config, List<String> files) {}

  @FunctionalInterface
  private interface NodeFactory<T> {
    T createNode(int index, String name, Address address);
  }

  private static final String LOOPBACK = "127.0.0.1";
  private static final String LOOPBACK_GROUP = LOOPBACK + "," + LOOPBACK + "," + LOOPBACK;
  private static final int MAX_STREAM_COUNT = 10_000;

  @Option(
      names = "--dir",
      defaultValue = ".",
      paramLabel = "DIR",
      description = "Receives crosscut.toml and tls/.")
  Path directory;

  @Option(
      names = "--coordinators",
      split = ",",
      defaultValue = LOOPBACK_GROUP,
      paramLabel = "ADDRESS",
      description = "Three hosts in the primary region.")
  List<String> coordinatorHosts;

  @Option(
      names = "--standbys",
      split = ",",
      defaultValue = LOOPBACK_GROUP,
      paramLabel = "ADDRESS",
      description = "Three hosts in the standby region.")
  List<String> standbyHosts;

  @Option(
      names = "--database-hosts",
      split = ",",
      defaultValue = LOOPBACK,
      paramLabel = "ADDRESS",
      description = "The database stand-ins.")
  List<String> databaseHosts;

  @Option(
      names = "--queue-hosts",
      split = ",",
      defaultValue = LOOPBACK,
      paramLabel = "ADDRESS",
      description = "The queue stand-ins.")
  List<String> queueHosts;

  @Option(
      names = "--object-hosts",
      split = ",",
      defaultValue = LOOPBACK,
      paramLabel = "ADDRESS",
      description = "The object store stand-ins.")
  List<String> objectHosts;

  @Option(
      names = "--shards",
      defaultValue = "40",
      paramLabel = "COUNT",
      description = "Database shards.")
  int shardCount;

  @Option(
      names = "--topic",
      defaultValue = "settlement=64",
      paramLabel = "NAME=COUNT",
      description = "A topic and its partitions.")
  Map<String, Integer> topics;

  @Option(
      names = "--object-partitions",
      defaultValue = "8",
      paramLabel = "COUNT",
      description = "Object store partitions.")
  int objectPartitionCount;

  @Option(
      names = "--data-root",
      defaultValue = "data",
      paramLabel = "DIR",
      description = "The parent of each data directory; absolute, or relative to crosscut.toml.")
  Path dataRoot;

  @Mixin ReportOption reportOption;

  private int nextPort = 7400;

  @Override
  public Integer call() throws IOException {
    ConfigOption output = new ConfigOption();
    output.file = directory.resolve(ConfigFiles.FILE_NAME).toAbsolutePath().normalize();
    for (Path path : List.of(output.file, directory.resolve(ConfigFiles.DEFAULT_TLS_DIRECTORY))) {
      if (Files.exists(path)) {
        throw new UsageException(
            path + " exists; use another --dir, or 'crosscut certificates issue' for new nodes");
      }
    }
    if (!Files.isDirectory(OutputPaths.findExistingPath(directory))) {
      throw new UsageException("--dir " + directory + " is not a directory; name a directory");
    }
    ClusterConfig config = createConfig();
    Files.createDirectories(directory);
    ConfigFiles.write(new SystemDisk(), output.file, config);
    try {
      config = output.readConfig();
    } catch (UsageException e) {
      Files.delete(output.file);
      throw new UsageException("the options give an invalid " + e.getMessage(), e);
    }
    List<Path> files = CertificateAuthority.issueMissing(config);
    reportOption.printReport(
        new Report(
            config.clusterId(),
            output.file.toString(),
            files.stream().map(Path::toString).toList()),
        report ->
            """
            Wrote %s and, beside it, tls/.
            Each host needs crosscut.toml, tls/trust.pem and the tls/ROLE.NAME.pem of its own nodes.
            Commands such as status and restore need tls/operator.admin.pem.
            Keep tls/authority.pem here, and back it up: no node needs it.
            """
                .formatted(report.config()));
    return Main.EXIT_SUCCESS;
  }

  private ClusterConfig createConfig() {
    List<CoordinatorConfig> coordinators =
        createNodes(
            "coordinator",
            coordinatorHosts,
            (_, name, address) -> new CoordinatorConfig(name, address, dataRoot.resolve(name)));
    List<StandbyConfig> standbys =
        createNodes(
            "standby",
            standbyHosts,
            (_, name, address) ->
                new StandbyConfig(name, address, null, dataRoot.resolve(name), null));
    List<String> partitions = new ArrayList<>();
    topics.forEach(
        (topic, count) -> partitions.addAll(listStreams("--topic", "queue/" + topic + "/", count)));
    List<StandinConfig> standins = new ArrayList<>();
    standins.addAll(
        createStandins("database", databaseHosts, listStreams("--shards", "db/", shardCount)));
    standins.addAll(createStandins("queue", queueHosts, partitions));
    standins.addAll(
        createStandins(
            "objects",
            objectHosts,
            listStreams("--object-partitions", "objects/", objectPartitionCount)));
    List<AgentConfig> agents =
        standins.stream()
            .map(StandinConfig::name)
            .map(
                source ->
                    new AgentConfig("agent-" + source, source, dataRoot.resolve("agent-" + source)))
            .toList();
    return new ClusterConfig(
        UUID.randomUUID(),
        null,
        null,
        null,
        null,
        null,
        coordinators,
        standbys,
        standins,
        agents,
        null);
  }

  /** Gives each host one contiguous range of {@code streams}. */
  private List<StandinConfig> createStandins(
      String service, List<String> hosts, List<String> streams) {
    return createNodes(
        service,
        hosts,
        (index, name, address) ->
            new StandinConfig(
                name,
                service,
                address,
                dataRoot.resolve(name),
                streams.subList(
                    index * streams.size() / hosts.size(),
                    (index + 1) * streams.size() / hosts.size()),
                null));
  }

  private <T> List<T> createNodes(String namePrefix, List<String> hosts, NodeFactory<T> factory) {
    List<T> nodes = new ArrayList<>();
    for (String host : hosts) {
      String name = namePrefix + "-" + nodes.size();
      try {
        nodes.add(
            factory.createNode(
                nodes.size(),
                name,
                Address.parse(host.contains(":") ? host : host + ":" + nextPort++)));
      } catch (IllegalArgumentException e) {
        throw new UsageException("the address of " + name + ": " + e.getMessage(), e);
      }
    }
    return nodes;
  }

  private static List<String> listStreams(String option, String prefix, int count) {
    if (count < 1 || count > MAX_STREAM_COUNT) {
      throw new UsageException(
          option + " has the count " + count + "; use 1 to " + MAX_STREAM_COUNT);
    }
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
