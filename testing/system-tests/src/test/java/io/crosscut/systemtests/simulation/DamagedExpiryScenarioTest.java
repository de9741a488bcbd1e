package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The floor passes a delta that is damaged on every standby of its group (rule 14). */
final class DamagedExpiryScenarioTest extends Scenario {
  private Runnable leaseRelease;

  /** A cut that needs the damaged delta. */
  private long damagedEpoch;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsAnIntactCutWhenCompactionIsTheFirstReader(int group) {
    startWithLease(group == 1 ? ClusterLayout.ONE_GROUP : ClusterLayout.create(3, 2, 1));
    system.getNode("agent-0").getProcess().kill();
    destroyDelta(group);

    leaseRelease.run();
    system.runUntil(
        "the loss is reported", () -> !system.lostCopies.getReportedCuts().isEmpty(), TIMEOUT);
    simulation.runFor(FAULT_DURATION);

    assertThat(system.checker.getRestorableCuts().subtract(system.lostCopies.getReportedCuts()))
        .as("intact cuts after compaction has read the damage")
        .isNotEqualTo(IntervalSet.EMPTY);
  }

  @Test
  void keepsAHeldCutThatOnlyTheNewGroupOfItsSourceHas() {
    startWithLease(ClusterLayout.create(3, 2, 1));
    var _ = operator.getOperator().holdCut(damagedEpoch);
    moveSource(getSource(0), 3);
    simulation.getNetwork().partition(ClusterLayout.listStandbys(2), ClusterLayout.listStandbys(3));
    destroyDelta(2);
    operator.getOperator().verifyStandbys();
    simulation.runFor(FAULT_DURATION);
    assertThat(system.lostCopies.getReportedCuts()).isEqualTo(IntervalSet.EMPTY);

    leaseRelease.run();
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().healAll();
    simulation.runFor(TIMEOUT);

    assertThat(system.checker.heldEpochs).containsExactly(damagedEpoch);
    assertThat(system.lostCopies.getReportedCuts())
        .as("lost cuts once both groups are connected again")
        .isEqualTo(IntervalSet.EMPTY);
  }

  @Test
  void holdOnALostCutDoesNotFillTheStandbys() {
    startWithLease(ClusterLayout.ONE_GROUP);
    var _ = operator.getOperator().holdCut(damagedEpoch);
    // The agent cannot ship a delta of an earlier generation again.
    operator.reseedSource(getSource(0));
    simulation.runFor(FAULT_DURATION);
    destroyDelta(1);
    operator.getOperator().verifyStandbys();
    system.runUntil(
        "the held cut is lost",
        () -> system.lostCopies.getReportedCuts().contains(damagedEpoch),
        TIMEOUT);

    leaseRelease.run();
    runWithDestroyedCuts(90);

    assertThat(getMaxLossWindow())
        .as("loss window beside a hold on a lost cut")
        .isLessThan(TIMEOUT);
    assertThat(system.checker.heldEpochs).containsExactly(damagedEpoch);
    assertThat(system.lostCopies.getReportedCuts())
        .isEqualTo(IntervalSet.ofRange(damagedEpoch, damagedEpoch));
  }

