package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.FollowerLeases;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FollowerTrackerTest {
  private static final String LOCATION = "host:/warm";

  private final FollowerTracker tracker = new FollowerTracker();

  @Test
  void followerWithALapsedLeaseStaysListedForADay() {
    updateLeases(0, createLease(10), new LeaseGrant(2, 5, 5, "restore"));
    updateLeases(60, createLease(10));
    updateLeases(80_000);
    assertThat(tracker.getEpochs()).isEqualTo(Map.of(LOCATION, 10L));
    updateLeases(90_000);
    assertThat(tracker.getEpochs()).isEmpty();
  }

  @Test
  void restartedFollowerReplacesItsPredecessorAndIsForgottenOnRelease() {
    updateLeases(0, createLease(10));
    updateLeases(50, createLease(500), createLease(10));
    assertThat(tracker.getEpochs()).isEqualTo(Map.of(LOCATION, 500L));
    updateLeases(70, createLease(700));
    updateLeases(71);
    assertThat(tracker.getEpochs()).isEmpty();
  }

  private void updateLeases(long timeS, LeaseGrant... leases) {
    tracker.updateLeases(List.of(leases), SECONDS.toNanos(timeS));
  }

  private static LeaseGrant createLease(long epoch) {
    return new LeaseGrant(-epoch, epoch, epoch, FollowerLeases.formatPurpose(LOCATION));
  }
}
