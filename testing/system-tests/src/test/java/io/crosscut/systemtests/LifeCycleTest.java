package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.TestFiles.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.Verifier;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.audit.drill.DrillReport;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Takes one cluster of real processes through seeding, expiry, damage, an outage and a break. */
class LifeCycleTest extends ClusterTestBase {
  private static final long BACKLOG_LIMIT_BYTES = 16_000_000;
  private static final long DISK_LIMIT_BYTES = 200_000_000;
  private static final int CHURN_BYTES = 200_000;

  private final SampleData data = new SampleData();
  private final Random random = new Random(1);
  private StandinConfig objectStore;
  private long heldEpoch;
  private String heldDigest;
  private SequenceId heldLayer;

  @BeforeAll
  void startServicesWithoutBackup(@TempDir Path temporaryDirectory) throws Exception {
    ClusterPlan plan = SampleData.PLAN;
    createCluster(
        temporaryDirectory,
        new ClusterPlan(
            plan.shardCount(),
            plan.topics(),
            plan.objectPartitionCount(),
            plan.hosts(),
            new Workload.TopologySpec(
                null,
                Map.of(),
                null,
                null,
                null,
                1.0,
                null,
                (double) DISK_LIMIT_BYTES,
                (double) BACKLOG_LIMIT_BYTES,
                null,
                null,
                null,
                null),
            plan.link(),
            null));
    cluster.setBackupHidden(true);
    startNodesAndConnect(cluster.listNodes(Role.STANDIN));
    objectStore = SampleData.findStandin(cluster.getConfig(), "objects");
  }

  @AfterAll
  void verifyNoCrash() {
    assertThat(cluster.listCrashedNodes()).allMatch(node -> node.role() == Role.AGENT);
  }

  @Test
  @Order(1)
  void seedsServicesThatAlreadyHaveData() throws Exception {
    for (int round = 0; round < 3; round++) {
      data.writeRound(client, round);
    }
    overwriteObject(BACKLOG_LIMIT_BYTES);
    cluster.setBackupHidden(false);
    cluster.startNodes(
        cluster.listNodes().stream().filter(node -> node.role() != Role.STANDIN).toList());
    data.writeRound(client, 3);
    ClusterReadiness.awaitReady(cluster, cluster.listNodes());

    heldEpoch = holdCutWithEarlierWrites();
    heldDigest = restoreAndVerify(heldEpoch).required("digest").asString();
    assertThat(getLastGeneration().startsEmpty()).isFalse();
  }

  @Test
  @Order(2)
  void boundsTheDiskAndKeepsAHeldCut() throws Exception {
    for (long writtenBytes = 0;
        writtenBytes < 1.2 * DISK_LIMIT_BYTES;
        writtenBytes += BACKLOG_LIMIT_BYTES / 4) {
      overwriteObject(BACKLOG_LIMIT_BYTES / 4);
      awaitEarlierWrites();
    }

    for (LocalNode standby : cluster.listNodes(Role.STANDBY)) {
      assertThat(listSegments(standby.dataDirectory()).mapToLong(File::length).sum())
          .isLessThan(DISK_LIMIT_BYTES);
    }
    assertThat(runRestore(heldEpoch + 1).errorOutput()).contains("has expired");
    assertThat(runRestore(heldEpoch).parseJson().required("digest").asString())
        .isEqualTo(heldDigest);
    assertThat(restoreAndVerify("latest").required("digest").asString()).isEqualTo(heldDigest);
  }

  @Test
  @Order(3)
  void repairsFlippedTruncatedAndMissingData() throws Exception {
    // A verification postpones the background scrub, which could otherwise repair the damage first.
    assertThat(Verifier.verifyStandbys(catalog).nodes()).allMatch(node -> node.damagedCount() == 0);
    flipBit(getHeldSegment(0), 3_000_000);
    Files.write(getHeldSegment(1), Arrays.copyOf(Files.readAllBytes(getHeldSegment(1)), 9_000_000));
    Files.delete(getHeldSegment(2));

    // In this JVM, because the start of another can outlast the postponement.
    JsonNode result =
        CrosscutProcess.runInProcess(
                Stream.of("verify", "--json", "--config", cluster.getConfigFile()))
            .parseJson();

    assertThat(result.required("nodes"))
        .hasSize(3)
        .allMatch(node -> node.required("damaged_count").asLong() > 0);
    assertThat(runCommand("verify").parseJson().findValuesAsString("damaged_count"))
        .containsExactly("0", "0", "0");
    assertThat(
            runCommand(
                    "restore",
                    "--output",
                    workspace.createRestoreDirectory(),
                    "--cut",
                    heldEpoch,
                    "--from",
                    "standby-2")
                .parseJson()
                .required("digest")
                .asString())
        .isEqualTo(heldDigest);
  }

