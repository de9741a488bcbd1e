package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's host restarts with a damaged marker journal, or with an empty disk. */
final class SourceHostScenarioTest extends Scenario {
  private PrimaryRegion region;
  private ExpectedSource source;

  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withActiveSourceCount(1).withClientCount(1).build(),
        ClusterLayout.ONE_GROUP,
        10);
    region = system.getPrimary();
    source = getSource(0);
  }

  @Test
  void damageToAShippedMarkerCausesNoReseeding() throws IOException {
    region.getHost(source).losePower();
    damageMarker(3);
    restartAndAwaitFreshCut();

    assertThat(getHistory(source).generations()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void damageToAnUnshippedMarkerCausesAReseedingButNoBreak(int laterMarkerCount)
      throws IOException {
    simulation.getNetwork().partition(region.hosts, SimulatedClusters.STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));
    region.getHost(source).losePower();
    simulation.getNetwork().resetConnections(region.hosts, SimulatedClusters.STANDBYS);
    simulation.getNetwork().healAll();
    damageMarker(region.readLastMarkerEpoch(source) - laterMarkerCount);
    restartAndAwaitFreshCut();

    assertThat(getHistory(source).generations()).hasSize(2);
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void emptyDiskServesOnlyAfterTheReseed() throws IOException {
    region.recordBreak(source);
    region.getHost(source).wipeDisk();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
    assertThat(region.getService(source.name).refusesWrites()).isTrue();

    reseedWhenDiverged(source);
    system.runUntil(
        source.name + " serves", () -> !region.getService(source.name).refusesWrites(), TIMEOUT);
    awaitFreshCut();
  }

  /**
   * The offset must not depend on the schedule, because recovery corrects a length or a trailer.
   */
  private void damageMarker(long epoch) throws IOException {
    assertThat(SourceHostFaults.tryDamageMarker(region, source, epoch, new SplittableRandom(1)))
        .isTrue();
  }

  private void restartAndAwaitFreshCut() {
    long epoch = region.findOpenEpoch();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    system.runUntil(
        "a new cut is announced", () -> system.checker.getAnnouncedEpoch() > epoch, TIMEOUT);
    awaitFreshCut();
  }
}
