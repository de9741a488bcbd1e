package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A break is reported after the floor has passed the cuts that its evidence names. */
final class ClosedCutHoldScenarioTest extends PaymentScenario {
  @BeforeEach
  void startSystem() {
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(6.0).withDiskLimitBytes(2_000_000L));
  }

  @Test
  void replacementFromAnExpiredImageHoldsTheConfirmedWrites() {
    long rowEpoch = replaceHostFromExpiredImage(false);

    assertThat(listHeldEpochs()).isNotEmpty().allMatch(epoch -> epoch >= rowEpoch);
    assertThat(getFlags().listBreaks(listHeldEpochs().getFirst()))
        .as("breaks of the held cut")
        .isEmpty();
  }

  @Test
  void expiredImageWithOwnWritesLeavesAnUnflaggedCut() {
    sendsDependencies = true;
    var _ = replaceHostFromExpiredImage(true);

    assertThat(listHeldEpochs()).anyMatch(epoch -> getFlags().listBreaks(epoch).isEmpty());
  }

  /** Returns the epoch of the replaced host's last row. */
  private long replaceHostFromExpiredImage(boolean hasOwnWrite) {
    writeRow();
    SimulatedDisk.Snapshot disk = copyDisk(database);
    writeRow();
    writeRow();
    system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));
    SourceCopy replacement = bootClone(disk);
    if (hasOwnWrite) {
      writePayment(replacement.getService());
    }
    long rowEpoch = writeRow().replyClock.epoch();
    simulation.runFor(SECOND);
    database.allowBreakReport();
    databaseHost.losePower();

    replacement.startAgent(CLONE);
    replacement.confirmTakeover(system);
    simulation.runFor(TIMEOUT);
    return rowEpoch;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastClosedCutOfAProofIsHeldAfterALongAgentOutage(boolean reboots) {
    sendsDependencies = true;
    databaseAgent.getProcess().kill();
    if (reboots) {
      databaseHost.losePower();
      system.getNode(database.name).startIfStopped();
    }
    simulation.runFor(TIMEOUT);

    writePaymentAndLoseRow();

    assertCutsAreClosedOrFlagged();
    assertThat(listHeldEpochs())
        .as("held cuts after the outage")
        .anyMatch(epoch -> getFlags().listBreaks(epoch).isEmpty());
  }

  private List<Long> listHeldEpochs() {
    return List.copyOf(system.checker.expected.getRetention().heldEpochs());
  }
}
