package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.Agent;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Clones, images, memory snapshots and second agents of one source (rule 18). */
final class OneWriterScenarioTest extends Scenario {
  private static final String CLONE = "clone";
  private static final Duration LONG_RUN = Duration.ofSeconds(8);
  private static final Duration MAX_LOSS_WINDOW = Duration.ofMillis(400);

  private PrimaryRegion region;
  private ExpectedSource source;
  private SimulatedHost host;

  @BeforeEach
  void startSystem() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 15);
    region = system.getPrimary();
    source = getSource(0);
    host = region.getHost(source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderImageDoesNotDisturbAHealthySource(boolean keepsHostName) {
    SourceCopy image = bootOlderImage();
    image.startAgent(keepsHostName ? host.getName() : CLONE);
    simulation.runFor(LONG_RUN);

    assertSourceIsUnaffected();
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
    assertThat(image.isRefused()).isTrue();
    assertThat(listRefusedCopies()).singleElement().matches(copy -> !copy.hasOwnWrites());
  }

  @Test
  void refusedImageDoesNotReplaceASourceThatIsDown() {
    SourceCopy image = bootOlderImage();
    image.startAgent(host.getName());
    system.runUntil("the image is refused", image::isRefused, TIMEOUT);
    host.losePower();
    simulation.runFor(LONG_RUN);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();

    assertSourceIsUnaffected();
  }

  /** Until the source returns, the image looks like a rollback of its host. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceWithdrawsTheBreakThatAnImageReportedDuringItsReboot(boolean keepsHostName) {
    SourceCopy image = bootOlderImage();
    source.allowBreakReport();
    host.losePower();
    image.startAgent(keepsHostName ? host.getName() : CLONE);
    if (!keepsHostName) {
      image.confirmTakeover(system);
    }
    system.runUntil(
        "the image is diverged", () -> !system.listDivergedSources().isEmpty(), TIMEOUT);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    assertSourceIsUnaffected();
    assertThat(image.isRefused()).isTrue();
  }

  /** The source reaches only the coordinators, and only the image reaches the standbys. */
  @Test
  void imageDoesNotReplaceASourceThatIsCutOffFromTheStandbys() {
    SourceCopy image = bootOlderImage();
    simulation.getNetwork().partition(List.of(host.getName()), SimulatedClusters.STANDBYS);
    simulation.runFor(FAULT_DURATION);
    image.startAgent(host.getName());
    simulation.runFor(LONG_RUN);
    simulation.getNetwork().healAll();
    awaitFreshCut();

    assertSourceIsUnaffected();
  }

  @Test
  void writesOfAnImageFlagOnlyTheCutsAfterThem() {
    SourceCopy image = bootOlderImage();
    image.startAgent(CLONE);
    simulation.runFor(FAULT_DURATION);
    long epoch = system.checker.getAnnouncedEpoch();
    image.setReceivesRequests(true);
    simulation.runFor(LONG_RUN);

    assertThat(getHistory(source).breaks())
        .singleElement()
        .matches(HistoryBreak::isFromCopy)
        .matches(copyBreak -> copyBreak.lastClosedEpoch() >= epoch - 4, "is close to " + epoch)
        .matches(copyBreak -> copyBreak.getReportEpoch() > epoch + 50, "is extended");
    assertThat(listRefusedCopies()).singleElement().matches(RefusedCopy::hasOwnWrites);
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
    system.checker.flags.checkLateFlags();
  }

  /** The writer learns of the image only from the witnesses' memory. */
  @Test
  void writesOfAnImageThatHasEndedAreFlagged() {
    SourceCopy image = bootOlderImage();
    simulation.runFor(Duration.ofMillis(100));
    image.setReceivesRequests(true);
    simulation.runFor(Duration.ofSeconds(1));
    image.setReceivesRequests(false);
    SimulatedNode agent = getAgentNode(source);
    agent.getProcess().kill();
    image.startAgent(CLONE);
    simulation.runFor(Duration.ofSeconds(1));
    image.stop();
    agent.startIfStopped();
    awaitFreshCut();
    simulation.runFor(FAULT_DURATION);

    assertThat(getHistory(source).breaks()).singleElement().matches(HistoryBreak::isFromCopy);
    assertThat(getHistory(source).breaks().getFirst().lastClosedEpoch()).isGreaterThan(10);
    system.checker.flags.checkLateFlags();
  }

  /** Both have every marker, and both take writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 1000})
  void cloneOnAnotherHostGivesWayEvenIfItStartsFirst(int leadMs) {
    host.losePower();
    simulation.runFor(Duration.ofSeconds(1));
    SourceCopy clone = SourceCopy.bootClone(system, source, copyDisk(source), CLONE);
    clone.startAgent(CLONE);
    simulation.runFor(Duration.ofMillis(leadMs));
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertOnlyTheOriginalIsBackedUp(clone);
  }

  /** The clone is first at one standby, and the original at {@code originalVoteCount}. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void identicalClonesElectOneWriter(int originalVoteCount) {
    host.losePower();
    simulation.runFor(Duration.ofSeconds(1));
    SourceCopy clone = SourceCopy.bootClone(system, source, copyDisk(source), CLONE);
    List<String> standbys = SimulatedClusters.STANDBYS;
    setLatency(standbys.subList(0, originalVoteCount), Duration.ofMillis(70));
    setLatency(standbys.subList(originalVoteCount, standbys.size()), Duration.ofMillis(5));
    clone.startAgent(host.getName());
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertOnlyTheOriginalIsBackedUp(clone);
  }

  /** The first host takes requests without an agent, which starts after the second host is lost. */
  @Test
  void formerWriterThatKeptWritingFlagsTheCutsSinceItsReplacement() {
    host.losePower();
    SourceCopy former = SourceCopy.bootClone(system, source, copyDisk(source), CLONE);
    system.getNode(source.name).startIfStopped();
    String agent = getAgentNode(source).name;
    AtomicReference<Agent> second = new AtomicReference<>();
    host.startProcess(
        agent,
        platform ->
            second.set(
                PrimaryRegion.startAgent(
                    platform,
                    region.config,
                    agent,
                    PrimaryRegion.createHostIdentity("second-host"),
                    source,
                    region.getControlBlocks(source))));
    SourceCopy.confirmTakeover(system, source, host, second::get);
    simulation.runFor(Duration.ofMillis(100));
    long epoch = system.checker.getSavedEpoch();
    former.setReceivesRequests(true);
    simulation.runFor(LONG_RUN);
    assertThat(system.checker.getSavedEpoch()).isGreaterThan(epoch + 50);
    host.losePower();
    source.allowBreakReport();
    former.startAgent(host.getName());
    former.confirmTakeover(system);
    system.runUntil(
        "the source is diverged", () -> !system.listDivergedSources().isEmpty(), TIMEOUT);

    assertThat(system.checker.expected.createFlags().listBreaks(system.checker.getSavedEpoch()))
        .map(HistoryBreak::lastClosedEpoch)
        .singleElement()
        .matches(closedEpoch -> Math.abs(closedEpoch - epoch) <= 5, "is close to " + epoch);
  }

  /** As in a clone of the host's memory, both agents draw the same process and session ids. */
  @Test
  void cloneWithTheSameRandomNumbersIsRefused() {
    SimulatedNode node = getAgentNode(source);
    node.getProcess().kill();
    host.startProcess(
        node.name,
        platform ->
            PrimaryRegion.startAgent(
                SourceCopy.seedPlatform(platform),
                region.config,
                node.name,
                PrimaryRegion.createHostIdentity(host.getName()),
                source,
                region.getControlBlocks(source)));
    simulation.runFor(Duration.ofSeconds(1));
    SourceCopy clone = SourceCopy.bootClone(system, source, copyDisk(source), CLONE);
    clone.startAgent(host.getName(), SourceCopy::seedPlatform);

    assertOnlyTheOriginalIsBackedUp(clone);
  }

  @Test
  void secondAgentCausesNoReseed() {
    SourceCopy second = SourceCopy.startSecondAgent(region, source, "/data/second");
    simulation.runFor(LONG_RUN);
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
    SimulatedNode agent = getAgentNode(source);
    agent.getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    agent.startIfStopped();
    awaitFreshCut();

    assertSourceIsUnaffected();
    assertThat(second.isRefused()).isTrue();
  }

  /** The writer reaches no standby during the seal request, so only the second agent seals. */
  @Test
  void writerRemovesTheSealOfASecondAgent() {
    simulation.runFor(FAULT_DURATION);
    SimulatedProcess writer = getAgentNode(source).getProcess();
    writer.pause();
    simulation.getNetwork().resetConnections(List.of(host.getName()), system.listHosts());
    Runnable cancellation = operator.getOperator().requestSeal();
    SourceCopy second = SourceCopy.startSecondAgent(region, source, "/data/second");
    system.runUntil("the source is sealed", region.getService(source.name)::refusesWrites, TIMEOUT);
    second.stop();
    cancellation.run();
    simulation.runFor(FAULT_DURATION);

    writer.resume();
    simulation.runFor(FAULT_DURATION);

    assertThat(region.getService(source.name).refusesWrites()).isFalse();
  }

  @Test
  void refusedAgentReplacesTheWriterAfterItsRestart() throws IOException {
    SourceCopy second = SourceCopy.startSecondAgent(region, source, "/data/second");
    system.runUntil("the second agent is refused", second::isRefused, TIMEOUT);
    getAgentNode(source).getProcess().kill();
    source.recordJournalLoss(region.readLastMarkerEpoch(source));
    second.stop();
    second.startAgent(host.getName());
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    assertThat(getHistory(source).generations()).hasSize(2);
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  /** With {@code restartsWitnesses}, only the standbys' disks know the lost history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memorySnapshotIsABreak(boolean restartsWitnesses) throws IOException {
    MemorySnapshot snapshot = new MemorySnapshot(region, source);
    simulation.runFor(FAULT_DURATION);
    region.recordBreak(source);
    snapshot.restoreHost();
    if (restartsWitnesses) {
      system.listNodes().forEach(node -> node.getProcess().kill());
    }
    system.listNodes().forEach(SimulatedNode::startIfStopped);

    reseedWhenDiverged(source);
    awaitFreshCut();
    system.checker.flags.checkLateFlags();
  }

  /** No marker is placed after the copy, so only the log's tail differs. */
  @Test
  void standbysDetectARollbackWhileTwoCoordinatorsAreDown() throws IOException {
    region.coordinatorHosts.subList(0, 2).forEach(name -> simulation.getHost(name).losePower());
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(FAULT_DURATION);
    simulation.getHost(region.coordinatorHosts.getLast()).losePower();
    rollBackSource(region, source, oldDisk);
    system.getNode(source.name).startIfStopped();
    getAgentNode(source).startIfStopped();
    system.runUntil(
        "the agent reports the break",
        () -> region.getAgent(source).createReport().state() == AgentState.DIVERGED,
        TIMEOUT);
    region.nodes.forEach(SimulatedNode::startIfStopped);

    reseedWhenDiverged(source);
    awaitFreshCut();
    system.checker.flags.checkLateFlags();
  }

  /** Each agent keeps its name, and reads the other's service. */
  @Test
  void agentsWithSwappedSourcesAreRefusedAndResumeAfterTheCorrection() {
    Map<SimulatedProcess, Agent> agents = startSwappedAgents(createSwappedConfig());
    region.sources.forEach(operator::reseedSource);
    simulation.runFor(FAULT_DURATION);

    assertThat(agents.values())
        .hasSize(2)
        .allSatisfy(
            agent -> assertThat(agent.createReport().detail()).contains("the topology assigns it"));
    agents.keySet().forEach(SimulatedProcess::kill);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void swappedAgentsWithEmptyDirectoriesReseedOnceTheTopologyAgrees() throws IOException {
    ClusterConfig swapped = createSwappedConfig();
    startSwappedAgents(swapped);
    for (ExpectedSource reassigned : region.sources) {
      reassigned.recordJournalLoss(region.readLastMarkerEpoch(reassigned));
    }
    simulation
        .getHost("operator")
        .startProcess(
            "operator",
            platform -> {
              var _ =
                  TopologyClient.submitChange(
                      platform,
                      swapped,
                      TIMEOUT,
                      _ -> Optional.of(DefineSources.fromConfig(swapped)));
            });
    awaitFreshCut();

    assertThat(getHistory(source).generations()).hasSize(2);
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  private ClusterConfig createSwappedConfig() {
    ObjectNode tree = ConfigTrees.toTree(region.config);
    ((ObjectNode) tree.get("agent").get(0)).put("source", getSource(1).name);
    ((ObjectNode) tree.get("agent").get(1)).put("source", getSource(0).name);
    return ConfigTrees.fromTree(tree);
  }

  /** Moves each agent to the other's host, where its directory is empty. */
  private Map<SimulatedProcess, Agent> startSwappedAgents(ClusterConfig swapped) {
    Map<SimulatedProcess, Agent> agents = new LinkedHashMap<>();
    for (ExpectedSource read : region.sources) {
      String name = swapped.findAgentOf(read.name).orElseThrow().name();
      system.getNode(name).getProcess().kill();
      SimulatedProcess process = region.getHost(read).startProcess(name, _ -> {});
      Platform platform = process.getPlatform();
      platform
          .loop()
          .execute(
              () ->
                  agents.put(
                      process,
                      PrimaryRegion.startAgent(
                          platform,
                          swapped,
                          name,
                          PrimaryRegion.createHostIdentity(process.getHost().getName()),
                          read,
                          region.getControlBlocks(read))));
    }
    simulation.runFor(FAULT_DURATION);
    return agents;
  }

  private SourceCopy bootOlderImage() {
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(2));
    return SourceCopy.bootClone(system, source, oldDisk, CLONE);
  }

  private void assertOnlyTheOriginalIsBackedUp(SourceCopy clone) {
    simulation.runFor(Duration.ofMillis(50));
    clone.setReceivesRequests(true);
    simulation.runFor(LONG_RUN);
    awaitFreshCut();

    assertThat(clone.isRefused()).isTrue();
    assertThat(getHistory(source).generations()).hasSize(1);
    assertThat(getHistory(source).breaks()).singleElement().matches(HistoryBreak::isFromCopy);
    system.checker.flags.checkLateFlags();
  }

  private void assertSourceIsUnaffected() {
    SourceHistory history = getHistory(source);
    assertThat(history.generations()).hasSize(1);
    assertThat(history.breaks()).isEmpty();
  }

  private void setLatency(List<String> standbys, Duration latency) {
    simulation.getNetwork().setLatency(List.of(CLONE), standbys, latency, Duration.ofMillis(1));
  }

  private List<RefusedCopy> listRefusedCopies() {
    return region.getAgent(source).createReport().refusedCopies();
  }

  private SimulatedNode getAgentNode(ExpectedSource of) {
    return system.getNode(region.config.findAgentOf(of.name).orElseThrow().name());
  }
}
