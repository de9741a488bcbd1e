package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.restore.Restorer;
import io.crosscut.restore.directory.ColdRestore;
import io.crosscut.restore.directory.CutSelection;
import io.crosscut.restore.directory.RecoveryListener;
import io.crosscut.restore.directory.RestoreDirectory;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.Closeable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the commands tell an operator, and what they refuse, on one cluster of real processes. */
class OperatorCommandsTest extends ClusterTestBase {
  private List<LocalNode> nodes;
  private String source;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    nodes = cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    startNodesAndConnect(nodes);
    source = SampleData.findStandin(cluster.getConfig(), "database").name();
  }

  @Test
  @Order(1)
  void restoreRefusesATimeAfterTheNewestCut() {
    Result restore =
        runCommand(
            "restore",
            "--time",
            Instant.now().plusSeconds(3600),
            "--output",
            directory.resolve("future"));

    assertThat(restore.exitCode()).isEqualTo(2);
    assertThat(restore.errorOutput()).containsPattern("its newest cut, \\d+, ended at 2");
  }

  @Test
  @Order(2)
  void cutOfAPausedAgentEndsAfterItsWrite() throws Exception {
    List<LocalNode> agents =
        listNodesNamed(cluster.getConfig().findAgentOf(source).orElseThrow().name());
    cluster.sendSignal(agents, Signal.STOP);
    Thread.sleep(1000);
    Instant issuedAt = Instant.now();
    long epoch = writeRow();
    cluster.sendSignal(agents, Signal.CONT);
    CrosscutProcess.awaitSavedCut(catalog, epoch);

    assertThat(
            Instant.parse(
                runCommand("cuts", "show", epoch).parseJson().required("ended_at").asString()))
        .isAfter(issuedAt);
  }

  @Test
  @Order(3)
  void restoreFromOneStandbySaysThatNewerCutsMayExist() {
    for (String standbys : List.of("standby-0", "standby-0,standby-1")) {
      JsonNode result =
          runCommand(
                  "restore",
                  "--cut",
                  "latest",
                  "--from",
                  standbys,
                  "--output",
                  directory.resolve(standbys))
              .parseJson();
      assertThat(result.required("newer_cuts_may_exist").asBoolean())
          .isEqualTo(standbys.equals("standby-0"));
    }
  }

  @Test
  @Order(4)
  void breakIsHeldReportedAndAcknowledged() throws Exception {
    CrosscutProcess follower =
        new CrosscutProcess(
            directory,
            "follow",
            "--json",
            "--interval=1h",
            "--config",
            cluster.getConfigFile(),
            "--output",
            directory.resolve("warm"));
    try {
      waitUntil("the follower reports a cut", () -> follower.readOutput().contains("epoch"));
      long lastClosedEpoch = breakSource();

      assertThat(runCommand("acknowledge").errorOutput())
          .contains("crosscut reseed --source " + source);
      reseedSource();
      waitUntil(
          "the last closed cut is held",
          () -> catalog.getStatus().restorable().heldEpochs().contains(lastClosedEpoch));
      waitUntil(
          "the follower reports the flag",
          () -> follower.readOutput().contains("\"flagged\":true"));
    } finally {
      follower.getHandle().destroyForcibly();
    }

    long lastFlaggedEpoch =
        runCommand("acknowledge").parseJson().required("last_flagged_epoch").asLong();

    ClusterStatus status = catalog.getStatus();
    assertThat(status.savedEpoch()).isGreaterThan(lastFlaggedEpoch);
    assertThat(status.restorable().firstFlaggedEpoch()).isNull();
    assertThat(planRestore(lastFlaggedEpoch).required("flagged").asBoolean()).isTrue();
    assertThat(planRestore(lastFlaggedEpoch + 1).required("breaks")).isEmpty();
    requireRefusalWithoutStandbys(lastFlaggedEpoch);
  }

  /** Continues a restore that has written cut {@code epoch} before its flag was known. */
  private void requireRefusalWithoutStandbys(long epoch) throws Exception {
    Path outputDirectory = directory.resolve("refused");
    try (RestoreDirectory output =
        new RestoreDirectory(outputDirectory, cluster.getConfig().clusterId(), false)) {
      new ColdRestore(
              cluster.getConfig(),
              catalog,
              output,
              new CutSelection(epoch, null),
              new RecoveryListener() {
                @Override
                public void printProgress(String line) {}

                @Override
                public void printWarning(String message) {}

                @Override
                public Closeable showProgress(String title, Restorer restorer) {
                  return () -> {};
                }
              })
          .applyCut(epoch, "test", false);
      output.recordBreaks(List.of());
    }
    Object[] arguments = {
      "restore", "--cut", epoch, "--from=standby-0", "--output", outputDirectory
    };
    assertThat(runCommand(arguments).errorOutput()).contains("is flagged", "The data is written");

    cluster.sendSignal(listNodesNamed("standby-0"), Signal.STOP);
    Result repeated = runCommand(arguments);
    cluster.sendSignal(listNodesNamed("standby-0"), Signal.CONT);

    assertThat(repeated.exitCode()).as("repetition without a standby; %s", repeated).isOne();
    assertThat(repeated.errorOutput()).contains("is flagged");
  }

  @Test
  @Order(5)
  void onlyTheCommandLowersTheRetention() throws Exception {
    Path file = cluster.getConfigFile();
    Path edited =
        Files.writeString(
            directory.resolve("edited.toml"), "retention = \"1s\"\n" + Files.readString(file));
    Files.move(edited, file, StandardCopyOption.ATOMIC_MOVE);
    CrosscutProcess.awaitSavedCut(catalog, catalog.getStatus().savedEpoch() + 30);

    JsonNode retention = runCommand("status").parseJson().required("retention");
    assertThat(retention.required("effective_s").asLong()).isEqualTo(86_400);
    assertThat(retention.required("pending_s").asLong()).isEqualTo(1);
    assertThat(
            runCommand("retention", "lower", "1s", "--dry-run")
                .parseJson()
                .required("expiring_cut_count")
                .asLong())
        .isPositive();
    assertThat(runCommand("retention", "lower", "1h").exitCode()).isEqualTo(2);
    assertThat(catalog.readRestorableCuts().retention().floorEpoch()).isZero();

    runCommand("retention", "lower", "1s").requireSuccess();

    long heldEpoch = catalog.readRestorableCuts().retention().heldEpochs().getFirst();
    waitUntil(
        "the floor passes the hold",
        () -> writeRow() > 0 && catalog.readRestorableCuts().retention().floorEpoch() > heldEpoch);
    assertThat(planRestore(heldEpoch).required("flagged").asBoolean()).isFalse();
    assertThat(
            runCommand("cuts", "release", heldEpoch)
                .parseJson()
                .required("grace_period_s")
                .asLong())
        .isEqualTo(1);
  }

  @Test
  @Order(6)
  void promoteAndStrandedReportAFlaggedCut() throws Exception {
    long lastClosedEpoch = breakSource();
    reseedSource();
    Path outputDirectory = directory.resolve("promoted");
    for (Result refusal :
        List.of(
            runCommand("restore", "--cut=latest", "--output", outputDirectory),
            runCommand("promote", "--no-start", "--output", outputDirectory))) {
      assertThat(refusal.exitCode()).as("exit code for a flagged cut").isEqualTo(1);
      assertThat(refusal.errorOutput())
          .contains("--accept-flagged", "The last closed cut is " + lastClosedEpoch);
    }
    assertThat(outputDirectory).doesNotExist();
    // Production is not fenced.
    awaitEarlierWrites();
    List<Object> promote =
        List.of("promote", "--no-start", "--accept-flagged", "--output", outputDirectory);

    JsonNode result = runCommand(promote.toArray()).parseJson();

    assertThat(result.required("flagged").asBoolean()).isTrue();
    assertThat(result.required("breaks").findValuesAsString("last_closed_epoch"))
        .containsExactly(Long.toString(lastClosedEpoch));
    assertThat(runTextCommand(promote.toArray()).requireSuccess().output()).contains("is flagged");
    assertThat(runTextCommand("stranded", "--output", directory.resolve("stranded")).output())
        .contains("is flagged");
  }

  /**
   * Restarts {@link #source} as after a reboot without any record of its markers, and returns the
   * last closed cut.
   */
  private long breakSource() throws Exception {
    AgentConfig agent = cluster.getConfig().findAgentOf(source).orElseThrow();
    CrosscutProcess.awaitSavedCut(catalog, writeRow());
    cluster.killNodes(listNodesNamed(agent.name()));
    cluster.killNodes(listNodesNamed(source));
    new SystemDisk().deleteRecursively(agent.dataDirectory());
    deleteMarkerRecords(source);
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(source));
    cluster.startNodes(listNodesNamed(agent.name()));
    waitUntil(
        "the break is committed",
        () ->
            catalog.getTopology().findSource(1, source).orElseThrow().isCurrentGenerationBroken());
    // Until then, the agent's claim can add a flag that is from a copy.
    return catalog.readRestorableCuts().breaks().stream()
        .filter(loss -> !loss.isFromCopy())
        .toList()
        .getLast()
        .lastClosedEpoch();
  }

  private void reseedSource() throws Exception {
    runCommand("reseed", "--source", source).requireSuccess();
    waitUntil(
        "cuts are saved again",
        () ->
            catalog.readRestorableCuts().flags().flags().getLast().lastBrokenEpoch()
                < catalog.getStatus().savedEpoch());
  }

  /** Returns the epoch of a new client's write to {@link #source}. */
  private long writeRow() {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      client.getDatabase().put("row", new byte[10_000]).join();
      return client.getCausalContext().getTimestamp().epoch();
    }
  }

  /** Omits the spare agents, which this cluster does not run. */
  @Override
  List<LocalNode> listNodesNamed(String... names) {
    return super.listNodesNamed(names).stream().filter(nodes::contains).toList();
  }

  private JsonNode planRestore(long epoch) {
    return runCommand(
            "restore",
            "--dry-run",
            "--accept-flagged",
            "--cut",
            epoch,
            "--output",
            directory.resolve("unused"))
        .parseJson();
  }

  private Result runCommand(Object... arguments) {
    return runTextCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
  }

  private Result runTextCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments));
  }
}
