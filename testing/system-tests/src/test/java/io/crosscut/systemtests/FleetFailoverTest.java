package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.local.LocalHosts;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostPlacement.HostAssignment;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.FailoverClient;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Loses a failover host during a promotion under load. {@link RunbookTest} has the other
 * procedures.
 */
class FleetFailoverTest extends OperatorTestBase {
  private static final String LOST_HOST = "standby-host-1";
  private static final int KILL_COUNT = 3;
  private static final int MAX_KILL_DELAY_MS = 3000;

  private final PaymentRecord payments = new PaymentRecord();
  private final Random random = new Random();
  private LocalHosts hosts;

  @AfterEach
  void stopPromotedNodes() throws Exception {
    payments.close();
    hosts.stopHosts();
  }

  @Test
  void failsOverDespiteALostHost() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                Map.of(PaymentRecord.TOPIC, 1),
                1,
                new HostCounts(2, 1, 1),
                null,
                ClusterPlan.createDefault().link(),
                null),
            true);
    hosts = new LocalHosts(cluster.getDirectory());
    hosts.addHosts(3);
    cluster = workspace.openRestoredCluster(cluster.getDirectory());
    assignHostAddresses();
    startStoppedNodes();
    hosts.startHosts(workspace.getLauncher());
    payments.startLoad(
        FailoverClient.connect(
            cluster.getConfig().clusterId(),
            runCommand("config", "seeds")
                .parseJson()
                .valueStream()
                .map(seed -> Address.parse(seed.asString()).toSocketAddress())
                .toList(),
            Duration.ofMinutes(3)));
    awaitFollowers(HostConfig.DEFAULT_REGION);
    refuseOccupiedPort();
    assertThat(runCommand("promote", "--dry-run").parseJson().required("steps")).hasSize(3);
    assertThat(runCommand("status").parseJson().path("promotion").isObject()).isFalse();

    JsonNode failover = failOverAfterCommit();
    ClusterConfig promoted = readPromotedConfig(failover);
    verifyResolvedTransactions(promoted);
    NodeSupervisor formerNodes = openTimeline("standby-host-0", 2);
    formerNodes.killNodes(formerNodes.listNodes(Role.STANDIN));
    long earlierCount = payments.countAcknowledged(2);
    waitUntil(
        "the host has restarted its services",
        () -> payments.countAcknowledged(2) > earlierCount + 100);
    hosts.startHosts(workspace.getLauncher());
    awaitSavedWrite(promoted);
    assertThat(cluster.getConfig().getHost(LOST_HOST).getTimelineDirectory(2)).doesNotExist();
    payments.pauseLoad();
    Set<String> savedKeys = payments.listKeysThrough(1, failover.required("epoch").asLong());
    assertThat(savedKeys).isNotEmpty();
    assertThat(payments.listKeysThrough(1, Long.MAX_VALUE))
        .containsAll(payments.removeLostPayments());
    assertThat(payments.listKeysThrough(1, Long.MAX_VALUE)).containsAll(savedKeys);
  }

  /** Gives each host a loopback address of its own. */
  private void assignHostAddresses() throws Exception {
    String prefix = "127.%d.%d.".formatted(random.nextInt(100, 250), random.nextInt(250));
    editConfig(
        tree -> {
          int number = 1;
          for (JsonNode table : tree.get("host")) {
            int port = Address.parse(table.get("address").asString()).port();
            table.asObject().put("address", prefix + number++ + ":" + port);
          }
        });
  }

  private void killHost(HostConfig host) throws Exception {
    ProcessHandle process = hosts.findProcesses().get(host);
    process.destroyForcibly();
    waitUntil(host.name() + " has exited", () -> !ProcessInspector.isRunning(process));
  }

  private void refuseOccupiedPort() throws Exception {
    HostConfig host = cluster.getConfig().getHost("standby-host-0");
    try (ServerSocket _ =
        new ServerSocket(
            host.ports().get(SOURCE), 1, InetAddress.getByName(host.address().host()))) {
      Result result = runCommand("promote", "--host-timeout=3m");
      assertThat(result.errorOutput()).contains("could not listen", "fenced nothing");
      assertThat(result.exitCode()).isEqualTo(1);
    }
  }

  /** Shard 1 is on the lost host, and its transactions were decided on another. */
  private JsonNode failOverAfterCommit() throws Exception {
    waitUntil("payments are acknowledged", () -> payments.countAcknowledged(1) > 100);
    ManualTransaction committed = new ManualTransaction(cluster.getConfig(), "committed");
    ManualTransaction undecided = new ManualTransaction(cluster.getConfig(), "undecided");
    undecided.prepareShards(0, 1);
    committed.prepareShards(0, 1);
    committed.decideCommit(1);
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      CrosscutProcess.awaitSavedCut(catalog, committed.getEpoch());
    }
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    commitConfiguredPlacement();
    killHost(cluster.getConfig().getHost(LOST_HOST));

    JsonNode report = promoteWithRandomKills(HostConfig.DEFAULT_REGION, "--without=" + LOST_HOST);
    try (DecisionClient decisions = new DecisionClient(cluster.getConfig())) {
      HostPlacement placement = decisions.readCatalog().promotions().getLast().placement();
      assertThat(placement.number()).isEqualTo(2);
      assertThat(placement.findHost(LOST_HOST)).isEmpty();
    }
    return report;
  }

  private static ClusterConfig readPromotedConfig(JsonNode report) {
    return ConfigFiles.read(Path.of(report.required("config").asString()));
  }

  private static void verifyResolvedTransactions(ClusterConfig promoted) {
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(promoted))) {
      for (int shard = 0; shard < 2; shard++) {
        assertThat(client.getDatabase().get(shard, "committed/" + shard).join()).isPresent();
        assertThat(client.getDatabase().get(shard, "undecided/" + shard).join()).isEmpty();
      }
    }
  }

  /** Leaves the state of a command that was killed directly after its commit. */
  private void commitConfiguredPlacement() throws Exception {
    HostPlacement placement =
        new HostPlacement(
            HostConfig.DEFAULT_REGION,
            1,
            cluster.getConfig().listHosts(HostConfig.DEFAULT_REGION).stream()
                .map(host -> new HostAssignment(host.name(), host.address().host(), host.ports()))
                .toList(),
            EpochKey.generate(random).enforceFrom(1));
    try (DecisionClient decisions = new DecisionClient(cluster.getConfig())) {
      decisions.promoteTimeline(
          new PromotionRequest(
              2,
              UUID.randomUUID(),
              "test",
              null,
              Duration.ofMinutes(1),
              IntervalSet.EMPTY,
              placement));
    }
  }

  /** Kills the command and one running host several times, and then lets the command finish. */
  private JsonNode promoteWithRandomKills(String region, String... options) throws Exception {
    List<Object> arguments =
        Stream.<Object>concat(Stream.of("promote", "--host-timeout=3m"), Stream.of(options))
            .toList();
    List<HostConfig> runningHosts =
        cluster.getConfig().listHosts(region).stream()
            .filter(hosts.findProcesses()::containsKey)
            .toList();
    for (int count = 0; count < KILL_COUNT; count++) {
      CrosscutProcess command =
          startProcess(
              Stream.concat(arguments.stream(), Stream.of("--config", cluster.getConfigFile()))
                  .toArray());
      HostConfig victim = runningHosts.get(random.nextInt(runningHosts.size()));
      int hostDelayMs = random.nextInt(MAX_KILL_DELAY_MS);
      int commandDelayMs = random.nextInt(MAX_KILL_DELAY_MS);
      System.out.printf(
          "killing %s after %d ms, and promote %d ms later%n",
          victim.name(), hostDelayMs, commandDelayMs);
      Thread.sleep(hostDelayMs);
      killHost(victim);
      var _ = hosts.startHost(victim, workspace.getLauncher());
      waitUntil(victim.name() + " runs", () -> hosts.findProcesses().containsKey(victim));
      Thread.sleep(commandDelayMs);
      command.getHandle().destroyForcibly();
      command.getHandle().onExit().join();
    }
    return runCommand(Stream.concat(arguments.stream(), Stream.of("--timeout=3m")).toArray())
        .parseJson();
  }

  private NodeSupervisor openTimeline(String hostName, int timeline) throws Exception {
    return new NodeSupervisor(
        cluster.getConfig().getHost(hostName).getTimelineDirectory(timeline),
        workspace.getLauncher());
  }

  private void awaitFollowers(String region) throws Exception {
    for (HostConfig host : cluster.getConfig().listHosts(region)) {
      waitUntil(
          host.name() + " follows",
          () -> Files.readString(hosts.getLogFile(host)).contains("following ["));
    }
  }

  private void awaitSavedWrite(ClusterConfig services) throws Exception {
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(services));
        CatalogClient catalog = new CatalogClient(services)) {
      waitUntil(
          "timeline " + services.getTimeline() + " has a saved cut",
          () ->
              catalog.getTopology().listSourcesAt(catalog.getStatus().savedEpoch()).stream()
                  .allMatch(source -> source.timeline() == services.getTimeline()));
      client.getDatabase().put("saved", new byte[1]).join();
      CrosscutProcess.awaitSavedCut(catalog, client.getCausalContext().getTimestamp().epoch());
    }
  }
}
