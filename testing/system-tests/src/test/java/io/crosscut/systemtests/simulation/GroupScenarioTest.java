package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fixed schedules with several replica groups. */
final class GroupScenarioTest extends Scenario {
  private static final List<String> SECOND_GROUP = ClusterLayout.listStandbys(2);

  @Test
  void movesASourceToAnAddedGroupAndBackWithoutAGap() throws IOException {
    startSystem(null, ClusterLayout.ONE_GROUP);
    system.checker.resetMaxLossWindow();

    system.editLayout(system.getLayout().addGroup());
    for (int group : List.of(2, 1, 2)) {
      moveSource(getSource(0), group);
    }

    System.out.println(
        "maximum loss window across the moves: " + getMaxLossWindow().toMillis() + " ms");
    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(500));
    long lastEpoch = system.checker.getSavedEpoch();
    assertThat(system.checker.getRestorableCuts()).isEqualTo(IntervalSet.ofRange(1, lastEpoch));
    system.runUntilReplicated(lastEpoch, TIMEOUT);
    RestoreCheck.checkAllStandbys(system, lastEpoch);
  }

  @Test
  void previousGroupKeepsOnlyTheHeldCutOfAMovedSource() {
    startSystem(1.0, ClusterLayout.create(2, 2, 1));
    long heldEpoch = system.checker.getAnnouncedEpoch();
    operator.getOperator().holdCut(heldEpoch);

    moveSource(getSource(0), 1);
    system.runUntilFreed(system.checker.getSavedEpoch(), TIMEOUT);
    moveSource(getSource(0), 2);

    assertThat(system.checker.heldEpochs).containsExactly(heldEpoch);
  }

  @Test
  void savesCutsWithoutAnEmptyGroupButNotWithoutAUsedOne() {
    startSystem(null, ClusterLayout.create(3, 1, 2));
    ClusterLayout.listStandbys(3).forEach(name -> simulation.getHost(name).losePower());
    system.getNode(SECOND_GROUP.get(0)).getProcess().kill();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getLossWindow()).isLessThan(Duration.ofMillis(180));

    system.getNode(SECOND_GROUP.get(1)).getProcess().kill();
    simulation.runFor(FAULT_DURATION);

    assertThat(getLossWindow()).isGreaterThan(FAULT_DURATION);
  }

  @Test
  void promotesWhenAnEmptyGroupIsFencedBeforeItHasTheFinalWatermark() {
    startSystem(null, ClusterLayout.create(2, 1, 1));
    simulation.getNetwork().partition(SECOND_GROUP, SimulatedClusters.STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));

    operator.promoteTimeline();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().healAll();

    assertThat(awaitPromotion().finalWatermark().epoch())
        .isEqualTo(system.checker.getAnnouncedEpoch());
  }

  @Test
  void catalogRecoversALostFloorFromAnotherGroup() {
    startSystem(4.0, ClusterLayout.create(2, 2, 2));
    system.getPrimary().coordinatorHosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.runFor(Duration.ofMillis(500));
    system.getNode("standby-2").getProcess().kill();
    Map<String, SimulatedDisk.Snapshot> oldDisks = new TreeMap<>();
    Stream.of("standby-0", "standby-1")
        .forEach(name -> oldDisks.put(name, simulation.getHost(name).getDisk().takeSnapshot()));
    long floorEpoch = system.checker.getSavedEpoch();
    system.runUntil(
        "the floor is at the newest cut",
        () -> system.checker.expected.getRetention().floorEpoch() == floorEpoch,
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    oldDisks.forEach(
        (name, disk) -> {
          simulation.getHost(name).rollBackDisk(disk);
          system.checker.recordDiskLoss(name);
        });
    SimulatedClusters.STANDBYS.forEach(name -> system.getNode(name).startIfStopped());
    simulation.runFor(Duration.ofMillis(2500));

    assertThat(system.getLatestReading().confirmed()).isTrue();
    assertThat(system.getLatestReading().getRetention().floorEpoch()).isEqualTo(floorEpoch);
  }

  @Test
  void addedAgentWaitsForTheConfigurationThatNamesItsGroup() {
    startSystem(null, ClusterLayout.ONE_GROUP, true);
    ExpectedSource added = getSource(2);
    system.distribution.setSuspended(true);
    system.editLayout(system.getLayout().addGroup().moveSource(added.name, 2));
    operator.growTopology();
    system.runUntil("the source is added", () -> system.isInTopology(added), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    long firstEpoch = getHistory(added).getFirstEpoch();
    assertThat(system.checker.getSavedEpoch()).isLessThan(firstEpoch);

    system.distribution.setSuspended(false);

    system.runUntilReplicated(firstEpoch, TIMEOUT);
  }

  private void startSystem(Double retentionS, ClusterLayout layout) {
    startSystem(retentionS, layout, false);
  }

  private void startSystem(Double retentionS, ClusterLayout layout, boolean growsTopology) {
    startSystem(
        SystemParameters.createBuilder()
            .withRetentionS(retentionS)
            .withDiskLimitBytes(retentionS == null ? null : 2_000_000L)
            .withGrowingTopology(growsTopology)
            .build(),
        layout,
        10);
  }
}
