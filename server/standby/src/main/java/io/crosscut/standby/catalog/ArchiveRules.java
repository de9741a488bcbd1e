package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.Retention;
import java.util.List;

/** Decides which cuts the standbys may leave to the archive (rule 33). */
final class ArchiveRules {
  private ArchiveRules() {}

  /**
   * Returns the first cut from the floor on that the archive lacks and can still get, or {@link
   * Long#MAX_VALUE}.
   */
  static long findFirstPendingCut(Retention retention, CatalogHost host) {
    ArchiveState archive = retention.getPolicy().archive();
    return archive == null
        ? Long.MAX_VALUE
        : host.getWatermark()
            .savedEpochs()
            .subtract(archive.content().epochs())
            .subtract(host.getLostEpochs())
            .findFirstPresent(retention.floorEpoch());
  }

  /**
   * Returns {@code archive} with the held and leased cuts that only it keeps at {@code floorEpoch}.
   * The holds for breaks, and any hold on one of {@code lastClosedEpochs}, stay on the standbys,
   * because a promotion reads only those.
   */
  static ArchiveState takeOverCuts(
      ArchiveState archive,
      Retention previous,
      long floorEpoch,
      HoldTable holds,
      List<Long> leasedEpochs,
      List<Long> lastClosedEpochs) {
    return archive.withProtectedCuts(
        holds.getVersions().keySet().stream()
            .filter(
                epoch ->
                    !previous.isOnStandbys(epoch)
                        || (epoch < floorEpoch
                            && holds.hasTerms(epoch)
                            && !lastClosedEpochs.contains(epoch)
                            && archive.content().baseEpochs().contains(epoch)))
            .toList(),
        leasedEpochs.stream().filter(epoch -> !previous.isOnStandbys(epoch)).toList());
  }
}
