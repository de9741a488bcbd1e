package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class ReplicatedTopologyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final CoordinatorCluster cluster = new CoordinatorCluster(1, 10);
  private final Simulation simulation = cluster.simulation;
  private final FakeAgent agent = cluster.agents.get("agent-0");
  private final String leader = cluster.runUntilConverged();

  @Test
  void addsASourceOnceItsAgentRunsDespiteAFailover() {
    cluster.config = SimulatedClusters.createConfig(3, 1, 10);
    DefineSources change = DefineSources.fromConfig(cluster.config);
    assertThatThrownBy(() -> commitChange(change))
        .hasMessageContaining("[agent-2] did not connect");

    FakeAgent newAgent = new FakeAgent();
    cluster.agents.put("agent-2", newAgent);
    cluster.startStoppedNodes();
    cluster.runUntilEpochsOpen(20);
    assertThat(newAgent.topology).isEqualTo(Topology.NONE);
    assertThat(newAgent.getHighestEpoch()).isZero();

    // The new agent's first record is that of its source's first epoch.
    cluster.gapsAllowed = true;
    cluster.getProcess(leader).kill();
    Topology topology = commitChange(change);
    assertThat(topology.findSourceOfAgent(1, "agent-2").orElseThrow().getFirstEpoch())
        .isEqualTo(topology.epoch());
    assertThat(commitChange(change)).isEqualTo(topology);
    assertAllNodesHave(topology);
    assertThat(cluster.records.get(topology.epoch() - 1).topologyEpoch()).isOne();
    assertThat(cluster.records.get(topology.epoch()).topologyEpoch()).isEqualTo(topology.epoch());
  }

  @Test
  void refusesToRemoveASource() {
    assertThatThrownBy(
            () -> commitChange(DefineSources.fromConfig(SimulatedClusters.createConfig(1, 1, 10))))
        .hasCauseInstanceOf(UsageException.class)
        .hasMessageContaining("cannot be removed");
  }

  @Test
  void duplicateReseedRequestDoesNotAcceptALaterBreak() {
    String source = getSource("agent-0");
    RequestReseed request =
        RequestReseed.fromHistory(agent.topology.findSource(1, source).orElseThrow());
    commitChange(request);
    agent.feed.sendChange(new ReportBreak(source, 1, 1, 1, "lost disk"));
    cluster.runUntilEpochsOpen(5);

    SourceHistory history = commitChange(request).findSource(1, source).orElseThrow();
    assertThat(history.state()).isEqualTo(SourceHistory.State.DIVERGED);
    assertThat(
            commitChange(RequestReseed.fromHistory(history))
                .findSource(1, source)
                .orElseThrow()
                .state())
        .isEqualTo(SourceHistory.State.RESEED_REQUESTED);
  }

  @Test
  void agentChangesOnlyItsOwnSourceAndCannotReseed() {
    Topology initial = agent.topology;
    agent.feed.sendChange(new ReportBreak(getSource("agent-1"), 1, 1, 1, "another source"));
    agent.feed.sendChange(new RequestReseed(getSource("agent-0"), 1, true));
    agent.feed.sendChange(new ReportBreak(getSource("agent-0"), 1, 1, 1, "x".repeat(5 << 20)));
    assertAllNodesHave(initial);

    agent.feed.sendChange(new ReportBreak(getSource("agent-0"), 1, 1, 1, "lost disk"));
    cluster.runUntilEpochsOpen(5);
    assertThat(agent.topology.listCurrentSources())
        .extracting(SourceHistory::state)
        .containsExactly(SourceHistory.State.DIVERGED, SourceHistory.State.ACTIVE);
  }

  @Test
  void agentCannotFillTheTopologyWithBreaks() {
    for (int index = 0; index < 8; index++) {
      agent.feed.sendChange(new FlagCuts(getSource("agent-0"), 1, 1, index + "x".repeat(100_000)));
    }
    cluster.runUntilEpochsOpen(20);

    assertThat(agent.topology.listBreaksBefore(2).size()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversTheTopologyAfterAllDisksAreLost(boolean fromStandbys) throws IOException {
    Topology topology = commitChange(new RequestReseed(getSource("agent-0"), 1, true));
    assertAllNodesHave(topology);
    COORDINATORS.forEach(name -> simulation.getHost(name).wipeDisk());
    if (fromStandbys) {
      wipeAgents();
    } else {
      STANDBYS.forEach(name -> simulation.getHost(name).wipeDisk());
      cluster.standbys.replaceAll((_, _) -> new FakeStandby());
      cluster.startStoppedNodes();
      cluster.runUntilConverged();
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(cluster.standbys.values())
          .as("empty standbys before an operator has abandoned the former backup")
          .allMatch(standby -> standby.topology.equals(Topology.NONE));
      String coordinator = COORDINATORS.getFirst();
      Path directory = cluster.config.getCoordinator(coordinator).dataDirectory();
      Disk disk = simulation.getHost(coordinator).getDisk().openDirectly();
      disk.openForWriting(directory.resolve("abandon-" + "0".repeat(16))).close();
    }
    assertAllNodesHave(topology);
  }

  @Test
  void commitsAChangeAfterTheCoordinatorsHaveLostTheTopologyThatItHasSeen() {
    Topology stored = agent.topology;
    assertAllNodesHave(stored);
    cluster.agents.keySet().forEach(name -> cluster.getProcess(name).kill());
    Topology lost = commitChange(new RequestReseed(getSource("agent-0"), 1, true));
    DefineSources move =
        new DefineSources(
            stored.listCurrentSources().stream()
                .map(source -> new SourceDefinition(source.definition(), source.agent(), 2))
                .toList());
    CompletableFuture<Topology> seenTopology = new CompletableFuture<>();
    CompletableFuture<TopologyClient.Result> result =
        submitChange(
            topology -> {
              seenTopology.complete(topology);
              return Optional.of(move);
            });
    simulation.runUntil("the leader answers", seenTopology::isDone, TIMEOUT);
    assertThat(seenTopology).isCompletedWithValue(lost);

    COORDINATORS.forEach(name -> simulation.getHost(name).wipeDisk());
    cluster.gapsAllowed = true;
    cluster.startStoppedNodes();

    assertThat(awaitTopology(result).listCurrentSources())
        .extracting(SourceHistory::state, source -> source.placement().targetGroup())
        .containsOnly(tuple(SourceHistory.State.ACTIVE, 2));
  }

  @Test
  void newTimelineExtendsTheStandbysTopologyAboveTheirEpochs() {
    assertAllNodesHave(agent.topology);
    COORDINATORS.forEach(name -> simulation.getHost(name).wipeDisk());
    wipeAgents();
    long finalEpoch = cluster.getLastEpoch();
    cluster.agents.remove("agent-1");
    ObjectNode tree = ConfigTrees.toTree(SimulatedClusters.createConfig(1, 1, 10));
    cluster.config = ConfigTrees.fromTree(tree.put("timeline", 2));
    cluster.startStoppedNodes();
    cluster.runUntilConverged();

    Topology topology = cluster.agents.get("agent-0").topology;
    assertThat(topology.listSourcesAt(finalEpoch)).isEqualTo(agent.topology.sources());
    assertThat(topology.listSourcesAt(finalEpoch + 1))
        .extracting(SourceHistory::timeline)
        .containsExactly(2);
    assertAllNodesHave(topology);
  }

  @Test
  void seedsAfterEarlierTimelinesHaveExceededTheLimitOfOneTimeline() {
    assertReseedAfterLargeTimelines(2);
  }

  @Test
  @KnownBug(ids = "KB180", failure = "reseed after 3 large timelines")
  void seedsAfterEarlierTimelinesHaveFilledACommand() {
    assertReseedAfterLargeTimelines(3);
  }

  @Test
  void timelineThatExceedsTheLimitStartsOnEmptyStandbys() {
    startAfterLargeTimelines(4);
    cluster.standbys.values().forEach(standby -> standby.backupId = 1);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(COORDINATORS)
        .map(name -> cluster.findReport(name).orElseThrow().obstacle())
        .allSatisfy(obstacle -> assertThat(obstacle).contains("name empty standbys"));

    cluster.standbys.forEach(
        (name, standby) -> {
          cluster.getProcess(name).kill();
          standby.topology = Topology.NONE;
          standby.backupId = 2;
        });
    COORDINATORS.forEach(name -> cluster.getProcess(name).kill());
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertAllNodesHave(cluster.agents.get("agent-0").topology);
  }

  /** The stream names of each earlier timeline take 1.3 MB. */
  private void startAfterLargeTimelines(int timelineCount) {
    List<String> streams =
        IntStream.range(0, 6400).mapToObj(index -> "t".repeat(200) + "/" + index).toList();
    DefineSources definition =
        new DefineSources(
            List.of(
                new SourceDefinition(
                    new SourceTopology("source-0", "queue", streams), "agent-0", 1)));
    Topology earlier = Topology.NONE;
    for (int timeline = 1; timeline <= timelineCount; timeline++) {
      earlier = earlier.applyChange(definition, timeline, timeline);
    }
    COORDINATORS.forEach(name -> simulation.getHost(name).wipeDisk());
    wipeAgents();
    for (FakeStandby standby : cluster.standbys.values()) {
      standby.topology = earlier;
    }
    cluster.config =
        ConfigTrees.fromTree(ConfigTrees.toTree(cluster.config).put("timeline", timelineCount + 1));
    cluster.startStoppedNodes();
  }

  private void assertReseedAfterLargeTimelines(int timelineCount) {
    startAfterLargeTimelines(timelineCount);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(COORDINATORS)
        .map(name -> cluster.findReport(name).orElseThrow().obstacle())
        .as("obstacles to a reseed after %d large timelines", timelineCount)
        .containsOnlyNulls();
    cluster.runUntilConverged();
    simulation.runFor(Duration.ofSeconds(1));
    SourceHistory source = cluster.agents.get("agent-0").topology.listCurrentSources().getFirst();

    assertThat(catchThrowable(() -> commitChange(RequestReseed.fromHistory(source))))
        .as("reseed after %d large timelines", timelineCount)
        .isNull();
  }

  private void wipeAgents() {
    cluster.gapsAllowed = true;
    cluster.agents.keySet().forEach(name -> simulation.getHost(getSource(name)).wipeDisk());
    cluster.agents.replaceAll((_, _) -> new FakeAgent());
    cluster.standbys.values().forEach(standby -> standby.highestEpoch = cluster.getLastEpoch());
  }

  private String getSource(String agentName) {
    return cluster.config.getAgent(agentName).source();
  }

  private void assertAllNodesHave(Topology expected) {
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.agents.values()).extracting(node -> node.topology).containsOnly(expected);
    assertThat(cluster.standbys.values()).extracting(node -> node.topology).containsOnly(expected);
    assertThat(cluster.records.lastEntry().getValue().topologyEpoch()).isEqualTo(expected.epoch());
  }

  private Topology commitChange(TopologyChange change) {
    return awaitTopology(submitChange(_ -> Optional.of(change)));
  }

  private CompletableFuture<TopologyClient.Result> submitChange(
      TopologyClient.ChangeFactory factory) {
    CompletableFuture<Platform> started = new CompletableFuture<>();
    simulation.getHost("operator").startProcess("operator", started::complete);
    return started.thenCompose(
        platform -> TopologyClient.submitChange(platform, cluster.config, TIMEOUT, factory));
  }

  private Topology awaitTopology(CompletableFuture<TopologyClient.Result> result) {
    simulation.runUntil("the request ends", result::isDone, TIMEOUT.multipliedBy(2));
    return result.join().after();
  }
}
