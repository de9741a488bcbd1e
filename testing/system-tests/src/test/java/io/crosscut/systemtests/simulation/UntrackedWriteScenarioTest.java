package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watermark has each cut with a dependency that no standby has checked (rule 22). */
final class UntrackedWriteScenarioTest extends PaymentScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void checkedPaymentsAreTracked(int queueGroup) {
    startGroups(queueGroup);
    for (int index = 0; index < 20; index++) {
      var _ = saveMessage(writeRow().replyProof);
    }

    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void proofWithoutAMacMakesOnlyItsCutUntracked(int queueGroup) {
    startGroups(queueGroup);

    long epoch = saveMessage(removeMac(writeRow().replyProof));

    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.ofRange(epoch, epoch));
    assertThat(tryAwaitNewCut()).isTrue();
    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.ofRange(epoch, epoch));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void proofOfACompactedPositionMakesItsCutUntracked(int queueGroup) {
    startGroups(queueGroup);
    Write oldRow = writeRow();
    awaitCompaction(writeRow().replyClock.epoch());

    long epoch = saveMessage(oldRow.replyProof);

    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.ofRange(epoch, epoch));
    assertThat(getHistory(database).breaks()).isEmpty();
  }

  /** Such a proof can have replaced the import of a write that a snapshot with memory has lost. */
  @Test
  void proofWithAChangedConnectionIdIsNeitherTrackedNorConfirmed() {
    startGroups(1);
    row = writeRow();
    WriteProof issued = row.replyProof;
    WriteProof edited = issued.withConnection(issued.connectionId() + 1, issued.mac());

    long epoch = saveMessage(edited);

    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.ofRange(epoch, epoch));
    requireWaitState(List.of(issued), WaitResult.State.SAVED);
    requireWaitState(List.of(edited), WaitResult.State.PENDING);
    operator.promoteTimeline();
    awaitPromotion();
    requireWaitState(List.of(edited), WaitResult.State.UNPROVEN);
  }

  @Test
  void replacedStandbysVerifyTheProofsOfAnEndedTimeline() {
    startWithoutClients();
    row = writeRow();
    assertThat(tryAwaitNewCut()).isTrue();
    operator.promoteTimeline();
    awaitPromotion();

    loseEachStandbyDisk();

    requireWaitState(List.of(row.replyProof), WaitResult.State.SAVED);
  }

  @Test
  void firstCutOfASeededBaseIsUntracked() {
    startGroups(1);
    // A snapshot has only the state that the service has flushed.
    simulation.runFor(TIMEOUT);
    operator.reseedSource(database);
    system.runUntil(
        "the new generation has a cut",
        () ->
            getHistory(database).generations().size() == 2
                && system.checker.getAnnouncedEpoch()
                    > getHistory(database).generations().getLast().firstEpoch(),
        TIMEOUT);
    assertThat(tryAwaitNewCut()).isTrue();

    long firstEpoch = getHistory(database).generations().getLast().firstEpoch();
    assertThat(getUntrackedCuts()).isEqualTo(IntervalSet.ofRange(firstEpoch, firstEpoch));
  }

  @Test
  void untrackedCutSurvivesCompactionRepairAndPromotion() {
    startGroups(1);
    long epoch = saveMessage(removeMac(writeRow().replyProof));
    awaitCompaction(epoch);
    loseEachStandbyDisk();

    operator.promoteTimeline();

    assertThat(awaitPromotion().finalWatermark().untrackedCuts())
        .isEqualTo(IntervalSet.ofRange(epoch, epoch));
  }

  @Test
  void firstCutAfterAMoveDoesNotCountTheWritesOfItsUnsavedPredecessors() {
    sendsDependencies = true;
    startWithoutClients(SystemParameters.createBuilder(), ClusterLayout.create(2, 1, 1, 1, 1));
    WriteProof unsignedProof = removeMac(writeRow().replyProof);
    // The database's share keeps the following cuts unsaved.
    databaseAgent.getProcess().pause();
    Write write = submitRecord(queue, region.getService(queue.name), HybridTimestamp.ZERO, 1);
    write.proofs = List.of(unsignedProof);
    awaitAcknowledgement(write);
    simulation.runFor(SECOND);

    assertThat(operator.tryMoveSource(queue, 2)).isTrue();
    simulation.runFor(TIMEOUT);
    databaseAgent.getProcess().resume();
    assertThat(tryAwaitNewCut()).isTrue();

    long firstEpoch = getHistory(queue).placement().getAssignmentEpoch();
    assertThat(firstEpoch).isGreaterThan(write.replyClock.epoch());
    assertThat(getUntrackedCuts().isEmpty()).isFalse();
    assertThat(getUntrackedCuts().getLast()).isLessThan(firstEpoch);
  }

  private void loseEachStandbyDisk() {
    for (String standby : region.config.standbys().stream().map(StandbyConfig::name).toList()) {
      assertThat(new DiskLossFaults(system).tryLoseStandbyDisk(simulation.getHost(standby)))
          .isTrue();
      system.getNode(standby).startIfStopped();
      simulation.runFor(TIMEOUT);
    }
  }

  private void startGroups(int queueGroup) {
    sendsDependencies = true;
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(2.0),
        ClusterLayout.create(queueGroup, 1, queueGroup, 1, 1));
  }

  /** Writes rows, which give compaction a gain, until it has deleted delta {@code epoch}. */
  private void awaitCompaction(long epoch) {
    for (int index = 0; index < 30; index++) {
      writeRecord(database, region.getService(database.name), HybridTimestamp.ZERO, 1_000);
    }
    system.runUntil(
        "the floor has passed the epoch",
        () -> system.checker.expected.getRetention().floorEpoch() > epoch,
        TIMEOUT.multipliedBy(4));
    simulation.runFor(FAULT_DURATION);
  }

  /** Returns the first cut that has a new message with {@code proof}. */
  private long saveMessage(WriteProof proof) {
    Write write = submitRecord(queue, region.getService(queue.name), HybridTimestamp.ZERO, 1);
    write.proofs = List.of(proof);
    awaitAcknowledgement(write);
    assertThat(tryAwaitNewCut()).isTrue();
    long epoch = write.replyClock.epoch();
    while (system.checker.savedCuts.getContent(epoch - 1).get(queue).contains(write)) {
      epoch--;
    }
    return epoch;
  }

  private static WriteProof removeMac(WriteProof proof) {
    return new WriteProof(proof.source(), proof.position(), proof.fingerprint(), 0, 0, 0, 1);
  }

  private IntervalSet getUntrackedCuts() {
    return system.getLatestReading().watermark().untrackedCuts();
  }
}
