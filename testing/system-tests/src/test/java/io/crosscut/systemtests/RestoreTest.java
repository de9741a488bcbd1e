package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.SampleData.PLAN;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Uses the commands on one backup whose primary region has been killed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = MINUTES)
class RestoreTest {
  private final SampleData data = new SampleData();
  private final Map<String, Instant> issueTimesByKey = new HashMap<>();
  private Path directory;
  private Workspace workspace;
  private LocalCluster cluster;
  private long firstRoundEpoch;
  private long finalEpoch;
  private int finalElementCount;
  private Instant restoreTime;
  private String finalDigest;
  private String finalDump;

  @BeforeAll
  @Timeout(value = 10, unit = MINUTES)
  void backUpDataAndKillPrimaryRegion(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(PLAN, true);
    ClusterReadiness.startAndAwait(cluster);
    try (StandinClient client = createClient(cluster);
        CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      data.writeRound(client, 0);
      firstRoundEpoch = awaitCutWithEarlierWrites(client, catalog);
      writeTimedRows(client, cluster.getConfig().getMaxClockError().multipliedBy(2));
      restoreTime = Instant.now();
      writeTimedRows(client, Duration.ofMillis(500));
      data.writeRound(client, 1);
      finalEpoch = awaitCutWithEarlierWrites(client, catalog);
    }
    finalElementCount = data.countElements();
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());

