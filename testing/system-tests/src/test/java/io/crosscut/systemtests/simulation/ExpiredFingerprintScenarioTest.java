package io.crosscut.systemtests.simulation;

import io.crosscut.client.wait.WaitResult;
import io.crosscut.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A base has no fingerprints. See journal/unpreventable-cases.md. */
final class ExpiredFingerprintScenarioTest extends PaymentScenario {
  @Test
  @KnownBug(ids = "KB61", failure = "but was: unproven")
  void waitConfirmsASavedWriteWhoseDeltaHasExpired() {
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(6.0).withDiskLimitBytes(2_000_000L));
    row = writeRow();
    writeRow();
    requireWaitState(List.of(row.replyProof), WaitResult.State.SAVED);

    system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));

    requireWaitState(List.of(row.replyProof), WaitResult.State.SAVED);
  }
}
