package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * An operator promotes with a copied old directory, and the standby with the newer cuts returns.
 */
class DroppedCutsTest extends ClusterTestBase {
  private List<LocalNode> nodes;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    nodes = cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    startNodesAndConnect(nodes);
  }

  @Test
  void returningStandbyStillRestoresTheCutsThatThePromotionDropped() throws Exception {
    saveRow("early-row");
    Path dataDirectory = cluster.getConfig().getStandby("standby-1").dataDirectory();
    Path oldCopy = directory.resolve("old-copy");
    List<LocalNode> survivors = listNodesNamed("standby-1", "standby-2");
    cluster.killNodes(survivors);
    TestFiles.copyDirectory(dataDirectory, oldCopy);
    cluster.startNodes(listNodesNamed("standby-1"));
    saveRow("late-row");
    long savedEpoch = catalog.getStatus().savedEpoch();
    CrosscutProcess.awaitSavedCut(catalog, savedEpoch + 2);
    cluster.killNodes(nodes);
    new SystemDisk().deleteRecursively(dataDirectory);
    Files.move(oldCopy, dataDirectory);
    cluster.startNodes(survivors);

    awaitStatusText("crosscut recover --without standby-0");
    runCommand("recover", "--without", "standby-0", "--timeout", "3m").requireSuccess();
    JsonNode promotion =
        runCommand("promote", "--no-start", "--json", "--output", directory.resolve("promoted"))
            .parseJson();
    assertThat(promotion.required("epoch").asLong()).isLessThan(savedEpoch);
    cluster.startNodes(listNodesNamed("standby-0"));

    awaitStatusText("standby-0 keeps the announced cuts");
    Path outputDirectory = directory.resolve("restored");
    runCommand("restore", "--from", "standby-0", "--cut", savedEpoch, "--output", outputDirectory)
        .requireSuccess();
    assertThat(CrosscutProcess.runCommand(directory, "dump", "--data", outputDirectory).output())
        .contains("late-row");
  }

  private void saveRow(String key) throws Exception {
    client.getDatabase().put(key, new byte[1]).join();
    awaitEarlierWrites();
  }

  private void awaitStatusText(String text) throws Exception {
    waitUntil(
        "status shows: " + text,
        () -> runCommand("status").output().replaceAll("\\s+", " ").contains(text));
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments));
  }
}
