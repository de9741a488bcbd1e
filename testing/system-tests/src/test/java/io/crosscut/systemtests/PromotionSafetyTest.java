package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A promotion drops nothing silently, and fences nothing that it cannot finish. */
@Timeout(value = 10, unit = MINUTES)
@Execution(ExecutionMode.SAME_THREAD)
class PromotionSafetyTest {
  private static final String SOURCE = "objects-0";
  private static final int OBJECT_BYTES = 2_000_000;
  private static final ClusterPlan PLAN =
      new ClusterPlan(0, Map.of(), 1, new HostCounts(0, 0, 1), null, SampleData.PLAN.link(), null);

  private final Random random = new Random(1);
  @TempDir private Path directory;
  private Path warmDirectory;
  private Workspace workspace;

  /** The present production. */
  private LocalCluster cluster;

  private Path configFile;

  @BeforeEach
  void createCluster() throws IOException {
    warmDirectory = directory.resolve("warm");
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(PLAN, true);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    workspace.close();
  }

  @Test
  void timelineWithoutASavedCutIsReplacedOnlyIfItsLossIsAccepted() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    Path replacement = directory.resolve("replacement");

    assertFailure(promoteTo(replacement, "--from-timeline=2"), 2, "no cut of timeline 2");

    assertThat(
            promoteTo(replacement, "--from-timeline=2", "--accept-timeline-loss")
                .parseJson()
                .required("timeline")
                .asInt())
        .isEqualTo(3);
  }

  @Test
  void timelineIsReplacedFromItsSeparateBackup() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    Path oldConfigFile = configFile;
    promoteTo(warmDirectory).requireSuccess();
    backUpToEmptyStandbys();
    saveObject("second-timeline");

    configFile = oldConfigFile;
    promoteTo(directory.resolve("replacement"), "--from-timeline=2").requireSuccess();

    assertThat(CrosscutProcess.runDump(directory, directory.resolve("replacement")))
        .contains("second-timeline");
  }

  @Test
  void latestCutOfAnEarlierTimelineIsRefused() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    configFile = LocalCluster.getConfigFile(warmDirectory);
    Object[] arguments = {
      "restore", "--cut=latest", "--dry-run", "--output=" + directory.resolve("restored")
    };

    Result refusal = runCommand(arguments);
    assertFailure(refusal, 2, "have no cut of timeline 2");
    String finalEpoch = refusal.errorOutput().replaceFirst("(?s).*--cut (\\d+).*", "$1");
    runCommand("restore", "--cut", finalEpoch, "--output", directory.resolve("final"))
        .requireSuccess();

    backUpToEmptyStandbys();
    saveObject("second-timeline");
    Result result = runCommand(arguments);
    result.requireSuccess();
    assertThat(result.errorOutput()).doesNotContain("have no cut of timeline");
  }

  @Test
  void configurationOfALaterTimelineIsRefused() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    configFile = Files.copy(configFile, configFile.resolveSibling("later.toml"));
    editConfig(text -> "timeline = 3\n" + text.replaceAll("(?m)^timeline = .*$", ""));

    assertFailure(promoteTo(warmDirectory), 2, "these standbys have only timeline 1");
  }

  /** No coordinator or agent knows the former backup, so none refuses the new standbys. */
  @Test
  @KnownBug(ids = "KB239", failure = "exit code of a promotion on the former standbys")
  void formerStandbysOfATimelineDoNotPromoteIt() throws Exception {
    Path clusterDirectory = cluster.getDirectory();
    startProduction(clusterDirectory, UnaryOperator.identity());
    String formerConfig = Files.readString(configFile);
    cluster.killNodes(cluster.listNodes());
    startProduction(
        clusterDirectory,
        text ->
            text.replaceAll(
                "(data_directory = .*(standby-\\d|coordinator-\\d|agent-[\\w-]+))", "$1-new"));
    saveObject("on-the-new-standbys");
    cluster.killNodes(cluster.listNodes());

    editConfig(_ -> formerConfig);
    cluster = workspace.openRestoredCluster(clusterDirectory);
    cluster.startNodes(cluster.listNodes(Role.STANDBY));
    waitUntil("the catalog has a leader", () -> runCommand("acknowledge").exitCode() == 0);

    assertThat(promoteTo(warmDirectory).exitCode())
        .as("exit code of a promotion on the former standbys")
        .isNotZero();
  }

  @Test
  void separateBackupOfAFlaggedCutIsFlaggedUntilItIsAcknowledged() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    cluster.killNodes(cluster.listNodes(Role.STANDIN));
    new SystemDisk()
        .deleteRecursively(
            Files.move(
                cluster.getConfig().getNode(SOURCE).dataDirectory(), directory.resolve("lost")));
    ClusterReadiness.startAndAwait(cluster, cluster.listNodes(Role.STANDIN));
    cluster.startNodes(cluster.listNodes(Role.AGENT));
    waitUntil("the source is diverged", () -> readState().equals("diverged"));
    runCommand("reseed", "--accept-empty", "--source", SOURCE).requireSuccess();
    saveObject("after-the-loss");
    assertThat(
            promoteTo(warmDirectory, "--accept-flagged")
                .parseJson()
                .required("flagged")
                .asBoolean())
        .isTrue();

    backUpToEmptyStandbys();

    assertThat(isNewestCutFlagged()).as("the flag in the separate backup").isTrue();
    runCommand("acknowledge").requireSuccess();
    waitUntil("new cuts have no flag", () -> !isNewestCutFlagged());
  }

  @Test
  void damagedObjectOfTheWarmCopyIsFetchedAgain() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    CrosscutProcess follower =
        new CrosscutProcess(directory, "follow", "--config", configFile, "--output", warmDirectory);
    try {
      waitUntil("the follower reports a cut", () -> follower.readOutput().contains("At cut"));
      damageWarmObject();

      promoteTo(warmDirectory).requireSuccess();
    } finally {
      follower.getHandle().destroyForcibly();
    }

    assertThat(CrosscutProcess.runDump(directory, warmDirectory)).contains("receipt");
  }

  @Test
  void unfinishedPromotionWithADamagedObjectIsNotFinished() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    Files.delete(LocalCluster.getConfigFile(warmDirectory));
    damageWarmObject();

    assertFailure(promoteTo(warmDirectory), 1, "was damaged after an earlier run");

    assertThat(LocalCluster.getConfigFile(warmDirectory)).doesNotExist();
  }

  @Test
  void copyOfAnUnfinishedPromotionDoesNotOwnTheTimeline() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    // The file is written last, so this is the state after a kill.
    Files.delete(LocalCluster.getConfigFile(warmDirectory));
    Path copy = directory.resolve("copy");
    TestFiles.copyDirectory(warmDirectory, copy);
    assertOtherDirectoryOwnsTimeline(copy);

    Path original = Files.move(warmDirectory, directory.resolve("original"));
    assertOtherDirectoryOwnsTimeline(original);
    TestFiles.copyDirectory(original, warmDirectory);
    assertOtherDirectoryOwnsTimeline(warmDirectory);

    new SystemDisk().deleteRecursively(warmDirectory);
    promoteTo(Files.move(original, warmDirectory)).requireSuccess();
  }

  @Test
  void remediesWorkAfterAMoveAcrossFileSystems() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    Files.delete(LocalCluster.getConfigFile(warmDirectory));

    assertThat(readRefusalAfterMove(warmDirectory))
        .contains("another file system", "an empty directory with --from-timeline 2");
    Path replacement = directory.resolve("replacement");
    promoteTo(replacement, "--from-timeline=2", "--accept-timeline-loss").requireSuccess();

    assertThat(readRefusalAfterMove(replacement, "--from-timeline=2"))
        .contains("crosscut local up --dir " + replacement)
        .doesNotContain("--from-timeline");
    startProduction(replacement, UnaryOperator.identity());
  }

  @Test
  void directoryOfAnEarlierPromotionIsRefusedBeforeTheFence() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    promoteTo(warmDirectory).requireSuccess();
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    startProduction(warmDirectory, UnaryOperator.identity());
    configFile = Files.move(configFile, warmDirectory.resolve("installed.toml"));

    assertFailure(promoteTo(warmDirectory, "--planned"), 2, "was promoted to timeline 2");

    assertThat(readState()).isNotEqualTo("promoted");
    saveObject("after-the-refusal");
  }

  @Test
  void servicesThatCouldNotStartAreRefusedBeforeTheFence() throws Exception {
    startProduction(cluster.getDirectory(), UnaryOperator.identity());
    // The agent of a source that the file lacks is named after it, and that name is in use.
    configFile =
        Files.writeString(
            configFile.resolveSibling("outdated.toml"),
            Files.readString(configFile)
                .replace(SOURCE, "other")
                .replace("coordinator-0", "agent-" + SOURCE));

    assertFailure(promoteTo(warmDirectory), 2, "repeats 'agent-" + SOURCE + "'");

    assertThat(readState()).isNotEqualTo("promoted");
  }

  @Test
  void nothingIsFencedWhileOneOfTheLastTwoStandbysIsFull() throws Exception {
    startProduction(
        cluster.getDirectory(),
        text ->
            text.replace("name = 'standby-2'", "name = 'standby-2'\ndisk_limit_bytes = 40000000"));
    for (int index = 0; index < 22; index++) {
      saveObject("receipt-" + index);
    }
    cluster.killNodes(cluster.listNodes(Role.STANDBY).subList(0, 1));

    Result result = promoteTo(warmDirectory, "--timeout=5s");

    assertThat(readState()).isNotEqualTo("promoted");
    assertFailure(result, 1, "standby-2 is full");
    editConfig(text -> text.replace("= 40000000", "= 400000000"));
    promoteTo(warmDirectory, "--timeout=5m").requireSuccess();
  }

  @Test
  void nodesMayHaveTheNamesOfTheOutputsOwnFiles() throws Exception {
    startProduction(
        cluster.getDirectory(),
        text ->
            text.replace("'" + SOURCE + "'", "'promotion'").replace("'coordinator-0'", "'logs'"));

    promoteTo(warmDirectory).requireSuccess();
    promoteTo(warmDirectory).requireSuccess();

    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    startProduction(warmDirectory, UnaryOperator.identity());
    assertThat(cluster.listNodes()).extracting(LocalNode::name).contains("promotion", "logs");
    assertThat(cluster.listCrashedNodes()).isEmpty();
  }

  /** Starts the nodes of {@code clusterDirectory} without spares, and saves one object. */
  private void startProduction(Path clusterDirectory, UnaryOperator<String> configEditor)
      throws Exception {
    configFile = LocalCluster.getConfigFile(clusterDirectory);
    editConfig(configEditor);
    CertificateAuthority.issueMissing(ConfigFiles.read(configFile));
    cluster = workspace.openRestoredCluster(clusterDirectory);
    ClusterReadiness.startAndAwait(
        cluster, cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
    saveObject("receipt");
  }

  /** The new standbys have the addresses of the old ones. */
  private void backUpToEmptyStandbys() throws Exception {
    cluster.killNodes(cluster.listNodes());
    StandbyConfig standby = cluster.getConfig().standbys().getFirst();
    startProduction(
        warmDirectory,
        text -> text.replace(standby.dataDirectory().getParent() + "/", warmDirectory + "/"));
  }

  private void damageWarmObject() throws IOException {
    Path blobs = warmDirectory.resolve(SOURCE, "blobs");
    TestFiles.flipBit(blobs.resolve(new SystemDisk().listNames(blobs).getFirst()), 1000);
  }

  private void editConfig(UnaryOperator<String> editor) throws IOException {
    Files.writeString(configFile, editor.apply(Files.readString(configFile)));
  }

  private void saveObject(String key) throws Exception {
    byte[] content = new byte[OBJECT_BYTES];
    random.nextBytes(content);
    try (StandinClient client =
            new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()));
        CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      client.getObjectStore().upload(key, () -> new ByteArrayInputStream(content)).join();
      CrosscutProcess.awaitSavedWrite(
          catalog, cluster.getConfig(), client.getCausalContext().getTimestamp().epoch());
    }
  }

  /** A move to another file system and back preserves the path, but not the inode number. */
  private String readRefusalAfterMove(Path outputDirectory, String... options) throws IOException {
    Path original = Files.move(outputDirectory, directory.resolve("original"));
    TestFiles.copyDirectory(original, outputDirectory);
    new SystemDisk().deleteRecursively(original);
    Result result =
        CrosscutProcess.runInProcess(
            Stream.concat(
                Stream.of(
                    "promote",
                    "--no-start",
                    "--output=" + outputDirectory,
                    "--config=" + configFile),
                Stream.of(options)));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    return result.output();
  }

  private void assertOtherDirectoryOwnsTimeline(Path outputDirectory) {
    Result result = promoteTo(outputDirectory);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.output()).containsPattern("\"promoted\" ?: ?false");
    assertThat(LocalCluster.getConfigFile(outputDirectory)).doesNotExist();
  }

  private static void assertFailure(Result result, int expectedExitCode, String expectedText) {
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    assertThat(result.errorOutput()).contains(expectedText);
  }

  private boolean isNewestCutFlagged() {
    return runCommand(
            "restore",
            "--cut=latest",
            "--dry-run",
            "--accept-flagged",
            "--output",
            directory.resolve("new"))
        .parseJson()
        .required("flagged")
        .asBoolean();
  }

  private String readState() {
    return runCommand("status").parseJson().required("state").asString();
  }

  private Result promoteTo(Path outputDirectory, String... options) {
    return runCommand(
        Stream.concat(
                Stream.of("promote", "--no-start", "--output=" + outputDirectory),
                Stream.of(options))
            .toArray());
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(Stream.of(arguments), Stream.of("--config", configFile, "--json")));
  }
}
