package io.crosscut.standby.catalog;

import static io.crosscut.standby.catalog.SimulatedCatalog.NAMES;
import static io.crosscut.standby.catalog.SimulatedCatalog.TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.decision.CatalogUnavailableException;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.LeaseRenewer;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.catalog.SimulatedCatalog.Operator;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final Duration RETENTION = ofSeconds(4);

  private final SimulatedCatalog catalog = new SimulatedCatalog(1, RETENTION);
  private final Simulation simulation = catalog.simulation;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("catalog.seeds", 25));
  }

  @Test
  void floorFollowsRetentionAndStopsAtTheNewestCut() {
    simulation.runFor(ofSeconds(20));
    assertThat(catalog.getAnnouncedEpoch() - catalog.getRetention().floorEpoch())
        .isBetween(38L, 50L);

    catalog.primaryRunning = false;
    simulation.runFor(ofSeconds(20));
    assertThat(catalog.getRetention().floorEpoch()).isEqualTo(catalog.getAnnouncedEpoch());
  }

  @Test
  void floorWaitsUntilCompactionIsWorthwhile() {
    catalog.standbys.values().forEach(standby -> standby.compactionCostEffective = false);
    simulation.runFor(ofSeconds(20));
    assertThat(catalog.getRetention().floorEpoch()).isZero();

    catalog.standbys.values().forEach(standby -> standby.compactionCostEffective = true);
    catalog.runUntilFloorReaches(150, ofSeconds(1));
  }

  @Test
  void holdOutlivesTheFloorUntilItIsReleased() {
    Operator operator = catalog.startOperator();
    operator.runCall(session -> session.holdCut(10));
    catalog.runUntilFloorReaches(60, TIMEOUT);
    assertThat(catalog.getRetention().listBaseEpochs()).contains(10L);

    assertThat(operator.<Boolean>runCall(session -> session.releaseHold(10, null))).isTrue();
    assertThat(operator.<Boolean>runCall(session -> session.releaseHold(10, null))).isFalse();
    assertThatThrownBy(() -> operator.runCall(session -> session.holdCut(10)))
        .hasCauseInstanceOf(UsageException.class)
        .hasMessageContaining("cut 10 has expired");
    assertThatThrownBy(() -> operator.runCall(session -> session.acquireLease(10, "restore")))
        .hasCauseInstanceOf(UsageException.class);
  }

  @Test
  void releasedCutCanBeHeldAgainDuringItsGracePeriod() {
    Operator operator = catalog.startOperator();
    operator.runCall(session -> session.holdCut(10));
    catalog.runUntilFloorReaches(60, TIMEOUT);
    operator.runCall(session -> session.releaseHold(10, 100_000L));
    simulation.runFor(ofSeconds(90));
    assertThat(catalog.getRetention().floorEpoch()).isGreaterThan(900);
    operator.runCall(session -> session.holdCut(10));

    operator.runCall(session -> session.releaseHold(10, 100_000L));
    simulation.runFor(ofSeconds(101));

    assertThat(catalog.getRetention().listBaseEpochs()).doesNotContain(10L);
  }

  @Test
  void fileRaisesTheRetentionAndOnlyAnOperatorLowersIt() {
    Operator operator = catalog.startOperator();
    catalog.restartWithRetention(ofSeconds(100));
    simulation.runFor(ofSeconds(5));
    assertThatThrownBy(() -> operator.runCall(session -> session.setRetention(RETENTION)))
        .hasMessageContaining("has a configuration with a retention of 100s");
    catalog.restartWithRetention(RETENTION);
    simulation.runFor(ofSeconds(50));
    assertThat(catalog.getRetention().floorEpoch()).isZero();

    operator.runCall(session -> session.setRetention(RETENTION));

    catalog.runUntilFloorReaches(catalog.getAnnouncedEpoch(), ofSeconds(10));
  }

  @Test
  void retentionOutlivesTheLossOfEveryCatalogLog() {
    catalog.restartWithRetention(ofSeconds(100));
    simulation.runFor(ofSeconds(5));
    NAMES.forEach(name -> simulation.getHost(name).wipeDisk());
    catalog.restartWithRetention(RETENTION);
    simulation.runFor(ofSeconds(50));

    assertThat(
            catalog.startOperator().runCall(DecisionSession::readCatalog).retention().floorEpoch())
        .isZero();
  }

  @Test
  void releaseOfAnAutomaticHoldIsFinal() {
    Topology topology = Topology.fromConfig(SimulatedClusters.createConfig(1, 1, 100));
    ReportBreak report = new ReportBreak(topology.sources().getFirst().getName(), 1, 1, 10, "test");
    catalog
        .standbys
        .values()
        .forEach(standby -> standby.topology = topology.applyChange(report, 1, 20));
    catalog.runUntilFloorReaches(60, TIMEOUT);
    assertThat(catalog.getRetention().heldEpochs()).containsExactly(10L);

    catalog.startOperator().runCall(session -> session.releaseHold(10, null));
    catalog.restartWithRetention(RETENTION);
    simulation.runFor(ofSeconds(10));

    assertThat(catalog.getRetention().heldEpochs()).isEmpty();
  }

  @Test
  void unsavedCutCannotBeHeld() {
    catalog.standbys.values().forEach(standby -> standby.compactionCostEffective = false);
    Operator operator = catalog.startOperator();
    for (long epoch : new long[] {0, SimulatedCatalog.GAPS.getLast(), 1_000_000}) {
      assertThatThrownBy(() -> operator.runCall(session -> session.holdCut(epoch)))
          .hasMessageContaining("does not know cut " + epoch + " as saved");
    }
    assertThat(catalog.getRetention().heldEpochs()).isEmpty();
  }

  @Test
  void holdCountAndRequestSizeAreLimited() {
    catalog.standbys.values().forEach(standby -> standby.compactionCostEffective = false);
    Operator operator = catalog.startOperator();
    simulation.runFor(ofSeconds(40));
    LongStream.range(100, 100 + OperationValidator.MAX_HOLD_COUNT)
        .forEach(epoch -> operator.runCall(session -> session.holdCut(epoch)));
    assertThatThrownBy(() -> operator.runCall(session -> session.holdCut(99)))
        .hasMessageContaining("limit of 256 holds");
    assertThatThrownBy(
            () -> operator.runCall(session -> session.acquireLease(99, "x".repeat(20_000))))
        .hasCauseInstanceOf(UsageException.class)
        .hasMessageContaining("the limit is");
  }

  @Test
  void leaseKeepsAReleasedHoldAndStopsTheFloorUntilItsOwnerDies() {
    Operator operator = catalog.startOperator();
    operator.runCall(session -> session.holdCut(10));
    catalog.runUntilFloorReaches(60, TIMEOUT);
    operator.runCall(session -> session.acquireLease(10, "restore"));
    operator.runCall(session -> session.releaseHold(10, null));
    long floorEpoch = catalog.getRetention().floorEpoch();

    simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(2));
    assertThat(catalog.getRetention().listBaseEpochs()).containsExactly(10L, floorEpoch);

    operator.process.kill();
    catalog.runUntilFloorReaches(floorEpoch + 1, DecisionProtocol.LEASE_DURATION.plusSeconds(1));
    assertThat(catalog.getRetention().leasedEpochs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void leaseSurvivesAnOutageLongerThanItsDuration(long seed) {
    SimulatedCatalog partitioned = new SimulatedCatalog(seed, ofSeconds(80));
    LeaseRenewer lease =
        partitioned.startOperator().runCall(session -> session.acquireLease(1, "restore"));
    partitioned.simulation.runFor(ofMillis(20_000 + 333 * seed));
    partitioned.simulation.getNetwork().partition(NAMES, NAMES);
    partitioned.simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(2));
    partitioned.removeFaults();
    partitioned.simulation.runFor(TIMEOUT);

    assertThat(partitioned.getRetention().floorEpoch()).isZero();
    assertThat(lease.isLapsed()).isFalse();
  }

  @Test
  void pausedOwnerLearnsThatItsLeaseHasLapsed() {
    Operator operator = catalog.startOperator();
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(1, "restore"));
    operator.process.pause();
    catalog.runUntilFloorReaches(2, DecisionProtocol.LEASE_DURATION.plusSeconds(1));
    assertThat(lease.isLapsed()).isFalse();

    operator.process.resume();
    simulation.runUntil("the owner learns of the lapse", lease::isLapsed, TIMEOUT);
  }

  @Test
  void restartLoopOfAllMembersDoesNotPostponeExpiryForever() {
    SimulatedCatalog restarted = new SimulatedCatalog(1, ofSeconds(100));
    for (int restartCount = 0;
        restartCount < 200 && restarted.getRetention().floorEpoch() == 0;
        restartCount++) {
      restarted.simulation.runFor(ofSeconds(4));
      NAMES.forEach(name -> restarted.simulation.getHost(name).losePower());
      restarted.removeFaults();
    }
    assertThat(restarted.getRetention().floorEpoch()).isPositive();
  }

  @Test
  void wipedMemberRecoversHoldsAndLeasesFromASnapshot() {
    Operator operator = catalog.startOperator();
    operator.runCall(session -> session.holdCut(10));
    operator.runCall(session -> session.acquireLease(9, "restore"));
    simulation.runFor(ofSeconds(500));
    simulation.getHost(NAMES.getFirst()).wipeDisk();
    FakeStandby wiped = catalog.standbys.get(NAMES.getFirst());
    wiped.retention = Retention.NONE;
    catalog.removeFaults();
    simulation.runFor(ofSeconds(5));

    assertThat(wiped.retention.heldEpochs()).containsExactly(10L);
    assertThat(wiped.retention.leasedEpochs()).containsExactly(9L);
  }

  @Test
  void callFailsWithoutWaitingForItsTimeoutWhenTwoStandbysAreDown() {
    simulation.runFor(ofSeconds(2));
    NAMES.subList(0, 2).forEach(name -> catalog.standbys.get(name).process.kill());
    assertThatThrownBy(() -> catalog.startOperator().runCall(DecisionSession::readCatalog))
        .hasCauseInstanceOf(CatalogUnavailableException.class)
        .hasMessageContaining("needs two running standbys");
  }

  @Test
  void idleGroupSendsAndSyncsLittle() {
    Simulation idle = new SimulatedCatalog(1, Duration.ofDays(1)).simulation;
    idle.runFor(ofSeconds(200));
    assertThat(idle.getNetwork().getSentBytes(NAMES, NAMES) / 200).isBetween(1L, 25_000L);
    assertThat(idle.getHost(NAMES.getFirst()).getDisk().getSyncCount()).isLessThan(200);
  }

  @Test
  void announcementHistoryStaysBoundedForAYear() {
    long retentionMs = Duration.ofDays(1).toMillis();
    long timeMs = 0;
    AnnouncementHistory history = AnnouncementHistory.EMPTY;
    for (; timeMs < 365 * retentionMs; timeMs += 120_000) {
      history = history.addSample(timeMs, timeMs / 100, retentionMs);
    }
    assertThat(history.samples()).hasSizeLessThanOrEqualTo(258);
    assertThat(timeMs - 100 * history.findFloorCandidate(timeMs, retentionMs))
        .isBetween(retentionMs, retentionMs + retentionMs / 128);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdsAndLeasesSurviveRandomFaults(long seed) {
    SimulatedCatalog faulty = new SimulatedCatalog(seed, RETENTION);
    Operator operator = faulty.startOperator();
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(0, "follow"));
    Set<Long> heldEpochs = new TreeSet<>();
    long appliedEpoch = 0;
    for (int step = 0; step < 40; step++) {
      faulty.injectRandomFault();
      long epoch = faulty.getAnnouncedEpoch() - faulty.simulation.getRandom().nextInt(80);
      long floorEpoch = faulty.getRetention().floorEpoch();
      boolean expired =
          epoch < floorEpoch && !faulty.getRetention().listBaseEpochs().contains(epoch);
      CompletableFuture<?> hold =
          operator
              .startCall(session -> session.holdCut(epoch))
              .thenRun(() -> heldEpochs.add(epoch));
      faulty.simulation.runFor(ofMillis(faulty.simulation.getRandom().nextInt(1400)));

      assertThat(expired && hold.isDone() && !hold.isCompletedExceptionally())
          .as("expired cut %d is held", epoch)
          .isFalse();
      assertThat(faulty.getRetention().heldEpochs())
          .containsAll(heldEpochs)
          .noneMatch(SimulatedCatalog.GAPS::contains);
      assertThat(faulty.getRetention().floorEpoch()).isLessThanOrEqualTo(appliedEpoch);
      if (step % 10 == 5) {
        appliedEpoch = faulty.getAnnouncedEpoch();
        lease.advanceLease(appliedEpoch);
      }
    }
    faulty.removeFaults();
    faulty.simulation.runFor(ofSeconds(10));
    assertThat(lease.isLapsed()).isFalse();
    operator.runCall(_ -> lease.releaseLease());
    faulty.simulation.getHost(faulty.chooseName()).losePower();
    faulty.runUntilFloorReaches(faulty.getAnnouncedEpoch(), TIMEOUT);
    assertThat(faulty.getRetention().heldEpochs()).containsAll(heldEpochs);
  }
}
