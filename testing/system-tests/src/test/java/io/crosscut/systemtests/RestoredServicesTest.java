package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Production continues on the output of {@code promote} or {@code restore}. */
class RestoredServicesTest extends OperatorTestBase {
  @Test
  void firstStartRefusesAFileThatMovesKeys() throws Exception {
    startCluster();
    writeAndSaveRow("payment");
    failOver("promoted");

    editConfig(tree -> tree.withArray("/standin/0/streams").add("db/2"));

    assertThat(catchThrowable(this::openDatabase))
        .as("refusal of a third hashed shard")
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("hashed over 2 streams");
  }

  /** A second backup of the same timeline would also promote to timeline 2. */
  @Test
  void outputOfAnotherPromotionToTheSameTimelineIsRefused() throws Exception {
    startCluster();
    writeAndSaveRow("payment");
    Path otherOutput = directory.resolve("other");
    runCommand("restore", "--cut=latest", "--output", otherOutput).requireSuccess();
    failOver("promoted");
    ClusterConfig config = cluster.getConfig();
    DataDirectory.writeIdentity(
        new SystemDisk(),
        otherOutput.resolve(SOURCE),
        config.getSource(SOURCE, StandinConfig.class).getIdentity(config));
    openDatabase();
    editConfig(
        tree ->
            tree.withObject("/standin/0")
                .put("data_directory", otherOutput.resolve(SOURCE).toString()));

    assertThat(catchThrowable(this::openDatabase))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("is not the output of the promotion");
  }

  /** The stream names take 1.1 MB on each timeline, and the limit of a timeline is 2 MiB. */
  @Test
  void largeTopologyCanBeSeededAfterAPromotion() throws Exception {
    createCluster(Map.of("t".repeat(200), 5300), 500);
    cluster.startNodes(listNodesWithoutSpares());
    waitUntil("a cut is saved", () -> runCommand("cuts", "hold", "latest").exitCode() == 0);
    failOver("promoted");
    cluster.startNodes(listNodesWithoutSpares());

    Result result = runCommand("reseed", "--timeout=3m", "--source", SOURCE);

    assertThat(result.exitCode()).as("reseed of a promoted source; %s", result).isZero();
  }

  @Test
  void statusShowsAStoppedFollower() throws Exception {
    startCluster();
    CrosscutProcess follower =
        startProcess(
            "follow",
            "--json",
            "--config",
            cluster.getConfigFile(),
            "--output",
            directory.resolve("warm"));
    waitUntil("the follower reports a cut", () -> follower.readOutput().contains("epoch"));

    waitUntil(
        "the follower has a lease",
        () -> !runCommand("cuts", "list").parseJson().required("leases").isEmpty());
    String processId = String.valueOf(follower.getHandle().pid());
    assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + processId).start().waitFor())
        .isZero();
    try {
      long epoch = runCommand("status").parseJson().required("saved_epoch").asLong();
      waitUntil(
          "the cuts of 10 s are saved",
          () -> runCommand("status").parseJson().required("saved_epoch").asLong() >= epoch + 100);
      assertThat(runCommand("status").output())
          .as("status while the follower is stopped")
          .contains(directory.resolve("warm").toString());
      assertThat(runCommand("status").parseJson().required("state").asString())
          .isNotEqualTo("healthy");
    } finally {
      follower.getHandle().destroyForcibly();
    }
  }

  /** The other services have later writes, so production would not be causally closed. */
  @Test
  void productionRefusesOneRestoredServiceAndAFailoverRecoversIt() throws Exception {
    startCluster();
    writeAndSaveRow("payment");
    cluster.killNodes(listNodesNamed(SOURCE, AGENT));
    Path outputDirectory = directory.resolve("restored");
    runCommand("restore", "--cut=latest", "--output", outputDirectory).requireSuccess();
    editConfig(
        tree ->
            tree.withObject("/standin/0")
                .put("data_directory", outputDirectory.resolve(SOURCE).toString()));
    assertThat(catchThrowable(this::openDatabase)).hasMessageContaining("of cluster");

    failOver("promoted");

    ClusterReadiness.startAndAwait(cluster, listNodesNamed(SOURCE));
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      assertThat(client.getDatabase().get("payment").join()).isPresent();
    }
    assertThat(Path.of("../../docs/guides/damage.md"))
        .content()
        .contains("one service cannot be restored into production");
  }
}
