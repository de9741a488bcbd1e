package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.standby.store.FrameStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Standby 1 loses its disk between a promotion's fence and its commit, and adopts a cut that only
 * the unfenced standby 2 had saved (rule 16).
 */
final class FencedDiskLossScenarioTest extends StandbyGroupScenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration OPERATOR_LATENCY = Duration.ofMillis(50);

  private CompletableFuture<Promotion> promotion = new CompletableFuture<>();
  private CompletableFuture<WatermarkReader.Reading> reading = new CompletableFuture<>();

  /** The fence has two rounds, and the second chooses the final cut. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void promotionIncludesACutThatIsAnnouncedAfterItsFence(int answeredRoundCount)
      throws IOException {
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(STANDBYS, 0, Retention.NONE);
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(List.of("standby-2"), 1, Retention.NONE);
    storeFirstDelta("standby-2");
    simulation
        .getNetwork()
        .setLatency(List.of("operator"), STANDBYS, OPERATOR_LATENCY, Duration.ZERO);
    SimulatedProcess operator = startPromotion();
    simulation.runUntil(
        "standbys 0 and 1 are fenced",
        () -> STANDBYS.stream().limit(2).allMatch(name -> createReport(name).timeline() == 2),
        TIMEOUT);
    // The replies to the fence have arrived, and the next request has not.
    simulation.runFor(OPERATOR_LATENCY.multipliedBy(4L * answeredRoundCount - 1).dividedBy(2));
    operator.pause();

    simulation.getHost("standby-1").wipeDisk();
    startStandbys(1, STANDBYS.subList(1, 3));
    long announcedEpoch = readAnnouncedEpoch();
    operator.resume();
    simulation.runUntil("the promotion has ended", () -> promotion.isDone(), TIMEOUT);

    assertThat(promotion.join().finalWatermark().epoch())
        .as("the final cut includes the announced cut")
        .isGreaterThanOrEqualTo(announcedEpoch);
  }

  /** Gives the stopped node the data of cut 1, without which no promotion can choose it. */
  private void storeFirstDelta(String name) throws IOException {
    long[] chains = {0};
    DeltaManifest manifest =
        new DeltaManifest(
            new MarkerEntry(1, new LogPosition(0, 0).toMarker(1, 1), null, 0),
            1,
            0,
            0,
            List.of(),
            StreamChains.combineChains(chains),
            chains,
            DeltaManifest.Context.NONE,
            null);
    try (FrameStore store = openStore(name)) {
      for (SourceHistory source : Topology.fromConfig(createConfig(1)).sources()) {
        store.appendFrame(manifest.toFrame(source.getCurrentSequence()));
      }
      store.commit();
    }
  }

  private SimulatedProcess startPromotion() {
    var request =
        new DecisionSession.PromotionRequest(2, new UUID(2, 2), "simulation", null, TIMEOUT);
    return simulation
        .getHost("operator")
        .startProcess(
            "promote",
            platform ->
                promotion =
                    new DecisionSession(platform, createConfig(1)).promoteTimeline(request));
  }

  private long readAnnouncedEpoch() {
    simulation
        .getHost("reader")
        .startProcess(
            "reader",
            platform ->
                reading =
                    new WatermarkReader(platform, createConfig(1)).readWatermark(0, Duration.ZERO));
    simulation.runUntil("the read has ended", () -> reading.isDone(), TIMEOUT);
    return reading.join().confirmed() ? reading.join().watermark().epoch() : 0;
  }
}
