package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** A test class whose ordered methods share one cluster of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = MINUTES)
abstract class ClusterTestBase {
  Path directory;
  Workspace workspace;
  LocalCluster cluster;
  StandinClient client;
  CatalogClient catalog;

  /** Starts no node. */
  void createCluster(Path temporaryDirectory, ClusterPlan plan) throws IOException {
    directory = temporaryDirectory;
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(plan, true);
  }

  /** Waits until {@code nodes} are ready, and opens {@link #client} and {@link #catalog}. */
  void startNodesAndConnect(List<LocalNode> nodes) throws Exception {
    ClusterReadiness.startAndAwait(cluster, nodes);
    client = new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()));
    catalog = new CatalogClient(cluster.getConfig());
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (Workspace _ = workspace;
        CatalogClient _ = catalog;
        StandinClient _ = client) {}
  }

  List<LocalNode> listNodesNamed(String... names) {
    return cluster.listNodes().stream()
        .filter(node -> List.of(names).contains(node.name()))
        .toList();
  }

  SourceHistory getHistory(StandinConfig source) throws IOException {
    return catalog.getTopology().findSource(1, source.name()).orElseThrow();
  }

  void awaitEarlierWrites() throws Exception {
    CrosscutProcess.awaitSavedCut(
        catalog, Math.max(1, client.getCausalContext().getTimestamp().epoch()));
  }

  /**
   * Deletes the stopped {@code service}'s records of its markers: the file and the control block.
   */
  void deleteMarkerRecords(String service) throws IOException {
    ClusterConfig config = cluster.getConfig();
    Files.delete(
        config.getSource(service, StandinConfig.class).dataDirectory().resolve("placed-epoch"));
    Files.delete(
        config
            .getControlDirectory()
            .resolve(ControlBlockDirectory.getBlockName(config, service, new SystemClock())));
  }

  /**
   * Starts the services that were restored to {@code outputDirectory}, and expects {@code data}.
   */
  void verifyRestoredServices(Path outputDirectory, SampleData data) throws Exception {
    LocalCluster restored = workspace.openRestoredCluster(outputDirectory);
    ClusterReadiness.startAndAwait(restored);
    try (StandinClient restoredClient =
        new StandinClient(ServiceDirectories.fromConfig(restored.getConfig()))) {
      data.verifyServices(restoredClient);
    }
    workspace.discardCluster(restored);
  }

  /** Returns {@code arguments}, followed by the cluster's {@code --config} and {@code options}. */
  Stream<Object> appendConfig(Object[] arguments, Object... options) {
    return Stream.of(arguments, new Object[] {"--config", cluster.getConfigFile()}, options)
        .flatMap(Stream::of);
  }
}
