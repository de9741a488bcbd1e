package io.crosscut.systemtests.simulation;

import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An image from before an acknowledged rollback takes a write after that break's cut expired. */
final class ExpiredBreakScenarioTest extends PaymentScenario {
  @Test
  void proofOfAnOlderImageFlagsTheCuts() throws IOException {
    startWithoutClients(SystemParameters.createBuilder().withRetentionS(1.0));
    sendsDependencies = true;
    SourceCopy image = bootClone(copyDisk(database));
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writeRow();
    simulation.runFor(FAULT_DURATION);
    rollBackAndReseed(oldDisk);
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    long heldEpoch = getHistory(database).breaks().getFirst().lastClosedEpoch();
    operator.getOperator().releaseHold(heldEpoch);
    system.runUntil(
        "the released cut has expired",
        () -> !system.checker.getRestorableCuts().contains(heldEpoch),
        TIMEOUT.multipliedBy(8));
    simulation.runFor(TIMEOUT);

    writePayment(image.getService());
    presentProof(row);

    assertCutsAreClosedOrFlagged();
  }
}
