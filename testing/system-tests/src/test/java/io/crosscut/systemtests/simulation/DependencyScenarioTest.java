package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.ProofReader;
import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.simulation.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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

  /** Neither the message nor the position of its row is in a delta. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackBeforeTheSeedingOfBothSourcesFlagsTheCuts(boolean isLogTrimmed) {
    startGroups(1, 1, limitBacklog(isLogTrimmed));
    databaseAgent.getProcess().kill();
    getQueueAgent().getProcess().kill();
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(region.getService(database.name));
    row.revealed = false;
    database.allowBreakReport();
    databaseHost.rollBackDisk(oldDisk);
    system.getNode(database.name).startIfStopped();
    simulation.runFor(SECOND);
    seedAfterFurtherWrites();

    assertCutsAreClosedOrFlagged();
    assertThat(tryAwaitNewCut()).isTrue();
    assertThat(getHistory(queue).generations()).hasSize(2);
    assertThat(getHistory(database).generations()).hasSize(2);
    assertThat(getHistory(database).breaks()).singleElement().matches(HistoryBreak::isFromCopy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seededPaymentIsProvenAndFlagsNoCut(boolean isLogTrimmed) {
    startGroups(1, 1, limitBacklog(isLogTrimmed));
    databaseAgent.getProcess().kill();
    getQueueAgent().getProcess().kill();
    writePayment(region.getService(database.name));
    databaseHost.losePower();
    system.getNode(database.name).startIfStopped();
    simulation.runFor(SECOND);
    seedAfterFurtherWrites();
    assertThat(tryAwaitNewCut()).isTrue();
    List<StandbyClient> standbys =
        new WatermarkReader(
                simulation.getHost("waiter").startProcess("waiter", _ -> {}).getPlatform(),
                region.config)
            .getNodes();

    CompletableFuture<List<Verdict>> verdicts =
        new ProofReader(_ -> standbys)
            .checkProofs(
                getHistory(database), system.checker.getAnnouncedEpoch(), List.of(row.replyProof));
    system.runUntil("two standbys have answered", verdicts::isDone, TIMEOUT);

    assertThat(verdicts.join()).containsExactly(Verdict.MATCHES);
    assertThat(getHistory(database).generations()).hasSize(2);
    assertThat(getHistory(database).breaks()).isEmpty();
  }

  @Test
  void writeToAnImageFromBeforeTheCompactedBaseFlagsTheCuts() {
    startGroups(1, 1, SystemParameters.createBuilder().withRetentionS(2.0));
    SimulatedDisk.Snapshot image = copyDisk(database);
    for (int index = 0; index < 30; index++) {
      writeRecord(database, region.getService(database.name), HybridTimestamp.ZERO, 1_000);
    }
    long openEpoch = region.findOpenEpoch();
    system.runUntil(
        "the floor has passed the rows",
        () -> system.checker.expected.getRetention().floorEpoch() > openEpoch,
        TIMEOUT.multipliedBy(4));
    simulation.runFor(FAULT_DURATION);

    writePayment(bootClone(image).getService());

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void writeToAnImageIsFlaggedAfterAnAgentOutageLongerThanTheRetention() {
    checkWriteToImageDuringOutage(node -> node.equals(getQueueAgent()));
  }

  @Test
  void writeToAnImageIsFlaggedAfterACoordinatorOutageLongerThanTheRetention() {
    checkWriteToImageDuringOutage(node -> node.name.startsWith("coordinator"));
  }

  /** The retention has 20 epochs, and during the outage compaction deletes every saved delta. */
  private void checkWriteToImageDuringOutage(Predicate<SimulatedNode> isStopped) {
    startGroups(1, 1, SystemParameters.createBuilder().withRetentionS(2.0));
    SourceCopy image = bootClone(copyDisk(database));
    system.runUntil(
        "the open epoch is 1 more than a multiple of 8",
        () -> region.findOpenEpoch() % 8 == 1,
        TIMEOUT);
    Write largeRow =
        writeRecord(database, region.getService(database.name), HybridTimestamp.ZERO, 30_000);
    long rowEpoch = largeRow.replyClock.epoch();
    system.runUntil("the row is saved", () -> system.checker.getSavedEpoch() >= rowEpoch, TIMEOUT);
    region.nodes.stream().filter(isStopped).forEach(node -> node.getProcess().kill());
    simulation.runFor(TIMEOUT);
    assertThat(system.checker.expected.getRetention().floorEpoch())
        .isGreaterThanOrEqualTo(rowEpoch);

    writePayment(image.getService());
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertCutsAreClosedOrFlagged();
  }

  /** The queue never receives the proof, so the checker sees a cut that breaks rule 20. */
  @Test
  void checkerAcceptsNoBreakThatWasAcknowledgedBeforeTheLoss() {
    startGroups(1, 1);
    SourceCopy clone = bootClone(copyDisk(database));
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    assertThat(getFlags().flags()).singleElement().matches(flag -> flag.lastFlaggedEpoch() != null);
    Write lostRow = writeRecord(database, clone.getService(), HybridTimestamp.ZERO, 1);
    Write dependent = new Write(queue.name, 0, lostRow.mutations, List.of(lostRow));
    region.getService(queue.name).submitWrite(dependent, lostRow.replyClock, _ -> {});
    awaitAcknowledgement(dependent);
    dependent.proofs = List.of(lostRow.replyProof);

    assertThatThrownBy(() -> simulation.runFor(FAULT_DURATION)).hasStackTraceContaining("rule 20");
  }

  /**
   * No token has reached the clone, so its proofs keep an epoch from before the first break. Only
   * the service, to which the standbys forward them, can tell a new one from a repeated one.
   */
  @Test
  void furtherWriteToACloneFlagsTheCutsAfterAnAcknowledgement() {
    startGroups(1, 1);
    database.receivesEvidence = true;
    SourceCopy clone = bootClone(copyDisk(database));
    writePayment(clone.getService());
    assertThat(tryAwaitNewCut()).isTrue();
    simulation.runFor(FAULT_DURATION);
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);

    writePayment(clone.getService());

    assertCutsAreClosedOrFlagged();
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
    getQueueAgent().getProcess().kill();
    simulation.runFor(SECOND);
    writeMessage(writeRow().replyProof);

    assertThat(getHistory(database).breaks()).isEmpty();
  }

  private static SystemParameters.Builder limitBacklog(boolean isLogTrimmed) {
    return SystemParameters.createBuilder().withBacklogLimitBytes(isLogTrimmed ? 20_000L : null);
  }

  private SimulatedNode getQueueAgent() {
    return system.getNode(region.config.findAgentOf(queue.name).orElseThrow().name());
  }

  /** Writes 60 KB to each source, and starts their stopped agents with empty directories. */
  private void seedAfterFurtherWrites() {
    for (ExpectedSource source : List.of(database, queue)) {
      for (int index = 0; index < 60; index++) {
        writeRecord(source, region.getService(source.name), HybridTimestamp.ZERO, 1_000);
      }
      assertThat(new DiskLossFaults(system).tryLoseAgentDirectory(source)).isTrue();
      simulation.runFor(FAULT_DURATION);
    }
    region.nodes.forEach(SimulatedNode::startIfStopped);
  }

  private void startGroups(int databaseGroup, int queueGroup) {
    startGroups(databaseGroup, queueGroup, SystemParameters.createBuilder());
  }

  private void startGroups(int databaseGroup, int queueGroup, SystemParameters.Builder parameters) {
    sendsDependencies = true;
    startWithoutClients(
        parameters,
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
