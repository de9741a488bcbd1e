package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fixed faults in the closures of an {@link ExternalRun}. All times are simulated. */
final class ClosureScenarioTest {
  private final ExternalRun run = ExternalRun.startWithSingleAgents(1);
  private final Simulation simulation = run.getSimulation();

  /** The checker requires that every cut is closed, and that none counts an untracked write. */
  @Test
  void includesDependenciesOnAStreamThatTheProposalLacks() throws IOException {
    run.getServers().forEach(server -> server.listsStreamLate = true);

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
  }

  /** Without the restarts, the cut would count those dependencies as untracked. */
  @Test
  void repeatsAClosureThatNeedsNewProposals() throws IOException {
    ExternalServer server = run.getServers().getFirst();
    for (int round = 0; round < 2; round++) {
      server.unobservedExtensionCount = 3;

      simulation.runFor(Duration.ofSeconds(2));

      assertThat(server.unobservedExtensionCount).isZero();
    }
    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
  }

  /** KB2421. With one such write in each round, every closure is longer than the one before. */
  @Test
  void closuresKeepUpWithLargeWritesInRoundsOfBoundedSize() {
    ExternalServer server = run.getServers().getLast();
    server.scannedBytesPerWrite = 4 << 20;
    simulation
        .getNetwork()
        .setLatency(List.of("agent-2"), COORDINATORS, Duration.ofMillis(8), Duration.ZERO);
    long startEpoch = run.getSavedEpoch();

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(run.getSavedEpoch() - startEpoch).as("saved epochs of 40").isGreaterThan(35);
    assertThat(server.maxScanBytes).isLessThanOrEqualTo(32 << 20);
  }

  /** Each new closure has a write that depends on a still newer commit without a token. */
  @Test
  @KnownBug(ids = "KB1305", failure = "counts \\d+ untracked writes")
  void tracksWritesThatAlwaysFollowAnUnobservedCommit() throws IOException {
    run.getServers().getFirst().unobservedExtensionCount = 100;

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
  }

  /** KB1854. */
  @Test
  void preparesAProposalInSteps() throws IOException {
    ExternalServer server = run.getServers().getFirst();
    server.backlogStepCount = 50;

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(server.backlogStepCount).isZero();
    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
  }

  @Test
  void sourcesThatAlwaysNeedNewProposalsStopNoCut() throws IOException {
    run.getServers().forEach(server -> server.alwaysNeedsNewProposals = true);

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
    assertThat(run.getMaxLossWindow()).isLessThan(Duration.ofSeconds(2));
  }

  /** A request of a higher term is from coordinators that have since lost their disks. */
  @ParameterizedTest
  @CsvSource({"1, 1000", "3, 3000"})
  void lateRequestOfAnotherLeaderStopsNoCut(long lateTerm, long maxWindowMs) throws IOException {
    AtomicBoolean isInjected = new AtomicBoolean();
    run.setDeliveryFilter(
        message -> {
          if (!(message instanceof ProposeMarker request)) {
            return List.of(message);
          }
          ProposeMarker current = copyRequest(request, request.closureId(), 2);
          return isInjected.getAndSet(true)
              ? List.of(current)
              : List.of(current, copyRequest(request, ~request.closureId(), lateTerm));
        });

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(run.finishScenario().savedEpochs().listRanges()).hasSize(1);
    assertThat(isInjected).isTrue();
    assertThat(run.getMaxLossWindow()).isLessThan(Duration.ofMillis(maxWindowMs));
  }

  @Test
  void markersHaveTheTimeOfTheAgentIfTheCoordinatorsAreSlow() {
    COORDINATORS.forEach(
        name -> simulation.getHost(name).getClock().stepWallClock(Duration.ofSeconds(-5)));
    simulation.runFor(Duration.ofSeconds(1));
    long startMicros = simulation.getHost("agent-0").getClock().getWallMicros();
    simulation.runFor(Duration.ofSeconds(1));
    List<Long> times = new ArrayList<>();
    run.setDeliveryFilter(
        message -> {
          if (message instanceof MarkersClosed closed) {
            closed.markers().forEach(marker -> times.add(marker.closedBeforeMicros()));
          }
          return List.of(message);
        });

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(times).isNotEmpty().allMatch(micros -> micros > startMicros);
  }

  private static ProposeMarker copyRequest(ProposeMarker request, long closureId, long term) {
    return new ProposeMarker(
        request.joinId(),
        closureId,
        request.firstEpoch(),
        request.lastEpoch(),
        request.includesAllItems(),
        request.committedEpoch(),
        request.committedBeforeMicros(),
        request.observedEnds(),
        term);
  }
}
