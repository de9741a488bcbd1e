package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the verdict on a history. */
@Command(
    name = "verdict",
    description =
        "Checks the collected history against each promise. Exits 1 on a violation, or if a check"
            + " had no case to examine.",
    footer = "%nExample:%n  promise-check verdict --history history --json")
public final class VerdictCommand implements Callable<Integer> {
  @Mixin HistoryDirectory history;

  @Option(names = "--json", description = "Prints JSON instead of text.")
  boolean json;

  @Option(
      names = "--series",
      paramLabel = "FILE",
      description = "Writes the reported age and the loss window at each status reading as CSV.")
  @Nullable Path seriesFile;

  @CommandLine.Spec CommandLine.Model.CommandSpec command;

  @Override
  public Integer call() throws IOException {
    Verdict verdict = Verdict.checkHistory(history);
    if (seriesFile != null) {
      writeSeries(verdict, seriesFile);
    }
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(verdict));
    } else {
      printMeasurements(verdict, output);
      printPromises(verdict, output);
    }
    output.flush();
    return verdict.passed() ? 0 : 1;
  }

  private static void writeSeries(Verdict verdict, Path file) {
    List<String> lines = new ArrayList<>(List.of("phase," + FreshnessSample.CSV_HEADER));
    for (Verdict.PhaseResult phase : verdict.phases()) {
      String name = '"' + phase.name().replace("\"", "\"\"") + '"';
      phase.samples().forEach(sample -> lines.add(name + "," + sample.formatCsv()));
    }
    try {
      Files.write(file, lines);
    } catch (IOException exception) {
      throw new InputException(
          "cannot write --series %s (%s); choose a writable file".formatted(file, exception),
          exception);
    }
  }

  private static void printMeasurements(Verdict verdict, PrintWriter output) {
    output.printf(
        "%-28s %-14s %8s %15s %8s %8s  %s%n",
        "PHASE (times in ms)",
        "KIND",
        "READINGS",
        "MAX LOSS WINDOW",
        "MAX AGE",
        "WRITES",
        "LATENCY p50/p99/max");
    for (Verdict.PhaseResult phase : verdict.phases()) {
      Distribution latency = phase.writeLatencyMs();
      output.printf(
          "%-28s %-14s %8d %15s %8.0f %8d  %.1f/%.1f/%.1f%n",
          phase.name(),
          formatName(phase.kind()),
          phase.lossWindowLowerMs().count(),
          "%.0f..%.0f".formatted(phase.lossWindowLowerMs().max(), phase.lossWindowUpperMs().max()),
          phase.reportedAgeMs().max(),
          latency.count(),
          latency.p50(),
          latency.p99(),
          latency.max());
    }
    output.println();
    for (Restore restore : verdict.restores()) {
      output.printf(
          "Restored cut %d from %s: digest %.12s, %d dump lines%n",
          restore.epoch(), restore.standbys(), restore.digest(), restore.dumpLineCount());
    }
    for (Event.Move move : verdict.moves()) {
      output.printf("Moved %s in %d ms%n", move.sources(), move.durationMs());
    }
    output.printf(
        "Totals: %s%nMedian clock uncertainty: %.1f ms%n",
        verdict.totals(), verdict.clockUncertaintyMs().p50());
  }

  private static void printPromises(Verdict verdict, PrintWriter output) {
    verdict
        .promises()
        .forEach(
            (promise, result) -> {
              output.printf(
                  "%n%s %-29s %10d checked %8d violations%n",
                  promise, result.outcome(), result.checked(), result.violations());
              result
                  .checks()
                  .forEach(
                      (check, counts) -> {
                        output.printf(
                            "  %-30s %10d %16d%s%n",
                            formatName(check),
                            counts.checked,
                            counts.violations,
                            counts.undecided == 0 ? "" : " (" + counts.undecided + " undecided)");
                        counts.examples.forEach(example -> output.println("    " + example));
                      });
            });
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
