package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.RemoveFollower;
import io.crosscut.protocol.message.FollowerLeases;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The followers in the catalog's state. A follower is registered when its lease first names a cut
 * that it has applied. It stays registered without a lease, so that status shows a stopped one,
 * until an operator removes it or a promotion ends the timeline that it has followed.
 *
 * @param epochsByLocation the last cut that each follower has reported as applied
 */
record FollowerRegistry(Map<String, Long> epochsByLocation) {
  static final FollowerRegistry EMPTY = new FollowerRegistry(Map.of());

  /** Beyond this count, a new follower replaces the one with the oldest cut. */
  private static final int MAX_FOLLOWER_COUNT = 256;

  /** Returns the registry after {@code command}, which has been applied to {@code promotions}. */
  FollowerRegistry applyCommand(CatalogCommand command, List<Promotion> promotions) {
    Map<String, Long> epochs = new TreeMap<>(epochsByLocation);
    switch (command) {
      // Until its first cut is applied, a follower's floorLimit is the floor, below cutEpoch.
      case Execute(_, PutLease lease) when Objects.equals(lease.floorLimit(), lease.cutEpoch()) ->
          FollowerLeases.findLocation(lease.purpose())
              .ifPresent(location -> epochs.merge(location, lease.cutEpoch(), Math::max));
      case Execute(_, RemoveFollower(String location)) -> epochs.remove(location);
      default -> {}
    }
    // This also removes a follower that renews its lease after the promotion, until its next cut.
    if (!promotions.isEmpty()) {
      long endedEpoch = promotions.getLast().finalWatermark().epoch();
      epochs.values().removeIf(epoch -> epoch <= endedEpoch);
    }
    if (epochs.size() > MAX_FOLLOWER_COUNT) {
      epochs.remove(Collections.min(epochs.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    return new FollowerRegistry(epochs);
  }
}