  @Test
  @Order(4)
  void reseedsAfterAnOutageBeyondTheBacklogLimit() throws Exception {
    cluster.killNodes(cluster.listNodes(Role.LINK));
    data.writeRound(client, 4);
    overwriteObject(3 * BACKLOG_LIMIT_BYTES);
    // The lease keeps the floor, and so the gap, in the list.
    try (DecisionClient decisions = new DecisionClient(cluster.getConfig());
        Lease _ = decisions.acquireLease(heldEpoch, "test")) {
      ClusterReadiness.startAndAwait(cluster, cluster.listNodes(Role.LINK));
      awaitEarlierWrites();
      JsonNode gaps = runCommand("cuts", "list").parseJson().required("gaps");
      assertThat(gaps).isNotEmpty();
      assertThat(runRestore(gaps.get(0).required("last").asLong()).errorOutput())
          .contains("is in a gap");
    }

    assertThat(getLastGeneration().cause()).isEqualTo(Generation.Cause.BACKLOG_DROPPED);
    assertThat(restoreAndVerify("latest").required("breaks")).isEmpty();
    assertThat(runRestore(heldEpoch).parseJson().required("digest").asString())
        .isEqualTo(heldDigest);
  }

  @Test
  @Order(5)
  void reseedsWithoutABreakWhenOnlyTheAgentLosesItsDirectory() throws Exception {
    wipeAgent(List.of());
    data.writeRow(client, "after the agent's loss");
    overwriteObject(CHURN_BYTES);
    awaitEarlierWrites();
    assertThat(restoreAndVerify("latest").required("breaks")).isEmpty();
  }

  /** Without its record of the markers, nothing shows that the service has kept its own disk. */
  @Test
  @Order(6)
  void savesNoCutAfterALostDiskUntilTheOperatorReseeds() throws Exception {
    wipeAgent(listNodesNamed(objectStore.name()));
    // The agent's claim already flags cuts, seconds before its election lets it report the break.
    waitUntil("the break is committed", () -> getHistory(objectStore).isCurrentGenerationBroken());
    long savedEpoch = catalog.getStatus().savedEpoch();
    Result switchover =
        runCommand("promote", "--planned", "--output", directory.resolve("planned"));
    assertThat(switchover.exitCode()).isEqualTo(1);
    assertThat(switchover.errorOutput()).contains("crosscut reseed --source " + objectStore.name());
    data.writeRound(client, 5);

    JsonNode status = runCommand("status").parseJson();
    assertThat(status.required("state").asString()).isEqualTo("diverged");
    assertThat(status.required("saved_epoch").asLong()).isEqualTo(savedEpoch);
    assertThat(status.required("blocking_streams").toString())
        .contains("crosscut reseed --source " + objectStore.name());

    runCommand("reseed", "--accept-empty", "--source", objectStore.name()).requireSuccess();
    awaitEarlierWrites();
    JsonNode breaks = restoreAndVerify("latest", "--accept-flagged").required("breaks");
    assertThat(breaks).hasSize(1);
    assertDrillReportsBreak(breaks.get(0));
  }

  @Test
  @Order(7)
  void failsClearlyWithoutAGoodCopy() throws Exception {
    List<LocalNode> standbys = cluster.listNodes(Role.STANDBY);
    // Like a deletion, a move leaves the content to a reader that has the file open.
    List<Path> firstSegments = List.of(getHeldSegment(0), getHeldSegment(1), getHeldSegment(2));
    List<Path> movedSegments = new ArrayList<>();
    cluster.sendSignal(standbys, Signal.STOP);
    for (Path segment : firstSegments) {
      movedSegments.add(Files.move(segment, directory.resolve("segment-" + movedSegments.size())));
    }
    cluster.sendSignal(standbys, Signal.CONT);
    assertThat(runRestore(heldEpoch))
        .satisfiesAnyOf(
            this::assertNoIntactCopy,
            restore ->
                assertThat(restore.parseJson().required("digest").asString())
                    .isEqualTo(heldDigest));

    // Each repair has added a segment.
    List<Path> segments =
        Stream.of(movedSegments, listHeldSegments(0), listHeldSegments(1), listHeldSegments(2))
            .flatMap(List::stream)
            .toList();
    cluster.sendSignal(standbys, Signal.STOP);
    for (Path segment : segments) {

      Files.write(segment, new byte[0]);
      Files.delete(segment);
    }
    cluster.sendSignal(standbys, Signal.CONT);

    assertNoIntactCopy(runRestore(heldEpoch));
    assertThat(runCommand("verify").exitCode()).isEqualTo(1);
    runCommand(
            "restore",
            "--output",
            workspace.createRestoreDirectory(),
            "--cut=latest",
            "--accept-flagged")
        .requireSuccess();
  }

