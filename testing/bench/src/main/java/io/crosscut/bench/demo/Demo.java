package io.crosscut.bench.demo;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.run.Bench;
import io.crosscut.bench.run.BenchListener;
import io.crosscut.bench.run.BenchOptions;
import io.crosscut.bench.run.BenchReport;
import io.crosscut.bench.run.BenchReport.RestoreResult;
import io.crosscut.bench.run.ReportFormatter;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.generator.LoadCounters;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A narrated run of payments that ends with the loss of the primary region and a checked restore.
 */
public final class Demo implements BenchListener {
  private static final String WORKLOAD_RESOURCE = "payments.toml";
  private static final int MAX_SCALE = 16;

  /** Each row is a transaction of its own, which costs PostgreSQL more than a stand-in. */
  private static final double REAL_SERVICES_SCALE = 0.125;

  private static final int PROGRESS_PERIOD_S = 2;

  private final PrintWriter output;

  public Demo(PrintWriter output) {
    this.output = output;
  }

  /** Runs the demo in {@code directory}, or a temporary one if null; returns whether it passed. */
  public boolean runDemo(@Nullable Path directory, ServerType services)
      throws IOException, InterruptedException {
    printLine(
        "Crosscut backs up "
            + (services == ServerType.REAL
                ? "PostgreSQL, Kafka and an S3 server"
                : "a database, a queue and an object store")
            + " to three standbys 80 ms away.");
    printLine(
        "Each payment writes a receipt object, then 30 ledger rows, then 75 settlement"
            + " messages.\n");
    double scale =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_SCALE)
            * (services == ServerType.REAL ? REAL_SERVICES_SCALE : 1);
    BenchReport report =
        new Bench(
                readWorkload(),
                new BenchOptions(scale, directory, null, true, false, false, true, services),
                Placement.LOCAL,
                this)
            .runWorkload();
    printResult(report);
    return report.passed();
  }

  @Override
  public void onStage(String description) {
    printLine(description);
  }

  @Override
  public void onProgress(double elapsedS, LoadCounters counters, @Nullable ClusterStatus status) {
    if (Math.round(elapsedS) % PROGRESS_PERIOD_S == 0) {
      printLine(
          String.format(
              Locale.ROOT,
              "  %2.0f s  %,7d payments  %,10d writes   %s",
              elapsedS,
              counters.finishedInstances(),
              counters.getWriteCount(),
              ReportFormatter.formatNewestCut(status)));
    }
  }

  @Override
  public void onFault(AppliedFault applied) {
    printLine(
        applied.getFault().action() == Schedule.Action.REGION_LOSS
            ? "\n"
                + "The primary region is lost: the link is cut, and the services, agents and"
                + " coordinators are killed."
            : applied.listNodes().getFirst().name() + " is lost too, with its disk.\n");
  }

  private void printResult(BenchReport report) {
    printLine("");
    if (!report.restores().isEmpty()) {
      RestoreResult restore = report.restores().getFirst();
      printRow(
          "Restored",
          String.format(
              Locale.ROOT,
              "cut %d: %,d records, %.1f MB, in %.1f s",
              restore.epoch(),
              restore.records(),
              restore.bytes() / 1e6,
              restore.durationS()));
      printRow(
          "Lost",
          String.format(
              Locale.ROOT,
              "the last %.0f ms: %,d acknowledged writes",
              restore.lossMs(),
              restore.lostWrites()));
      printRow("Dangling references", Long.toString(restore.danglingReferences()));
    }
    Percentiles lossWindowMs = requireNonNull(report.lossWindowMs());
    printRow(
        "Loss window",
        String.format(
            Locale.ROOT,
            "p50 %.0f ms, p99 %.0f ms, max %.0f ms",
            lossWindowMs.p50(),
            lossWindowMs.p99(),
            lossWindowMs.max()));
    printRow(
        "Violations",
        String.format(
            Locale.ROOT,
            "%d in %,d cuts and %,d dependencies",
            report.violations().values().stream().mapToLong(Long::longValue).sum(),
            report.checked().cuts(),
            report.checked().dependencies()));
    Stream.concat(report.violationExamples().stream(), report.errors().stream())
        .forEach(problem -> printLine("  " + problem));
    printLine(
        report.passed()
            ? "\n"
                + "Every restored row has its receipt, and every message its rows. All processes"
                + " and data are removed."
            : "\nThe demo FAILED.");
  }

  private void printRow(String label, String value) {
    printLine(String.format("%-21s%s", label, value));
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }

  /**
   * Returns the demo's workload. It is copied out of the jar, because workloads are read from
   * files.
   */
  public static Workload readWorkload() throws IOException {
    Path file = Files.createTempFile("crosscut-demo-", ".toml");
    try (InputStream resource = requireNonNull(Demo.class.getResourceAsStream(WORKLOAD_RESOURCE))) {
      Files.write(file, resource.readAllBytes());
      return Workload.read(file);
    } finally {
      Files.delete(file);
    }
  }
}
