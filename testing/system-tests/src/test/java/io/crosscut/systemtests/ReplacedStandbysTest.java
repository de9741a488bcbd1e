package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.client.CausalToken;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinServer;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The configuration of a running backup gets other standbys. */
class ReplacedStandbysTest extends OperatorTestBase {
  @AutoClose private final PortReservation ports = new PortReservation();

  /** A block that is reserved later can be that of a promoted cluster which has not started. */
  @BeforeEach
  void reservePortBlock() throws IOException {
    var _ = ports.allocateAddress();
  }

  @Test
  void emptyStandbysDoNotCallAPromotedWriteLost() throws Exception {
    startCluster();
    String tokenOption = "--token=" + writeRow("payment", new byte[1]);
    runCommand("wait", "--timeout=3m", tokenOption).requireSuccess();
    LocalCluster oldPrimary = cluster;
    failOver("promoted");
    startStoppedNodes();
    writeAndSaveRow("on-old-standbys");

    workspace.discardCluster(oldPrimary);
    abandonBackup();
    writeAndSaveRow("on-new-standbys");

    assertThat(runCommand("wait", "--timeout=1m", tokenOption).errorOutput())
        .as("verdict of the new standbys on a confirmed write")
        .contains("never backed up");
  }

  @Test
  void timelineMovesToOtherStandbysOnlyOnceItsBackupIsAbandoned() throws Exception {
    startCluster();
    writeAndSaveRow("on-old-standbys");
    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    cluster.killNodes(cluster.listNodes(Role.COORDINATOR));

    assertNewStandbysNeedAConfirmation();
  }

  @Test
  void replacedCoordinatorsRefuseEmptyStandbys() throws Exception {
    startCluster();
    writeAndSaveRow("on-old-standbys");
    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    cluster.killNodes(cluster.listNodes(Role.COORDINATOR));
    for (LocalNode coordinator : cluster.listNodes(Role.COORDINATOR)) {
      new SystemDisk().deleteRecursively(coordinator.dataDirectory());
    }

    assertNewStandbysNeedAConfirmation();
  }

  private void assertNewStandbysNeedAConfirmation() throws Exception {
    replaceStandbys();
    cluster.startNodes(cluster.listNodes(Role.STANDBY));
    cluster.startNodes(cluster.listNodes(Role.COORDINATOR));
    String tokenOption = "--token=" + writeRow("on-new-standbys", new byte[1]);

    Path confirmationFile = awaitConfirmationPath();
    assertThat(runCommand("wait", "--timeout=3s", tokenOption).exitCode()).isEqualTo(1);

    Files.createFile(confirmationFile);
    runCommand("wait", "--timeout=3m", tokenOption).requireSuccess();
    waitUntil(
        "no coordinator refuses the standbys",
        () -> !runCommand("status").output().contains("abandon-"));
  }

  @Test
  void refusalEndsWhenTwoFormerStandbysReturn() throws Exception {
    startCluster();
    writeAndSaveRow("on-old-standbys");
    Path formerConfigFile = Files.copy(cluster.getConfigFile(), directory.resolve("former.toml"));
    LocalCluster formerCluster = cluster;
    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    replaceStandbys();
    cluster.startNodes(cluster.listNodes(Role.STANDBY));
    var _ = awaitConfirmationPath();

    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    Files.move(formerConfigFile, cluster.getConfigFile(), StandardCopyOption.ATOMIC_MOVE);
    cluster = formerCluster;
    cluster.startNodes(cluster.listNodes(Role.STANDBY).subList(0, ClusterConfig.QUORUM));
    writeAndSaveRow("after-the-return");

    waitUntil(
        "no coordinator refuses the standbys",
        () -> !runCommand("status").output().contains("abandon-"));
  }

  @Test
  void acknowledgementSurvivesTheReplacementOfAllStandbys() throws Exception {
    createCluster(Map.of(), 100);
    editConfig(tree -> tree.withObject("/agent/0").put("inherited_break", "an earlier loss"));
    startStoppedNodes();
    runCommand("acknowledge").requireSuccess();
    waitUntil("new cuts have no flag", () -> !isNewestCutFlagged());
    awaitDecisions(decisions -> !decisions.acknowledgedEpochs().isEmpty());

    cluster.killNodes(cluster.listNodes(Role.STANDBY));
    abandonBackup();

    assertThat(isNewestCutFlagged()).as("flag of the acknowledged break").isFalse();
  }

