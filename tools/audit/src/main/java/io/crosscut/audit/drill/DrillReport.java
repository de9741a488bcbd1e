package io.crosscut.audit.drill;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The result of a drill. docs/reference/reports.md has the fields.
 *
 * @param newestEpoch the newest saved cut at the start, whose proven age is {@code lossWindowMs}
 * @param lastUntrackedEpoch see {@link io.crosscut.admin.CutCaveats}
 */
public record DrillReport(
    int formatVersion,
    boolean passed,
    String version,
    UUID clusterId,
    String operator,
    Instant startedAt,
    Instant finishedAt,
    long epoch,
    int timeline,
    @Nullable Instant cutEndedAt,
    long newestEpoch,
    @Nullable Double lossWindowMs,
    @Nullable Double restoreTimeS,
    @Nullable String digest,
    @Nullable Long bytes,
    List<HistoryBreak> breaks,
    List<LossAlert> alerts,
    long lastUntrackedEpoch,
    List<AcknowledgedLoss> acknowledgedLosses,
    List<CheckResult> checks) {
  static final int FORMAT_VERSION = 1;

  /** How a check ended. A check is skipped only because an earlier one has failed. */
  public enum Result {
    PASSED,
    FAILED,
    SKIPPED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One check, with what it found and what passing it does and does not prove. */
  public record CheckResult(
      String name, Result result, String detail, String proves, String doesNotProve) {}

  /** Returns the report as Markdown that is also readable as plain text. */
  public String formatMarkdown() {
    StringBuilder text =
        new StringBuilder("# Restore drill: ")
            .append(passed ? "PASSED" : "FAILED")
            .append(breaks.isEmpty() ? "" : ", on a flagged cut")
            .append("\n\n");
    appendItem(text, "Cluster", clusterId + ", timeline " + timeline);
    appendItem(text, "Cut", epoch + (cutEndedAt == null ? "" : ", which ended at " + cutEndedAt));
    appendItem(text, "Digest", requireNonNullElse(digest, "not computed"));
    appendItem(
        text,
        "Untracked writes",
        lastUntrackedEpoch == 0
            ? "none"
            : "the last are from cut %d; the backup could not check their dependencies"
                .formatted(lastUntrackedEpoch));
    appendItem(
        text,
        "Loss window",
        lossWindowMs == null
            ? "not proven"
            : "at most "
                + (long) Math.ceil(lossWindowMs)
                + " ms, with cut "
                + newestEpoch
                + " as the newest");
    appendItem(text, "Restore time", restoreTimeS == null ? "not measured" : restoreTimeS + " s");
    appendItem(
        text,
        "Drill",
        "from " + startedAt + " to " + finishedAt + ", by operator '" + operator + "'");
    appendItem(text, "Software", version);
    text.append("\n## Losses in production\n\n")
        .append(
            breaks.isEmpty() && alerts.isEmpty() && acknowledgedLosses.isEmpty() ? "None.\n" : "");
    for (HistoryBreak loss : breaks) {
      appendItem(
          text,
          loss.source(),
          "lost acknowledged writes after cut "
              + loss.lastClosedEpoch()
              + " ("
              + loss.detail()
              + "), so this cut may not be causally closed");
    }
    for (LossAlert alert : alerts) {
      appendItem(
          text,
          alert.source(),
          "may have lost acknowledged writes after cut %d (%s), which this cut may lack"
              .formatted(alert.lastIntactEpoch(), alert.detail()));
    }
    for (AcknowledgedLoss loss : acknowledgedLosses) {
      appendItem(
          text,
          loss.source(),
          ("lost writes after cut %d (%s). An operator accepted that at cut %d, so this cut is not"
                  + " flagged for it, but lacks those that were not repeated")
              .formatted(loss.lastIntactEpoch(), loss.detail(), loss.acknowledgedEpoch()));
    }
    for (CheckResult check : checks) {
      text.append("\n## Check `")
          .append(check.name())
          .append("`: ")
          .append(check.result().name())
          .append("\n\n");
      appendItem(text, "Finding", check.detail());
      appendItem(
          text, check.result() == Result.PASSED ? "Proves" : "Would have proved", check.proves());
      appendItem(text, "Does not prove", check.doesNotProve());
    }
    return text.toString();
  }

  private static void appendItem(StringBuilder text, String label, String value) {
    text.append("- ").append(label).append(": ").append(value.replace('\n', ' ')).append('\n');
  }
}
