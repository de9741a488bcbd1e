package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.Signal;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An agent and its spare as real processes. Their takeover needs no other node. */
class StoppedAgentTest extends ClusterTestBase {
  /** Far above the 300 ms after which a spare kills a stopped process. */
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(10);

  @BeforeAll
  void createCluster(@TempDir Path temporaryDirectory) throws IOException {
    createCluster(temporaryDirectory, SampleData.PLAN);
  }

  @Test
  void spareReplacesAnAgentThatStopsBetweenItsLockAndItsFirstHeartbeat() throws Exception {
    AgentConfig agent = cluster.getConfig().agents().getFirst();
    Path activeProcessFile = agent.dataDirectory().resolve("active-process");
    try {
      CrosscutProcess active = startAgent(agent);
      CrosscutProcess.waitUntil("the agent is active", () -> Files.exists(activeProcessFile));
      Signal.STOP.sendTo(active.getHandle());
      // A signal cannot be timed to precede the first heartbeat, which writes this file.
      Files.delete(activeProcessFile);

      CrosscutProcess spare = startAgent(agent);
      CrosscutProcess.waitUntil(
          "the spare has started", () -> spare.readErrorOutput().contains("spare"));
      long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
      CrosscutProcess.waitUntil(
          "the takeover or its timeout",
          () -> Files.exists(activeProcessFile) || System.nanoTime() - deadlineNanos > 0);

      assertThat(activeProcessFile).as("the spare has taken over from the stopped agent").exists();
    } finally {
      List<ProcessHandle> processes = CrosscutProcess.listProcessesUsing(directory);
      processes.forEach(ProcessHandle::destroyForcibly);
      processes.forEach(process -> process.onExit().join());
    }
  }

  private CrosscutProcess startAgent(AgentConfig agent) throws IOException {
    return new CrosscutProcess(
        directory, "agent", "--config", cluster.getConfigFile(), "--name", agent.name());
  }
}
