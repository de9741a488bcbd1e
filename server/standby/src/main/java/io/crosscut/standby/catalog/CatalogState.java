package io.crosscut.standby.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the catalog log. Its collections are never modified.
 *
 * @param version increases with each applied command
 * @param timeMs the catalog time of the last command
 * @param holdVersions by held epoch, the version at which the hold was last placed
 * @param tickRetentionMs that of the last tick, which is the effective value in a log of version
 *     1.0.0; absent in its snapshots
 * @param handledBreakEpochs of each {@link CatalogCommand.HoldClosedCut}; absent likewise
 * @param scheduleDay the day, counted from 1970, at whose end the schedule next holds a cut; 0
 *     without a schedule
 * @param archiveAnnouncements sampled over the archive's retention; null without an archive
 * @param followers absent in the snapshots of releases up to 2.0.0
 */
record CatalogState(
    long version,
    long timeMs,
    AnnouncementHistory announcements,
    Retention retention,
    NavigableMap<Long, Long> holdVersions,
    NavigableMap<Long, RenewedLease> leasesById,
    List<Promotion> promotions,
    @Nullable Long tickRetentionMs,
    @Nullable List<Long> handledBreakEpochs,
    long scheduleDay,
    @Nullable AnnouncementHistory archiveAnnouncements,
    @Nullable FollowerRegistry followers) {
  /** A lease and the catalog time of its last renewal. */
  record RenewedLease(LeaseGrant grant, long renewedAtMs) {}

  static final CatalogState INITIAL =
      new CatalogState(
          0,
          0,
          AnnouncementHistory.EMPTY,
          Retention.NONE,
          new TreeMap<>(),
          new TreeMap<>(),
          List.of(),
          null,
          null,
          0,
          null,
          null);

  FollowerRegistry getFollowers() {
    return requireNonNullElse(followers, FollowerRegistry.EMPTY);
  }

  List<Long> listHandledBreakEpochs() {
    return requireNonNullElse(handledBreakEpochs, List.of());
  }

  CatalogView createView() {
    return new CatalogView(
        retention, leasesById.values().stream().map(RenewedLease::grant).toList(), promotions);
  }
}
