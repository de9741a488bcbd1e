package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.SavedHistory;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys have received a claim with a break that the coordinators have not committed. */
final class UnreportedBreakScenarioTest extends Scenario {
  private static final String CLONE = "clone";

  private PrimaryRegion region;
  private ExpectedSource source;
  private SimulatedDisk.Snapshot oldDisk;

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void promotionFlagsTheWritesOfAStoppedImage(int group, boolean restartsStandbys) {
    startSystem(group);
    runImageWhileTheAgentIsDown();
    losePrimaryCoordinators();
    getAgentNode().startIfStopped();
    simulation.runFor(FAULT_DURATION);
    if (restartsStandbys) {
      region.getHost(source).losePower();
      restartNodes(system.getLayout().listStandbys());
    }

    assertThat(promoteAndListBreaks()).singleElement().matches(HistoryBreak::isFromCopy);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readersFlagTheWritesOfAStoppedImageWithoutAPromotion(int group) {
    startSystem(group);
    runImageWhileTheAgentIsDown();
    region.hosts.forEach(name -> simulation.getHost(name).losePower());

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(listBreaksOfNewestCut()).hasSize(1);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(listBreaksOfNewestCut()).isEqualTo(getHistory(source).breaks());
  }

  @Test
  void restartedCatalogNodesOmitNoClaimOfAnotherGroup() {
    startSystem(2);
    runImageWhileTheAgentIsDown();
    region.hosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.runFor(Duration.ofSeconds(4));

    // Each restart has another phase in the 1 s interval of the reports.
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      restartNodes(SimulatedClusters.STANDBYS);
      for (int step = 0; step < 105; step++) {
        simulation.runFor(Duration.ofMillis(50));
        assertThat(listBreaksOfNewestCut()).hasSize(1);
      }
    }
  }

