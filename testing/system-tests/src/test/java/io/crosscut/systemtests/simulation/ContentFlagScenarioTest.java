package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clone of the database takes writes, and only the cuts that depend on them are flagged. */
final class ContentFlagScenarioTest extends PaymentScenario {
  private SourceCopy clone;

  @BeforeEach
  void startSystem() {
    sendsDependencies = true;
    startWithoutClients();
    clone = bootClone(copyDisk(database));
    simulation.runFor(FAULT_DURATION);
  }

  /** The record may be a client's write, or the clone's own recovery of a transfer. */
  @Test
  void recordWithoutADependentWriteRaisesOnlyAnAlert() {
    clone.startAgent(CLONE);
    writeCloneRow();

    assertThat(getFlags().flags()).isEmpty();
    assertThat(getFlags().listUnacknowledgedAlerts())
        .map(LossAlert::source)
        .containsExactly(database.name);

    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    assertThat(getFlags().listUnacknowledgedAlerts()).isEmpty();

    writeCloneRow();
    assertThat(getFlags().flags()).isEmpty();
    assertThat(getFlags().listUnacknowledgedAlerts()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstFlaggedCutIsTheOneWithTheDependentWrite(boolean isTracked) {
    sendsDependencies = isTracked;
    clone.startAgent(CLONE);
    writeCloneRow();

    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);

    long closedEpoch = message.replyClock.epoch() - 1;
    assertThat(getFlags().listBreaks(system.checker.getAnnouncedEpoch()))
        .map(HistoryBreak::lastClosedEpoch)
        .containsExactly(closedEpoch);
    assertThat(system.checker.expected.getRetention().heldEpochs()).containsExactly(closedEpoch);
  }

  /** An acknowledged alert waives nothing, because no cut has lacked its writes. */
  @Test
  void dependencyOnTheWriteOfAnAcknowledgedAlertOpensABreak() {
    clone.startAgent(CLONE);
    row = writeCloneRow();
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);

    writeDependentMessage();

    assertThat(getFlags().listUnacknowledged()).hasSize(1);
  }

  @Test
  void acknowledgementWaivesAnEarlierWriteOfTheListedRun() {
    Write earlierRow = writeCloneRow();
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    CutFlags acknowledged = getFlags();
    writeDependentMessage();
    assertThat(system.getLatestReading().watermark().untrackedCuts().isEmpty())
        .as("no cut is untracked for the listed proof")
        .isTrue();
    row = earlierRow;

    writeDependentMessage();

    assertThat(acknowledged.listUnacknowledged()).isEmpty();
    assertThat(getFlags()).isEqualTo(acknowledged);
    // An image with memory can have another write at that position.
    assertThat(system.getLatestReading().watermark().untrackedCuts().listRanges()).hasSize(1);
  }

  /** The copy looks like a rollback, but the dependent write has dated its writes. */
  @Test
  void copyAtTheSameLocationLeavesTheLastClosedCutUnflagged() throws Exception {
    writePayment(clone.getService());
    writeRow();
    simulation.runFor(FAULT_DURATION);
    database.allowBreakReport();
    databaseHost.losePower();
    clone.startAgent(databaseHost.getName());
    system.runUntil(
        "the copy has diverged", () -> getHistory(database).isCurrentGenerationBroken(), TIMEOUT);

    assertCutsAreClosedOrFlagged();
    long closedEpoch = message.replyClock.epoch() - 1;
    assertThat(getFlags().listBreaks(closedEpoch)).isEmpty();
    assertThat(system.checker.expected.getRetention().heldEpochs()).contains(closedEpoch);
  }

  private Write writeCloneRow() {
    Write write = writeRecord(database, clone.getService(), HybridTimestamp.ZERO, 1);
    simulation.runFor(FAULT_DURATION);
    return write;
  }

  private void writeDependentMessage() {
    message = submitRecord(queue, region.getService(queue.name), row.replyClock, 1);
    message.proofs = List.of(row.replyProof);
    awaitAcknowledgement(message);
    simulation.runFor(FAULT_DURATION);
  }
}
