package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.admin.process.Signal;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.net.ConnectException;
import java.net.Socket;
import java.util.List;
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
    restartCoordinatorsWithRenamedAgent();

    Result result = runCommand("topology", "apply");

    assertThat(cluster.listCrashedNodes()).isEmpty();
    assertThat(result.exitCode()).as("apply of a renamed agent; %s", result).isZero();
  }

  @Test
  void renamedAgentCanBeAppliedWhileNoLeaderLastsFiveSeconds() throws Exception {
    restartCoordinatorsWithRenamedAgent();
    CrosscutProcess apply =
        new CrosscutProcess(
            directory,
            "topology",
            "apply",
            "--timeout",
            "60s",
            "--config",
            cluster.getConfigFile());

    for (int index = 0; apply.getHandle().isAlive(); index++) {
      String name = "coordinator-" + index % 3;
      List<ProcessHandle> processes =
          CrosscutProcess.listProcessesUsing(directory).stream()
              .filter(process -> ProcessInspector.readArguments(process).contains(name))
              .toList();
      assertThat(processes).isNotEmpty();
      processes.forEach(Signal.STOP::sendTo);
      Thread.sleep(700);
      processes.forEach(Signal.CONT::sendTo);
      Thread.sleep(800);
    }

    assertThat(cluster.listCrashedNodes()).isEmpty();
    apply.awaitResult().requireSuccess();
  }

  private void restartCoordinatorsWithRenamedAgent() throws Exception {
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
    // The start of a JVM is no part of the command's timeout.
    for (var coordinator : cluster.getConfig().coordinators()) {
      CrosscutProcess.waitUntil(
          coordinator.name() + " listens",
          () -> {
            try (Socket _ =
                new Socket(coordinator.address().host(), coordinator.address().port())) {
              return true;
            } catch (ConnectException _) {
              return false;
            }
          });
    }
  }
}
