package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another host replaces a service that has failed, and nobody stops that service's agent. */
final class ReplacementHostScenarioTest extends Scenario {
  private static final String REPLACEMENT = "replacement";

  private PrimaryRegion region;
  private ExpectedSource source;

  @BeforeEach
  void startSystem() {
    startSystem(
        new SystemParameters(
            100, 2, 2, false, false, 2, 20, 100, 1, 100_000_000, null, null, null, false, false),
        ClusterLayout.ONE_GROUP,
        15);
    region = system.getPrimary();
    source = getSource(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {".*", "placeMarkers"})
  void replacementWithEveryMarkerContinuesTheBackup(String methodPattern) {
    Runnable repair = failService(methodPattern);
    SourceCopy replacement = startReplacement(copyDisk(source));
    simulation.runFor(TIMEOUT);
    assertThat(region.getAgent(source).createReport().detail())
        .contains("create the file 'takeover-");
    replacement.confirmTakeover(system);
    awaitState(replacement, AgentState.SHIPPING);
    awaitFreshCut();

    repair.run();
    system.runUntil(
        "the former writer is refused", () -> getOriginalState() == AgentState.REFUSED, TIMEOUT);
    awaitFreshCut();
    assertThat(replacement.getState()).isEqualTo(AgentState.SHIPPING);
    assertThat(getHistory(source).generations()).hasSize(1);
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void replacementWithAnOldDiskReportsABreakThatTheRecoveredSourceWithdraws() {
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(2));
    source.allowBreakReport();
    Runnable repair = failService(".*");
    SourceCopy replacement = startReplacement(oldDisk);
    replacement.confirmTakeover(system);
    system.runUntil("a break is reported", () -> !system.listDivergedSources().isEmpty(), TIMEOUT);

    repair.run();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitState(replacement, AgentState.REFUSED);
    awaitFreshCut();
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void shortFailureDoesNotElectAnOldImage() {
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(2));
    Runnable repair = region.getFailures(source).failCalls(_ -> true);
    SourceCopy image = startReplacement(oldDisk);
    simulation.runFor(Duration.ofSeconds(1));

    repair.run();
    awaitState(image, AgentState.REFUSED);
    awaitFreshCut();
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  /** Returns the action that repairs the agent's calls. */
  private Runnable failService(String methodPattern) {
    system.getNode(source.name).getProcess().kill();
    simulation.runFor(Duration.ofSeconds(1));
    Runnable repair = region.getFailures(source).failCalls(method -> method.matches(methodPattern));
    system.runUntil(
        "the source is failing", () -> getOriginalState() == AgentState.SOURCE_FAILING, TIMEOUT);
    return repair;
  }

  private SourceCopy startReplacement(SimulatedDisk.Snapshot disk) {
    SourceCopy replacement = SourceCopy.bootClone(system, source, disk, REPLACEMENT);
    replacement.startAgent(REPLACEMENT);
    return replacement;
  }

  private void awaitState(SourceCopy copy, AgentState expected) {
    system.runUntil("the copy is " + expected, () -> copy.getState() == expected, TIMEOUT);
  }

  private AgentState getOriginalState() {
    return region.getAgent(source).createReport().state();
  }
}
