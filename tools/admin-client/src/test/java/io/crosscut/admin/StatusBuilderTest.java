package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crosscut.admin.ClusterStatus.AgeEvidence;
import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.admin.ClusterStatus.GroupStatus;
import io.crosscut.admin.ClusterStatus.LinkUse;
import io.crosscut.admin.ClusterStatus.LostRange;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.PromotionStatus;
import io.crosscut.admin.ClusterStatus.RestorableRange;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.SourceReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatusBuilderTest {
  private static final Watermark WATERMARK =
      new Watermark(1, IntervalSet.ofRange(1, 5).unite(IntervalSet.ofRange(8, 10)), null);
  private static final AgentReport SHIPPING = createAgentReport(AgentState.SHIPPING, "", 31);

  private final Map<String, NodeReport> reports = new TreeMap<>();
  private ClusterConfig config;
  private Topology topology = Topology.NONE.applyChange(defineSources(1), 1, 1);

  /** What one standby reports. By default it has ten epochs of db-0 and thirty of queue-0. */
  private static final class ReportBuilder {
    Long provenAgeMs = 2000L;
    int timeline = 1;
    long databaseEpoch = 10;
    long queueEpoch = 30;
    boolean full;
    IntervalSet missingCuts = IntervalSet.EMPTY;
    LostCuts lostCuts = LostCuts.NONE;
    AgentReport databaseAgent = SHIPPING;
    AgentReport queueAgent = SHIPPING;
    Map<String, CoordinatorReport> coordinators = Map.of();
    Promotion promotion;

    NodeReport buildReport() {
      return new NodeReport(
          false,
          timeline,
          WATERMARK,
          new StorageReport(
              1,
              1,
              new Retention(1, 4, List.of(2L), List.of()),
              missingCuts,
              0,
              1,
              full,
              false,
              false,
              lostCuts,
              LostCuts.NONE,
              List.of()),
          provenAgeMs == null ? null : MILLISECONDS.toNanos(provenAgeMs),
          5L,
          List.of(
              new SourceReport(
                  "db-0", IntervalSet.ofRange(1, databaseEpoch), false, databaseAgent, 300),
              new SourceReport(
                  "queue-0", IntervalSet.ofRange(1, queueEpoch), false, queueAgent, 50)),
          coordinators,
          promotion,
          AgeHistory.EMPTY,
          Map.of(),
          null,
          Map.of(),
          false,
          WATERMARK.epoch(),
          0,
          false,
          Map.of(),
          List.of());
    }
  }

  @BeforeEach
  void createConfig() {
    config =
        ClusterConfig.createWithDefaults(
            new UUID(1, 1),
            List.of(),
            IntStream.range(0, 3)
                .mapToObj(
                    index ->
                        new StandbyConfig(
                            "standby-" + index,
                            new Address("localhost", 1 + index),
                            null,
                            Path.of("unused"),
                            null,
                            null,
                            null,
                            null))
                .toList(),
            List.of(),
            List.of());
  }

  @Test
  void addsTheReadersOwnDelayToTheGreatestProvenAge() {
    addReports(1, report -> report.provenAgeMs = 100L);
    addReports(2, report -> report.provenAgeMs = 150L);
    ClusterStatus status = buildStatus();
    assertThat(status.ageMs()).isBetween(170.0, 170.2);
    assertThat(status.state()).isEqualTo(State.HEALTHY);
    assertThat(status.blockingStreams()).isEmpty();
  }

  @Test
  void namesOnlyTheStreamsOfTheUnreachableSource() {
    addReports(2, report -> report.databaseAgent = null);
    ClusterStatus status = buildStatus();
    assertThat(status.state()).isEqualTo(State.STALE);
    assertThat(status.blockingStreams())
        .extracting(BlockingStream::stream)
        .containsExactly("db/0", "db/1");
    assertThat(getFirstReason()).contains("agent of db-0 is unreachable");
    assertThat(status.sources())
        .extracting(SourceStatus::blocking, SourceStatus::lagMs, SourceStatus::backlogMs)
        .containsExactly(tuple(true, 2021L, null), tuple(false, 100L, 0L));
    assertThat(status.link().backlogMs()).as("backlog beside an unknown one").isNull();
  }

  @Test
  void namesTheSourceWithABacklogWhileTheNextCutIsStoredButUnsaved() {
    addReports(3, report -> report.databaseEpoch = 12);
    assertThat(buildStatus().blockingStreams())
        .extracting(BlockingStream::stream)
        .containsExactly("db/0", "db/1");
    assertThat(getFirstReason()).contains("db-0 is still sending: 18 epochs of backlog");
  }

  @Test
  void namesAllStreamsWhenTheStandbysDoNotSaveTheStoredCuts() {
    addReports(3, report -> report.databaseEpoch = 29);
    assertThat(buildStatus().blockingStreams())
        .extracting(BlockingStream::stream)
        .containsExactly("db/0", "db/1", "queue/t/0");
    assertThat(getFirstReason()).contains("store epoch 11, but have not yet saved its cut");
  }

  @Test
  void namesNoStreamOfAStoredCutIfOnlyTheAgeIsUnproven() {
    addReports(
        3,
        report -> {
          report.databaseEpoch = 11;
          report.provenAgeMs = null;
        });
    assertThat(buildStatus().blockingStreams()).isEmpty();
  }

  @Test
  void namesARefusedAgentWhoseSourceHasShippedTheNextEpoch() {
    addReports(
        2,
        report -> {
          report.databaseAgent = createAgentReport(AgentState.REFUSED, "assigned db-0", 0);
          report.queueAgent = createAgentReport(AgentState.REFUSED, "assigned queue-0", 0);
        });
    assertThat(buildStatus().blockingStreams())
        .extracting(BlockingStream::reason)
        .containsExactly("assigned db-0", "assigned db-0", "assigned queue-0");
  }

  @Test
  void lagOfAWorkingSourceDoesNotGrowWithTheAgeOfTheCut() {
    addReports(
        2,
        report -> {
          report.provenAgeMs = 60_000L;
          report.coordinators = Map.of("coordinator-0", new CoordinatorReport("leader", 1, 32));
        });
    assertThat(buildStatus().sources())
        .extracting(SourceStatus::lagMs)
        .containsExactly(60_021L, 200L);
  }

  @Test
  void namesOnlyTheExternalSourceThatTheClosureWaitsFor() {
    addReports(
        2,
        report -> {
          report.queueEpoch = 10;
          report.databaseAgent =
              new AgentReport(AgentState.SHIPPING, "", 10, 11, 0, 0, 0, null, List.of(), List.of());
          report.queueAgent = report.databaseAgent;
          report.coordinators =
              Map.of(
                  "coordinator-0",
                  new CoordinatorReport("leader", 1, 32, List.of(), null, List.of("queue-0"), 0));
        });
    assertThat(buildStatus().blockingStreams())
        .extracting(BlockingStream::reason)
        .singleElement()
        .asString()
        .startsWith("the coordinators wait for a marker of queue-0");
  }

  @Test
  void everySourceLagsWhenThePrimaryRegionIsUnreachable() {
    addReports(
        2,
        report -> {
          report.provenAgeMs = 60_000L;
          report.databaseAgent = null;
          report.queueAgent = null;
        });
    assertThat(getFirstReason()).contains("primary region is unreachable");
    assertThat(buildStatus().sources())
        .extracting(SourceStatus::lagMs)
        .containsExactly(60_021L, 58_021L);
    assertThat(buildStatus().link()).isEqualTo(new LinkUse(0, null, null, List.of()));
  }

  @Test
  void neverCallsAWallClockAgeFresh() {
    addReports(2, report -> report.provenAgeMs = null);
    ClusterStatus status = buildStatus();
    assertThat(status.ageEvidence()).isEqualTo(AgeEvidence.WALL_CLOCK);
    assertThat(status.ageMs()).isNull();
    assertThat(status.estimatedAgeMs()).isNotNull();
    assertThat(status.state()).isEqualTo(State.STALE);
  }

  @Test
  void reportsDivergenceAndASingleAnswer() {
    addReports(
        1, report -> report.databaseAgent = createAgentReport(AgentState.DIVERGED, "old disk", 0));
    assertThat(buildStatus().state()).isEqualTo(State.DIVERGED);
    assertThat(buildStatus().newerCutsMayExist()).isTrue();
    assertThat(getFirstReason()).contains("only one standby of group 1");

    addReports(1, report -> report.databaseAgent = null);
    assertThat(getFirstReason()).contains("old disk");
  }

  @Test
  void twoFullStandbysOfThreeBlockTheCut() {
    addReports(2, report -> report.full = true);
    addReports(1, _ -> {});
    assertThat(getFirstReason()).contains("full");
    assertThat(buildStatus().groups()).containsExactly(new GroupStatus(1, 1));
  }

  @Test
  void namesAPromotionInsteadOfAnAgent() {
    addReports(
        2,
        report -> {
          report.timeline = 2;
          report.databaseAgent = null;
        });
    assertThat(buildStatus().promotion()).isEqualTo(new PromotionStatus(1, 2, null, null));

    addReports(
        1,
        report ->
            report.promotion = new Promotion(2, WATERMARK, new UUID(2, 2), "host:/copy", false));
    ClusterStatus status = buildStatus();
    assertThat(status.state()).isEqualTo(State.PROMOTED);
    assertThat(status.promotion()).isEqualTo(new PromotionStatus(1, 2, 10L, "host:/copy"));
    assertThat(status.blockingStreams()).isEmpty();
    assertThat(status.nodes())
        .filteredOn(node -> node.role() == Role.AGENT)
        .extracting(NodeStatus::state)
        .containsExactly("fenced", "fenced");
  }

  @Test
  void showsMovesLinkUseAndRestorableCuts() {
    topology = topology.applyChange(defineSources(2), 1, 9);
    addReports(3, report -> report.databaseAgent = createAgentReport(AgentState.SHIPPING, "", 13));
    ClusterStatus status = buildStatus();
    assertThat(status.sources())
        .extracting(SourceStatus::group, SourceStatus::targetGroup)
        .containsExactly(tuple(1, null), tuple(1, 2));
    assertThat(status.link()).isEqualTo(new LinkUse(350, null, 1800L, List.of()));
    assertThat(status.restorable())
        .isEqualTo(
            new RestorableRange(
                4,
                10,
                400,
                List.of(new IntervalSet.Range(6, 7)),
                List.of(),
                List.of(2L),
                null,
                List.of()));
  }

  @Test
  void offersNoLostCutAndProvesNoAgeForOne() {
    addReports(
        3,
        report ->
            report.lostCuts = new LostCuts(Map.of("db-0", IntervalSet.ofRange(9, 10).add(2))));

    ClusterStatus status = buildStatus();

    assertThat(status.state()).isEqualTo(State.STALE);
    assertThat(status.ageMs()).isNull();
    assertThat(status.restorable().lastEpoch()).isEqualTo(8);
    assertThat(status.restorable().heldEpochs()).isEmpty();
    assertThat(status.restorable().lost())
        .containsExactly(new LostRange("db-0", 2, 2), new LostRange("db-0", 9, 10));
  }

  @Test
  void standbyThatLacksOnlyLostCutsIsNotRepairing() {
    addReports(1, report -> report.missingCuts = IntervalSet.ofRange(4, 5));
    addReports(
        2,
        report -> {
          report.missingCuts = IntervalSet.ofRange(4, 4);
          report.lostCuts = new LostCuts(Map.of("db-0", report.missingCuts));
        });

    assertThat(buildStatus().nodes())
        .filteredOn(node -> node.role() == Role.STANDBY)
        .extracting(NodeStatus::state)
        .containsExactly("repairing", NodeStatus.UP, NodeStatus.UP);
  }

  @Test
  void isDegradedWhileNewCutsAreFlagged() {
    addReports(3, report -> report.provenAgeMs = 100L);
    assertThat(buildStatus().state()).isEqualTo(State.HEALTHY);

    topology = topology.applyChange(new FlagCuts("db-0", 1, 8, "a flagged promotion"), 1, 9);

    assertThat(buildStatus().state()).isEqualTo(State.DEGRADED);
  }

  @Test
  void namesOnlyTheSourceWithAShortRoundTripAsInTheStandbyRegion() {
    addReports(
        3,
        report -> {
          report.databaseAgent = createAgentReport(1);
          report.queueAgent = createAgentReport(80);
        });

    assertThat(buildStatus().link().sourcesInStandbyRegion()).containsExactly("db-0");
  }

  private static AgentReport createAgentReport(long roundTripMs) {
    return new AgentReport(
        AgentState.SHIPPING,
        "",
        30,
        31,
        0,
        MILLISECONDS.toNanos(roundTripMs),
        0,
        null,
        List.of(),
        List.of());
  }

  private static DefineSources defineSources(int queueGroup) {
    return new DefineSources(
        List.of(
            new SourceDefinition(
                new SourceTopology("db-0", "database", List.of("db/0", "db/1")), "agent-0", 1),
            new SourceDefinition(
                new SourceTopology("queue-0", "queue", List.of("queue/t/0")),
                "agent-1",
                queueGroup)));
  }

  private static AgentReport createAgentReport(AgentState state, String detail, long sendingEpoch) {
    return new AgentReport(state, detail, 30, sendingEpoch, 0, 0, 0, null, List.of(), List.of());
  }

  private void addReports(int nodeCount, Consumer<ReportBuilder> customizer) {
    ReportBuilder builder = new ReportBuilder();
    customizer.accept(builder);
    for (int index = 0; index < nodeCount; index++) {
      reports.put("standby-" + reports.size(), builder.buildReport());
    }
  }

  private String getFirstReason() {
    return buildStatus().blockingStreams().getFirst().reason();
  }

  private ClusterStatus buildStatus() {
    Reading reading =
        new Reading(
            WATERMARK,
            reports.size() > 1,
            List.copyOf(reports.values()),
            reports.values().stream()
                .map(NodeReport::provenAgeNanos)
                .filter(Objects::nonNull)
                .toList(),
            0);
    return new StatusBuilder(config, 1, topology, reading, reports)
        .buildStatus(MILLISECONDS.toNanos(20), List.of());
  }
}
