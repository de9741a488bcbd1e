package io.crosscut.agent.marker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.FakeSource;
import io.crosscut.agent.shipping.ClusterProgress;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MarkerPlacerTest {
  private static final ClusterConfig CONFIG = SimulatedClusters.createConfig(1, 1, 100);
  private static final AgentConfig AGENT = CONFIG.agents().getFirst();

  private final Simulation simulation = new Simulation(1);
  private final FakeSource source = new FakeSource();
  private final List<Long> observedEpochs = new ArrayList<>();
  private SimulatedProcess process;
  private MarkerJournal journal;
  private MarkerPlacer placer;
  private int failureCount;

  @BeforeEach
  void createPlacer() {
    process =
        simulation
            .getHost(AGENT.source())
            .startProcess(
                AGENT.name(),
                platform -> {
                  journal = new MarkerJournal(platform.disk(), AGENT.dataDirectory());
                  journal.startEmptyGeneration(1);
                  SourceContext context =
                      new SourceContext(
                          platform,
                          CONFIG,
                          Hello.create(CONFIG, Role.AGENT, AGENT.name()),
                          new SourceAdapter(source),
                          journal,
                          new SourceAccess(platform, new SourceAdapter(source)),
                          new ClusterProgress());
                  placer =
                      new MarkerPlacer(
                          context, observedEpochs::add, () -> {}, () -> failureCount++);
                  placer.start(1, 0);
                });
    runTasks();
  }

  @Test
  void placesAMarkerOnlyAfterTheNextEpochIsAnnounced() throws IOException {
    announceEpochs(1, 1);
    assertThat(journal.getLastEntry()).isNull();

    announceEpochs(2, 2);
    announceEpochs(3, 3);

    assertThat(placer.getMarkerEpoch()).isEqualTo(2);
    assertThat(journal.getLastEpoch()).isEqualTo(2);
    assertThat(journal.readEntry(1).nextEpoch()).isEqualTo(createRecord(2));
    assertThat(journal.readEntry(2).nextEpoch()).isEqualTo(createRecord(3));
    assertThat(source.previousMarkers)
        .map(marker -> marker == null ? 0 : marker.epoch())
        .containsExactly(0L, 1L);
  }

  @Test
  void tellsTheSourceAtOnceThatTheFirstMarkerIsJournaled() {
    announceEpochs(1, 2);

    assertThat(source.markerProgress.journaledEpoch()).isEqualTo(1);
  }

  @Test
  void placesABacklogInBoundedBatches() {
    announceEpochs(1, 2501);

    assertThat(journal.getLastEpoch()).isEqualTo(2500);
    assertThat(source.previousMarkers.stream().skip(1).map(Marker::epoch))
        .containsExactly(1024L, 2048L);
  }

  @Test
  void claimsNoFreshnessForAnEpochWhoseRecordIsOmitted() throws IOException {
    announceEpochs(1, 2);
    announceEpochs(4, 4);

    assertThat(journal.readEntry(2).nextEpoch()).isNull();
    assertThat(journal.readEntry(2).ageMarginNanos()).isNull();
    assertThat(journal.readEntry(3).ageMarginNanos()).isNotNull();
  }

  @Test
  void waitsUntilTheSourcesHighestEpochIsAnnounced() throws IOException {
    source.highestEpoch = 5;

    announceEpochs(1, 4);

    assertThat(placer.isAwaitingAnnouncement()).isTrue();
    assertThat(observedEpochs).contains(5L);
    assertThat(journal.getLastEntry()).isNull();

    announceEpochs(5, 5);

    assertThat(placer.isAwaitingAnnouncement()).isFalse();
    assertThat(journal.getLastEpoch()).isEqualTo(4);
    assertThat(journal.readEntry(3).ageMarginNanos())
        .as("the time since the source last showed an epoch below 4")
        .isGreaterThan(SECONDS.toNanos(1));
  }

  @Test
  void retainsTheRecordsThatArriveWhileItIsStopped() throws IOException {
    placer.stop();
    announceEpochs(1, 3);
    assertThat(journal.getLastEntry()).isNull();

    placer.start(1, 0);
    runTasks();

    assertThat(journal.readEntry(2).nextEpoch()).isEqualTo(createRecord(3));
  }

  @Test
  void stopsAndReportsOnceIfTheSourceFails() {
    source.placementFailure = new SourceTrimmedException("the log is trimmed");

    announceEpochs(1, 2);
    announceEpochs(3, 3);

    assertThat(failureCount).isEqualTo(1);
    assertThat(journal.getLastEntry()).isNull();

    placer.start(1, 0);
    runTasks();

    assertThat(journal.getLastEpoch()).isEqualTo(2);
  }

  @Test
  void reportsNoFailureAfterItIsStopped() {
    source.placementFailure = new SourceTrimmedException("the log is trimmed");
    simulation.addInvariant(
        () -> {
          if (source.placementFailure == null) {
            placer.stop();
          }
        });

    announceEpochs(1, 2);

    assertThat(source.placementFailure).isNull();
    assertThat(failureCount).isZero();
  }

  @Test
  void stopsTheAgentBeforeItJournalsAnIncompleteResultOfTheSource() {
    source.omitsLastMarker = true;
    simulation.setFailureHandler((_, _) -> {});

    announceEpochs(1, 3);

    assertThat(process.getFailure().orElseThrow()).hasMessageContaining("invariant violated");
    assertThat(journal.getLastEntry()).isNull();
  }

  @Test
  void stopsTheAgentBeforeItPlacesAMarkerUnderAnOutdatedTopology() {
    simulation.setFailureHandler((_, _) -> {});

    placer.acceptRecords(List.of(createRecord(1), new EpochRecord(2, 0, 2, List.of())));
    runTasks();

    assertThat(process.getFailure().orElseThrow()).hasMessageContaining("invariant violated");
    assertThat(source.previousMarkers).isEmpty();
  }

  private void announceEpochs(long firstEpoch, long lastEpoch) {
    placer.acceptRecords(
        LongStream.rangeClosed(firstEpoch, lastEpoch)
            .mapToObj(MarkerPlacerTest::createRecord)
            .toList());
    runTasks();
  }

  private static EpochRecord createRecord(long epoch) {
    return new EpochRecord(epoch, 1000 * epoch, 0, List.of());
  }

  private void runTasks() {
    simulation.runFor(Duration.ofSeconds(1));
  }
}
