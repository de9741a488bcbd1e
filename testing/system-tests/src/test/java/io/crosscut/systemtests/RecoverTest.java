package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A failover with two standbys that cannot prove their disks current, on real processes. */
class RecoverTest extends ClusterTestBase {
  private List<LocalNode> nodes;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    nodes = cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    startNodesAndConnect(nodes);
  }

  @Test
  void survivorsRestoreAtOnceAndPromoteAfterTheCommandThatStatusNames() throws Exception {
    client.getDatabase().put("row", new byte[1]).join();
    awaitEarlierWrites();
    long savedEpoch = catalog.getStatus().savedEpoch();
    cluster.killNodes(nodes);
    List<LocalNode> survivors = listNodesNamed("standby-1", "standby-2");
    for (LocalNode node : survivors) {
      // Removes the proof, as a reboot does.
      Files.delete(
          cluster.getConfig().getStandby(node.name()).dataDirectory().resolve("continuity"));
    }
    cluster.startNodes(survivors);

    waitUntil(
        "status names the command",
        () -> runCommand("status").errorOutput().contains("crosscut recover --without standby-0"));
    JsonNode restore =
        runCommand("restore", "--cut", savedEpoch, "--output", directory.resolve("restored"))
            .parseJson();
    assertThat(restore.required("newer_cuts_may_exist").asBoolean()).isTrue();
    assertThat(runCommand("recover", "--without", "standby-1").errorOutput())
        .contains("both peers of standby-1 must run");

    JsonNode recovery =
        runCommand("recover", "--without", "standby-0", "--timeout", "3m").parseJson();

    assertThat(recovery.required("recovered")).hasSize(2);
    JsonNode promotion =
        runCommand("promote", "--no-start", "--output", directory.resolve("promoted")).parseJson();
    assertThat(promotion.required("epoch").asLong()).isGreaterThanOrEqualTo(savedEpoch);
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments, "--json"));
  }
}
