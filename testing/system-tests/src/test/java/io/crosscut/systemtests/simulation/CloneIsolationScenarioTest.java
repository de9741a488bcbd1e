package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of the database host runs while it or the original reaches only some backup nodes. */
final class CloneIsolationScenarioTest extends PaymentScenario {
  private static final List<String> ISOLATED_STANDBY = SimulatedClusters.STANDBYS.subList(0, 1);
  private static final List<String> PEERS = SimulatedClusters.STANDBYS.subList(1, 3);

  @BeforeEach
  void startSystem() {
    startWithoutClients();
    database.allowBreakReport();
  }

  @Test
  void agentOfACloneFlagsTheCutsThatDependOnIt() {
    writePaymentToClone().startAgent(CLONE);

    assertCutsAreClosedOrFlagged();
  }

  @Test
  @KnownBug(ids = "KB12", failure = UNCLOSED_CUTS)
  void cutsAreFlaggedAlthoughAClientOfAnEarlierReleaseHasUsedTheClone() {
    writePaymentToClone();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void cutsThatDependOnACloneWithoutAnAgentAreFlagged() {
    sendsDependencies = true;
    writePaymentToClone();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void agentOfACloneFlagsTheCutsAfterAPromotion() {
    SourceCopy clone = writePaymentToClone();
    operator.promoteTimeline();
    awaitPromotion();
    clone.startAgent(CLONE);

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void idleCloneDoesNotReplaceAServingSourceWhoseAgentIsDown() throws IOException {
    assertCloneShipsNothing(CLONE);

    databaseAgent.startIfStopped();
    awaitFreshCut();
    assertThat(getHistory(database).breaks()).isEmpty();
  }

  @Test
  @KnownBug(ids = "KB17", failure = "saved cuts that only the clone has shipped")
  void idleCloneAtTheSameLocationDoesNotReplaceAServingSource() throws IOException {
    assertCloneShipsNothing(databaseHost.getName());
  }

  @Test
  void cloneOnAnotherMachineNeedsAConfirmationDespiteItsHostName() {
    databaseHost.losePower();
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(createOtherMachineIdentity());
    assertThat(tryAwaitNewCut()).as("a cut that only the clone has shipped").isFalse();

    clone.confirmTakeover(system);

    assertThat(tryAwaitNewCut()).as("a cut after the confirmation").isTrue();
  }

  @Test
  void olderImageOnAnotherMachineReportsNoBreakDespiteItsHostName() {
    assertImageReportsNoBreak(createOtherMachineIdentity());
    assertFinalCutIsUnflagged();
  }

  private HostIdentity createOtherMachineIdentity() {
    return new HostIdentity(databaseHost.getName(), List.of("02:00:00:00:00:01"));
  }

  @Test
  void refusedCloneIsSealedAfterASwitchover() {
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(CLONE);
    system.runUntil("the clone is refused", clone::isRefused, TIMEOUT);

    operator.switchTimeline();
    awaitPromotion();
    simulation.runFor(FAULT_DURATION);

    assertThat(clone.getService().isSealed()).as("the clone is sealed").isTrue();
  }

  @Test
  void rebootedSourceDoesNotWaitForAStandbyThatHadFailedEarlier() {
    simulation.getHost(ISOLATED_STANDBY.getFirst()).losePower();
    simulation.runFor(TIMEOUT);
    databaseHost.losePower();
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertThat(tryAwaitNewCut()).isTrue();
  }

  @Test
  void rebootedSourceWaitsUntilItsFormerStandbyStartsWithAnEmptyDisk() {
    SimulatedNode standby = system.getNode(ISOLATED_STANDBY.getFirst());
    databaseHost.losePower();
    assertThat(new DiskLossFaults(system).tryLoseStandbyDisk(standby.host)).isTrue();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);
    assertThat(region.getAgent(database).createReport().detail())
        .contains("must compare its markers with " + standby.name);

    standby.startIfStopped();

    assertThat(tryAwaitNewCut()).isTrue();
  }

  @Test
  void takeoverFileDoesNotApplyToACloneOfTheReplacement() {
    databaseHost.losePower();
    SourceCopy replacement = bootClone(copyDisk(database));
    replacement.startAgent(CLONE);
    replacement.confirmTakeover(system);
    replacement.stop();

    replacement.startAgent("third-host");
    simulation.runFor(TIMEOUT);

    assertThat(replacement.getState()).isEqualTo(AgentState.OUTVOTED);
  }

  private void assertCloneShipsNothing(String hostName) throws IOException {
    startCloneWhileTheAgentIsDown(hostName);
    simulation.runFor(TIMEOUT);

    assertThat(system.checker.getSavedEpoch() - region.readLastMarkerEpoch(database))
        .as("saved cuts that only the clone has shipped")
        .isNotPositive();
  }

  /** {@link PromiseChecker} compares each reading's proven age with the age of the row. */
  @Test
  @KnownBug(ids = "KB21", failure = "P4: the proven age of cut")
  void ageCoversAWriteThatAnIdleCloneLacks() {
    startCloneWhileTheAgentIsDown(databaseHost.getName());
    writeRow();
    simulation.runFor(TIMEOUT);

    assertThat(getLossWindow()).isGreaterThanOrEqualTo(TIMEOUT);
  }

  /** {@link GenerationVerifier} compares all copies of a delta. */
  @Test
  void twoCopiesDoNotShipDifferentDeltasForOneEpoch() {
    SourceCopy clone = replaceWriterOfAnIsolatedStandby(List.of());
    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
    assertThat(clone.getState()).isEqualTo(AgentState.OUTVOTED);

    simulation.getNetwork().healAll();
    system.runUntil(
        "the clone has found the original's markers",
        () -> getHistory(database).isCurrentGenerationBroken(),
        TIMEOUT);
  }

  @Test
  void twoCopiesDoNotShipDifferentDeltasAlthoughNoCoordinatorHearsTheFirst() {
    replaceWriterOfAnIsolatedStandby(region.coordinatorHosts);

    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
  }

  @Test
  void rollbackOfTheWholeRegionReopensNoEpochOfAnIsolatedStandby() {
    assertRegionRollbackReopensNoEpoch(/* restoresMemory= */ false);
  }

  @Test
  @KnownBug(
      ids = {"KB18", "KB19"},
      failure = "rule 1: epoch \\d+ has the records|P3: delta \\d+ of .* changed from")
  void rollbackOfTheWholeRegionWithMemoryReopensNoEpoch() {
    assertRegionRollbackReopensNoEpoch(/* restoresMemory= */ true);
  }

  private void assertRegionRollbackReopensNoEpoch(boolean restoresMemory) {
    disconnectHosts(PEERS, ISOLATED_STANDBY);
    simulation.getNetwork().partitionOneWay(region.hosts, PEERS);
    Map<SimulatedHost, SimulatedDisk.Snapshot> disks = new LinkedHashMap<>();
    region.hosts.stream()
        .map(simulation::getHost)
        .forEach(host -> disks.put(host, host.getDisk().takeSnapshot()));
    List<ExpectedSource> memorySources = restoresMemory ? region.sources : List.of();
    List<MemorySnapshot> snapshots =
        memorySources.stream().map(source -> new MemorySnapshot(region, source)).toList();
    memorySources.forEach(source -> disks.remove(region.getHost(source)));
    simulation.runFor(SECOND);
    disks.forEach(SimulatedHost::rollBackDisk);
    snapshots.forEach(MemorySnapshot::restoreHost);
    disconnectHosts(region.hosts, PEERS);
    simulation.getNetwork().healAll();
    disconnectHosts(ISOLATED_STANDBY, system.listHosts());
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
  }

  /** The original's last messages reach neither the peers nor {@code unreachableHosts}. */
  private SourceCopy replaceWriterOfAnIsolatedStandby(List<String> unreachableHosts) {
    List<String> original = List.of(databaseHost.getName());
    SimulatedDisk.Snapshot disk = copyDisk(database);
    disconnectHosts(PEERS, ISOLATED_STANDBY);
    // The original keeps the peers' votes, because it still receives their messages.
    simulation.getNetwork().partitionOneWay(original, PEERS);
    simulation.getNetwork().partitionOneWay(original, unreachableHosts);
    simulation.runFor(SECOND);
    databaseHost.losePower();
    disconnectHosts(original, system.listHosts());
    disconnectHosts(List.of(CLONE), ISOLATED_STANDBY);
    SourceCopy clone = bootClone(disk);
    clone.startAgent(databaseHost.getName());
    return clone;
  }

  @Test
  void idleOlderImageReportsNoBreakWhileTheSourceIsDown() {
    assertImageReportsNoBreak(PrimaryRegion.createHostIdentity(CLONE));
    assertFinalCutIsUnflagged();
  }

  private void assertFinalCutIsUnflagged() {
    operator.promoteTimeline();
    awaitPromotion();
    simulation.runFor(FAULT_DURATION);
    Reading reading = system.getLatestReading();
    assertThat(
            reading
                .createFlags(system.checker.expected.getTopology())
                .listBreaks(reading.watermark().epoch()))
        .as("breaks of the final cut")
        .isEmpty();
  }

  @Test
  @KnownBug(ids = "KB22", failure = "breaks of a source that has lost nothing")
  void idleOlderImageAtTheSameLocationReportsNoBreak() {
    assertImageReportsNoBreak(PrimaryRegion.createHostIdentity(databaseHost.getName()));
  }

  @Test
  void sourceWithdrawsTheBreakOfAStoppedImageAtItsLocation() {
    replaceImageBySource(runImageUntilItsBreak());

    assertThat(getHistory(database).breaks())
        .as("breaks after the return of the intact source")
        .isEmpty();
    assertThat(tryAwaitNewCut()).as("a cut follows the withdrawal").isTrue();
  }

  @Test
  void withdrawalKeepsTheWritesOfAStoppedImageFlagged() {
    database.receivesEvidence = false;
    SourceCopy image = runImageUntilItsBreak();
    writePayment(image.getService());
    simulation.runFor(SECOND);

    replaceImageBySource(image);

    assertThat(getHistory(database).breaks()).singleElement().matches(HistoryBreak::isFromCopy);
    assertCutsAreClosedOrFlagged();
  }

  private SourceCopy runImageUntilItsBreak() {
    SourceCopy image = bootClone(copyDisk(database));
    databaseHost.losePower();
    image.startAgent(databaseHost.getName());
    system.runUntil(
        "the image has reported a break",
        () -> getHistory(database).isCurrentGenerationBroken(),
        TIMEOUT);
    return image;
  }

  private void replaceImageBySource(SourceCopy image) {
    image.stop();
    simulation.runFor(FAULT_DURATION);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);
  }

  private void assertImageReportsNoBreak(HostIdentity identity) {
    SourceCopy image = bootClone(copyDisk(database));
    databaseHost.losePower();
    image.startAgent(identity);
    simulation.runFor(TIMEOUT);

    assertThat(getHistory(database).breaks())
        .as("breaks of a source that has lost nothing")
        .isEmpty();
  }

  private SourceCopy writePaymentToClone() {
    SourceCopy clone = bootClone(copyDisk(database));
    writePayment(clone.getService());
    simulation.runFor(SECOND);
    return clone;
  }

  private void startCloneWhileTheAgentIsDown(String hostName) {
    databaseAgent.getProcess().kill();
    bootClone(copyDisk(database)).startAgent(hostName);
  }
}
