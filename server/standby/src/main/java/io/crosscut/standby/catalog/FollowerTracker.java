package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.FollowerLeases;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers the cut of each follower's lease for status. A follower that hangs loses its lease, so
 * one that had stopped advancing before that stays listed.
 */
final class FollowerTracker {
  private record Progress(long epoch, long changedAtNanos, long leasedAtNanos) {}

  private static final long MIN_STALL_NANOS = DecisionProtocol.LEASE_DURATION.toNanos() / 2;
  private static final long EXPIRY_NANOS = Duration.ofDays(1).toNanos();
  private static final int MAX_FOLLOWER_COUNT = 256;

  private final Map<String, Progress> progressByLocation = new TreeMap<>();

  /** Call it periodically with all leases. */
  void updateLeases(List<LeaseGrant> leases, long nowNanos) {
    Map<String, Long> leasedEpochs = new TreeMap<>();
    for (LeaseGrant lease : leases) {
      FollowerLeases.findLocation(lease.purpose())
          .ifPresent(location -> leasedEpochs.merge(location, lease.cutEpoch(), Math::max));
    }
    leasedEpochs.forEach(
        (location, epoch) -> {
          Progress last = progressByLocation.get(location);
          long changedAtNanos =
              last != null && last.epoch() == epoch ? last.changedAtNanos() : nowNanos;
          progressByLocation.put(location, new Progress(epoch, changedAtNanos, nowNanos));
        });
    progressByLocation
        .values()
        .removeIf(
            progress ->
                progress.leasedAtNanos() != nowNanos
                    && (progress.leasedAtNanos() - progress.changedAtNanos() < MIN_STALL_NANOS
                        || nowNanos - progress.leasedAtNanos() > EXPIRY_NANOS
                        || progressByLocation.size() > MAX_FOLLOWER_COUNT));
  }

  /** Returns the epochs by location. */
  Map<String, Long> getEpochs() {
    Map<String, Long> epochs = new TreeMap<>();
    progressByLocation.forEach((location, progress) -> epochs.put(location, progress.epoch()));
    return epochs;
  }
}
