package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Limits a floor candidate by the leases. Overlapping restores would stop the floor without end, so
 * a lease that starts after a full node has requested the next floor keeps only its cut.
 */
final class LeaseFloorLimit {
  private long previousFloorEpoch;

  /** The leases that existed when a full node first requested the next floor. */
  private List<Long> earlierLeaseIds = List.of();

  long limitCandidate(
      long floorEpoch,
      long candidateEpoch,
      List<LeaseGrant> leases,
      LongPredicate isRequestedByFullNode) {
    if (floorEpoch != previousFloorEpoch || leases.isEmpty()) {
      previousFloorEpoch = floorEpoch;
      earlierLeaseIds = List.of();
    }
    long limitEpoch =
        leases.stream().mapToLong(LeaseGrant::floorLimit).reduce(candidateEpoch, Math::min);
    if (limitEpoch > floorEpoch
        || candidateEpoch <= floorEpoch
        || !isRequestedByFullNode.test(candidateEpoch)) {
      return limitEpoch;
    }
    if (earlierLeaseIds.isEmpty()) {
      earlierLeaseIds = leases.stream().map(LeaseGrant::id).toList();
    }
    limitEpoch = candidateEpoch;
    for (LeaseGrant lease : leases) {
      if (earlierLeaseIds.contains(lease.id())) {
        limitEpoch = Math.min(limitEpoch, lease.floorLimit());
      } else if (lease.cutEpoch() >= floorEpoch) {
        limitEpoch = Math.min(limitEpoch, Math.max(lease.cutEpoch(), lease.floorLimit()));
      }
    }
    return limitEpoch;
  }
}
