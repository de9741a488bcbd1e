package io.crosscut.bench.services;

import io.crosscut.admin.Cut;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.check.RecordBatcher;
import io.crosscut.bench.workload.check.RestoredCutReader;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.client.StandinDriver;
import io.crosscut.bench.workload.history.History;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.ServiceType;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The stand-ins, which are nodes of the configuration and so need no management here. */
public final class StandinServices implements Services {
  @Override
  public ServerType getType() {
    return ServerType.STANDIN;
  }

  @Override
  public List<StandinConfig> createSources(ClusterPlan plan, Path dataRoot, AddressAllocator ports)
      throws IOException {
    return plan.createStandins(dataRoot, ports);
  }

  @Override
  public List<String> listAgentNames(String source) {
    return List.of("agent-" + source);
  }

  @Override
  public ServiceDriver createDriver(ClusterConfig config) {
    return new StandinDriver(readDirectory(config));
  }

  @Override
  public ServiceDirectory readDirectory(ClusterConfig config) {
    return ServiceDirectories.fromConfig(config);
  }

  /** Gives the partition to the queue server with the fewest streams. */
  @Override
  public void addPartition(LocalCluster cluster, String topic, String stream) throws IOException {
    StandinConfig server =
        cluster.getConfig().listSources(StandinConfig.class).stream()
            .filter(standin -> ServiceType.fromConfig(standin) == ServiceType.QUEUE)
            .min(Comparator.comparingInt(standin -> standin.streams().size()))
            .orElseThrow();
    cluster.addStream(server.name(), stream);
  }

  @Override
  public Map<String, Long> readMarkerPositions(Cut cut) {
    return cut.streams().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Cut.StreamMarker::stream, marker -> (Long) marker.position()));
  }

  @Override
  public void resolvePositions(History history, List<Cut> cuts) {}

  @Override
  public RestoreDestination createDestination(Workspace workspace, Path directory) {
    return new Destination(workspace);
  }

  @Override
  public List<Server> listServers() {
    return List.of();
  }

  @Override
  public void destroyServers() {}

  @Override
  public void close() {}

  private record Destination(Workspace workspace) implements RestoreDestination {
    @Override
    public List<String> listRestoreOptions() {
      return List.of();
    }

    @Override
    public void readRecords(
        Path outputDirectory,
        List<ChainSpec.Consume> consumers,
        boolean resumeConsumers,
        Function<String, RecordBatcher> batcherFactory)
        throws IOException, InterruptedException {
      LocalCluster restored = workspace.openRestoredCluster(outputDirectory);
      try {
        ClusterReadiness.startAndAwait(restored);
        RestoredCutReader.readRecords(
            ServiceDirectories.fromConfig(restored.getConfig()),
            consumers,
            resumeConsumers,
            batcherFactory);
      } finally {
        workspace.discardCluster(restored);
      }
    }

    @Override
    public void close() {}
  }
}
