package io.crosscut.bench.run;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.bench.run.BenchReport.FaultResult;
import io.crosscut.bench.run.BenchReport.FreshnessResult;
import io.crosscut.bench.run.BenchReport.LinkFigures;
import io.crosscut.bench.run.BenchReport.RestoreResult;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.generator.LoadCounters;
import io.crosscut.bench.workload.generator.LoadReport.Rates;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats reports and progress as text. */
public final class ReportFormatter {
  private ReportFormatter() {}

  public static String formatReport(BenchReport report) {
    StringBuilder text =
        new StringBuilder(
            formatTraffic(report.offeredPerS(), report.achievedPerS(), report.writeLatencyMs()));
    text.append(
        formatRow(
            "Completed",
            String.format(
                Locale.ROOT,
                "%,d of the %,d writes that no fault targets; %,d were offered",
                report.writes().completed(),
                report.writes().untargeted(),
                report.writes().offered())));
    appendMeasurements(text, report);
    appendEvents(text, report);
    appendChecks(text, report);
    return text.append(formatRow("Result", report.passed() ? "passed" : "FAILED")).toString();
  }

  private static void appendMeasurements(StringBuilder text, BenchReport report) {
    text.append(
        formatRow(
            "Backup access",
            String.format(
                Locale.ROOT,
                "%,d accesses; longest wait %.1f ms, longest with preemption %.1f ms",
                report.backupAccess().accessCount(),
                report.backupAccess().maxWaitMs(),
                report.backupAccess().maxElapsedMs())));
    report
        .writeLatencyComparison()
        .forEach(phase -> text.append(formatRow("Comparison", formatComparison(phase))));
    if (report.lossWindowMs() != null) {
      text.append(
          formatRow(
              "Loss window",
              formatPercentiles(report.lossWindowMs())
                  + String.format(Locale.ROOT, "; %.1f s above 1 s", report.secondsAbove1s())));
    }
    if (report.hosts().size() > 1) {
      text.append(
          formatRow(
              "Clock error",
              String.format(
                  Locale.ROOT, "at most %.1f ms in the loss window", report.lossWindowErrorMs())));
      report.hosts().forEach(host -> text.append(formatRow("Host", formatHost(host))));
    }
    if (report.reportedAgeMs() != null) {
      text.append(formatRow("Reported age", formatPercentiles(report.reportedAgeMs())));
    }
    if (report.cutTimeline() != null) {
      report
          .cutTimeline()
          .formatLines()
          .forEach(line -> text.append(formatRow("Cut timeline", line)));
    }
    if (report.link() != null) {
      text.append(formatRow("Link", formatLink(report.link(), report.bandwidthBoundMs())));
    }
    text.append(
        formatRow(
            "CPU cores",
            formatByKey(report.cpuCores(), cores -> String.format(Locale.ROOT, "%.2f", cores))));
    text.append(
        formatRow(
            "Peak RSS, MB",
            formatByKey(report.peakRssBytes(), bytes -> Long.toString(bytes / 1_000_000))));
    text.append(
        formatRow(
            "Peak disk, MB",
            formatByKey(
                report.diskBytesBySecond(),
                series -> Long.toString(Collections.max(series) / 1_000_000))));
  }

  private static String formatHost(BenchReport.Host host) {
    return host.name()
        + (host.nodes().isEmpty() ? "" : " " + host.nodes())
        + (host.cpuCores() == null || host.stolenCpuShare() == null
            ? ": no measurements"
            : String.format(
                Locale.ROOT,
                ": %.1f of %d cores busy, %.0f%% stolen",
                host.cpuCores(),
                host.coreCount(),
                100 * host.stolenCpuShare()))
        + (host.lostAtS() == null
            ? ""
            : String.format(Locale.ROOT, "; lost at %.1f s", host.lostAtS()));
  }

  private static void appendEvents(StringBuilder text, BenchReport report) {
    for (FaultResult fault : report.faults()) {
      text.append(formatRow("Fault", formatFault(fault)));
      fault
          .requirements()
          .forEach(
              requirement -> text.append(formatRow("", "  " + formatRequirement(requirement))));
    }
    report
        .requirements()
        .forEach(
            requirement -> text.append(formatRow("Requirement", formatRequirement(requirement))));
    if (report.compaction() != null) {
      text.append(
          formatRow(
              "Compaction",
              String.format(
                  Locale.ROOT,
                  "%.1f s; loss window p99 %.1f ms during it, %.1f ms outside it",
                  report.compaction().seconds(),
                  report.compaction().lossWindowDuringMs().p99(),
                  report.compaction().lossWindowOutsideMs().p99())));
    }
    if (report.leaderChanges() > 0) {
      text.append(formatRow("Leader changes", Integer.toString(report.leaderChanges())));
    }
    report
        .gaps()
        .forEach(
            gap ->
                text.append(
                    formatRow("Gap", "epochs " + gap.firstEpoch() + " to " + gap.lastEpoch())));
    report
        .breaks()
        .forEach(
            found ->
                text.append(
                    formatRow("Break", found.source() + " after cut " + found.lastClosedEpoch())));
  }

