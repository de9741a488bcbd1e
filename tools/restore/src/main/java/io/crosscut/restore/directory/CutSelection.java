package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.SavedHistory;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.restore.CutSelector;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects a cut by its epoch or by a time, or the newest if both are null.
 *
 * @param time selects the newest cut that is certain to contain no write issued after it
 */
public record CutSelection(@Nullable Long epoch, @Nullable Instant time) {
  /** A cut that precedes the requested time by more than this and its resolution gets a warning. */
  private static final Duration WARNING_DISTANCE = Duration.ofSeconds(1);

  /** Returns the epoch of the cut, or throws a {@link UsageException} if it is not restorable. */
  public long resolveEpoch(ClusterConfig config, CutCatalog catalog, RecoveryListener listener)
      throws IOException {
    RestorableCuts cuts = catalog.readRestorableCuts();
    long resolvedEpoch =
        requireNonNullElse(
            epoch, (time == null ? cuts.savedEpochs() : cuts.getRestorableEpochs()).getLast());
    cuts.requireRestorable(resolvedEpoch);
    long selectedEpoch =
        time == null
            ? resolvedEpoch
            : catalog.readUnexpiredCuts(
                current ->
                    selectEpochAt(
                        requireNonNull(time),
                        listCandidates(requireNonNull(time), current, config, catalog),
                        config,
                        catalog,
                        listener));
    if (epoch == null && !cuts.confirmed()) {
      listener.printWarningOnce(CutCaveats.NEWER_CUTS_WARNING);
      selectedEpoch =
          limitToAnnouncedCut(
              selectedEpoch,
              catalog.findAnnouncedEpoch(),
              cuts.getRestorableEpochs(),
              listener::printWarning);
    }
    if (epoch == null && time == null && lacksConfiguredTimeline(config, catalog)) {
      throw new UsageException(
          "these standbys have no cut of timeline %d, so their latest cut lacks its writes; if other standbys back it up, name those in the [[standby]] tables. To accept that loss, name the cut, as in 'crosscut restore --cut %d'"
              .formatted(config.getTimeline(), selectedEpoch));
    }
    return selectedEpoch;
  }

  /** Omits the archive if {@code time} follows the standbys' floor, because it may be down. */
  private static IntervalSet listCandidates(
      Instant time, RestorableCuts cuts, ClusterConfig config, CutCatalog catalog)
      throws IOException {
    IntervalSet epochs = cuts.getRestorableEpochs();
    IntervalSet recentEpochs =
        epochs
            .subtract(cuts.archivedEpochs())
            .intersect(IntervalSet.ofRange(cuts.retention().floorEpoch(), epochs.getLast()));
    return cuts.archivedEpochs().isEmpty()
            || recentEpochs.isEmpty()
            || catalog
                .readCut(recentEpochs.findFirstPresent(0))
                .endedAt()
                .plus(config.getMaxClockError())
                .isAfter(time)
        ? epochs
        : recentEpochs;
  }

  /** Returns whether all saved cuts are of earlier timelines than that of {@code config}. */
  private static boolean lacksConfiguredTimeline(ClusterConfig config, CutCatalog catalog)
      throws IOException {
    if (config.getTimeline() == 1) {
      return false;
    }
    SavedHistory history = catalog.readHistory();
    return IntStream.rangeClosed(config.getTimeline(), history.watermark().timeline())
        .allMatch(timeline -> history.findNewestEpoch(timeline) == 0);
  }

  /**
   * Returns the newest of {@code restorableEpochs} up to {@code epoch} and {@code announcedEpoch}.
   */
  static long limitToAnnouncedCut(
      long epoch, long announcedEpoch, IntervalSet restorableEpochs, Consumer<String> warnings) {
    if (epoch <= announcedEpoch) {
      return epoch;
    }
    String message =
        "no second standby is known to have cut %1$d, so a promotion may have dropped it; if there was no promotion, restore it with --cut %1$d"
            .formatted(epoch);
    long limitedEpoch =
        restorableEpochs.intersect(IntervalSet.ofRange(0, announcedEpoch)).getLast();
    if (limitedEpoch == 0) {
      throw new UsageException(message);
    }
    warnings.accept(message);
    return limitedEpoch;
  }

  private static long selectEpochAt(
      Instant time,
      IntervalSet epochs,
      ClusterConfig config,
      CutCatalog catalog,
      RecoveryListener listener)
      throws IOException {
    long epoch =
        CutSelector.findCutAt(
            catalog::listCuts,
            catalog.selectCutsToScan(epochs, time.minus(config.getMaxClockError())),
            time,
            config.getMaxClockError(),
            config.getEpochInterval());
    Instant endedAt = catalog.readCut(epoch).endedAt();
    Duration distance =
        Duration.between(endedAt, time)
            .minus(config.getMaxClockError())
            .minus(config.getEpochInterval());
    if (epoch < epochs.getLast()
        && (!epochs.contains(epoch + 1) || distance.compareTo(WARNING_DISTANCE) > 0)) {
      listener.printWarning(
          "no cut is restorable between "
              + epoch
              + " and "
              + epochs.findFirstPresent(epoch + 1)
              + ", so the chosen cut is from "
              + endedAt);
    }
    return epoch;
  }

  /** Returns the option of {@code crosscut restore} that makes this selection. */
  String formatOption() {
    return time != null ? "--time " + time : "--cut " + requireNonNullElse(epoch, "latest");
  }
}
