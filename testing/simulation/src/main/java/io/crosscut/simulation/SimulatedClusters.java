package io.crosscut.simulation;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Configurations in which each node's host has the node's name, except that an agent shares its
 * source's host.
 */
public final class SimulatedClusters {
  public static final List<String> COORDINATORS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");
  public static final List<String> STANDBYS = List.of("standby-0", "standby-1", "standby-2");

  private static final int PORT = 7000;

  /** A source without a connector. Its host has its name. */
  record SimulatedSource(String name, String service, List<String> streams)
      implements SourceConfig {
    @Override
    public String getHost() {
      return name;
    }

    @Override
    public String describeLocation() {
      return name;
    }
  }

  private SimulatedClusters() {}

  /**
   * Returns a cluster of database sources named {@code source-N}, with streams named {@code db/N}.
   */
  public static ClusterConfig createConfig(
      int sourceCount, int streamsPerSource, int epochIntervalMs) {
    return createConfig(
        IntStream.range(0, sourceCount)
            .mapToObj(
                index ->
                    new SourceTopology(
                        "source-" + index,
                        "database",
                        IntStream.range(index * streamsPerSource, (index + 1) * streamsPerSource)
                            .mapToObj(shard -> "db/" + shard)
                            .toList()))
            .toList(),
        epochIntervalMs);
  }

  /** Returns a cluster of {@code sources}, with agents named {@code agent-N} in the same order. */
  public static ClusterConfig createConfig(List<SourceTopology> sources, int epochIntervalMs) {
    return new ClusterConfig(
        new UUID(1, 1),
        null,
        epochIntervalMs,
        null,
        null,
        null,
        COORDINATORS.stream()
            .map(name -> new CoordinatorConfig(name, getAddress(name), getDataDirectory(name)))
            .toList(),
        STANDBYS.stream()
            .map(
                name ->
                    new StandbyConfig(name, getAddress(name), null, getDataDirectory(name), null))
            .toList(),
        sources.stream()
            .map(source -> new SimulatedSource(source.name(), source.service(), source.streams()))
            .toList(),
        IntStream.range(0, sources.size())
            .mapToObj(
                index ->
                    new AgentConfig(
                        "agent-" + index,
                        sources.get(index).name(),
                        getDataDirectory("agent-" + index)))
            .toList(),
        null,
        /* tls= */ null);
  }

  /** Returns the hosts of the coordinators and the sources. */
  public static List<String> listPrimaryHosts(ClusterConfig config) {
    return Stream.concat(COORDINATORS.stream(), config.sources().stream().map(SourceConfig::name))
        .toList();
  }

  public static Address getAddress(String nodeName) {
    return new Address(nodeName, PORT);
  }

  public static Path getDataDirectory(String nodeName) {
    return Path.of("/data", nodeName);
  }
}