  @Test
  void fullStandbysKeepTheNewestIntactCutUntilALaterOneIsSaved() {
    long fullEpoch = fillStandbys(ClusterLayout.ONE_GROUP);
    system.getNode("agent-0").getProcess().kill();
    destroyDelta(1);
    leaseRelease.run();
    runWithDestroyedCuts(30);
    long intactEpoch = listIntactCuts().getLast();
    assertThat(intactEpoch).isBetween(damagedEpoch - 11, damagedEpoch - 1);
    assertThat(system.checker.expected.getRetention().floorEpoch()).isEqualTo(fullEpoch);

    runWithDestroyedCuts(40);
    restartStandbys(1);
    runWithDestroyedCuts(15);
    assertThat(listIntactCuts().getLast()).isEqualTo(intactEpoch);

    system.getNode("agent-0").startIfStopped();
    runWithDestroyedCuts(20);
    assertThat(listIntactCuts().getLast()).isGreaterThan(fullEpoch);
    assertThat(system.checker.expected.getRetention().leasedEpochs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fullStandbysResumeAlthoughTheirNewestCutsAreLost(int group) {
    long fullEpoch =
        fillStandbys(group == 1 ? ClusterLayout.ONE_GROUP : ClusterLayout.create(2, 2, 2));
    destroyDelta(group);

    assertCutsResumeAfterExpiry(fullEpoch);
  }

  @Test
  void promotesAnIntactCutBelowTheFloor() {
    long fullEpoch = fillStandbys(ClusterLayout.ONE_GROUP);
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    destroyDelta(1);
    leaseRelease.run();
    runWithDestroyedCuts(20);
    assertThat(system.checker.expected.getRetention().floorEpoch()).isEqualTo(fullEpoch);

    operator.promoteNewestIntactCut();
    runWithDestroyedCuts(20);

    assertThat(operator.findPromotion().orElseThrow().finalWatermark().epoch())
        .isLessThan(damagedEpoch);
    assertThat(system.checker.expected.getRetention().floorEpoch()).isGreaterThan(fullEpoch);
    assertThat(getLossWindow()).isLessThan(FAULT_DURATION);
  }

  @Test
  void fullStandbysResumeAfterExpiry() {
    assertCutsResumeAfterExpiry(fillStandbys(ClusterLayout.ONE_GROUP));
  }

  /** Returns the last cut that fits. */
  private long fillStandbys(ClusterLayout layout) {
    startWithLease(layout);
    system.runUntil(
        "the standbys are full",
        () -> getLossWindow().compareTo(FAULT_DURATION) > 0,
        Duration.ofMinutes(3));
    return system.checker.getSavedEpoch();
  }

  private void assertCutsResumeAfterExpiry(long fullEpoch) {
    leaseRelease.run();
    runWithDestroyedCuts(60);

    assertThat(system.checker.getSavedEpoch())
        .as("saved epoch after the retention has passed")
        .isGreaterThan(fullEpoch + 50);
  }

  /** The lease keeps the floor below {@link #damagedEpoch} until {@link #leaseRelease} runs. */
  private void startWithLease(ClusterLayout layout) {
    startSystem(
        SystemParameters.createBuilder()
            .withMaxThinkTimeMs(100)
            .withValueBytes(2000)
            .withRetentionS(0.5)
            .withDiskLimitBytes(4_000_000L)
            .build(),
        layout,
        5);
    leaseRelease = operator.getOperator().leaseCut(system.checker.getAnnouncedEpoch());
    simulation.runFor(FAULT_DURATION);
    damagedEpoch = system.checker.getSavedEpoch() - 5;
  }

  private void runWithDestroyedCuts(int durationS) {
    for (int second = 0; second < durationS; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      system.lostCopies.recordDestroyedHolds();
    }
  }

  private IntervalSet listIntactCuts() {
    return system.checker.getRestorableCuts().subtract(system.lostCopies.getReportedCuts());
  }

  private void restartStandbys(int group) {
    for (String standby : ClusterLayout.listStandbys(group)) {
      system.getNode(standby).getProcess().kill();
      system.getNode(standby).startIfStopped();
    }
  }

  /** Only a checkpointed frame can be damaged, and a restart writes a checkpoint. */
  private void destroyDelta(int group) {
    restartStandbys(group);
    simulation.runFor(FAULT_DURATION);
    assertThat(
            system.lostCopies.tryDestroyFrame(
                ClusterLayout.listStandbys(group),
                frame ->
                    frame.sequence().source().equals("source-0")
                        && !frame.sequence().isBase()
                        && frame.set().kind() == FrameSetId.Kind.RECORDS
                        && IntervalSet.ofRange(damagedEpoch - 10, damagedEpoch)
                            .contains(frame.set().getEpoch())))
        .isTrue();
  }
}
