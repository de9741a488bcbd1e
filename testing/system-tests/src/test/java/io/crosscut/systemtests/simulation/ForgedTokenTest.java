package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.SimulatedStatus;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@link PromiseChecker} compares every reported age with the loss window, and {@link ModelService}
 * fails if a service refuses the token of a model client.
 */
final class ForgedTokenTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final HybridTimestamp FORGED_TOKEN = new HybridTimestamp(1_000_000_000, 0, 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedSystem system =
      new SimulatedSystem(
          simulation,
          SystemParameters.createBuilder()
              .withMaxThinkTimeMs(5)
              .withValueBytes(8)
              .withMaxAnnouncementDelayMs(5)
              .build());
  private final PrimaryRegion primary = system.getPrimary();
  private final ExpectedSource source = primary.sources.getFirst();

  @ParameterizedTest
  @CsvSource({"1, false", "4, false", "1, true", "4, true"})
  void forgedEpochNeverUnderstatesTheAge(int epochsAhead, boolean restartsAgent) {
    for (int round = 0; round < 10; round++) {
      system.runUntilReplicated(primary.findOpenEpoch() + 3, TIMEOUT);
      simulation.runFor(Duration.ofMillis(10L * round));
      if (restartsAgent) {
        system.getNode("agent-0").getProcess().kill();
      }
      long forgedEpoch = primary.findOpenEpoch() + epochsAhead;
      TokenForger.sendUnverifiedWrite(primary, source, new HybridTimestamp(forgedEpoch, 0, 0));
      simulation.runFor(Duration.ofMillis(100L * epochsAhead));
      system.getNode("agent-0").startIfStopped();
      system.runUntilReplicated(forgedEpoch + 1, TIMEOUT);
    }
    assertThat(system.getLatestReading().reports().getFirst().sources())
        .filteredOn(report -> report.agent().unopenedEpoch() > 0)
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 1_000_000_000, 1L << 62})
  void backupOfAPoisonedSourceContinues(long epoch) {
    system.runUntilReplicated(5, TIMEOUT);

    TokenForger.sendUnverifiedWrite(primary, source, new HybridTimestamp(epoch, 0, 0));

    system.runUntilReplicated(epoch + 20, TIMEOUT.multipliedBy(2));
    assertThat(system.checker.getRestorableCuts().contains(5)).isTrue();
    assertThat(system.checker.expected.getTopology().listCurrentSources())
        .extracting(SourceHistory::generations)
        .allMatch(generations -> generations.size() == (epoch > 10_000 ? 2 : 1));
  }

  @Test
  @KnownBug(ids = "KB30", failure = "restorable span")
  void restorableSpanOmitsSkippedEpochs() {
    system.runUntilReplicated(5, TIMEOUT);
    TokenForger.sendUnverifiedWrite(primary, source, new HybridTimestamp(1_000, 0, 0));
    system.runUntilReplicated(1_020, TIMEOUT.multipliedBy(2));

    ClusterStatus status =
        SimulatedStatus.buildStatus(
            primary.config, system.checker.expected.getTopology(), system.getLatestReading());

    assertThat(Duration.ofMillis(status.restorable().spanMs()))
        .as("restorable span")
        .isLessThanOrEqualTo(Duration.ofNanos(simulation.getNowNanos()));
  }

  @Test
  void rebootedServiceVerifiesTokensWithoutItsAgent() {
    system.runUntilReplicated(10, TIMEOUT);
    primary.getHost(source).losePower();
    system.getNode(source.name).startIfStopped();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(primary.getService(source.name).verifyToken(FORGED_TOKEN)).isFalse();
    assertThat(source.getLineage().writes)
        .anyMatch(write -> write.replyClock != null && write.replyClock.epoch() > 25);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOutlivesTheDisksOfAllCoordinators(boolean losesAgentDirectories) {
    DiskLossFaults diskLosses = new DiskLossFaults(system);
    system.runUntilReplicated(10, TIMEOUT);
    if (losesAgentDirectories) {
      assertThat(primary.sources).allMatch(diskLosses::tryLoseAgentDirectory);
    }
    primary.coordinatorHosts.forEach(host -> simulation.getHost(host).wipeDisk());
    primary.nodes.forEach(SimulatedNode::startIfStopped);
    system.runUntilReplicated(system.checker.getSavedEpoch() + 5, TIMEOUT);

    assertThat(primary.sources).allMatch(each -> primary.getService(each.name).isEpochEnforced(10));
  }
}
