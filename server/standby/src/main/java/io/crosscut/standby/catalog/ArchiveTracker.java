package io.crosscut.standby.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.config.Durations;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.Retention;
import io.crosscut.standby.catalog.CatalogCommand.UpdateArchive;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, derives the archive's next state from the configuration and the
 * archiver's reports.
 */
public final class ArchiveTracker {
  private static final long MIN_OVERDUE_MS = 10_000;
  private static final long MAX_OVERDUE_MS = 15 * 60_000;
  private static final int MAX_ALERT_LENGTH = 500;

  private final RandomGenerator random;
  private long configuredPeriodMs;
  private @Nullable ArchiveContent reportedContent;
  private @Nullable String reportedFailure;

  /** Cut {@code probeEpoch} was announced at catalog time {@code probeTimeMs}. */
  private long probeEpoch;

  private long probeTimeMs;

  ArchiveTracker(RandomGenerator random) {
    this.random = random;
  }

  /** Takes the configured retention of the archive, or 0 if the configuration has no archive. */
  void setConfiguredPeriod(long periodMs) {
    configuredPeriodMs = periodMs;
  }

  public void acceptContent(ArchiveContent content) {
    reportedContent = content;
  }

  /** Takes the cause of the archiver's failure, or "" after a success. */
  public void acceptFailure(String failure) {
    reportedFailure = failure.substring(0, Math.min(failure.length(), MAX_ALERT_LENGTH));
  }

  /** Discards what this node has observed in an earlier term. */
  void resetObservations() {
    reportedFailure = null;
    probeEpoch = 0;
  }

  /** The leader may be about to read the edited file, and would then undo the change. */
  Optional<Outcome> findRejection(SetArchiveRetention request) {
    return request.periodMs() == configuredPeriodMs
        ? Optional.empty()
        : Optional.of(
            new Unavailable(
                (configuredPeriodMs == 0
                        ? "has a configuration without [archive]"
                        : "has a configuration with an archive's retention of "
                            + Durations.formatDuration(configuredPeriodMs))
                    + ", so copy the edited file to every standby"));
  }

  /** Returns the command that brings the archive's committed state up to date, if it is not. */
  Optional<UpdateArchive> findUpdate(CatalogState state, CatalogHost host, long timeMs) {
    Retention retention = state.retention();
    ArchiveState archive = retention.getPolicy().archive();
    if (archive == null) {
      resetObservations();
      return configuredPeriodMs == 0
          ? Optional.empty()
          : Optional.of(
              new UpdateArchive(
                  timeMs,
                  new ArchiveState(
                      configuredPeriodMs,
                      0,
                      new ArchiveContent(random.nextLong(), 0, 0, IntervalSet.EMPTY, List.of()),
                      "",
                      List.of(),
                      List.of())));
    }
    // As for the standbys, the configuration can only raise the retention.
    long periodMs = Math.max(archive.periodMs(), configuredPeriodMs);
    long candidateEpoch =
        requireNonNullElse(state.archiveAnnouncements(), AnnouncementHistory.EMPTY)
            .findFloorCandidate(timeMs, periodMs);
    ArchiveState updated =
        new ArchiveState(
            periodMs,
            Math.max(archive.floorEpoch(), Math.min(candidateEpoch, retention.floorEpoch())),
            selectContent(archive.content()),
            createAlert(retention, archive, host, timeMs),
            archive.heldEpochs(),
            archive.leasedEpochs());
    return updated.equals(archive)
        ? Optional.empty()
        : Optional.of(new UpdateArchive(timeMs, updated));
  }

  private ArchiveContent selectContent(ArchiveContent committed) {
    return reportedContent != null
            && reportedContent.archiveId() == committed.archiveId()
            && reportedContent.timeline() >= committed.timeline()
            && reportedContent.indexNumber() >= committed.indexNumber()
        ? reportedContent
        : committed;
  }

  private String createAlert(
      Retention retention, ArchiveState archive, CatalogHost host, long timeMs) {
    if (ArchiveRules.findFirstPendingCut(retention, host) > probeEpoch) {
      probeEpoch = host.getAnnouncedEpoch();
      probeTimeMs = timeMs;
    }
    long overdueMs =
        Math.clamp(retention.getPolicy().periodMs() / 2, MIN_OVERDUE_MS, MAX_OVERDUE_MS);
    if (configuredPeriodMs == 0) {
      return "the configuration of the catalog's leader has no [archive] table; add it, or run"
          + " 'crosscut archive detach'";
    }
    if (reportedFailure != null && !reportedFailure.isEmpty()) {
      return reportedFailure;
    }
    if (timeMs - probeTimeMs > overdueMs) {
      return "the archive is slow or does not answer: it lacks cuts that were saved over "
          + Durations.formatDuration(overdueMs)
          + " ago";
    }
    return reportedFailure == null ? archive.alert() : "";
  }
}