  @Test
  void flagOfAPromotedCutSurvivesTheReplacementOfAllStandbys() throws Exception {
    startCluster();
    Path cloneConfigFile = cloneDatabaseHost();
    ClusterConfig cloneConfig = ConfigFiles.read(cloneConfigFile);
    LocalCluster oldPrimary = cluster;
    try (StandinServer _ =
            StandinServer.start(cloneConfig, SOURCE, new SystemClock(), new SystemDisk());
        StandinClient client = new StandinClient(ServiceDirectories.fromConfig(cloneConfig))) {
      client.getDatabase().put("only-on-clone", new byte[1]).join();
      writeDependentRow(client.getCausalContext().exportToken());
      waitUntil("the dependent write has flagged the cuts", this::isNewestCutFlagged);
      var _ = failOver("promoted", "--accept-flagged");
    }
    startStoppedNodes();
    assertThat(awaitTimelineCut().required("breaks"))
        .as("flag of the new timeline on the old standbys")
        .isNotEmpty();

    workspace.discardCluster(oldPrimary);
    abandonBackup();

    assertThat(awaitTimelineCut().required("breaks"))
        .as("flag of the clone's write on the new standbys")
        .isNotEmpty();
  }

  /** Only the old standbys learn of the clone, and only they know the untracked cut. */
  @Test
  void flagThatFollowsAPromotionSurvivesTheReplacementOfAllStandbys() throws Exception {
    startCluster();
    Path cloneConfigFile = cloneDatabaseHost();
    ClusterConfig cloneConfig = ConfigFiles.read(cloneConfigFile);
    LocalCluster oldPrimary = cluster;
    try (StandinServer _ =
            StandinServer.start(cloneConfig, SOURCE, new SystemClock(), new SystemDisk());
        StandinClient client = new StandinClient(ServiceDirectories.fromConfig(cloneConfig))) {
      client.getDatabase().put("only-on-clone", new byte[1]).join();
      CausalToken token = CausalToken.parse(client.getCausalContext().exportToken());
      writeDependentRow(
          new CausalToken(token.clusterId(), token.timeline(), token.timestamp()).encode());
      writeAndSaveRow("only-on-original");
      String finalCut = Long.toString(failOver("promoted"));
      ProcessHandle cloneAgent =
          startProcess("agent", "--config", cloneConfigFile, "--name", AGENT).getHandle();
      waitUntil("the clone's agent has flagged the final cut", () -> isCutFlagged(finalCut));
      cloneAgent.destroyForcibly();
      cloneAgent.onExit().join();
    }
    startStoppedNodes();
    awaitDecisions(decisions -> !decisions.breaks().isEmpty());
    workspace.discardCluster(oldPrimary);

    abandonBackup();

    assertThat(awaitTimelineCut().required("breaks"))
        .as("flag of the clone's write on the new standbys")
        .isNotEmpty();
  }

