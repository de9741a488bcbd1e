package io.crosscut.bench.command;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.run.Bench;
import io.crosscut.bench.run.BenchListener;
import io.crosscut.bench.run.BenchOptions;
import io.crosscut.bench.run.BenchReport;
import io.crosscut.bench.run.ReportFormatter;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.LoadCounters;
import io.crosscut.cli.Main;
import io.crosscut.cli.ReportOption;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut bench}. */
@Command(
    name = "bench",
    description =
        "Starts a cluster, runs a workload and its schedule, checks the result, and stops"
            + " everything. Exits 1 on a violation or a missed 'brief' freshness window.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut bench --workload workloads/peak.toml --scale 0.05 --report out.json")
final class BenchCommand implements Callable<Integer>, BenchListener {
  @Mixin WorkloadOptions workload;
  @Mixin ServicesOption services;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Writes the JSON report to this file; see docs/reference/reports.md.")
  @Nullable Path reportFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Runs in this new directory and keeps the logs there. Default: a temporary one.")
  @Nullable Path directory;

  @Option(
      names = "--epoch-interval",
      paramLabel = "DURATION",
      description = "The time between cuts, from 10ms. Default: 100ms.")
  @Nullable Duration epochInterval;

  @Option(
      names = "--no-backup",
      description = "Runs the services alone, as a baseline for write latency.")
  boolean withoutBackup;

  @Option(
      names = "--compare-no-backup",
      description =
          "Runs the workload without backup first, and compares write latency during each fault.")
  boolean comparesWithoutBackup;

  @Option(
      names = "--strict",
      description =
          "Also exits 1 on a missed requirement, such as a recovery time; see"
              + " docs/reference/workloads.md.")
  boolean isStrict;

  @Option(
      names = "--no-restore",
      description =
          "Leaves out the restores, and the checks of restored content, for a quick measurement.")
  boolean withoutRestores;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Runs on the hosts in this file, on each of which you start the same command; see"
              + " docs/guides/bench.md.")
  @Nullable Path hostsFile;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "The entry of the hosts file that is this host.")
  @Nullable String host;

  @Option(
      names = "--issue-certificates",
      description =
          "Only creates the certificates of the hosts file, in the directory tls beside it.")
  boolean issuesCertificates;

  @Mixin ReportOption report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (withoutBackup && comparesWithoutBackup) {
      throw new UsageException("--compare-no-backup needs a run with backup; omit --no-backup");
    }
    if (hostsFile == null
        ? host != null || issuesCertificates
        : (host != null) == issuesCertificates) {
      throw new UsageException(
          "use --hosts FILE together with either --host NAME or --issue-certificates");
    }
    Bench bench =
        new Bench(
            Workload.read(workload.file),
            new BenchOptions(
                workload.scale,
                directory,
                epochInterval,
                !withoutBackup,
                comparesWithoutBackup,
                isStrict,
                !withoutRestores,
                services.type),
            hostsFile == null ? Placement.LOCAL : Placement.read(hostsFile, host),
            this);
    if (issuesCertificates) {
      bench.issueCertificates();
      report.printProgress(
          "Copy "
              + hostsFile
              + " and the directory tls beside it, without authority.pem, to every host");
      return Main.EXIT_SUCCESS;
    }
    if (reportFile != null) {
      requireWritable(reportFile);
    }
    BenchReport result = bench.runWorkload();
    report.printReport(result, ReportFormatter::formatReport);
    if (reportFile != null) {
      Files.createDirectories(reportFile.toAbsolutePath().getParent());
      Files.writeString(reportFile, Json.format(result) + "\n");
    }
    return result.passed() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  @Override
  public void onStage(String description) {
    report.printProgress(description);
  }

  @Override
  public void onProgress(double elapsedS, LoadCounters counters, @Nullable ClusterStatus status) {
    if (Math.round(elapsedS) % WorkloadOptions.PROGRESS_PERIOD.toSeconds() == 0) {
      report.printProgress(
          ReportFormatter.formatProgress(elapsedS, counters)
              + (withoutBackup ? "" : "  " + ReportFormatter.formatNewestCut(status)));
    }
  }

  @Override
  public void onFault(AppliedFault applied) {
    report.printProgress("Fault: " + applied.getFault().formatLabel());
  }

  /** A run takes minutes, so a path that cannot take its report is refused first. */
  private void requireWritable(Path file) throws IOException {
    Path existingPath = OutputPaths.findExistingPath(file);
    if (!Files.isWritable(existingPath) || Files.isDirectory(existingPath) == Files.exists(file)) {
      throw new UsageException(
          "--report " + file + " cannot be written; name a file in a writable directory");
    }
    if (Files.exists(file) && Files.isSameFile(file, workload.file)) {
      throw new UsageException("--report " + file + " is the workload file; name another file");
    }
  }
}
