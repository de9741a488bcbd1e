package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only evidence of a lost row is the proof that its message has carried to the queue. */
final class DependencyScenarioTest extends PaymentScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unnoticedRollbackFlagsTheCuts(int queueGroup) {
    startGroups(1, queueGroup);
    databaseAgent.getProcess().kill();
    writePaymentAndLoseRow();

    assertCutsAreClosedOrFlagged();
    assertThat(tryAwaitNewCut()).isTrue();
  }

  @Test
  void dependencyIsStoredAfterARebootWithoutTheAgentAndSurvivesAnother() {
    startGroups(1, 1);
    region.getHost(queue).losePower();
    system.getNode(queue.name).startIfStopped();
    writePaymentToClone();
    region.getHost(queue).losePower();
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertCutsAreClosedOrFlagged();
    assertThat(tryAwaitNewCut()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void breakIsCommittedBeforeTheUnclosedCutIsSaved(int databaseGroup) {
    startGroups(databaseGroup, 1);
    writePaymentToClone();
    long epoch = message.replyClock.epoch();
    system.runUntil("the message is saved", () -> system.checker.getSavedEpoch() >= epoch, TIMEOUT);

    assertThat(system.checker.expected.getTopology().listBreaksBefore(epoch)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void finalCutIsClosedIfNoBreakCanBeCommitted(int queueGroup) {
    startGroups(1, queueGroup);
    SourceCopy clone = bootClone(copyDisk(database));
    List<String> sourceHosts =
        region.sources.stream().map(source -> region.getHost(source).getName()).toList();
    writePayment(clone.getService());
    long epoch = message.replyClock.epoch();
    system.runUntil(
        "every source has ended the message's epoch",
        () ->
            region.sources.stream()
                .filter(system::isInTopology)
                .allMatch(source -> region.getService(source.name).hasReachedEpoch(epoch + 1)),
        TIMEOUT);
    disconnectHosts(sourceHosts, region.coordinatorHosts);
    simulation.runFor(FAULT_DURATION);
    operator.promoteTimeline();
    awaitPromotion();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void repeatedProofRenewsNoBreak() {
    startGroups(1, 1);
    writePaymentToClone();
    simulation.runFor(TIMEOUT);
    List<HistoryBreak> breaks = getHistory(database).breaks();
    writeMessage(row.replyProof);

    assertThat(getHistory(database).breaks()).hasSize(1).isEqualTo(breaks);
  }

  @Test
  void inventedProofNeitherFlagsNorDelaysACut() {
    startGroups(1, 1);
    WriteProof proof = writeRow().replyProof;
    writeMessage(
        new WriteProof(
            proof.source(),
            proof.position() + 1,
            proof.fingerprint(),
            proof.epoch(),
            proof.savedEpoch(),
            proof.mac(),
            1));

    assertThat(getHistory(database).breaks()).isEmpty();
  }

  /** Another thread's reply can add a proof after a write has read its token. */
  @Test
  void proofThatIsNewerThanTheTokenFlagsNoCut() {
    startGroups(1, 1);
    system.getNode(region.config.findAgentOf(queue.name).orElseThrow().name()).getProcess().kill();
    simulation.runFor(SECOND);
    writeMessage(writeRow().replyProof);

    assertThat(getHistory(database).breaks()).isEmpty();
  }

  private void startGroups(int databaseGroup, int queueGroup) {
    sendsDependencies = true;
    startWithoutClients(
        SystemParameters.createBuilder(),
        ClusterLayout.create(Math.max(databaseGroup, queueGroup), databaseGroup, queueGroup, 1, 1));
    // The service checks no forwarded proof, so every break comes from the standbys' check.
    database.receivesEvidence = false;
  }

  private void writePaymentToClone() {
    writePayment(bootClone(copyDisk(database)).getService());
  }

  private void writeMessage(WriteProof proof) {
    Write write = submitRecord(queue, region.getService(queue.name), HybridTimestamp.ZERO, 1);
    write.proofs = List.of(proof);
    awaitAcknowledgement(write);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    assertThat(tryAwaitNewCut()).isTrue();
    simulation.runFor(FAULT_DURATION);
  }
}
