package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.LocalClusterControl;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standin.DataDump;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/guides/failover.md on real processes. */
@Timeout(value = 15, unit = MINUTES)
class PromoteTest {
  private static final String OLD_PRIMARY_KEY = "written-after-the-fence";

  private final SampleData data = new SampleData();
  private final List<CrosscutProcess> commands = new ArrayList<>();
  private final List<Path> followedDirectories = new ArrayList<>();
  @TempDir private Path directory;
  private Workspace workspace;
  private LocalCluster cluster;
  private List<LocalNode> nodesWithoutSpares;

  /** The configuration of the present production. */
  private Path configFile;

  @BeforeEach
  void startCluster() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(SampleData.PLAN, true);
    configFile = cluster.getConfigFile();
    nodesWithoutSpares = cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    ClusterReadiness.startAndAwait(cluster, nodesWithoutSpares);
  }

  @AfterEach
  void stopProcesses() throws Exception {
    commands.forEach(command -> command.getHandle().destroyForcibly());
    try (Workspace _ = workspace) {
      for (Path followed : followedDirectories) {
        if (Files.exists(LocalCluster.getConfigFile(followed))) {
          LocalClusterControl.stopCluster(followed);
        }
      }
    }
  }

  @Test
  void failsOverBacksUpAndFailsBack() throws Exception {
    List<CrosscutProcess> followers = List.of(startFollower(), startFollower());
    long heldEpoch = writeAndSaveRound(0);
    runCommand("cuts", "hold", heldEpoch).requireSuccess();
    String heldDigest = restoreDigest(heldEpoch, "held-before");
    JsonNode plan =
        runCommand("promote", "--dry-run", "--output", followedDirectories.getFirst()).parseJson();
    assertThat(plan.required("epoch").asLong()).isGreaterThanOrEqualTo(heldEpoch);
    assertThat(followers).allMatch(follower -> follower.getHandle().isAlive());

    cancelSwitchoverByTimeout();
    long announcedEpoch = writeAndSaveRound(1);

    List<LocalNode> primaryNodes =
        cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList();
    cluster.killNodes(primaryNodes);
    cluster.killNodes(cluster.listNodes(Role.STANDBY).subList(0, 1));
    Path promoted = promoteConcurrently(announcedEpoch);
    for (CrosscutProcess follower : followers) {
      follower.awaitResult().requireSuccess();
    }
    runCommand("promote", "--output", promoted).requireSuccess();

    restartOldPrimary();
    configFile = LocalCluster.getConfigFile(promoted);
    LocalClusterControl.startCluster(promoted, null);
    restoreDigest(writeAndSaveRound(2), "second-timeline");
    assertThat(dumpDirectory(directory.resolve("second-timeline")))
        .contains("2/blob")
        .doesNotContain(OLD_PRIMARY_KEY)
        .hasLineCount(data.countElements());
    assertThat(restoreDigest(heldEpoch, "held-after")).isEqualTo(heldDigest);
    JsonNode listing = runCommand("cuts", "list").parseJson();
    assertThat(listing.required("gaps")).hasSize(1);
    assertThat(listing.required("holds").values())
        .extracting(JsonNode::asLong)
        .containsExactly(heldEpoch);
    runCommand("cuts", "release", heldEpoch).requireSuccess();
    assertThat(runCommand("cuts", "release", heldEpoch).exitCode()).isEqualTo(2);
    cluster.killNodes(primaryNodes);

    assertThat(runCommand("promote", "--output", promoted).exitCode())
        .as("promotion into production")
        .isEqualTo(2);
    failBackDuringWrites();
  }

  /** Without coordinators, no cut can follow the seal. */
  private void cancelSwitchoverByTimeout() throws Exception {
    cluster.sendSignal(cluster.listNodes(Role.COORDINATOR), Signal.STOP);
    CrosscutProcess switchover =
        startCommand(
            "promote", "--planned", "--timeout", "10s", "--output", directory.resolve("cancelled"));
    try (StandinClient client = createClient()) {
      writeRowsUntilSealed(client, "before-cancellation-");
      Result result = switchover.awaitResult();
      cluster.sendSignal(cluster.listNodes(Role.COORDINATOR), Signal.CONT);
      assertThat(result.errorOutput()).contains("the switchover is cancelled");
      assertThat(result.exitCode()).isEqualTo(1);
      waitUntil("production accepts writes", () -> tryWriteRow(client, "after-cancellation"));
      awaitSavedEpoch(client.getCausalContext().getTimestamp().epoch() + 2);
    }
  }

  /** Promotes both followed directories, and returns the one that was committed. */
  private Path promoteConcurrently(long announcedEpoch) throws Exception {
    CrosscutProcess first =
        startCommand("promote", "--no-start", "--output", followedDirectories.get(0));
    CrosscutProcess second =
        startCommand("promote", "--no-start", "--output", followedDirectories.get(1));
    List<Result> results = List.of(first.awaitResult(), second.awaitResult());
    assertThat(results)
        .as("%s", results)
        .extracting(Result::exitCode)
        .containsExactlyInAnyOrder(0, 1);
    int index = results.getFirst().exitCode() == 0 ? 0 : 1;
    long finalEpoch = results.get(index).parseJson().required("epoch").asLong();
    assertThat(finalEpoch)
        .isGreaterThanOrEqualTo(announcedEpoch)
        .isEqualTo(
            Json.MAPPER.readTree(results.get(1 - index).output()).required("epoch").asLong());
    assertThat(LocalCluster.getConfigFile(followedDirectories.get(1 - index))).doesNotExist();

    restoreDigest(finalEpoch, "cold");
    assertThat(dumpDirectory(followedDirectories.get(index)))
        .isEqualTo(dumpDirectory(directory.resolve("cold")))
        .hasLineCount(data.countElements());
    return followedDirectories.get(index);
  }

  /** Also restarts the standby that missed the fence. */
  private void restartOldPrimary() throws Exception {
    cluster.startNodes(nodesWithoutSpares);
    ClusterReadiness.awaitReady(cluster, cluster.listNodes(Role.STANDIN));
    try (StandinClient client = createClient()) {
      client.getDatabase().put(OLD_PRIMARY_KEY, new byte[1]).join();
    }
    for (LocalNode agent : cluster.listNodes(Role.AGENT)) {
      waitUntil(
          agent.name() + " is refused",
          () ->
              cluster.isSpare(agent)
                  || Files.readString(cluster.getLogFile(agent)).contains("on timeline 2"));
    }
  }

  private void failBackDuringWrites() throws Exception {
    startFollower();
    Path failback = followedDirectories.getLast();
    try (StandinClient client = createClient()) {
      CrosscutProcess switchover = startCommand("promote", "--planned", "--output", failback);
      writeRowsUntilSealed(client, "before-failback-");
      JsonNode report = switchover.awaitResult().parseJson();
      assertThat(report.required("timeline").asInt()).isEqualTo(3);
      assertThat(report.required("sealed").asBoolean()).isTrue();
      assertThat(tryWriteRow(client, "after-failback")).as("a write to the old services").isFalse();
    }
    configFile = LocalCluster.getConfigFile(failback);
    try (StandinClient client = createClient()) {
      data.writeRound(client, 3);
      data.verifyServices(client);
    }
  }

  private CrosscutProcess startFollower() throws Exception {
    Path followed = directory.resolve("warm-" + followedDirectories.size());
    followedDirectories.add(followed);
    CrosscutProcess follower = startCommand("follow", "--output", followed);
    waitUntil("the follower reports a cut", () -> follower.readOutput().contains("epoch"));
    return follower;
  }

  private void writeRowsUntilSealed(StandinClient client, String keyPrefix)
      throws InterruptedException {
    for (int index = 0; tryWriteRow(client, keyPrefix + index); index++) {
      assertThat(index).as("rows written before the seal").isLessThan(1200);
      Thread.sleep(index < 400 ? 5 : 100);
    }
  }

  /** Returns false if the database is sealed. */
  private boolean tryWriteRow(StandinClient client, String key) {
    try {
      data.writeRow(client, key);
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof StandinException cause
          && cause.getCode() == StandinException.Code.SEALED) {
        return false;
      }
      throw e;
    }
  }

  /** Returns a saved cut with all writes so far. */
  private long writeAndSaveRound(int round) throws Exception {
    try (StandinClient client = createClient()) {
      data.writeRound(client, round);
      data.verifyServices(client);
      return awaitSavedEpoch(client.getCausalContext().getTimestamp().epoch());
    }
  }

  private long awaitSavedEpoch(long epoch) throws Exception {
    try (CatalogClient catalog = new CatalogClient(ConfigFiles.read(configFile))) {
      CrosscutProcess.awaitSavedWrite(catalog, ConfigFiles.read(configFile), epoch);
      return catalog.getStatus().savedEpoch();
    }
  }

  private StandinClient createClient() {
    return new StandinClient(ServiceDirectories.fromConfig(ConfigFiles.read(configFile)));
  }

  private String restoreDigest(long epoch, String directoryName) throws Exception {
    return runCommand("restore", "--cut", epoch, "--output", directory.resolve(directoryName))
        .parseJson()
        .required("digest")
        .asString();
  }

  private static String dumpDirectory(Path dataDirectory) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DataDump.writeJsonLines(dataDirectory, output);
    return output.toString(UTF_8);
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(Stream.of(appendOptions(arguments)));
  }

  private CrosscutProcess startCommand(Object... arguments) throws IOException {
    commands.add(new CrosscutProcess(directory, (Object[]) appendOptions(arguments)));
    return commands.getLast();
  }

  private String[] appendOptions(Object... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of("--config", configFile, "--json"))
        .map(Object::toString)
        .toArray(String[]::new);
  }
}
