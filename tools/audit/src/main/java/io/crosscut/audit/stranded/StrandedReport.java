package io.crosscut.audit.stranded;

import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWriteReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code summary.json}. docs/reference/reports.md has the fields.
 *
 * @param finalEpochConfirmed whether the standbys named the final cut, and not the operator
 * @param problems what is missing, apart from the problems of single sources
 */
public record StrandedReport(
    int formatVersion,
    UUID clusterId,
    int timeline,
    long finalEpoch,
    boolean finalEpochConfirmed,
    boolean includesValues,
    boolean complete,
    List<String> problems,
    List<SourceSummary> sources,
    List<StrandedWriteReader.TransactionCount> transactions) {
  static final int FORMAT_VERSION = 1;

  record SourceSummary(
      String source,
      Coverage coverage,
      long lineCount,
      long lostCount,
      long lostBytes,
      long unknownCount,
      @Nullable Instant firstLostAt,
      @Nullable Instant lastLostAt) {}

  /** Returns the summary for a terminal. */
  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Writes of timeline "
            + timeline
            + " after its final cut "
            + finalEpoch
            + (finalEpochConfirmed ? ":" : " (not confirmed by the standbys):"));
    String rowFormat = "%-16s %-10s %10s %10s %14s %8s  %s";
    lines.add(
        String.format(
            Locale.ROOT,
            "%n" + rowFormat,
            "SOURCE",
            "STATE",
            "LINES",
            "LOST",
            "LOST BYTES",
            "UNKNOWN",
            "LOST BETWEEN"));
    for (SourceSummary source : sources) {
      lines.add(
          String.format(
              Locale.ROOT,
              rowFormat,
              source.source(),
              formatName(source.coverage().state()),
              source.lineCount(),
              source.lostCount(),
              source.lostBytes(),
              source.unknownCount(),
              source.firstLostAt() == null
                  ? "-"
                  : source.firstLostAt() + " and " + source.lastLostAt()));
    }
    lines.add("");
    transactions.forEach(
        group ->
            lines.add(
                "Transactions "
                    + formatName(group.production())
                    + " in production and "
                    + formatName(group.promotion())
                    + " in the promotion: "
                    + group.count()));
    for (SourceSummary source : sources) {
      source
          .coverage()
          .warnings()
          .forEach(warning -> lines.add("Warning: " + source.source() + ": " + warning));
      source
          .coverage()
          .problems()
          .forEach(problem -> lines.add("Missing: " + source.source() + ": " + problem));
    }
    problems.forEach(problem -> lines.add("Missing: " + problem));
    lines.add(complete ? "The list is complete." : "THE LIST IS INCOMPLETE.");
    return String.join("\n", lines);
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