  private void awaitDecisions(Predicate<CatalogDecisions> condition) throws Exception {
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      waitUntil(
          "the topology has the decision", () -> condition.test(catalog.getTopology().decisions()));
    }
  }

  private void writeDependentRow(String token) {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      client.getCausalContext().importOrdering(token);
      client.getDatabase().put("dependent", new byte[1]).join();
    }
  }

  /** Returns the newest cut, once the standbys have one of the configured timeline. */
  private JsonNode awaitTimelineCut() throws Exception {
    AtomicReference<Result> result = new AtomicReference<>();
    waitUntil(
        "the standbys have a cut of the timeline",
        () -> {
          result.set(runCommand("cuts", "show", "latest"));
          return result.get().exitCode() == 0;
        });
    return result.get().parseJson();
  }

  /** Copies {@link #SOURCE} and its agent, and returns the configuration file of the clone. */
  private Path cloneDatabaseHost() throws Exception {
    Path cloneDirectory = directory.resolve("clone");
    cluster.killNodes(listNodesNamed(SOURCE, AGENT));
    for (LocalNode node : listNodesNamed(SOURCE, AGENT)) {
      TestFiles.copyDirectory(node.dataDirectory(), cloneDirectory.resolve(node.name()));
    }
    startStoppedNodes();
    ObjectNode tree = ConfigTrees.toTree(cluster.getConfig());
    tree.put("control_directory", cloneDirectory.resolve("control").toString());
    tree.withObject("/standin/0")
        .put("address", ports.allocateAddress().toString())
        .putNull("http_address")
        .put("data_directory", cloneDirectory.resolve(SOURCE).toString());
    tree.withObject("/agent/0")
        .putNull("http_address")
        .put("data_directory", cloneDirectory.resolve(AGENT).toString());
    Path configFile = cluster.getConfigFile().resolveSibling("clone.toml");
    ConfigFiles.write(new SystemDisk(), configFile, ConfigTrees.fromTree(tree));
    return configFile;
  }

  private boolean isNewestCutFlagged() {
    return isCutFlagged("latest");
  }

  private boolean isCutFlagged(String cut) {
    return !runCommand("cuts", "show", cut).parseJson().required("breaks").isEmpty();
  }

  /** Moves the backup, whose standbys are stopped, to empty ones. */
  private void abandonBackup() throws Exception {
    replaceStandbys();
    cluster.startNodes(cluster.listNodes(Role.STANDBY));
    Files.createFile(awaitConfirmationPath());
    startStoppedNodes();
  }

  /** Returns the file that status names to abandon the former backup. */
  private Path awaitConfirmationPath() throws Exception {
    Matcher matcher = Pattern.compile("create the file ([^\"]+)").matcher("");
    waitUntil(
        "a coordinator refuses the standbys",
        () -> matcher.reset(runCommand("status").output()).find());
    return Path.of(matcher.group(1));
  }

  /** The two epoch intervals keep the separate backup's epochs below the final cut. */
  @Test
  void followerExitsWhenItIsRedirectedToASeparateBackup() throws Exception {
    createCluster(Map.of(), 10);
    startStoppedNodes();
    waitUntil("cut 400 is saved", () -> readSavedEpoch() >= 400);
    long finalEpoch = failOver("promoted");
    CrosscutProcess follower =
        startProcess(
            "follow", "--config", cluster.getConfigFile(), "--output", directory.resolve("warm"));
    waitUntil("the follower reports a cut", () -> !follower.readOutput().isEmpty());

    editConfig(tree -> tree.put("epoch_interval_ms", 500));
    replaceStandbys();
    startStoppedNodes();
    writeAndSaveRow("payment");
    cluster.killNodes(cluster.listNodes(Role.COORDINATOR));
    assertThat(readSavedEpoch()).isLessThan(finalEpoch);

    waitUntil("the follower has exited", () -> !follower.getHandle().isAlive());
    assertThat(follower.awaitResult().exitCode()).as(follower.readErrorOutput()).isEqualTo(2);
  }

  /** Both backups start with an empty source, so they have the same sequence id. */
  @Test
  void warmCopyOfAnotherBackupWithTheSameGenerationIsRefused() throws Exception {
    createCluster(Map.of(), 500);
    startStoppedNodes();
    Path warmDirectory = directory.resolve("warm");
    CrosscutProcess follower =
        startProcess("follow", "--config", cluster.getConfigFile(), "--output", warmDirectory);
    waitUntil("the follower reports a cut", () -> !follower.readOutput().isEmpty());
    follower.getHandle().destroyForcibly();
    follower.getHandle().onExit().join();
    long copyEpoch = readSavedEpoch();
    cluster.killNodes(cluster.listNodes());
    for (LocalNode node : listNodesWithoutSpares()) {
      new SystemDisk().deleteRecursively(node.dataDirectory());
    }
    editConfig(tree -> tree.put("epoch_interval_ms", 50));
    startStoppedNodes();
    waitUntil("the second backup passes the copy", () -> readSavedEpoch() > copyEpoch);

    assertThat(runCommand("promote", "--no-start", "--output=" + warmDirectory).errorOutput())
        .contains("has data of another backup");
  }

  @Test
  void strandedDoesNotTakeThePrintedCutForOneOfASeparateBackup() throws Exception {
    createCluster(Map.of(), 500);
    startStoppedNodes();
    long promotedEpoch = failOver("promoted");
    editConfig(tree -> tree.put("epoch_interval_ms", 50));
    replaceStandbys();
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(SOURCE));
    writeRow("early-row", new byte[1]);
    startStoppedNodes();
    waitUntil("the separate backup passes that epoch", () -> readSavedEpoch() > promotedEpoch);
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    long ownEpoch = readSavedEpoch();
    cluster.killNodes(cluster.listNodes());
    Path outputDirectory = directory.resolve("stranded");

    assertThat(
            runCommand("stranded", "--cut", promotedEpoch, "--output", outputDirectory).exitCode())
        .isOne();
    assertThat(outputDirectory.resolve("writes.jsonl")).content().contains("early-row");
    runCommand("stranded", "--cut", ownEpoch, "--output", directory.resolve("own-cut"))
        .requireSuccess();
  }

  /** Gives all standby tables free addresses and empty data directories. */
  private void replaceStandbys() throws IOException {
    Map<String, ObjectNode> changesByPointer = new HashMap<>();
    for (int index = 0; index < ClusterConfig.GROUP_SIZE; index++) {
      changesByPointer.put(
          "/standby/" + index,
          Json.MAPPER
              .createObjectNode()
              .put("address", ports.allocateAddress().toString())
              .putNull("wait_address")
              .put("http_address", ports.allocateAddress().toString())
              .put(
                  "data_directory",
                  cluster.getDirectory().resolve("replacement-" + index).toString()));
    }
    editConfig(
        tree ->
            changesByPointer.forEach(
                (pointer, changes) -> tree.withObject(pointer).setAll(changes)));
  }

  private long readSavedEpoch() {
    return runCommand("status").parseJson().required("saved_epoch").asLong();
  }
}