  private static void appendChecks(StringBuilder text, BenchReport report) {
    report
        .freshness()
        .forEach(window -> text.append(formatRow("Freshness", formatFreshness(window))));
    report.restores().forEach(restore -> text.append(formatRow("Restore", formatRestore(restore))));
    report
        .skipped()
        .forEach(item -> text.append(formatRow("Skipped", item.what() + ": " + item.reason())));
    text.append(
        formatRow(
            "Checked",
            String.format(
                Locale.ROOT,
                "%,d cuts, %,d writes, %,d dependencies; the latency of %,d writes in backup"
                    + " faults",
                report.checked().cuts(),
                report.checked().writes(),
                report.checked().dependencies(),
                report.stallComparedWrites())));
    text.append(formatRow("Violations", formatByKey(report.violations(), String::valueOf)));
    report.violationExamples().forEach(example -> text.append(formatRow("Violation", example)));
    report.errors().forEach(error -> text.append(formatRow("Error", error)));
  }

  public static String formatTraffic(Rates offered, Rates achieved, Percentiles writeLatencyMs) {
    return formatRow("Offered", formatRates(offered))
        + formatRow("Achieved", formatRates(achieved))
        + formatRow("Write latency", formatPercentiles(writeLatencyMs));
  }

  public static String formatProgress(double elapsedS, LoadCounters counters) {
    return String.format(
        Locale.ROOT,
        "%5.0f s  %,13d writes  %,9.1f MB",
        elapsedS,
        counters.getWriteCount(),
        counters.payloadBytes() / 1e6);
  }

  public static String formatNewestCut(@Nullable ClusterStatus status) {
    if (status == null || status.ageMs() == null) {
      return "no cut is known";
    }
    return String.format(
        Locale.ROOT, "newest cut %d, %.0f ms old", status.savedEpoch(), status.ageMs());
  }

  private static String formatRates(Rates rates) {
    return String.format(
        Locale.ROOT,
        "%,.0f rows/s, %,.0f messages/s, %,.0f objects/s, %,.1f MB/s",
        rates.rows(),
        rates.messages(),
        rates.objects(),
        rates.payloadBytes() / 1e6);
  }

  private static String formatPercentiles(Percentiles valuesMs) {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
        valuesMs.p50(),
        valuesMs.p99(),
        valuesMs.p999(),
        valuesMs.max());
  }

  private static String formatLink(LinkFigures link, BenchReport.@Nullable Bound bound) {
    return String.format(
            Locale.ROOT,
            "%,.1f MB for %,.1f MB of compressed payload, %.2f ms late on average",
            link.bytes() / 1e6,
            link.compressedPayloadBytes() / 1e6,
            link.meanLatenessMs())
        + (bound == null
            ? ""
            : String.format(Locale.ROOT, "; bandwidth bound %.0f ms", bound.max()))
        + (link.utilizationWhileBehind() == null
            ? ""
            : String.format(
                Locale.ROOT,
                "; %.1f%% busy in %.1f s behind",
                100 * link.utilizationWhileBehind(),
                link.secondsBehind()));
  }

  private static String formatFault(FaultResult fault) {
    return fault.atS()
        + " s, "
        + fault.action()
        + (fault.target() == null ? "" : " " + String.join(" ", fault.nodes()))
        + (fault.maxLossWindowMs() == null
            ? ""
            : String.format(Locale.ROOT, ": loss window up to %.0f ms", fault.maxLossWindowMs()))
        + (fault.recoveryS() == null
            ? ""
            : String.format(Locale.ROOT, ", normal after %.2f s", fault.recoveryS()));
  }

  private static String formatRequirement(Requirement requirement) {
    return String.format(
        Locale.ROOT,
        "%s %s, limit %.3f: %s",
        requirement.name(),
        requirement.value() == null
            ? "not reached"
            : String.format(Locale.ROOT, "%.3f", requirement.value()),
        requirement.limit(),
        requirement.passed() ? "passed" : "MISSED");
  }

  private static String formatComparison(LatencyComparison phase) {
    return String.format(
        Locale.ROOT,
        "%s: p99.9 %.1f, max %.1f ms; without backup %.1f, %.1f ms",
        phase.phase(),
        phase.withBackupMs().p999(),
        phase.withBackupMs().max(),
        phase.withoutBackupMs().p999(),
        phase.withoutBackupMs().max());
  }

  private static String formatFreshness(FreshnessResult window) {
    return String.format(
        Locale.ROOT,
        "%s, %.0f to %.0f s: p99 %.0f ms, max %.0f ms, longest gap %.2f s%s: %s",
        window.tier(),
        window.fromS(),
        window.toS(),
        window.p99Ms(),
        window.maxMs(),
        window.maxGapBetweenCutsS(),
        window.serviceOutageMs() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                " (with the services' outages of %.0f ms: p99 %.0f ms, max %.0f ms)",
                window.serviceOutageMs(),
                window.p99WithOutagesMs(),
                window.maxWithOutagesMs()),
        window.passed() ? "passed" : "MISSED");
  }

  private static String formatRestore(RestoreResult restore) {
    return String.format(
        Locale.ROOT,
        "cut %d (%s): %,.1f MB in %.1f s, digest %s",
        restore.epoch(),
        restore.cut() + (restore.killed() ? ", killed and resumed" : ""),
        restore.bytes() / 1e6,
        restore.durationS(),
        restore.digest());
  }

  private static <T> String formatByKey(Map<String, T> values, Function<T, String> formatter) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + " " + formatter.apply(entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static String formatRow(String label, String value) {
    return String.format("%-15s%s%n", label, value);
  }
}
