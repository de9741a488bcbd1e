package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One source's alert flags every cut, also those before the alert of another source. */
final class OverlappingAlertScenarioTest extends PaymentScenario {
  @Test
  void flaggedCutBeforeAnAlertExpiresAndTheCutWithTheLostRowIsHeld() throws IOException {
    startWithUntrackedFirstCut();
    raiseAlertFromFirstCut();
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(region.getService(database.name));
    Write savedRow = row;
    // The alert starts at one of the last saved cuts, provided that it is untracked.
    long lastEpoch = region.findOpenEpoch() + 10;
    while (system.checker.getAnnouncedEpoch() < lastEpoch) {
      writePayment(region.getService(database.name));
    }

    rollBackSource(region, database, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    reseedWhenDiverged(database);
    assertThat(tryAwaitNewCut()).isTrue();
    long reseededEpoch = system.checker.getAnnouncedEpoch();
    system.runUntil(
        "the floor has passed the reseed",
        () -> system.checker.expected.getRetention().floorEpoch() >= reseededEpoch,
        TIMEOUT.multipliedBy(4));

    CutFlags flags = getFlags();
    long epochBeforeAlert =
        flags.flags().stream()
            .map(CutFlags.Flag::historyBreak)
            .filter(flag -> flag.isFromCopy() && flag.source().equals(database.name))
            .mapToLong(HistoryBreak::lastClosedEpoch)
            .min()
            .orElseThrow();
    assertThat(flags.listBreaks(epochBeforeAlert))
        .extracting(HistoryBreak::source)
        .containsExactly(queue.name);
    assertThat(system.checker.getRestorableCuts().findFirstPresent(0))
        .isGreaterThan(epochBeforeAlert);
    assertThat(system.checker.expected.getRetention().heldEpochs())
        .anyMatch(
            epoch -> system.checker.savedCuts.getContent(epoch).get(database).contains(savedRow));
  }

  /** The model clients write before the backup starts, and a seeded base is untracked. */
  private void startWithUntrackedFirstCut() {
    startSystem(
        SystemParameters.createBuilder()
            .withExistingData(true)
            .withMaxThinkTimeMs(200)
            .withRetentionS(6.0)
            .build(),
        ClusterLayout.ONE_GROUP,
        1);
    region = system.getPrimary();
    database = getSource(0);
    queue = getSource(1);
  }

  /** The clone's disk precedes the announcement of any cut, so its proof names no saved cut. */
  private void raiseAlertFromFirstCut() {
    queue.receivesEvidence = true;
    SourceCopy clone = SourceCopy.bootClone(system, queue, copyDisk(queue), CLONE);
    simulation.runFor(SECOND);
    Write write = writeRecord(queue, clone.getService(), HybridTimestamp.ZERO, 1);
    region.getService(queue.name).checkProofs(List.of(write.replyProof), (_, _) -> {});
    system.runUntil("cut 1 is flagged", () -> !getFlags().listBreaks(1).isEmpty(), TIMEOUT);
  }
}
