package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** Edits of the file that running processes read. */
class ConfigEditTest extends OperatorTestBase {
  @Test
  void watcherIgnoresAFileThatConfigCheckRefuses() throws Exception {
    createCluster(Map.of(), 100);
    ClusterConfig initialConfig = cluster.getConfig();
    editConfig(tree -> tree.withArray("/standin/0/streams").add("db/added/7"));
    assertThat(runCommand("config", "check").exitCode()).isEqualTo(2);
    BlockingQueue<ClusterConfig> appliedConfigs = new LinkedBlockingQueue<>();

    try (ConfigWatcher _ =
        new ConfigWatcher(cluster.getConfigFile(), initialConfig, appliedConfigs::add)) {
      assertThat(appliedConfigs.poll(20, SECONDS))
          .as("configuration applied from a refused file")
          .isNull();
    }
  }

  @Test
  void renamedAgentCanBeAppliedAfterAllCoordinatorsRestart() throws Exception {
    startCluster();
    cluster.killNodes(listNodesNamed(AGENT));
    cluster.killNodes(cluster.listNodes(Role.COORDINATOR));
    editConfig(
        tree ->
            tree.withObject("/agent/0")
                .put("name", "renamed")
                .put("data_directory", directory.resolve("renamed").toString()));
    runCommand("certificates", "issue").requireSuccess();
    cluster.startNodes(listNodesWithoutSpares());

    Result result = runCommand("topology", "apply");

    assertThat(cluster.listCrashedNodes()).isEmpty();
    assertThat(result.exitCode()).as("apply of a renamed agent; %s", result).isZero();
  }
}
