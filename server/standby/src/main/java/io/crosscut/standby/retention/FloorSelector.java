package io.crosscut.standby.retention;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheck;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheckResult;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.LossDetector;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, lets the floor move only to a cut that every group has just read from
 * its devices (rules 14 and 19). See journal/kb5-compaction-read-first.md.
 */
public final class FloorSelector {
  /** A node that no longer selects floors is not the leader. */
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** An unused result is valid for as long as the check took, or for this long. */
  private static final long MIN_RESULT_LIFETIME_NANOS = SECONDS.toNanos(1);

  private static final class RunningCheck {
    final ExpiryCheck request;
    final long startedAtNanos;
    long unfinishedAtNanos;

    RunningCheck(long floorEpoch, long lastEpoch, long nowNanos) {
      // An id of 0 means no result.
      request = new ExpiryCheck(nowNanos | 1, floorEpoch, lastEpoch);
      startedAtNanos = nowNanos;
      unfinishedAtNanos = nowNanos;
    }

    boolean isOutdated(long nowNanos) {
      return nowNanos - unfinishedAtNanos
          > Math.max(MIN_RESULT_LIFETIME_NANOS, unfinishedAtNanos - startedAtNanos);
    }
  }

  private final Clock clock;
  private final StoreWriter writer;
  private final LossDetector losses;
  private @Nullable RunningCheck check;
  private long selectedAtNanos;

  public FloorSelector(Clock clock, StoreWriter writer, LossDetector losses) {
    this.clock = clock;
    this.writer = writer;
    this.losses = losses;
  }

  /** Returns what this node asks all standbys to read. */
  public @Nullable ExpiryCheck getRequest() {
    return check == null || clock.getMonotonicNanos() - selectedAtNanos > REQUEST_TIMEOUT_NANOS
        ? null
        : check.request;
  }

  /**
   * See {@link io.crosscut.standby.catalog.CatalogHost#selectFloor}. The catalog may hold {@code
   * closedEpoch} when the floor passes it.
   */
  public long selectFloor(
      Retention retention, long closedEpoch, long candidateEpoch, LongPredicate isExpiryDue) {
    long floorEpoch = retention.floorEpoch();
    Map<Integer, List<MissingCuts>> reports = losses.listReportsByGroup();
    reports.keySet().removeIf(group -> !hasShare(group, floorEpoch, candidateEpoch));
    LostCuts reportedCuts =
        combineReports(reports, report -> Optional.of(report.cuts())).orElseThrow();
    Optional<LostCuts> checkedCuts = updateCheck(floorEpoch, reports, reportedCuts);
    if (candidateEpoch <= floorEpoch) {
      return floorEpoch;
    }
    if (listSavedCuts(floorEpoch, candidateEpoch)
        .subtract(losses.getLostCuts().getEpochs())
        .isEmpty()) {
      return isExpiryDue.test(candidateEpoch) ? candidateEpoch : floorEpoch;
    }
    long targetEpoch = findSafeFloor(retention, closedEpoch, candidateEpoch, reportedCuts);
    if (targetEpoch <= floorEpoch) {
      return floorEpoch;
    }
    // A floor that was due when its check started stays due, so that no check is wasted.
    boolean isDue = isExpiryDue.test(targetEpoch);
    if (!isDue && (check == null || targetEpoch < check.request.lastEpoch())) {
      return floorEpoch;
    }
    if (check == null) {
      check = new RunningCheck(floorEpoch, targetEpoch, clock.getMonotonicNanos());
    }
    long epoch = Math.min(targetEpoch, check.request.lastEpoch());
    return checkedCuts.isPresent()
            && findSafeFloor(retention, closedEpoch, epoch, checkedCuts.get()) == epoch
        ? epoch
        : floorEpoch;
  }

  /**
   * Discards a check that is of no further use. Returns the cuts that the check has found missing,
   * once a node of every group has finished it.
   */
  private Optional<LostCuts> updateCheck(
      long floorEpoch, Map<Integer, List<MissingCuts>> reports, LostCuts reportedCuts) {
    long nowNanos = clock.getMonotonicNanos();
    ExpiryCheck request = getRequest();
    selectedAtNanos = nowNanos;
    if (check == null
        || request == null
        || request.floorEpoch() != floorEpoch
        || reportedCuts.getEpochs().contains(request.lastEpoch())
        || losses.getFloorLimit() == 0) {
      check = null;
      return Optional.empty();
    }
    Optional<LostCuts> checkedCuts = combineReports(reports, report -> findResult(report, request));
    if (checkedCuts.isEmpty() || checkedCuts.get().getEpochs().contains(request.lastEpoch())) {
      check.unfinishedAtNanos = nowNanos;
    } else if (check.isOutdated(nowNanos)) {
      check = null;
      return Optional.empty();
    }
    return checkedCuts;
  }

  private static Optional<LostCuts> findResult(MissingCuts report, ExpiryCheck request) {
    ExpiryCheckResult result = report.expiryCheck();
    return result != null && result.id() == request.id()
        ? Optional.of(result.missingCuts())
        : Optional.empty();
  }

  /**
   * Returns the cuts that all nodes of a group with a value lack; empty if a group has no value.
   */
  private static Optional<LostCuts> combineReports(
      Map<Integer, List<MissingCuts>> reports, Function<MissingCuts, Optional<LostCuts>> values) {
    LostCuts combined = LostCuts.NONE;
    for (List<MissingCuts> nodes : reports.values()) {
      Optional<LostCuts> common =
          nodes.stream().map(values).flatMap(Optional::stream).reduce(LostCuts::intersect);
      if (common.isEmpty()) {
        return Optional.empty();
      }
      combined = combined.unite(common.get());
    }
    return Optional.of(combined);
  }

  /**
   * Returns the newest saved cut up to {@code maxEpoch} that is not among {@code missingCuts}, or
   * 0. It passes no protected cut whose only copy is in another group, which would then delete it.
   */
  private long findSafeFloor(
      Retention retention, long closedEpoch, long maxEpoch, LostCuts missingCuts) {
    IntervalSet foreignCuts =
        missingCuts.getEpochs().subtract(losses.excludeForeignCopies(missingCuts).getEpochs());
    long limitEpoch =
        Stream.of(retention.heldEpochs(), retention.leasedEpochs(), List.of(closedEpoch))
            .flatMap(List::stream)
            .filter(foreignCuts::contains)
            .reduce(maxEpoch, Math::min);
    return listSavedCuts(retention.floorEpoch(), limitEpoch)
        .subtract(missingCuts.getEpochs())
        .getLast();
  }

  private IntervalSet listSavedCuts(long firstEpoch, long lastEpoch) {
    return writer
        .getDurableState()
        .getWatermark()
        .savedEpochs()
        .intersect(IntervalSet.ofRange(firstEpoch, lastEpoch));
  }

  private boolean hasShare(int group, long floorEpoch, long candidateEpoch) {
    long lastEpoch = Math.max(candidateEpoch, check == null ? 0 : check.request.lastEpoch());
    return writer
            .getDurableState()
            .view()
            .getEpochsByGroup()
            .getOrDefault(group, IntervalSet.EMPTY)
            .findFirstPresent(floorEpoch)
        <= lastEpoch;
  }
}
