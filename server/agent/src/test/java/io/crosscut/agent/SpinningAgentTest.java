package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.spare.AgentWatchdog;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shell loop is the active process. The spare's clock advances with that process's CPU time, so
 * the test sets its share of a processor, whatever the load of the machine.
 */
@Timeout(120)
final class SpinningAgentTest {
  private static final String AGENT_NAME = FakeCluster.AGENT.name();
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final int INTERVAL_COUNT = 14;
  private static final String IS_ALIVE = "the active process is alive";

  @TempDir private Path directory;
  private Process activeProcess;
  private AgentWatchdog watchdog;
  private double cpuShare;

  @BeforeEach
  void startActiveProcess() throws IOException {
    activeProcess = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    Platform platform = new Platform(new TestClock(), null, null, new SystemDisk(), null);
    watchdog = new AgentWatchdog(platform, createConfig(), AGENT_NAME);
    var _ = watchdog.writeActiveProcess(activeProcess.pid());
  }

  @AfterEach
  void killActiveProcess() throws InterruptedException {
    activeProcess.destroyForcibly().waitFor();
  }

  @Test
  void killsASpinningProcess() throws Exception {
    sendHeartbeats(AgentWatchdog.MIN_CAUGHT_UP_HEARTBEATS, true);

    watchActiveProcess(1);

    assertThat(activeProcess.isAlive()).as(IS_ALIVE).isFalse();
  }

  @Test
  void keepsAProcessThatWaitsForAProcessor() throws Exception {
    sendHeartbeats(AgentWatchdog.MIN_CAUGHT_UP_HEARTBEATS, true);

    watchActiveProcess(0.3);

    assertThat(activeProcess.isAlive()).as(IS_ALIVE).isTrue();
  }

  @Test
  @KnownBug(ids = "KB65", failure = IS_ALIVE)
  void killsASpinningProcessThatHasNotCaughtUp() throws Exception {
    sendHeartbeats(AgentWatchdog.MIN_CAUGHT_UP_HEARTBEATS, false);

    watchActiveProcess(1);

    assertThat(activeProcess.isAlive()).as(IS_ALIVE).isFalse();
  }

  /** If the last heartbeat names the current thread, replaces it with that of the shell. */
  private void sendHeartbeats(int heartbeatCount, boolean isCaughtUp) throws IOException {
    for (int index = 0; index < heartbeatCount; index++) {
      watchdog.sendHeartbeat(isCaughtUp);
    }
    Path file = directory.resolve(AGENT_NAME + ".heartbeat");
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer heartbeat = ByteBuffer.wrap(bytes);
    if (Path.of("/proc/thread-self")
        .toRealPath()
        .endsWith(Long.toString(heartbeat.getLong(Long.BYTES)))) {
      heartbeat.putLong(Long.BYTES, activeProcess.pid());
      Files.write(file, bytes);
    }
  }

  private void watchActiveProcess(double share) throws InterruptedException {
    cpuShare = share;
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      watchdog.watchHeartbeat();
      long dueCpuNanos = readCpuNanos() + (long) (INTERVAL_NANOS * cpuShare);
      while (activeProcess.isAlive() && readCpuNanos() < dueCpuNanos) {
        Thread.sleep(1);
      }
    }
  }

  private long readCpuNanos() {
    return activeProcess.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private ClusterConfig createConfig() {
    ClusterConfig base = FakeCluster.CONFIG;
    return new ClusterConfig(
        base.clusterId(),
        base.timeline(),
        base.epochIntervalMs(),
        base.maxClockErrorMs(),
        base.retentionS(),
        directory,
        base.coordinators(),
        base.standbys(),
        base.sources(),
        List.of(
            new AgentConfig(AGENT_NAME, FakeCluster.AGENT.source(), directory),
            base.agents().getLast()),
        base.link(),
        base.tls());
  }

  private final class TestClock implements Clock {
    @Override
    public long getMonotonicNanos() {
      return (long) (readCpuNanos() / cpuShare);
    }

    @Override
    public long getWallMicros() {
      return 0;
    }

    @Override
    public UUID getBootId() {
      return new UUID(0, 1);
    }
  }
}
