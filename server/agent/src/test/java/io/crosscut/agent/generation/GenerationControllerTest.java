package io.crosscut.agent.generation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.FakeCluster;
import io.crosscut.agent.FakeSource;
import io.crosscut.agent.generation.GenerationState.Diverged;
import io.crosscut.agent.generation.GenerationState.Idle;
import io.crosscut.agent.generation.GenerationState.NeedsSnapshot;
import io.crosscut.agent.generation.GenerationState.OpeningSnapshot;
import io.crosscut.agent.generation.GenerationState.Preparing;
import io.crosscut.agent.generation.GenerationState.Refused;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MarkerProgressStore.MarkerProgress;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.BaseState;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.topology.Generation.Cause;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationControllerTest {
  private static final String SOURCE = FakeCluster.AGENT.source();

  /** Exceeds the election's grace period and every retry interval. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(2500);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeSource source = cluster.source;

  @Test
  void runsAnEmptySourceWithoutASnapshot() {
    startAgent();

    assertThat(getState()).isEqualTo(AgentState.SHIPPING);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(cluster.getOpenEpoch() - 1);
    assertThat(source.calls).contains("admitStreams").doesNotContain("openSnapshot");
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void continuesTheGenerationAfterARestart() {
    startAgent();

    startAgent();

    assertThat(getState()).isEqualTo(AgentState.SHIPPING);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(cluster.getOpenEpoch() - 1);
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void seedsExistingDataOnceItsGenerationIsCommitted() {
    source.needsSnapshot = true;
    startAgent();
    StartGeneration request = getRequest(Cause.EXISTING_DATA);
    assertThat(getState()).isEqualTo(AgentState.STARTING_GENERATION);
    assertThat(source.previousMarkers).isEmpty();
    assertThat(source.calls).noneMatch(call -> call.startsWith("retainFrom"));

    cluster.commitChange(request);
    long firstEpoch = cluster.getOpenEpoch();
    cluster.openEpochs(1);

    assertThat(source.calls)
        .containsOnlyOnce("openSnapshot")
        .contains("retainFrom " + (firstEpoch - 1));
    assertThat(source.previousMarkers).map(Marker::epoch).containsExactly(firstEpoch - 1);
    assertThat(source.openSnapshotCount).isEqualTo(1);
    assertThat(cluster.getReport().seeding()).isNotNull();
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void neverUsesItsSnapshotForTheGenerationOfAnother() {
    source.needsSnapshot = true;
    startAgent();
    StartGeneration request = getRequest(Cause.EXISTING_DATA);

    cluster.commitChange(new StartGeneration(SOURCE, 1, request.cause(), ~request.snapshotId(), 0));

    assertThat(getRequest(Cause.EXISTING_DATA))
        .extracting(StartGeneration::generation, StartGeneration::snapshotId)
        .containsExactly(cluster.getOpenEpoch(), request.snapshotId());
    assertThat(source.previousMarkers).isEmpty();
  }

  @Test
  void replacesAGenerationWhoseSnapshotItDoesNotHave() {
    startAgent();

    cluster.commitChange(new StartGeneration(SOURCE, 1, Cause.BACKLOG_DROPPED, 7, 0));

    assertThat(getRequest(Cause.SEEDING_INTERRUPTED).generation())
        .isEqualTo(cluster.getOpenEpoch());
  }

  @Test
  void reseedsIfNoStandbyHasTheBaseAfterARestart() {
    source.needsSnapshot = true;
    cluster.hasBase = false;
    startAgent();
    cluster.commitChange(getRequest(Cause.EXISTING_DATA));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.changes).as("while the seeder runs").isEmpty();

    startAgent();
    assertThat(cluster.changes).as("while the standbys may complete the base").isEmpty();
    cluster.runFor(Duration.ofSeconds(3));

    var _ = getRequest(Cause.SEEDING_INTERRUPTED);
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKLOG_DROPPED", "STANDBYS_FULL", "DAMAGED_DATA", "OPERATOR_REQUEST"})
  void stopsTheGenerationAndRequestsAnotherWithItsCause(Cause cause) {
    startAgent();

    switch (cause) {
      case BACKLOG_DROPPED -> source.placementFailure = new SourceTrimmedException("trimmed");
      case STANDBYS_FULL -> {
        cluster.requestsReseed = true;
        cluster.diskCongested = true;
      }
      case DAMAGED_DATA -> cluster.baseState = BaseState.MISSING;
      default -> cluster.commitChange(new RequestReseed(SOURCE, 1, false));
    }
    cluster.openEpochs(4);
    long markerEpoch = cluster.getReport().markerEpoch();
    cluster.openEpochs(2);

    assertThat(getRequest(cause).highestEpoch()).isGreaterThan(markerEpoch);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(markerEpoch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"not elected", "congested", "rollback undetectable"})
  void opensNoSnapshotUntilTheSourceCanBeComparedAndSeeded(String obstacle) {
    if (obstacle.equals("rollback undetectable")) {
      cluster.respondingStandbys.remove(STANDBYS.getLast());
    }
    startAgent();
    switch (obstacle) {
      case "not elected" -> cluster.grantsVotes = false;
      case "congested" -> cluster.diskCongested = true;
      // Only the third standby can have the marker of the saved cut.
      default -> cluster.newestMarker = new NewestMarker(0, 0, 0, 1);
    }
    cluster.runFor(SETTLING_TIME);

    cluster.commitChange(new RequestReseed(SOURCE, 1, false));
    assertThat(source.calls).doesNotContain("openSnapshot");

    cluster.grantsVotes = true;
    cluster.diskCongested = false;
    cluster.respondingStandbys.addAll(STANDBYS);
    cluster.runFor(SETTLING_TIME);
    var _ = getRequest(Cause.OPERATOR_REQUEST);
  }

  @Test
  void reportsABreakAfterTheNewestMarkerAndAwaitsAReseed() {
    cluster.openEpochs(10);
    cluster.newestMarker = new NewestMarker(9, 1, 0, 6);
    startAgent();
    cluster.runFor(SETTLING_TIME);

    assertThat(getState()).isEqualTo(AgentState.DIVERGED);
    assertThat(cluster.changes)
        .singleElement()
        .isInstanceOfSatisfying(
            ReportBreak.class,
            report ->
                assertThat(report)
                    .returns(9L, ReportBreak::lastClosedEpoch)
                    .returns(6L, ReportBreak::lastIntactEpoch));

    cluster.commitChange(cluster.changes.getFirst());
    assertThat(cluster.changes).isEmpty();
    assertThat(source.calls).doesNotContain("openSnapshot");
    assertThat(source.previousMarkers).isEmpty();

    cluster.commitChange(new RequestReseed(SOURCE, 1, true));
    var _ = getRequest(Cause.OPERATOR_REQUEST);
  }

  @Test
  void addsItsOwnLostRunsToTheBreakOfARunningAgent() {
    long firstRun = 1L << Integer.SIZE;
    long secondRun = 2L << Integer.SIZE;
    startAgent();
    for (LogPosition tail :
        List.of(new LogPosition(50, firstRun), new LogPosition(90, secondRun))) {
      source.tail = tail;
      cluster.runFor(SETTLING_TIME);
    }

    source.tail = new LogPosition(10, firstRun);
    source.placementFailure = new SourceDivergedException("the log is shorter");
    cluster.openEpochs(4);
    cluster.commitChange(cluster.changes.getFirst());
    List.copyOf(cluster.changes).forEach(cluster::commitChange);

    assertThat(cluster.changes).isEmpty();
    SourceHistory history = cluster.getHistory();
    // The first run can have written position 60 after its last tail was read.
    assertThat(List.of(new Proof(50, firstRun), new Proof(60, firstRun), new Proof(90, secondRun)))
        .allMatch(proof -> history.listsDependency(proof, 100) && !history.needsAlert(proof));
    assertThat(List.of(new Proof(91, secondRun), new Proof(20, 3L << Integer.SIZE)))
        .noneMatch(proof -> history.listsDependency(proof, 100));
  }

  @Test
  void reportsABreakInsteadOfConcealingItWithASnapshot() {
    startAgent();
    cluster.newestMarker = new NewestMarker(99, 1, 0, 0);
    cluster.runFor(SETTLING_TIME);

    cluster.commitChange(new RequestReseed(SOURCE, 1, false));

    assertThat(cluster.changes).singleElement().isInstanceOf(ReportBreak.class);
    assertThat(source.calls).doesNotContain("openSnapshot");
  }

  @Test
  void placesNoMarkerASecondTimeAfterItHasLostItsJournal() {
    source.markerProgress = new MarkerProgress(2, 3);

    startAgent();

    assertThat(source.previousMarkers).isEmpty();
    var _ = getRequest(Cause.EXISTING_DATA);
  }

  @Test
  void unsealsTheSourceOnlyWhileItIsElectedAndNoStandbyRequestsTheSeal() {
    cluster.sealRequestId = 1;
    startAgent();
    cluster.runFor(SETTLING_TIME);
    assertThat(cluster.getReport().sealRequestIds()).isNotEmpty();

    cluster.grantsVotes = false;
    cluster.sealRequestId = 0;
    cluster.runFor(SETTLING_TIME);
    assertThat(source.calls).containsOnlyOnce("seal").doesNotContain("unseal");

    cluster.grantsVotes = true;
    cluster.runFor(SETTLING_TIME);
    assertThat(source.calls).endsWith("unseal", "unseal");
  }

  @Test
  void reportsNoBreakUnlessItIsElected() {
    startAgent();
    cluster.grantsVotes = false;
    cluster.runFor(SETTLING_TIME);

    source.placementFailure = new SourceDivergedException("the log is shorter");
    cluster.openEpochs(1);
    cluster.runFor(SETTLING_TIME);

    assertThat(getState()).isEqualTo(AgentState.RESUMING);
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void closesItsSnapshotAtABreak() {
    source.needsSnapshot = true;
    startAgent();
    assertThat(source.openSnapshotCount).isEqualTo(1);

    cluster.commitChange(new ReportBreak(SOURCE, 1, 1, 0, "from an image"));

    assertThat(getState()).isEqualTo(AgentState.DIVERGED);
    assertThat(source.openSnapshotCount).isZero();
    assertThat(cluster.changes).noneMatch(StartGeneration.class::isInstance);
  }

  @Test
  void reportsInvalidCutsThatPrecedeTheBreakOfAnotherProcess() {
    startAgent();
    source.placementFailure = new SourceDivergedException("other stream names", 1);
    cluster.openEpochs(30);
    cluster.commitChange(new ReportBreak(SOURCE, 1, 1, 3, "an old disk"));
    cluster.changes.clear();
    cluster.openEpochs(4);

    assertThat(cluster.changes)
        .as("changes after the later break")
        .singleElement()
        .isInstanceOf(FlagCuts.class);
    cluster.commitChange(cluster.changes.iterator().next());
    cluster.changes.clear();
    cluster.openEpochs(4);

    assertThat(cluster.getHistory().breaks())
        .map(HistoryBreak::lastClosedEpoch)
        .containsExactly(3L, 1L);
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void continuesTheGenerationIfItsBreakIsWithdrawn() {
    startAgent();
    cluster.commitChange(new ReportBreak(SOURCE, 1, 1, 0, "from an image"));
    cluster.openEpochs(2);
    assertThat(cluster.getReport().markerEpoch()).isLessThan(cluster.getOpenEpoch() - 2);

    cluster.commitChange(new WithdrawBreak(SOURCE, 1, "from an image"));

    assertThat(getState()).isEqualTo(AgentState.SHIPPING);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(cluster.getOpenEpoch() - 1);
    assertThat(source.calls).doesNotContain("openSnapshot");
  }

  @Test
  void aRefusedCopyAdmitsNoStreamAndRequestsNothing() {
    cluster.markerAtGrant = new NewestMarker(9, 1, 0, 6);
    cluster.seenByWriter = true;
    startAgent();

    cluster.commitChange(new RequestReseed(SOURCE, 1, false));
    cluster.runFor(SETTLING_TIME);

    assertThat(getState()).isEqualTo(AgentState.REFUSED);
    assertThat(source.calls).isEmpty();
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void stopsIfTheTopologyAssignsItAnotherSource() {
    startAgent();
    List<SourceDefinition> sources = DefineSources.fromConfig(FakeCluster.CONFIG).sources();

    cluster.commitChange(
        new DefineSources(
            List.of(
                new SourceDefinition(sources.get(0).source(), sources.get(1).agent(), 1),
                new SourceDefinition(sources.get(1).source(), sources.get(0).agent(), 1))));
    cluster.openEpochs(2);

    assertThat(getState()).isEqualTo(AgentState.REFUSED);
    assertThat(cluster.getReport().markerEpoch()).isLessThan(cluster.getOpenEpoch() - 2);
  }

  @Test
  void admitsTheStreamsOfANewSourceOnlyAfterARequestedSeal() {
    cluster.recovering = true;
    startAgent();
    assertThat(source.calls).isEmpty();

    cluster.sealRequestId = 1;
    cluster.runFor(SETTLING_TIME);

    assertThat(source.calls).startsWith("seal", "admitStreams");
  }

  @Test
  void onlyTheSourceThreadEndsItsStatesAndRefusedIsTerminal() {
    GenerationState needsSnapshot = new NeedsSnapshot(1, Cause.EXISTING_DATA);

    assertThat(new Preparing(null).canTransitionTo(new Diverged())).isFalse();
    assertThat(new OpeningSnapshot().canTransitionTo(new Refused())).isFalse();
    assertThat(new Refused().canTransitionTo(new Idle())).isFalse();
    assertThat(new Diverged().canTransitionTo(new OpeningSnapshot())).isFalse();
    assertThat(needsSnapshot.canTransitionTo(new OpeningSnapshot())).isTrue();
  }

  private void startAgent() {
    cluster.startAgent();
    cluster.openEpochs(4);
  }

  private AgentState getState() {
    return cluster.getReport().state();
  }

  /** Returns the only change that the agent requests, which must start a generation. */
  private StartGeneration getRequest(Cause expectedCause) {
    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
    StartGeneration request = (StartGeneration) cluster.changes.getFirst();
    assertThat(request.cause()).isEqualTo(expectedCause);
    return request;
  }
}
