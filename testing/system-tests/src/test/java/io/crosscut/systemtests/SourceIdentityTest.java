package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinServer;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Data directories that contradict the topology or the timeline, on real processes. */
class SourceIdentityTest extends ClusterTestBase {
  private final SystemDisk disk = new SystemDisk();

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(cluster.listNodes());
    client.getDatabase().put(0, "ledger-row", new byte[1]).join();
    awaitEarlierWrites();
  }

  @Test
  @Order(1)
  void streamsThatWereServedInAnotherOrderRestoreUnderTheirNamesAfterAReseed() throws Exception {
    String queue = SampleData.findStandin(cluster.getConfig(), "queue").name();
    ClusterConfig applied = ConfigTrees.fromTree(addTopics(queue, "payouts", "refunds"));
    ObjectNode reordered = addTopics(queue, "refunds", "payouts");
    reordered.putArray("agent");
    ClusterConfig withoutAgent = ConfigTrees.fromTree(reordered);
    cluster.killNodes(
        listNodesNamed(queue, cluster.getConfig().findAgentOf(queue).orElseThrow().name()));
    try (StandinServer _ = StandinServer.start(withoutAgent, queue, new SystemClock(), disk)) {
      publishMessages(withoutAgent, "seeded");
    }
    ConfigFiles.write(disk, cluster.getConfigFile(), applied);
    cluster.startNodes(listNodesNamed(queue));
    runCommand(cluster, "topology", "apply", "--timeout", "2m");
    cluster.startNodes(cluster.listNodes(Role.AGENT));

    assertThat(awaitBreak(1, queue).detail())
        .contains("'queue/refunds/0' where the topology has 'queue/payouts/0'");

    runCommand(cluster, "reseed", "--source", queue, "--timeout", "2m");
    CrosscutProcess.awaitSavedCut(catalog, publishMessages(applied, "early"));
    CrosscutProcess.awaitSavedCut(catalog, publishMessages(applied, "late"));
    assertThat(restoreKeys(cluster))
        .containsExactlyInAnyOrder(
            "db/0 ledger-row",
            "queue/payouts/0 seeded-payouts",
            "queue/payouts/0 early-payouts",
            "queue/payouts/0 late-payouts",
            "queue/refunds/0 seeded-refunds",
            "queue/refunds/0 early-refunds",
            "queue/refunds/0 late-refunds");
  }

  @Test
  @Order(2)
  void promotedServiceWithAnEmptyDirectoryServesNothingUntilItsDataReturns() throws Exception {
    for (Role role : List.of(Role.AGENT, Role.COORDINATOR, Role.STANDIN)) {
      cluster.killNodes(cluster.listNodes(role));
    }
    Path output = workspace.createRestoreDirectory();
    runCommand(cluster, "promote", "--accept-flagged", "--no-start", "--output", output);
    LocalCluster promoted = workspace.openRestoredCluster(output);
    StandinConfig database = SampleData.findStandin(promoted.getConfig(), "database");
    Path data = Files.move(database.dataDirectory(), directory.resolve("unmounted"));
    List<LocalNode> nodes = promoted.listNodes().stream().filter(promoted::isOwnNode).toList();
    promoted.startNodes(nodes);

    assertThat(awaitBreak(2, database.name()).detail())
        .contains("lacks the data that 'crosscut promote'");
    ServiceDirectory services = ServiceDirectories.fromConfig(promoted.getConfig());
    try (StandinClient refused = new StandinClient(services, Duration.ofSeconds(2))) {
      assertThatThrownBy(refused.getDatabase().get(0, "ledger-row")::join)
          .hasCauseInstanceOf(StandinException.class);
    }

    promoted.killNodes(nodes.stream().filter(node -> node.name().equals(database.name())).toList());
    disk.deleteRecursively(database.dataDirectory());
    Files.move(data, database.dataDirectory());
    promoted.killNodes(promoted.listOwnNodes(Role.AGENT));
    promoted.startNodes(nodes);
    try (StandinClient served = new StandinClient(services)) {
      assertThat(served.getDatabase().get(0, "ledger-row").join()).isPresent();
    }
    long reseedEpoch =
        runCommand(
                promoted,
                "reseed",
                "--accept-empty",
                "--source",
                database.name(),
                "--timeout",
                "2m",
                "--json")
            .parseJson()
            .path("topology_epoch")
            .asLong();
    CrosscutProcess.awaitSavedCut(catalog, reseedEpoch);
    assertThat(restoreKeys(promoted)).contains("db/0 ledger-row");
  }

  private ObjectNode addTopics(String queue, String... topics) {
    ObjectNode tree = ConfigTrees.toTree(cluster.getConfig());
    for (JsonNode standin : tree.path("standin")) {
      if (standin.path("name").asString().equals(queue)) {
        Stream.of(topics)
            .forEach(topic -> standin.withArray("/streams").add("queue/" + topic + "/0"));
      }
    }
    return tree;
  }

  /** Returns an epoch whose cut has the messages. */
  private static long publishMessages(ClusterConfig config, String keyPrefix) {
    try (StandinClient publisher = new StandinClient(ServiceDirectories.fromConfig(config))) {
      for (String topic : List.of("payouts", "refunds")) {
        publisher.getQueue().publish(topic, 0, keyPrefix + "-" + topic, new byte[1]).join();
      }
      return publisher.getCausalContext().getTimestamp().epoch();
    }
  }

  private HistoryBreak awaitBreak(int timeline, String source) throws Exception {
    Callable<Optional<HistoryBreak>> currentBreak =
        () ->
            catalog
                .getTopology()
                .findSource(timeline, source)
                .flatMap(SourceHistory::findCurrentBreak);
    waitUntil(source + " has a break", () -> currentBreak.call().isPresent());
    return currentBreak.call().orElseThrow();
  }

  private List<String> restoreKeys(LocalCluster site) throws Exception {
    Path output = workspace.createRestoreDirectory();
    runCommand(site, "restore", "--accept-flagged", "--cut", "latest", "--output", output);
    return CrosscutProcess.runDump(directory, output)
        .lines()
        .map(Json.MAPPER::readTree)
        .map(line -> line.path("stream").asString() + " " + line.path("key").asString())
        .toList();
  }

  private static CrosscutProcess.Result runCommand(LocalCluster site, Object... arguments) {
    return CrosscutProcess.runInProcess(
            Stream.concat(Stream.of(arguments), Stream.of("--config", site.getConfigFile())))
        .requireSuccess();
  }
}
