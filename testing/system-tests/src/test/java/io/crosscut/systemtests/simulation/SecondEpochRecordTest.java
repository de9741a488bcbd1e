package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Two records of one epoch (rule 1). */
final class SecondEpochRecordTest extends Scenario {
  private static final EpochRecord EARLIER = createRecord(1000);
  private static final EpochRecord LATER = createRecord(2000);

  @Test
  void checkerRejectsASecondRecordWhileAStandbyHasTheFirst() {
    EpochRecordChecker checker = new EpochRecordChecker();
    checker.checkRecord(1, EARLIER, null);
    checker.recordCoordinatorLogLoss(1, 0);

    assertThatThrownBy(() -> checker.checkRecord(1, LATER, null)).hasMessageContaining("rule 1");
  }

  @Test
  void ageIsMeasuredFromTheEarliestRecord() {
    assertThat(MarkerEntry.findAgeEvidence(List.of(createEntry(EARLIER), createEntry(LATER))))
        .contains(EARLIER);
  }

  @Test
  void emptyCoordinatorsWaitForAStandbyOfAnotherGroup() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.create(2, 1, 2, 1, 1), 5);
    SimulatedNode standby =
        system.getNode(system.getPrimary().config.listStandbys(2).getFirst().name());
    standby.getProcess().kill();
    simulation.runFor(FAULT_DURATION);

    assertThat(new DiskLossFaults(system).tryWipeAllCoordinators()).isTrue();
    system.getPrimary().nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);

    assertThat(system.getPrimary().findOpenEpoch()).isZero();
    standby.startIfStopped();
    awaitFreshCut();
  }

  private static MarkerEntry createEntry(EpochRecord record) {
    return new MarkerEntry(1, new Marker(record.epoch() - 1, List.of()), record, 0, 0L);
  }

  private static EpochRecord createRecord(long time) {
    return new EpochRecord(
        7, time, 1, List.of(new ClockReading("standby-0", new UUID(0, 0), time)));
  }
}
