package io.crosscut.monitor;

import io.crosscut.admin.ClusterStatus.ArchiveStatus;
import io.crosscut.admin.ClusterStatus.RetentionStatus;
import io.crosscut.protocol.config.Durations;
import java.util.ArrayList;
import java.util.List;

/** Describes the retention in a status. */
final class RetentionText {
  private RetentionText() {}

  static String formatRetention(RetentionStatus retention) {
    Double effectiveS = retention.effectiveS();
    Double pendingS = retention.pendingS();
    return (effectiveS == null ? "unknown" : formatSeconds(effectiveS))
        + (pendingS == null ? "" : "; " + formatSeconds(pendingS) + " is pending")
        + (retention.archive() == null ? "" : formatArchive(retention.archive()));
  }

  private static String formatArchive(ArchiveStatus archive) {
    return "; "
        + formatSeconds(archive.effectiveS())
        + " in the archive, which has "
        + (archive.lastEpoch() == 0
            ? "no cut"
            : "cuts " + archive.firstEpoch() + " to " + archive.lastEpoch());
  }

  static List<Notice> listNotices(RetentionStatus retention) {
    List<Notice> notices = new ArrayList<>();
    Double effectiveS = retention.effectiveS();
    Double pendingS = retention.pendingS();
    if (effectiveS != null && pendingS != null) {
      String remedy =
          pendingS > effectiveS
              ? "copy the file to every standby"
              : "correct the file, or see which cuts would expire with 'crosscut retention lower "
                  + formatSeconds(pendingS)
                  + " --dry-run'";
      notices.add(
          new Notice(
              Notice.Severity.WARNING,
              "Warning",
              "the file's retention of "
                  + formatSeconds(pendingS)
                  + " is not in effect; "
                  + remedy));
    }
    ArchiveStatus archive = retention.archive();
    if (archive != null && archive.alert() != null) {
      notices.add(
          new Notice(
              Notice.Severity.WARNING,
              "Archive",
              archive.alert() + ". The standbys keep what it lacks, until they are full"));
    }
    if (archive != null && archive.pendingS() != null) {
      notices.add(
          new Notice(
              Notice.Severity.WARNING,
              "Archive",
              "the file's retention of "
                  + formatSeconds(archive.pendingS())
                  + " is not in effect; copy the file to every standby, and confirm a lower value"
                  + " with 'crosscut archive lower-retention'"));
    }
    if (retention.provisionalHold() != null) {
      notices.add(
          new Notice(
              Notice.Severity.INFO,
              "Held",
              "cut "
                  + retention.provisionalHold()
                  + " is held until every source has shipped again, in case one has lost writes"));
    }
    return notices;
  }

  private static String formatSeconds(double seconds) {
    return Durations.formatDuration(Math.round(seconds * 1000));
  }
}
