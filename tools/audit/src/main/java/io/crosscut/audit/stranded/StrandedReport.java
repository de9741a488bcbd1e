package io.crosscut.audit.stranded;

import io.crosscut.audit.stranded.StrandedWrite.Outcome;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.standin.log.LogHistory;
import io.crosscut.standin.log.PublishedLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.annotation.EnumNaming;

/**
 * The content of {@code summary.json}. docs/stranded.md has the fields.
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
    List<TransactionCount> transactions) {
  static final int FORMAT_VERSION = 1;

  @EnumNaming(EnumNamingStrategies.SnakeCaseStrategy.class)
  enum State {
    COMPLETE,
    INCOMPLETE,
    ABSENT
  }

  /** The history of a listed log, which a merge compares with the standbys' markers. */
  record LogExtent(long endPosition, List<LogHistory.Run> runs) {
    boolean containsMarker(Marker marker) {
      long position = PublishedLog.getPosition(marker);
      return position <= endPosition
          && new LogHistory(runs, 0)
              .matchesRun(position, LogPosition.fromMarker(marker).fingerprint());
    }
  }

  /**
   * How much of one source's log was listed.
   *
   * @param marker identifies the marker after which the list starts; null if none was found
   * @param log null if no log was read
   * @param problems why committed records may be missing from the list
   */
  record Coverage(
      State state,
      @Nullable String marker,
      @Nullable LogExtent log,
      List<String> problems,
      List<String> warnings) {
    Coverage addProblems(List<String> added) {
      return addFindings(added, List.of());
    }

    Coverage addFindings(List<String> added, List<String> addedWarnings) {
      return new Coverage(
          state == State.COMPLETE && !added.isEmpty() ? State.INCOMPLETE : state,
          marker,
          log,
          Stream.concat(problems.stream(), added.stream()).distinct().toList(),
          Stream.concat(warnings.stream(), addedWarnings.stream()).distinct().toList());
    }
  }

  record SourceSummary(
      String source,
      Coverage coverage,
      long lineCount,
      long lostCount,
      long lostBytes,
      long unknownCount,
      @Nullable Instant firstLostAt,
      @Nullable Instant lastLostAt) {}

  record TransactionCount(Outcome production, Outcome promotion, long count) {}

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