  @Test
  void cutStaysFlaggedWhileTheGroupWithTheClaimReachesNoCatalogNode() {
    startSystem(2);
    runImageWhileTheAgentIsDown();
    region.hosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(listBreaksOfNewestCut()).hasSize(1);

    simulation.getNetwork().partition(ClusterLayout.listStandbys(1), ClusterLayout.listStandbys(2));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listBreaksOfNewestCut()).as("breaks while the groups are partitioned").hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void copyThatKeepsWritingDoesNotFlagItsLastClosedCut(int group) {
    startSystem(group);
    SourceCopy image = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    image.startAgent(CLONE);
    simulation.runFor(Duration.ofSeconds(1));
    image.setReceivesRequests(true);
    simulation.runFor(Duration.ofSeconds(8));
    long lastClosedEpoch = getHistory(source).breaks().getFirst().lastClosedEpoch();

    assertThat(listBreaksOfNewestCut())
        .isNotEmpty()
        .allMatch(flag -> flag.lastClosedEpoch() == lastClosedEpoch);
    assertThat(promoteAndListBreaks())
        .isNotEmpty()
        .allMatch(flag -> flag.lastClosedEpoch() == lastClosedEpoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void claimIsAnAlertForEveryReaderAtOnce(int group) {
    startSystem(group);
    runImageWhileTheAgentIsDown();
    long epoch = system.checker.getAnnouncedEpoch();

    assertThat(getFlagsOfWaits().listBreaks(epoch)).hasSize(1).isEqualTo(listBreaksOfNewestCut());
    assertThat(getFlagsOfWaits().listAlerts(epoch))
        .filteredOn(alert -> alert.detail().contains("its writer has not reported"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void alertOfAnImageWithoutWritesEndsWithItsComparison(int group) {
    startSystem(group);
    SourceCopy.bootClone(system, source, oldDisk, CLONE).startAgent(CLONE);

    simulation.runFor(FAULT_DURATION);

    assertThat(getFlagsOfWaits()).isEqualTo(CutFlags.NONE);
  }

  @Test
  void copyThatReplacesItsOriginalFlagsTheCutsAfterItsFirstWrite() throws IOException {
    assertReplacementFlagsTheCutsAfterItsFirstWrite(
        copy -> {
          copy.startAgent(CLONE);
          copy.confirmTakeover(system);
        });
  }

  @Test
  void copyAtTheSameLocationFlagsTheCutsAfterItsFirstWrite() throws IOException {
    assertReplacementFlagsTheCutsAfterItsFirstWrite(
        copy -> copy.startAgent(region.getHost(source).getName()));
  }

  private void assertReplacementFlagsTheCutsAfterItsFirstWrite(Consumer<SourceCopy> agentStarter)
      throws IOException {
    startSystem(1);
    SourceCopy copy = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    simulation.runFor(Duration.ofMillis(100));
    long closedEpoch = system.checker.getSavedEpoch();
    copy.setReceivesRequests(true);
    simulation.runFor(Duration.ofSeconds(2));
    region.recordBreak(source);
    region.getHost(source).losePower();

    agentStarter.accept(copy);
    system.runUntil(
        "the copy has reported a break",
        () -> getHistory(source).isCurrentGenerationBroken(),
        TIMEOUT);

    assertThat(listBreaksOfNewestCut())
        .as("breaks of the cut before the divergence")
        .singleElement()
        .matches(
            loss -> Math.abs(loss.lastClosedEpoch() - closedEpoch) <= 5,
            "is close to " + closedEpoch);
  }

  @Test
  void oldImageWithoutWritesThatReplacesItsOriginalKeepsLaterCutsUnflagged() throws IOException {
    startSystem(1);
    SourceCopy copy = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    long announcedEpoch = system.checker.getAnnouncedEpoch();
    simulation.runFor(Duration.ofSeconds(1));
    region.recordBreak(source);
    region.getHost(source).losePower();

    copy.startAgent(CLONE);
    copy.confirmTakeover(system);
    system.runUntil(
        "the copy has reported a break",
        () -> getHistory(source).isCurrentGenerationBroken(),
        TIMEOUT);

    assertThat(getHistory(source).findCurrentBreak().orElseThrow().lastClosedEpoch())
        .isGreaterThanOrEqualTo(announcedEpoch);
  }

  @Test
  void noCutIsSavedBetweenTheComparisonOfAnImageAndItsReport() {
    startSystem(1);
    runImageWhileTheAgentIsDown();
    long savedEpoch = system.checker.getSavedEpoch();

    getAgentNode().startIfStopped();
    system.runUntil("a cut is saved", () -> system.checker.getSavedEpoch() > savedEpoch, TIMEOUT);

    assertThat(getHistory(source).breaks()).singleElement().matches(HistoryBreak::isFromCopy);
  }

  @Test
  void writesOfAStoppedImageAreFlaggedAfterARestartOfAllWitnesses() {
    startSystem(1);
    runImageWhileTheAgentIsDown();
    simulation.runFor(FAULT_DURATION);
    restartNodes(system.getLayout().listStandbys());
    restartNodes(region.coordinatorHosts);

    getAgentNode().startIfStopped();
    awaitFreshCut();

    system.checker.flags.checkLateFlags();
    assertThat(promoteAndListBreaks()).isEqualTo(getHistory(source).breaks());
  }

  @Test
  void promotionHasTheAlertOfAnOldDiskBeforeTheReportOfItsBreak() throws IOException {
    startSystem(1);
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(promoteAndListBreaks()).isEmpty();
    assertThat(getFlagsOfWaits().listUnacknowledgedAlerts()).isNotEmpty();
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void emptyDiskFlagsNoPromotion() throws IOException {
    startSystem(1);
    region.recordBreak(source);
    region.getHost(source).wipeDisk();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(promoteAndListBreaks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageWithoutWritesFlagsNoPromotion(boolean stopsImage) {
    startSystem(1);
    SourceCopy image = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    image.startAgent(CLONE);
    simulation.runFor(Duration.ofSeconds(1));
    if (stopsImage) {
      image.stop();
    }

    assertThat(promoteAndListBreaks()).isEmpty();
  }

  private void startSystem(int group) {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.create(group, group, 1), 15);
    region = system.getPrimary();
    source = getSource(0);
    oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Saved cuts depend on the image's writes before its agent reaches any witness. */
  private void runImageWhileTheAgentIsDown() {
    SourceCopy image = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    simulation.runFor(Duration.ofMillis(100));
    image.setReceivesRequests(true);
    simulation.runFor(Duration.ofSeconds(1));
    image.setReceivesRequests(false);
    getAgentNode().getProcess().kill();
    image.startAgent(CLONE);
    simulation.runFor(Duration.ofSeconds(1));
    image.stop();
    simulation.runFor(Duration.ofMillis(200));
  }

  private List<HistoryBreak> promoteAndListBreaks() {
    operator.promoteTimeline();
    long finalEpoch = awaitPromotion().finalWatermark().epoch();
    return getFlagsOfWaits().listBreaks(finalEpoch);
  }

  private List<HistoryBreak> listBreaksOfNewestCut() {
    return system
        .getLatestReading()
        .createFlags(system.checker.expected.getTopology())
        .listBreaks(system.checker.getAnnouncedEpoch());
  }

  private CutFlags getFlagsOfWaits() {
    return SavedHistory.create(system.getLatestReading(), system.checker.expected.getTopology())
        .flags();
  }

  private void losePrimaryCoordinators() {
    region.coordinatorHosts.forEach(name -> simulation.getHost(name).losePower());
  }

  private void restartNodes(List<String> names) {
    names.forEach(name -> simulation.getHost(name).losePower());
    names.forEach(name -> system.getNode(name).startIfStopped());
  }

  private SimulatedNode getAgentNode() {
    return system.getNode("agent-0");
  }
}
