package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.admin.decision.LeaseRenewer;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The time at which a hold or a lease stops protecting its cut. */
final class ProtectionExpiryTest {
  private static final Duration RETENTION = Duration.ofSeconds(40);

  private final SimulatedCatalog catalog = new SimulatedCatalog(1, RETENTION);
  private final Simulation simulation = catalog.simulation;
  private final SimulatedCatalog.Operator operator = catalog.startOperator();

  @Test
  void lastCutBeforeAnOutageGetsAGracePeriod() {
    simulation.runFor(Duration.ofSeconds(10));
    catalog.primaryRunning = false;
    simulation.runFor(Duration.ofSeconds(5));
    long epoch = catalog.getAnnouncedEpoch();
    operator.runCall(session -> session.holdCut(epoch));
    simulation.runFor(RETENTION.plusSeconds(5));
    catalog.primaryRunning = true;
    simulation.runFor(RETENTION.minusSeconds(10));

    operator.runCall(session -> session.releaseHold(epoch, RETENTION.toMillis()));
    simulation.runFor(RETENTION.minusSeconds(10));

    assertThat(catchThrowable(() -> operator.runCall(session -> session.holdCut(epoch))))
        .as("failure of a hold within the grace period")
        .isNull();
  }

  /** A hung disk blocks the thread that applies cuts, but not the event loop of the lease. */
  @Test
  void leaseOfAFollowerWithoutProgressLapses() {
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(0, "follow"));
    simulation.runFor(Duration.ofSeconds(10));
    long appliedEpoch = catalog.getAnnouncedEpoch();
    lease.advanceLease(appliedEpoch);
    catalog.runUntilFloorReaches(appliedEpoch, RETENTION.multipliedBy(2));

    simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(10));

    assertThat(catalog.getRetention().floorEpoch())
        .as("floor beside a follower without progress")
        .isGreaterThan(appliedEpoch);
  }

  @Test
  void followerThatContinuesHasItsLeaseAgain() {
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(0, "follow"));
    simulation.runFor(Duration.ofSeconds(10));
    lease.advanceLease(catalog.getAnnouncedEpoch());
    simulation.runFor(DecisionProtocol.LEASE_DURATION.plusSeconds(5));
    assertThat(catalog.getRetention().leasedEpochs()).isEmpty();

    long appliedEpoch = catalog.getAnnouncedEpoch();
    lease.advanceLease(appliedEpoch);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(catalog.getRetention().leasedEpochs()).containsExactly(appliedEpoch);
  }

  @Test
  void followerThatContinuesAfterItsCutHasExpiredStopsTheFloor() {
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(0, "follow"));
    simulation.runFor(Duration.ofSeconds(10));
    long appliedEpoch = catalog.getAnnouncedEpoch();
    lease.advanceLease(appliedEpoch);
    catalog.runUntilFloorReaches(appliedEpoch + 1, RETENTION.multipliedBy(3));

    lease.watchProgress(simulation::getNowNanos);
    simulation.runFor(Duration.ofSeconds(5));
    long floorEpoch = catalog.getRetention().floorEpoch();
    simulation.runFor(RETENTION.multipliedBy(3));

    assertThat(catalog.getRetention().floorEpoch()).isEqualTo(floorEpoch);
    lease.advanceLease(catalog.getAnnouncedEpoch());
    catalog.runUntilFloorReaches(floorEpoch + 1, Duration.ofSeconds(10));
  }

  @Test
  void gracePeriodSurvivesTheLossOfAllCatalogLogs() {
    Duration retention = Duration.ofSeconds(150);
    catalog.restartWithRetention(retention);
    simulation.runFor(Duration.ofSeconds(10));
    operator.runCall(session -> session.holdCut(10));
    catalog.runUntilFloorReaches(11, retention.multipliedBy(2));
    operator.runCall(session -> session.releaseHold(10, retention.toMillis()));
    simulation.runFor(Duration.ofSeconds(1));

    SimulatedCatalog.NAMES.forEach(name -> simulation.getHost(name).wipeDisk());
    catalog.removeFaults();
    simulation.runFor(retention.minusSeconds(10));

    assertThat(catalog.getRetention().listBaseEpochs()).contains(10L);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(catalog.getRetention().leasedEpochs()).isEmpty();
  }

  @Test
  void restoreStopsTheFloorOnlyWhileItReadsAndKeepsItsCut() {
    simulation.runFor(Duration.ofSeconds(10));
    long epoch = catalog.getAnnouncedEpoch();
    LeaseRenewer lease = operator.runCall(session -> session.acquireLease(epoch, "restore"));
    AtomicLong readCount = new AtomicLong();
    lease.watchProgress(readCount::get);
    for (int index = 0; index < 10; index++) {
      simulation.runFor(DecisionProtocol.LEASE_DURATION.dividedBy(2));
      readCount.incrementAndGet();
    }
    assertThat(catalog.getRetention().floorEpoch()).isZero();

    simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(3));
    readCount.incrementAndGet();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(catalog.getRetention().floorEpoch()).isGreaterThan(epoch);
    assertThat(catalog.getRetention().leasedEpochs()).containsExactly(epoch);
    assertThat(lease.isLapsed()).isFalse();
  }

  @Test
  void restoreStopsTheFloorOfFullStandbysAfterAtMostOneMove() {
    simulation.runFor(Duration.ofSeconds(10));
    LeaseRenewer first = leaseNewestCut();
    catalog.standbys.values().forEach(standby -> standby.full = true);
    simulation.runFor(RETENTION.multipliedBy(2));
    LeaseRenewer second = leaseNewestCut();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(catalog.getRetention().floorEpoch()).isZero();

    operator.runCall(_ -> first.releaseLease());
    catalog.runUntilFloorReaches(1, Duration.ofSeconds(5));
    long floorEpoch = catalog.getRetention().floorEpoch();
    simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(2));

    assertThat(catalog.getRetention().floorEpoch()).isEqualTo(floorEpoch);
    assertThat(second.isLapsed()).isFalse();
  }

  @Test
  void overlappingRestoresDoNotStopExpiry() {
    catalog.standbys.values().forEach(standby -> standby.full = true);
    simulation.runFor(Duration.ofSeconds(10));
    LeaseRenewer lease = leaseNewestCut();
    for (int index = 0; index < 10; index++) {
      simulation.runFor(RETENTION);
      LeaseRenewer previous = lease;
      lease = leaseNewestCut();
      operator.runCall(_ -> previous.releaseLease());
    }

    assertThat(catalog.getRetention().floorEpoch())
        .as("floor beside overlapping restores")
        .isPositive();
  }

  private LeaseRenewer leaseNewestCut() {
    return operator.runCall(
        session -> session.acquireLease(catalog.getAnnouncedEpoch(), "restore"));
  }
}
