package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.wait.WaitResult;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wait names a saved write whose fingerprint the standbys do not have. */
final class UnprovenWaitScenarioTest extends PaymentScenario {
  @Test
  void unprovenWaitsRaiseNoAlertAfterALaterRollback() throws IOException {
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(6.0).withDiskLimitBytes(2_000_000L));
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    row = writeRow();
    Write laterRow = writeRow();
    writeRow();
    system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));

    requireWaitState(List.of(row.replyProof), WaitResult.State.UNPROVEN);
    requireWaitState(List.of(laterRow.replyProof), WaitResult.State.UNPROVEN);
    simulation.runFor(FAULT_DURATION);
    assertThat(getFlags()).isEqualTo(CutFlags.NONE);
    rollBackAndReseed(oldDisk);
    simulation.runFor(FAULT_DURATION);

    assertThat(getFlags().flags())
        .singleElement()
        .matches(flag -> !flag.historyBreak().isFromCopy());
    assertThat(getFlags().alerts()).hasSize(1);
  }
}
