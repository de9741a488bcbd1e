package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinServer;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Loses source hosts under load, and compares their rebuilds with the clients' record. */
class SourceRebuildTest extends OperatorTestBase {
  @Test
  void rebuildKeepsSavedWritesListsDependentsAndResumesTheBackup() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                Map.of(),
                1,
                new HostCounts(2, 0, 1),
                null,
                ClusterPlan.createDefault().link(),
                100),
            true);
    startStoppedNodes();

    Result refusal =
        runCommand(
            "restore",
            "--source=objects-0",
            "--timeout=1s",
            "--output",
            directory.resolve("unused"));
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(directory.resolve("unused")).doesNotExist();

    loseAndRebuildSource("objects-0", /* hasNewAddress= */ true);
    loseAndRebuildSource("database-0", /* hasNewAddress= */ false);

    JsonNode drill = runCommand("drill", "--max-age=3m", "--scratch", directory).parseJson();
    assertThat(drill.required("acknowledged_losses").findValuesAsString("source"))
        .containsExactly("objects-0", "database-0");
  }

  @Test
  void unusedEarlierRebuildIsNotTakenForTheNewestData() throws Exception {
    startCluster();
    writeAndSaveRow("first");
    List<LocalNode> host = listNodesNamed(SOURCE, AGENT);
    Path dataDirectory = listNodesNamed(SOURCE).getFirst().dataDirectory();
    cluster.killNodes(host);
    Path originalDisk = Files.move(dataDirectory, directory.resolve("original"));
    rebuildDatabase("3m").requireSuccess();
    Path unusedRebuild = Files.move(dataDirectory, directory.resolve("unused"));
    Files.move(originalDisk, dataDirectory);
    startStoppedNodes();
    writeAndSaveRow("confirmed-later");
    cluster.killNodes(host);
    new SystemDisk().deleteRecursively(dataDirectory);
    Files.move(unusedRebuild, dataDirectory);

    Result refusal = rebuildDatabase("3m");

    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("has an earlier rebuild");
    cluster.startNodes(host);
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil("the divergence is committed", () -> !getHistory(catalog).breaks().isEmpty());
      // The agent would accept the rebuild within one of its intervals of 100 ms.
      Thread.sleep(1000);
      assertThat(getHistory(catalog).state()).isEqualTo(SourceHistory.State.DIVERGED);
    }
    cluster.killNodes(host);
    new SystemDisk().deleteRecursively(dataDirectory);
    rebuildDatabase("3m").requireSuccess();
    assertThat(CrosscutProcess.runDump(directory, dataDirectory)).contains("confirmed-later");
  }

  private static SourceHistory getHistory(CatalogClient catalog) throws IOException {
    return catalog.getTopology().findSource(1, SOURCE).orElseThrow();
  }

  @Test
  void agentOfAFailedServiceMustBeStoppedFirst() throws Exception {
    startCluster();
    writeAndSaveRow("saved");
    cluster.killNodes(listNodesNamed(SOURCE));
    waitUntil(
        "status shows the failed service",
        () -> !runCommand("status").parseJson().required("failed_processes").isEmpty());
    ObjectNode tree = ConfigTrees.toTree(cluster.getConfig());
    tree.withObject("/standin/0").put("data_directory", directory.resolve("new-host").toString());
    Path configFile = cluster.getConfigFile().resolveSibling("new-host.toml");
    ConfigFiles.write(new SystemDisk(), configFile, ConfigTrees.fromTree(tree));

    Result refusal =
        CrosscutProcess.runInProcess(
            Stream.of(
                "restore",
                "--source",
                SOURCE,
                "--timeout=1s",
                "--config",
                configFile,
                "--output",
                directory.resolve("rebuild")));

    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("stop its service and its agent");
    assertThat(directory.resolve("new-host")).doesNotExist();
  }

  @Test
  void rebuildOnAnotherHostReplacesTheAgentOfADivergedSource() throws Exception {
    startCluster();
    writeAndSaveRow("saved");
    List<LocalNode> formerHost = listNodesNamed(SOURCE, AGENT);
    cluster.killNodes(formerHost);
    for (LocalNode node : formerHost) {
      new SystemDisk().deleteRecursively(node.dataDirectory());
    }
    cluster.startNodes(formerHost);
    waitUntil(
        "status offers the rebuild",
        () -> runCommand("status").output().contains("to rebuild it from the backup"));
    cluster.killNodes(listNodesNamed(SOURCE));
    Path configFile = writeConfigOfNewHost();

    CrosscutProcess.runInProcess(
            Stream.of(
                "restore",
                "--source",
                SOURCE,
                "--config",
                configFile,
                "--output",
                directory.resolve("rebuild")))
        .requireSuccess();
    startProcess("standin", "--name", SOURCE, "--config", configFile);
    startProcess("agent", "--name", AGENT, "--config", configFile);

    waitUntil("the loss is acknowledged", () -> runCommand("acknowledge").exitCode() == 0);
    writeAndSaveRow("after-rebuild");
  }

  /** The service keeps its address. */
  private Path writeConfigOfNewHost() throws IOException {
    Path hostDirectory = directory.resolve("new-host");
    ObjectNode tree = ConfigTrees.toTree(cluster.getConfig());
    tree.put("control_directory", hostDirectory.resolve("control").toString());
    for (String role : List.of("standin", "agent")) {
      tree.withObject("/" + role + "/0")
          .put("data_directory", hostDirectory.resolve(role).toString())
          .putNull("http_address");
    }
    Path configFile = cluster.getConfigFile().resolveSibling("new-host.toml");
    ConfigFiles.write(new SystemDisk(), configFile, ConfigTrees.fromTree(tree));
    return configFile;
  }

  @Test
  void dependentsOfWritesAfterAnEarlierRebuildAreListed() throws Exception {
    createCluster(Map.of("settlement", 1), 100);
    startStoppedNodes();
    // The positions of the next log stay below that of this cut's marker.
    String token = writeRow("large", new byte[100_000]);
    long epoch =
        runCommand("wait", "--timeout=3m", "--token=" + token)
            .parseJson()
            .required("epoch")
            .asLong();
    replaceDatabase();
    waitUntil("the loss is acknowledged", () -> runCommand("acknowledge").exitCode() == 0);
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      client.getDatabase().put("lost", new byte[1]).join();
      client.getQueue().publish("settlement", 0, "dependent", new byte[1]).join();
      runCommand("wait", "--timeout=3m", "--token=" + client.getCausalContext().exportToken())
          .requireSuccess();
    }

    replaceDatabase("--cut=" + epoch);

    assertThat(PaymentLoad.readListedKeys(directory.resolve("rebuild/dependents.jsonl")))
        .containsExactly("dependent");
    Path laterList = directory.resolve("later.jsonl");
    runCommand("dependents", "--source", SOURCE, "--cut", epoch, "--output", laterList)
        .requireSuccess();
    assertThat(PaymentLoad.readListedKeys(laterList)).containsExactly("dependent");
  }

  /** Destroys the database's host, rebuilds it, and waits until a cut has the result. */
  private void replaceDatabase(String... options) throws Exception {
    List<LocalNode> host = listNodesNamed(SOURCE, AGENT);
    cluster.killNodes(host);
    for (LocalNode node : host) {
      new SystemDisk().deleteRecursively(node.dataDirectory());
    }
    rebuildDatabase("3m", options).requireSuccess();
    startStoppedNodes();
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil(
          "the newest cut is flagged",
          () -> {
            RestorableCuts cuts = catalog.readRestorableCuts();
            return cuts.getCaveats(cuts.savedEpochs().getLast()).flagged();
          });
    }
  }

  @Test
  void transferThatAStoppedDatabaseHasCommittedIsCompleted() throws Exception {
    Path dataDirectory = loseDatabaseBeforeCommitIsShipped();

    Result refusal = rebuildDatabase("1s");

    assertThat(refusal.exitCode()).isEqualTo(1);
    assertThat(refusal.errorOutput()).contains("[database-1] may have committed");
    cluster.startNodes(listNodesNamed("agent-database-1"));
    rebuildDatabase("3m").requireSuccess();
    assertThat(CrosscutProcess.runDump(directory, dataDirectory)).contains("transfer/0");
  }

  @Test
  void transferWhoseCommitASeedingMayHaveReplacedIsAbortedOnlyOnRequest() throws Exception {
    loseDatabaseBeforeCommitIsShipped();
    List<LocalNode> otherAgent = listNodesNamed("agent-database-1");
    new SystemDisk().deleteRecursively(otherAgent.getFirst().dataDirectory());
    restartOtherDatabaseWithFlushedStore();
    cluster.startNodes(otherAgent);

    Result refusal = rebuildDatabase("3m");

    assertThat(refusal.exitCode()).as(refusal.errorOutput()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("[transfer/0]", "[database-1]", "with --cut");
    String cutEpoch = refusal.errorOutput().replaceFirst("(?s).*with --cut (\\d+).*", "$1");
    Result rebuild = rebuildDatabase("3m", "--cut", cutEpoch);
    rebuild.requireSuccess();
    assertThat(rebuild.errorOutput()).contains("[transfer/0]");
  }

  @Test
  void transferThatADivergedDatabaseMayHaveCommittedIsAbortedOnlyOnRequest() throws Exception {
    ManualTransaction transfer = saveOpenTransfer();
    List<LocalNode> otherHost = listNodesNamed("database-1", "agent-database-1");
    Path otherDirectory = listNodesNamed("database-1").getFirst().dataDirectory();
    cluster.killNodes(listNodesNamed(AGENT, "database-1"));
    new SystemDisk().deleteRecursively(listNodesNamed(SOURCE).getFirst().dataDirectory());
    TestFiles.copyDirectory(otherDirectory, directory.resolve("image"));
    startOtherDatabase();
    ManualTransaction lostWrite = new ManualTransaction(cluster.getConfig(), "lost");
    lostWrite.prepareShards(1);
    waitForOtherDatabase(source -> source.replicatedEpoch() > lostWrite.getEpoch());
    cluster.killNodes(otherHost);
    new SystemDisk().deleteRecursively(otherDirectory);
    Files.move(directory.resolve("image"), otherDirectory);
    startOtherDatabase();
    cluster.startNodes(listNodesNamed("agent-database-1"));
    waitForOtherDatabase(source -> source.diverged() && Boolean.FALSE.equals(source.empty()));
    transfer.resolveShard(1, /* isCommitted= */ true);
    restartOtherDatabaseWithFlushedStore();
    waitUntilAgentsAreLost(List.of(AGENT));

    Result whileDiverged = rebuildDatabase("1s");
    runCommand("reseed", "--source=database-1").requireSuccess();
    Result afterReseed = rebuildDatabase("3m");

    assertThat(whileDiverged.exitCode()).as(whileDiverged.errorOutput()).isEqualTo(1);
    assertThat(whileDiverged.errorOutput()).contains("[database-1] may have committed");
    assertThat(afterReseed.exitCode()).as(afterReseed.errorOutput()).isEqualTo(2);
    assertThat(afterReseed.errorOutput()).contains("[transfer/0]", "[database-1]", "with --cut");
  }

  @Test
  void twoLostDatabasesAreRebuiltInTurn() throws Exception {
    saveOpenTransfer();
    List<LocalNode> otherHost = listNodesNamed("database-1", "agent-database-1");
    cluster.killNodes(listNodesNamed(AGENT, "database-1", "agent-database-1"));
    for (LocalNode node : listNodesNamed(SOURCE, AGENT, "database-1", "agent-database-1")) {
      new SystemDisk().deleteRecursively(node.dataDirectory());
    }
    cluster.startNodes(otherHost);

    rebuildDatabase("3m").requireSuccess();
    cluster.killNodes(otherHost);
    cluster.startNodes(listNodesNamed(SOURCE, AGENT));

    runCommand(
            "restore",
            "--source=database-1",
            "--timeout=3m",
            "--output",
            directory.resolve("other"))
        .requireSuccess();
  }

  /** Closing the server flushes its store, which puts its commits into the next snapshot. */
  private void restartOtherDatabaseWithFlushedStore() throws Exception {
    cluster.killNodes(listNodesNamed("database-1"));
    StandinServer.start(cluster.getConfig(), "database-1", new SystemClock(), new SystemDisk())
        .close();
    startOtherDatabase();
  }

  /** Returns once database-1 serves. */
  private void startOtherDatabase() throws Exception {
    cluster.startNodes(listNodesNamed("database-1"));
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      client.getDatabase().get(1, "absent").join();
    }
  }

  private void waitForOtherDatabase(Predicate<SourceStatus> condition) throws Exception {
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil(
          "database-1 has the expected status",
          () ->
              catalog.getStatus().sources().stream()
                  .filter(source -> source.name().equals("database-1"))
                  .anyMatch(condition));
    }
  }

  /** Saves a cut with the prepares of both databases, and stops {@link #SOURCE}. */
  private ManualTransaction saveOpenTransfer() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                Map.of(),
                0,
                new HostCounts(2, 0, 0),
                null,
                ClusterPlan.createDefault().link(),
                100),
            true);
    startStoppedNodes();
    // Shard 0 would abort the transfer after 3 s, and shard 1 cannot without it.
    ManualTransaction transfer = new ManualTransaction(cluster.getConfig(), "transfer");
    transfer.prepareShards(1, 0);
    cluster.killNodes(listNodesNamed(SOURCE));
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      CrosscutProcess.awaitSavedCut(catalog, transfer.getEpoch());
    }
    return transfer;
  }

  /** Stops both agents, commits a transfer on database-1, and returns the lost data directory. */
  private Path loseDatabaseBeforeCommitIsShipped() throws Exception {
    ManualTransaction transfer = saveOpenTransfer();
    cluster.killNodes(listNodesNamed(AGENT, "agent-database-1"));
    transfer.resolveShard(1, /* isCommitted= */ true);
    Path dataDirectory = listNodesNamed(SOURCE).getFirst().dataDirectory();
    new SystemDisk().deleteRecursively(dataDirectory);
    waitUntilAgentsAreLost(List.of(AGENT, "agent-database-1"));
    return dataDirectory;
  }

  private void waitUntilAgentsAreLost(List<String> names) throws Exception {
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil(
          "status shows the agents as lost",
          () ->
              catalog.getStatus().nodes().stream()
                  .noneMatch(node -> names.contains(node.name()) && node.isWorking()));
    }
  }

  private Result rebuildDatabase(String timeout, String... options) {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "restore",
                    "--source",
                    SOURCE,
                    "--timeout",
                    timeout,
                    "--output",
                    directory.resolve("rebuild")),
                Stream.of(options))
            .toArray());
  }

  private void loseAndRebuildSource(String source, boolean hasNewAddress) throws Exception {
    List<LocalNode> host = listNodesNamed(source, "agent-" + source);
    Set<String> savedIds;
    PaymentLoad load = new PaymentLoad(cluster.getConfig(), source + "-");
    try (load) {
      load.awaitFurtherPayments(50);
      savedIds = Set.copyOf(load.acknowledgedAt.keySet());
      runCommand("wait", "--timeout=3m", "--token=" + load.exportToken()).requireSuccess();
      cluster.sendSignal(listNodesNamed("agent-" + source), Signal.STOP);
      load.awaitFurtherPayments(50);
      cluster.killNodes(host);
    }
    for (LocalNode node : host) {
      new SystemDisk().deleteRecursively(node.dataDirectory());
    }
    if (hasNewAddress) {
      moveToNewAddress(source);
    } else {
      startWithEmptyDisk(source);
    }

    Path outputDirectory = directory.resolve("rebuild-" + source);
    JsonNode report =
        runCommand("restore", "--source", source, "--timeout=3m", "--output", outputDirectory)
            .parseJson();
    assertThat(
            runCommand("restore", "--source", source, "--output", outputDirectory)
                .parseJson()
                .required("epoch"))
        .as("the epoch of a repeated command")
        .isEqualTo(report.required("epoch"));
    cluster.killNodes(listNodesNamed(source, "agent-" + source));
    startStoppedNodes();

    Path laterList = outputDirectory.resolve("later.jsonl");
    runCommand("dependents", "--source", source, "--output", laterList).requireSuccess();
    Set<String> listedKeys = PaymentLoad.readListedKeys(laterList);
    assertThat(PaymentLoad.readListedKeys(outputDirectory.resolve("dependents.jsonl")))
        .isNotEmpty()
        .isSubsetOf(listedKeys);
    assertProductionMatchesRecord(load, savedIds, listedKeys);
    assertOnlyLaterCutsAreFlagged(report.required("epoch").asLong());
  }

  /** The other database server needs the new address only for transfers. */
  private void moveToNewAddress(String source) throws IOException {
    try (PortReservation ports = new PortReservation()) {
      Address address = ports.allocateAddress();
      ClusterConfig config = cluster.getConfig();
      String formerAddress = config.getSource(source, StandinConfig.class).address().toString();
      Files.writeString(
          cluster.getConfigFile(),
          Files.readString(cluster.getConfigFile()).replace(formerAddress, address.toString()));
      cluster = workspace.openRestoredCluster(cluster.getDirectory());
      assertThat(cluster.getConfig().getSource(source, StandinConfig.class).address())
          .isEqualTo(address);
    }
  }

  private void startWithEmptyDisk(String source) throws Exception {
    cluster.startNodes(listNodesNamed(source, "agent-" + source));
    waitUntil(
        "status offers the rebuild",
        () -> runCommand("status").output().contains("to rebuild it from the backup"));
    assertThat(runCommand("restore", "--source", source, "--dry-run").errorOutput())
        .contains("is in use");
    cluster.killNodes(listNodesNamed(source));
  }

  private void assertProductionMatchesRecord(
      PaymentLoad load, Set<String> savedIds, Set<String> listedKeys) {
    int incompleteCount = 0;
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      for (String id : load.acknowledgedAt.keySet()) {
        List<String> rowKeys = PaymentLoad.listRowKeys(client, id);
        List<String> presentKeys =
            rowKeys.stream()
                .filter(key -> client.getDatabase().get(key).join().isPresent())
                .toList();
        boolean isComplete =
            presentKeys.equals(rowKeys) && client.getObjectStore().get(id).join().isPresent();
        if (savedIds.contains(id)) {
          assertThat(isComplete)
              .as("payment %s, which a wait has confirmed, is complete", id)
              .isTrue();
          assertThat(listedKeys).doesNotContainAnyElementsOf(rowKeys);
        } else if (!isComplete) {
          incompleteCount++;
          assertThat(listedKeys)
              .as("the rows of the incomplete payment %s", id)
              .containsAll(presentKeys);
        }
      }
    }
    assertThat(incompleteCount).as("payments with a lost write").isPositive();
  }

  private void assertOnlyLaterCutsAreFlagged(long restoredEpoch) throws Exception {
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      RestorableCuts cuts = catalog.readRestorableCuts();
      long firstLaterEpoch = cuts.savedEpochs().findFirstPresent(restoredEpoch + 1);
      assertThat(cuts.getCaveats(restoredEpoch).breaks()).isEmpty();
      assertThat(cuts.getCaveats(firstLaterEpoch).flagged()).isTrue();
      assertThat(cuts.getCaveats(cuts.savedEpochs().getLast()).flagged()).isTrue();
      assertThat(catalog.getStatus().state()).isNotEqualTo(State.HEALTHY);

      waitUntil("the loss is acknowledged", () -> runCommand("acknowledge").exitCode() == 0);

      waitUntil("the state is healthy", () -> catalog.getStatus().state() == State.HEALTHY);
    }
  }
}
