package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Returns production to an earlier time under load, and compares it with the clients' record. */
class RewindTest extends OperatorTestBase {
  @Test
  void rewindKeepsEarlierWritesListsLaterOnesAndKeepsTheirCuts() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                Map.of(),
                1,
                new HostCounts(1, 0, 1),
                null,
                ClusterPlan.createDefault().link(),
                100),
            true);
    startStoppedNodes();
    Path warm = directory.resolve("warm");
    Path droppedFile = directory.resolve("dropped.jsonl");
    CrosscutProcess follower =
        startProcess(
            "follow",
            "--json",
            "--interval=100ms",
            "--config",
            cluster.getConfigFile(),
            "--output",
            warm);
    PaymentLoad load = new PaymentLoad(cluster.getConfig(), "payment-");
    Set<String> earlyIds;
    String earlyToken;
    String lateToken;
    Instant deployedAt;
    JsonNode report;
    try (load) {
      load.awaitFurtherPayments(50);
      earlyIds = Set.copyOf(load.acknowledgedAt.keySet());
      earlyToken = load.exportToken();
      awaitSavedToken(earlyToken);
      // --time allows for the error of the sources' clocks.
      Thread.sleep(cluster.getConfig().getMaxClockError().multipliedBy(2));
      deployedAt = Instant.now();
      Thread.sleep(cluster.getConfig().getMaxClockError());
      load.awaitFurtherPayments(50);
      lateToken = load.exportToken();
      long lateEpoch = awaitSavedToken(lateToken);
      waitUntil(
          "the follower is past the deploy",
          () ->
              follower
                  .readOutput()
                  .lines()
                  .filter(line -> line.endsWith("}"))
                  .anyMatch(
                      line -> Json.MAPPER.readTree(line).required("epoch").asLong() >= lateEpoch));

      assertThat(runCommand("promote", "--output", warm, "--time=1h", "--dry-run").exitCode())
          .as("a time before the first cut")
          .isEqualTo(2);
      report =
          runCommand(
                  "promote",
                  "--output",
                  warm,
                  "--planned",
                  "--no-start",
                  "--timeout=3m",
                  "--time=" + deployedAt,
                  "--dropped-writes",
                  droppedFile)
              .parseJson();
    }

    assertThat(report.required("sealed").asBoolean()).isFalse();
    assertThat(report.required("dropped_writes").required("problems")).isEmpty();
    assertThat(runCommand("promote", "--output", warm, "--no-start", "--cut=1").errorOutput())
        .contains("is already promoted");
    awaitSavedToken(earlyToken);
    Result lateWait = runCommand("wait", "--token=" + lateToken);
    assertThat(lateWait.exitCode()).isEqualTo(3);
    assertThat(lateWait.output() + lateWait.errorOutput())
        .contains("returned production to cut " + report.required("epoch").asLong());
    long finalEpoch = runCommand("cuts", "list").parseJson().required("newest_epoch").asLong();

    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    cluster = workspace.openRestoredCluster(warm);
    startStoppedNodes();
    writeAndSaveRow("after the rewind");
    assertProductionMatchesRecord(
        load, earlyIds, deployedAt, PaymentLoad.readListedKeys(droppedFile));

    Path laterCopy = directory.resolve("later");
    runCommand("restore", "--cut", finalEpoch, "--output", laterCopy).requireSuccess();
    String dump = CrosscutProcess.runDump(directory, laterCopy);
    assertThat(load.acknowledgedAt.keySet()).allMatch(id -> dump.contains('"' + id + '"'));
    List<JsonNode> receipts =
        startProcess(
                "dump",
                "--data",
                laterCopy,
                "--values",
                "--stream=objects/0",
                "--key-prefix=payment-0-")
            .awaitResult()
            .output()
            .lines()
            .map(Json.MAPPER::readTree)
            .toList();
    assertThat(receipts)
        .isNotEmpty()
        .allSatisfy(
            line -> {
              assertThat(line.required("key").asString()).matches("payment-0-\\d+");
              assertThat(line.required("value").binaryValue()).isEqualTo(new byte[100]);
            });
  }

  @Test
  void strandedJudgesTransfersByThePromotedCut() throws Exception {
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
    List<LocalNode> secondServer = listNodesNamed("database-1");
    ManualTransaction kept = new ManualTransaction(cluster.getConfig(), "kept");
    ManualTransaction dropped = new ManualTransaction(cluster.getConfig(), "dropped");
    kept.prepareShards(1);
    dropped.prepareShards(1);
    // Shard 1 would otherwise resolve both before the final cut.
    cluster.sendSignal(secondServer, Signal.STOP);
    long rewindEpoch;
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      kept.prepareShards(0);
      kept.decideCommit(1);
      rewindEpoch = Math.max(kept.getEpoch(), dropped.getEpoch());
      CrosscutProcess.awaitSavedCut(catalog, rewindEpoch);
      dropped.prepareShards(0);
      dropped.decideCommit(1);
      CrosscutProcess.awaitSavedCut(catalog, dropped.getEpoch());
    }
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    JsonNode report =
        runCommand(
                "promote",
                "--no-start",
                "--output=" + directory.resolve("promoted"),
                "--cut=" + rewindEpoch,
                "--dropped-writes=" + directory.resolve("dropped.jsonl"))
            .parseJson();
    cluster.sendSignal(secondServer, Signal.CONT);
    kept.resolveShard(1, true);
    dropped.resolveShard(1, true);
    cluster.killNodes(cluster.listNodes(Role.STANDIN));

    Path listing = directory.resolve("stranded");
    assertThat(runCommand("stranded", "--output", listing).parseJson().required("final_epoch"))
        .isEqualTo(report.required("final_epoch"));
    assertThat(Files.readAllLines(listing.resolve("writes.jsonl")))
        .map(Json.MAPPER::readTree)
        .filteredOn(line -> line.required("operation").asString().equals("put"))
        .map(line -> line.required("key").asString() + " " + line.required("effect").asString())
        .containsExactlyInAnyOrder("kept/1 none", "dropped/1 lost");
  }

  private long awaitSavedToken(String token) {
    return runCommand("wait", "--timeout=3m", "--token=" + token)
        .parseJson()
        .required("epoch")
        .asLong();
  }

  private void assertProductionMatchesRecord(
      PaymentLoad load, Set<String> earlyIds, Instant deployedAt, Set<String> listedKeys) {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      for (String id : load.acknowledgedAt.keySet()) {
        List<String> rowKeys = PaymentLoad.listRowKeys(client, id);
        long rowCount =
            rowKeys.stream()
                .filter(key -> client.getDatabase().get(key).join().isPresent())
                .count();
        boolean hasReceipt = client.getObjectStore().get(id).join().isPresent();
        assertThat(rowCount)
            .as("the rows of %s", id)
            .isIn(0L, hasReceipt ? (long) rowKeys.size() : 0L);
        assertThat(listedKeys.contains(id))
            .as("the receipt of %s is listed", id)
            .isEqualTo(!hasReceipt);
        if (rowCount == 0) {
          assertThat(earlyIds).doesNotContain(id);
          assertThat(listedKeys).containsAll(rowKeys);
        }
        if (load.startedAt.get(id).isAfter(deployedAt)) {
          assertThat(hasReceipt).as("%s, which follows the deploy, has a receipt", id).isFalse();
        }
      }
    }
  }
}