    Path outputDirectory = directory.resolve("reference");
    finalDigest =
        restoreDigest(outputDirectory, "--cut", finalEpoch, "--from", "standby-0,standby-1");
    finalDump = dumpDirectory(outputDirectory);
  }

  @AfterAll
  void stopClusters() throws IOException {
    workspace.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"standby-0,standby-2", "standby-2,standby-1"})
  void everyPairOfStandbysRestoresTheSameState(String standbyNames, @TempDir Path outputDirectory)
      throws Exception {
    assertThat(restoreDigest(outputDirectory, "--cut", finalEpoch, "--from", standbyNames))
        .isEqualTo(finalDigest);
    assertThat(dumpDirectory(outputDirectory)).isEqualTo(finalDump).hasLineCount(finalElementCount);
  }

  @Test
  void earlierCutHasAnotherDigestAndNoLaterWrite(@TempDir Path outputDirectory) throws Exception {
    assertThat(restoreDigest(outputDirectory, "--cut", firstRoundEpoch)).isNotEqualTo(finalDigest);
    assertThat(listDumpedKeys(outputDirectory))
        .contains("0/blob", "0/é\"2")
        .noneMatch(key -> key.startsWith("1/") || issueTimesByKey.containsKey(key));
  }

  @Test
  void restoredServicesReturnTheDataAndAcceptNewWrites() throws Exception {
    Path outputDirectory = workspace.createRestoreDirectory();
    runRestore(outputDirectory, "--cut", "latest").requireSuccess();
    LocalCluster restored = workspace.openRestoredCluster(outputDirectory);
    ClusterReadiness.startAndAwait(restored);
    try (StandinClient client = createClient(restored)) {
      data.verifyServices(client);
      data.writeRound(client, 2);
      data.verifyServices(client);
    }
    workspace.discardCluster(restored);
    assertThat(dumpDirectory(outputDirectory)).hasLineCount(data.countElements());
  }

  @Test
  void timeSelectsTheNewestCutThatIsCertainToContainNoLaterWrite(@TempDir Path outputDirectory)
      throws Exception {
    long epoch =
        runRestore(outputDirectory, "--time", restoreTime).parseJson().path("epoch").asLong();
    assertThat(issueTimesByKey.values()).anyMatch(restoreTime::isBefore);
    assertThat(listDumpedKeys(outputDirectory))
        .contains("0/blob")
        .doesNotContain("1/blob")
        .filteredOn(issueTimesByKey::containsKey)
        .allSatisfy(key -> assertThat(issueTimesByKey.get(key)).isBefore(restoreTime));

    Instant latestPlacement = restoreTime.minus(cluster.getConfig().getMaxClockError());
    assertThat(readPlacementTime(epoch)).isBeforeOrEqualTo(latestPlacement);
    assertThat(readPlacementTime(epoch + 1)).isAfter(latestPlacement);
  }

  @Test
  void dryRunWritesNothing(@TempDir Path parentDirectory) throws Exception {
    JsonNode plan =
        runRestore(parentDirectory.resolve("output"), "--cut", finalEpoch, "--dry-run").parseJson();
    assertThat(plan.path("epoch").asLong()).isEqualTo(finalEpoch);
    assertThat(parentDirectory).isEmptyDirectory();
  }

  @Test
  void unsavedCutIsRefused(@TempDir Path parentDirectory) throws Exception {
    Path outputDirectory = parentDirectory.resolve("output");
    long unsavedEpoch = finalEpoch + 1_000_000;
    assertUsageError(
        runRestore(outputDirectory, "--cut", unsavedEpoch),
        "cut " + unsavedEpoch + " is not saved");
    assertUsageError(runRestore(outputDirectory, "--time", Instant.EPOCH), "choose a time from");
    assertThat(parentDirectory).isEmptyDirectory();
  }

  @Test
  void nonEmptyOutputDirectoryIsRefused(@TempDir Path outputDirectory) throws Exception {
    Path file = Files.writeString(outputDirectory.resolve("crosscut.toml"), "unrelated");
    assertUsageError(runRestore(outputDirectory, "--cut", "latest"), "is not empty");
    assertThat(outputDirectory.toFile().list()).containsExactly("crosscut.toml");
    assertThat(file).hasContent("unrelated");
  }

  @Test
  void badConfigurationIsRefused(@TempDir Path parentDirectory) throws Exception {
    Path configFile =
        Files.writeString(
            directory.resolve("bad.toml"),
            "epoch_intervall_ms = 100\n" + Files.readString(cluster.getConfigFile()));
    assertUsageError(
        CrosscutProcess.runCommand(
            directory,
            "restore",
            "--config",
            configFile,
            "--cut",
            "latest",
            "--output",
            parentDirectory.resolve("output")),
        "epoch_intervall_ms");
    assertThat(parentDirectory).isEmptyDirectory();
  }

  @Test
  void statusAndCutsNeedOnlyTheStandbys() throws Exception {
    waitUntil(
        "the cut is stale",
        () -> runCommand("status").parseJson().path("state").asString().equals("stale"));
    JsonNode status = runCommand("status", "--max-age", "1h").parseJson();
    long savedEpoch = status.path("saved_epoch").asLong();
    assertThat(savedEpoch).isGreaterThanOrEqualTo(finalEpoch);
    assertThat(status.path("age_ms").asDouble()).isGreaterThan(1000);
    assertThat(status.path("blocking_streams")).isNotEmpty();
    assertThat(runCommand("status", "--max-age", "1s").exitCode()).isEqualTo(1);

    JsonNode listing =
        runCommand("cuts", "list", "--from", finalEpoch - 1, "--limit", 2).parseJson();
    assertThat(listing.path("newest_epoch").asLong()).isGreaterThanOrEqualTo(savedEpoch);
    assertThat(listing.path("cuts").valueStream().map(cut -> cut.path("epoch").asLong()))
        .containsExactly(finalEpoch - 1, finalEpoch);
    assertThat(
            runCommand("cuts", "show", finalEpoch)
                .parseJson()
                .path("streams")
                .valueStream()
                .map(marker -> marker.path("stream").asString()))
        .containsExactlyInAnyOrderElementsOf(PLAN.listStreams());
  }

  @Test
  void cutRestoresAfterAllStandbysWereKilled(@TempDir Path outputDirectory) throws Exception {
    List<LocalNode> standbys = cluster.listNodes(Role.STANDBY);
    cluster.killNodes(standbys);
    assertError(runRestore(outputDirectory, "--cut", finalEpoch), 1, "standby-0");
    assertThat(outputDirectory).isEmptyDirectory();

    cluster.startNodes(standbys);
    awaitStandbys();
    assertThat(restoreDigest(outputDirectory, "--cut", finalEpoch)).isEqualTo(finalDigest);
    assertThat(dumpDirectory(outputDirectory)).isEqualTo(finalDump);
  }

  @Test
  void lastStandbyRestoresAfterItsRestartAndSaysThatNewerCutsMayExist(@TempDir Path outputDirectory)
      throws Exception {
    List<LocalNode> standbys = cluster.listNodes(Role.STANDBY);
    cluster.killNodes(standbys);
    try {
      cluster.startNodes(standbys.subList(0, 1));
      waitUntil("standby-0 lists its cuts", () -> runCommand("cuts", "list").exitCode() == 0);
      assertThat(runCommand("cuts", "list").parseJson().path("newer_cuts_may_exist").asBoolean())
          .isTrue();

      JsonNode result = runRestore(outputDirectory, "--cut", finalEpoch).parseJson();

      assertThat(result.path("digest").asString()).isEqualTo(finalDigest);
      assertThat(result.path("newer_cuts_may_exist").asBoolean()).isTrue();
      assertThat(
              runRestore(outputDirectory.resolve("unused"), "--cut", "latest", "--dry-run")
                  .errorOutput())
          .containsOnlyOnce("may exist");
      assertThat(runCommand("status", "--max-age", "1h").exitCode()).isNotZero();
      assertThat(runCommand("status").errorOutput()).contains("'crosscut restore'");
      assertThat(
              runCommand("promote", "--output", outputDirectory.resolve("promoted")).errorOutput())
          .contains("has fenced nothing", "'crosscut restore'");
    } finally {
      cluster.startNodes(standbys.subList(1, standbys.size()));
      awaitStandbys();
    }
  }

  private void awaitStandbys() throws Exception {
    for (LocalNode standby : cluster.listNodes(Role.STANDBY)) {
      try (CatalogClient catalog =
          new CatalogClient(
              cluster.getConfig(), List.of(cluster.getConfig().getStandby(standby.name())))) {
        waitUntil(standby.name() + " has compared with a peer", () -> canReadWatermark(catalog));
      }
    }
  }

  private static boolean canReadWatermark(CatalogClient catalog) {
    try {
      return catalog.readWatermark().watermark().epoch() > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private void writeTimedRows(StandinClient client, Duration duration) throws InterruptedException {
    long startNanos = System.nanoTime();
    do {
      Thread.sleep(20);
      String key = "timed-" + issueTimesByKey.size();
      issueTimesByKey.put(key, Instant.now());
      data.writeRow(client, key);
    } while (System.nanoTime() - startNanos < duration.toNanos());
  }

  /** No write that {@code client} has seen acknowledged is in an epoch above that of its token. */
  private static long awaitCutWithEarlierWrites(StandinClient client, CatalogClient catalog)
      throws Exception {
    long epoch = client.getCausalContext().getTimestamp().epoch();
    CrosscutProcess.awaitSavedCut(catalog, epoch);
    return epoch;
  }

  private static StandinClient createClient(LocalCluster services) {
    return new StandinClient(ServiceDirectories.fromConfig(services.getConfig()));
  }

  private static void assertUsageError(Result result, String expectedText) {
    assertError(result, 2, expectedText);
  }

  private static void assertError(Result result, int expectedExitCode, String expectedText) {
    assertThat(result.errorOutput())
        .startsWith("crosscut: ")
        .contains(expectedText)
        .doesNotContain("Exception");
    assertThat(result.errorOutput().lines()).hasSizeBetween(1, 2);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    assertThat(result.output()).isEmpty();
  }

  private Instant readPlacementTime(long epoch) throws Exception {
    return Instant.parse(
        runCommand("cuts", "show", epoch).parseJson().path("markers_placed_before").asString());
  }

  private List<String> listDumpedKeys(Path dataDirectory) throws Exception {
    return dumpDirectory(dataDirectory)
        .lines()
        .map(line -> Json.MAPPER.readTree(line).path("key").asString())
        .toList();
  }

  private String dumpDirectory(Path dataDirectory) throws Exception {
    return CrosscutProcess.runDump(directory, dataDirectory);
  }

  private String restoreDigest(Path outputDirectory, Object... options) throws Exception {
    return runRestore(outputDirectory, options).parseJson().required("digest").asString();
  }

  private Result runRestore(Path outputDirectory, Object... options) throws Exception {
    return runCommand(
        Stream.concat(Stream.of("restore", "--output", outputDirectory), Stream.of(options))
            .toArray());
  }

  /** Appends {@code --config} and {@code --json} to {@code arguments}. */
  private Result runCommand(Object... arguments) throws Exception {
    return CrosscutProcess.runCommand(
        directory,
        Stream.concat(
                Stream.of(arguments), Stream.of("--config", cluster.getConfigFile(), "--json"))
            .toArray());
  }
}
