package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks P5 for every write. Simulated time has no noise, so the limit needs no statistics. */
final class WriteLatencyScenarioTest extends Scenario {
  private static final Duration MAX_LATENCY = Duration.ofMillis(5);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(4);
  private static final Duration PHASE_DURATION = Duration.ofMillis(1500);

  private final Map<Write, Long> submitNanosByWrite = new LinkedHashMap<>();

  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withClientCount(0).build(), ClusterLayout.ONE_GROUP, 5);
    submitWritesRepeatedly();
  }

  @Test
  void noWriteWaitsForAFailedOrRecoveringBackup() {
    SimulatedNode agent = system.getNode("agent-0");
    agent.getProcess().pause();
    runFault(agent.getProcess()::resume);
    agent.getProcess().kill();
    runFault(agent::startIfStopped);
    for (List<String> hosts : List.of(system.getPrimary().coordinatorHosts, STANDBYS)) {
      hosts.forEach(name -> simulation.getHost(name).losePower());
      runFault(() -> system.listNodes().forEach(SimulatedNode::startIfStopped));
    }
    simulation.getNetwork().partition(system.getPrimary().hosts, STANDBYS);
    runFault(simulation.getNetwork()::healAll);
    operator.reseedSource(getSource(0));
    runFault(() -> {});

    assertThat(computeMaxLatency()).isLessThanOrEqualTo(MAX_LATENCY);
  }

  @Test
  void measurementDetectsOneShortPauseOfTheService() {
    SimulatedNode service = system.getNode(getSource(0).name);
    service.getProcess().pause();
    simulation.runFor(MAX_LATENCY.plus(WRITE_INTERVAL));
    service.getProcess().resume();
    simulation.runFor(PHASE_DURATION);

    assertThat(computeMaxLatency()).isGreaterThan(MAX_LATENCY);
  }

  private void runFault(Runnable undo) {
    simulation.runFor(PHASE_DURATION);
    undo.run();
    awaitFreshCut();
  }

  private void submitWritesRepeatedly() {
    ExpectedSource source = getSource(0);
    Write write =
        BlobDamageFaults.createWrite(
            source, writer -> writer.put(ByteBuffer.allocate(1), ByteBuffer.allocate(1)));
    submitNanosByWrite.put(write, simulation.getNowNanos());
    system.getPrimary().getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
    simulation.schedule(WRITE_INTERVAL.toNanos(), this::submitWritesRepeatedly);
  }

  /** An unacknowledged write counts with its age. */
  private Duration computeMaxLatency() {
    long nowNanos = simulation.getNowNanos();
    return Duration.ofNanos(
        submitNanosByWrite.entrySet().stream()
            .mapToLong(
                entry -> Math.min(entry.getKey().acknowledgedAtNanos, nowNanos) - entry.getValue())
            .max()
            .orElseThrow());
  }
}