  private void assertNoIntactCopy(Result restore) {
    assertThat(restore.exitCode()).isEqualTo(1);
    assertThat(restore.errorOutput()).contains("no intact copy", objectStore.name());
  }

  private void assertDrillReportsBreak(JsonNode expectedBreak) throws Exception {
    Result refusal = runCommand("drill", "--scratch", directory, "--max-age", "3m");
    assertThat(refusal.exitCode()).as("exit code of a drill of a flagged cut").isEqualTo(1);
    assertThat(refusal.output()).contains("--accept-flagged", "The last closed cut is");
    assertThat(refusal.errorOutput()).containsOnlyOnce("Check restore: ");
    JsonNode report =
        runCommand("drill", "--scratch", directory, "--max-age", "3m", "--accept-flagged")
            .parseJson();
    assertThat(report.required("breaks")).containsExactly(expectedBreak);
    assertThat(Json.MAPPER.treeToValue(report, DrillReport.class).formatMarkdown())
        .contains(
            "PASSED, on a flagged cut",
            objectStore.name()
                + ": lost acknowledged writes after cut "
                + expectedBreak.required("last_closed_epoch").asLong());
  }

  /**
   * Empties the object store's agent directory, and reboots {@code services} without their record
   * of the markers.
   */
  private void wipeAgent(List<LocalNode> services) throws Exception {
    AgentConfig agent = cluster.getConfig().findAgentOf(objectStore.name()).orElseThrow();
    cluster.killNodes(listNodesNamed(agent.name()));
    cluster.killNodes(services);
    new SystemDisk().deleteRecursively(agent.dataDirectory());
    for (LocalNode service : services) {
      deleteMarkerRecords(service.name());
    }
    ClusterReadiness.startAndAwait(cluster, services);
    cluster.startNodes(listNodesNamed(agent.name()));
  }

  /** Adds {@code byteCount} to the object store's history, and nothing to its state. */
  private void overwriteObject(long byteCount) {
    byte[] content = new byte[CHURN_BYTES];
    for (long writtenBytes = 0; writtenBytes < byteCount; writtenBytes += CHURN_BYTES) {
      random.nextBytes(content);
      client.getObjectStore().put("temporary", content).join();
    }
    client.getObjectStore().delete("temporary").join();
  }

  private long holdCutWithEarlierWrites() throws Exception {
    awaitEarlierWrites();
    return runCommand("cuts", "hold", "latest").parseJson().required("epoch").asLong();
  }

  private Generation getLastGeneration() throws IOException {
    return getHistory(objectStore).generations().getLast();
  }

  private Path getHeldSegment(int standbyIndex) throws IOException {
    return listHeldSegments(standbyIndex).getFirst();
  }

  /**
   * Lists the segments of the first layer of the object store's base at the held cut, oldest first.
   */
  private List<Path> listHeldSegments(int standbyIndex) throws IOException {
    if (heldLayer == null) {
      heldLayer =
          catalog.planRestore(heldEpoch).sources().stream()
              .filter(plan -> plan.source().name().equals(objectStore.name()))
              .findFirst()
              .orElseThrow()
              .ranges()
              .getFirst()
              .sequence();
    }
    return listSegments(
            cluster
                .listNodes(Role.STANDBY)
                .get(standbyIndex)
                .dataDirectory()
                .resolve("bases/" + heldLayer))
        .sorted()
        .map(File::toPath)
        .toList();
  }

  /** Unlike {@link Files#walk}, this tolerates concurrent deletion. */
  private static Stream<File> listSegments(Path path) {
    return Stream.ofNullable(path.toFile().listFiles())
        .flatMap(Arrays::stream)
        .flatMap(
            file ->
                file.getName().endsWith(".log") ? Stream.of(file) : listSegments(file.toPath()));
  }

  private JsonNode restoreAndVerify(Object cut, String... options) throws Exception {
    Path outputDirectory = workspace.createRestoreDirectory();
    JsonNode result =
        runCommand(
                Stream.concat(
                        Stream.of("restore", "--output", outputDirectory, "--cut", cut),
                        Stream.of(options))
                    .toArray())
            .parseJson();
    verifyRestoredServices(outputDirectory, data);
    return result;
  }

  private Result runRestore(Object cut) throws Exception {
    return runCommand("restore", "--output", workspace.createRestoreDirectory(), "--cut", cut);
  }

  private Result runCommand(Object... arguments) throws Exception {
    return CrosscutProcess.runCommand(directory, appendConfig(arguments, "--json").toArray());
  }
}
