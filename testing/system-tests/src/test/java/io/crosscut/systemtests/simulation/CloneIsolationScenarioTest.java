package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of the database host runs while it or the original reaches only some backup nodes. */
final class CloneIsolationScenarioTest extends PaymentScenario {
  private static final List<String> ISOLATED_STANDBY = SimulatedClusters.STANDBYS.subList(0, 1);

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
  void cutsAreReportedAsUntrackedIfAClientWithoutDependenciesHasUsedTheClone() {
    writePaymentToClone();

    assertUnclosedCutsAreUntracked();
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
  void rebootedSourceDoesNotWaitForAStandbyThatHasFailedWithIt() {
    databaseHost.losePower();
    simulation.getHost(ISOLATED_STANDBY.getFirst()).losePower();
    region.nodes.forEach(SimulatedNode::startIfStopped);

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

  /** No epoch opens between the copy and the image's election, so it lacks only a row. */
  @Test
  void sourceWithdrawsTheBreakOfAStoppedImageThatHadItsLastMarker() {
    region.coordinatorHosts.forEach(name -> system.getNode(name).getProcess().kill());
    simulation.runFor(SECOND);
    SourceCopy image = bootClone(copyDisk(database));
    writeRow();
    simulation.runFor(SECOND);
    databaseHost.losePower();
    image.startAgent(databaseHost.getName());
    simulation.runFor(SECOND);
    region.coordinatorHosts.forEach(name -> system.getNode(name).startIfStopped());
    system.runUntil(
        "the image has reported a break",
        () -> getHistory(database).isCurrentGenerationBroken(),
        TIMEOUT);

    replaceImageBySource(image);

    assertThat(getHistory(database).breaks()).as("breaks after the source's return").isEmpty();
    assertThat(tryAwaitNewCut()).as("a cut follows the withdrawal").isTrue();
  }

  @Test
  void withdrawalKeepsTheWritesOfAStoppedImageFlagged() {
    database.receivesEvidence = false;
    SourceCopy image = runImageUntilItsBreak();
    writePayment(image.getService());
    simulation.runFor(SECOND);

    replaceImageBySource(image);

    assertThat(getHistory(database).breaks()).isEmpty();
    assertThat(getHistory(database).alerts()).hasSize(1);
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
