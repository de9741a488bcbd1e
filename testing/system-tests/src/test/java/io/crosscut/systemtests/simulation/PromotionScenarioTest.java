package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed schedules around the fence. */
final class PromotionScenarioTest extends Scenario {
  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withGrowingTopology(true).build(),
        ClusterLayout.ONE_GROUP,
        10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 1000})
  void sourceThatIsAddedDuringASwitchoverLosesNoWrite(int delayMs) {
    ClusterConfig config = system.getPrimary().config;
    operator.switchTimeline();
    simulation.runFor(Duration.ofMillis(delayMs));

    CompletableFuture<?> addition =
        TopologyClient.submitChange(
            startProcess("operator"),
            config,
            TIMEOUT,
            _ -> Optional.of(DefineSources.fromConfig(config)));

    assertSwitchoverIsLossless();
    assertThat(addition).isCompleted();
  }

  /** {@link PromiseChecker} requires that no saved cut vanishes, and checks the new timeline's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewindContinuesAnEarlierCutAndKeepsTheLaterOnes(boolean hasRival) {
    long epoch = system.checker.getAnnouncedEpoch();
    simulation.runFor(Duration.ofMillis(500));

    operator.rewindTimeline(epoch, hasRival);
    Promotion promotion = awaitPromotion();
    awaitFreshCut();
    simulation.runFor(Duration.ofSeconds(2));

    long finalEpoch = promotion.finalWatermark().epoch();
    assertThat(finalEpoch).isGreaterThan(epoch);
    assertThat(promotion.getEpoch()).isIn(epoch, hasRival ? finalEpoch : epoch);
    assertThat(system.checker.getSavedEpoch()).isGreaterThan(finalEpoch);
    assertThat(
            IntervalSet.ofRange(epoch, finalEpoch)
                .subtract(system.checker.getAnnouncedWatermark().savedEpochs()))
        .isEqualTo(IntervalSet.EMPTY);
  }

  @Test
  void sourceThatIsWipedAfterASwitchoverAcceptsNoWrite() throws IOException {
    PrimaryRegion region = system.getPrimary();
    ExpectedSource source = getSource(0);
    operator.switchTimeline();
    awaitPromotion();

    region.recordBreak(source);
    region.getHost(source).wipeDisk();
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertSwitchoverIsLossless();
  }

  @Test
  void readAcrossAPromotionDoesNotConfirmADroppedCut() {
    Duration latency = Duration.ofMillis(300);
    List<String> readerHost = List.of("distant-reader");
    SimulatedNetwork network = simulation.getNetwork();
    network.setLatency(readerHost, SimulatedClusters.STANDBYS, latency, Duration.ZERO);
    network.partition(readerHost, List.of("standby-1"));

    WatermarkReader reader =
        new WatermarkReader(startProcess(readerHost.getFirst()), system.getPrimary().config);
    // A reader repeats its first query, because it knows no connection ids yet.
    CompletableFuture<Reading> firstReading = reader.readWatermark(0, Duration.ZERO);
    system.runUntil("the first read has finished", firstReading::isDone, TIMEOUT);
    // Only standby-2 saves further cuts: standby-1 lacks them, and standby-0 receives no claim.
    system.setDiskLimit("standby-1", 1000);
    system.runUntil(
        "standby-1 is behind",
        () -> !system.checker.isFullyReplicated(system.checker.getSavedEpoch() - 1),
        TIMEOUT);
    long finalEpoch = system.checker.getSavedEpoch();
    network.partitionOneWay(List.of("standby-2"), system.listPromotionHosts());
    simulation.runFor(Duration.ofMillis(1500));

    CompletableFuture<Reading> reading = reader.readWatermark(0, Duration.ZERO);
    simulation.runFor(latency.plusMillis(10));
    long droppedEpoch = system.checker.getSavedEpoch();
    operator.promoteTimeline();
    system.runUntil(
        "standby-1 is fenced",
        () -> system.checker.getImage("standby-1").getState().timeline() == 2,
        TIMEOUT);
    system.setDiskLimit("standby-1", Long.MAX_VALUE);
    system.runUntil(
        "the final cut is chosen",
        () -> system.checker.getImage("standby-0").getState().watermark().timeline() == 2,
        TIMEOUT);
    // The peers' connections to standby-2 may have timed out, and the reader needs it as the second
    // node with the new watermark.
    network.healAll();
    network.partition(readerHost, List.of("standby-1"));
    system.runUntil("the read has finished", reading::isDone, TIMEOUT);

    assertThat(droppedEpoch).isGreaterThan(finalEpoch + 1);
    assertThat(reading.join().confirmed()).isTrue();
    assertThat(reading.join().watermark().savedEpochs().contains(droppedEpoch)).isFalse();
  }

  private void assertSwitchoverIsLossless() {
    Promotion promotion = awaitPromotion();
    simulation.runFor(FAULT_DURATION);
    assertThat(promotion.sealed()).isTrue();
    system.checker.savedCuts.checkCutIsLossless(promotion.finalWatermark().epoch());
  }

  private Platform startProcess(String host) {
    return simulation.getHost(host).startProcess(host, _ -> {}).getPlatform();
  }
}
