package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits and outages that must not expire a cut which an operator still needs. */
final class OperatorSlipScenarioTest extends Scenario {
  private static final double RETENTION_S = 0.5;

  @Test
  void editedFileAndRestartExpireNoCut() {
    startSystem(3600, 1);
    system.editRetention(Duration.ofMillis(200));
    simulation.runFor(FAULT_DURATION);
    SimulatedClusters.STANDBYS.forEach(name -> simulation.getHost(name).losePower());
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);

    assertThat(system.checker.getRestorableCuts().contains(1)).isTrue();

    operator.getOperator().lowerRetention(Duration.ofMillis(200));
    system.runUntilFreed(system.checker.getSavedEpoch(), TIMEOUT);
  }

  @Test
  void loweredDiskLimitExpiresNoCut() {
    startSystem(3600, 1);
    simulation.runFor(FAULT_DURATION);
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, 10_000));
    simulation.runFor(FAULT_DURATION);
    assertThat(system.getLatestReading().reports()).allMatch(report -> report.storage().full());
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    awaitFreshCut();

    assertThat(system.checker.getRestorableCuts().findFirstAbsent(1))
        .isGreaterThan(system.checker.getAnnouncedEpoch());
  }

  @Test
  void outageWithoutABreakLeavesNoHold() {
    startSystem(3600, 1);
    system.getPrimary().getHost(getSource(0)).losePower();
    // The floor then reaches the last cut in one step. A last small step would not pay for a base.
    Duration retention = Duration.ofMillis(Math.round(RETENTION_S * 1000));
    system.editRetention(retention);
    simulation.runFor(FAULT_DURATION);
    operator.getOperator().lowerRetention(retention);
    simulation.runFor(FAULT_DURATION);
    assertThat(system.checker.expected.getRetention().heldEpochs()).hasSize(1);

    system.listNodes().forEach(SimulatedNode::startIfStopped);
    system.runUntilFreed(system.checker.getSavedEpoch() + 1, TIMEOUT);

    assertThat(system.checker.expected.getRetention().heldEpochs()).isEmpty();
  }

  @Test
  void acknowledgementEndsTheFlagsOfEarlierBreaksOnly() throws IOException {
    startSystem(RETENTION_S, 1);
    HistoryBreak first = breakSource(getSource(0), Duration.ZERO);
    long acknowledgedEpoch = system.checker.getAnnouncedEpoch();
    operator.acknowledgeBreaks();
    HistoryBreak second = breakSource(getSource(1), Duration.ZERO);

    Retention retention = system.checker.expected.getRetention();
    CutFlags flags = CutFlags.create(system.checker.expected.getTopology(), retention);
    assertThat(flags.listBreaks(acknowledgedEpoch)).containsExactly(first);
    assertThat(flags.listBreaks(acknowledgedEpoch + 1)).isEmpty();
    assertThat(flags.listBreaks(system.checker.getAnnouncedEpoch())).containsExactly(second);
    assertThat(retention.heldEpochs())
        .containsExactly(first.lastClosedEpoch(), second.lastClosedEpoch());
  }

  /** With an outage, the retention of the last closed cut ends before the break is reported. */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 5", "2, 0", "2, 5"})
  void lastClosedCutIsHeld(int group, int outageS) throws IOException {
    startSystem(RETENTION_S, group);
    HistoryBreak historyBreak = breakSource(getSource(0), Duration.ofSeconds(outageS));
    system.runUntilFreed(system.checker.getSavedEpoch(), TIMEOUT);

    assertThat(system.checker.expected.getRetention().heldEpochs())
        .containsExactly(historyBreak.lastClosedEpoch());
  }

  /** The agent reports its break to the two standbys that lack its newest manifests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void manifestOnOneStandbyDoesNotAdvanceTheHold(int standbyIndex) throws IOException {
    startSystem(RETENTION_S, 1);
    ExpectedSource source = getSource(0);
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(FAULT_DURATION);
    List<String> peers = new ArrayList<>(SimulatedClusters.STANDBYS);
    String standby = peers.remove(standbyIndex);
    peers.forEach(name -> system.setDiskLimit(name, 10_000));
    simulation.runFor(FAULT_DURATION);
    rollBackSource(system.getPrimary(), source, oldDisk);
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().partition(List.of(standby), peers);
    simulation
        .getNetwork()
        .partition(List.of(standby), List.of(system.getPrimary().getHost(source).getName()));
    peers.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    reseedWhenDiverged(source);
    simulation.getNetwork().healAll();
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    assertThat(system.checker.expected.getRetention().heldEpochs())
        .containsExactly(getHistory(source).breaks().getLast().lastClosedEpoch());
  }

  /** The latency lets the agent send its report before it receives the newest topology. */
  @Test
  void diskFromBeforeAMoveNamesACutOfTheNewGroup() throws IOException {
    startSystem(RETENTION_S, 2);
    ExpectedSource source = getSource(0);
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(1));
    moveSource(source, 1);
    simulation.runFor(FAULT_DURATION);
    long savedEpoch = system.checker.getSavedEpoch();
    PrimaryRegion region = system.getPrimary();
    List<String> sourceHosts = List.of(region.getHost(source).getName());
    rollBackSource(region, source, oldDisk);
    simulation.getNetwork().partition(sourceHosts, region.coordinatorHosts);
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION.multipliedBy(2));
    simulation
        .getNetwork()
        .setLatency(sourceHosts, region.coordinatorHosts, Duration.ofMillis(100), Duration.ZERO);
    simulation.getNetwork().healAll();
    reseedWhenDiverged(source);
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    long lastClosedEpoch = getHistory(source).breaks().getLast().lastClosedEpoch();
    assertThat(lastClosedEpoch).isGreaterThan(savedEpoch - 4);
    assertThat(system.checker.expected.getRetention().heldEpochs())
        .containsExactly(lastClosedEpoch);
  }

  /** Returns when the source is reseeded. */
  private HistoryBreak breakSource(ExpectedSource source, Duration outage) throws IOException {
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(FAULT_DURATION);
    rollBackSource(system.getPrimary(), source, oldDisk);
    simulation.runFor(outage);
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    reseedWhenDiverged(source);
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();
    return getHistory(source).breaks().getLast();
  }

  private void startSystem(double retentionS, int group) {
    startSystem(
        SystemParameters.createBuilder()
            .withRetentionS(retentionS)
            .withDiskLimitBytes(2_000_000L)
            .build(),
        ClusterLayout.create(group, group, 1),
        5);
  }
}
