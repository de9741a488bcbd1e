package io.crosscut.bench.run;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.stall.AccessTimes;
import io.crosscut.bench.trace.CutTimeline;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.CheckedCounts;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.generator.LoadReport.ChainReport;
import io.crosscut.bench.workload.generator.LoadReport.Rates;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run; docs/reference/reports.md describes the fields. Null stands for "not
 * measured".
 */
public record BenchReport(
    String workload,
    double scale,
    int coreCount,
    HostCounts sourceHosts,
    List<Host> hosts,
    boolean passed,
    Rates offeredPerS,
    Rates achievedPerS,
    WriteCompletion writes,
    @Nullable Percentiles lossWindowMs,
    double lossWindowErrorMs,
    @Nullable Percentiles reportedAgeMs,
    Percentiles writeLatencyMs,
    AccessTimes backupAccess,
    long stallComparedWrites,
    List<LatencyComparison> writeLatencyComparison,
    @JsonProperty("seconds_above_1s") @Nullable Double secondsAbove1s,
    @Nullable Bound bandwidthBoundMs,
    @Nullable LinkFigures link,
    Map<String, Double> cpuCores,
    Map<String, Long> peakRssBytes,
    Map<String, Long> violations,
    List<String> violationExamples,
    List<String> errors,
    CheckedCounts checked,
    List<FaultResult> faults,
    List<Requirement> requirements,
    int leaderChanges,
    List<Observations.Gap> gaps,
    List<HistoryBreak> breaks,
    @Nullable Compaction compaction,
    @Nullable CutTimeline cutTimeline,
    List<FreshnessResult> freshness,
    List<RestoreResult> restores,
    List<SkippedItems.Item> skipped,
    List<ChainReport> chains,
    List<Long> maxLossWindowMsBySecond,
    Map<String, List<Long>> rssBytesBySecond,
    Map<String, List<Long>> diskBytesBySecond) {
  /**
   * One host of the run. A lost host has no measurements.
   *
   * @param clockErrorMs the measured bound on the error of its times, on the observer's clock
   * @param lostAtS when its last data arrived; null if it was not lost
   */
  public record Host(
      String name,
      List<String> nodes,
      @Nullable Integer coreCount,
      @Nullable Double cpuCores,
      @Nullable Double stolenCpuShare,
      @Nullable Map<String, Double> cpuShares,
      @Nullable Double clockErrorMs,
      @Nullable Double lostAtS) {}

  /** The time in which a standby was compacting, and the loss window during and outside it. */
  public record Compaction(
      double seconds, Percentiles lossWindowDuringMs, Percentiles lossWindowOutsideMs) {}

  /** The worst loss window, below which no sender can stay. */
  public record Bound(double max) {}

  /** The traffic to the standby region. */
  public record LinkFigures(
      long bytes,
      long compressedPayloadBytes,
      @Nullable Double utilizationWhileBehind,
      double secondsBehind,
      double meanLatenessMs) {}

  /** One applied fault. {@code recoveryS} is null if the loss window did not return to normal. */
  public record FaultResult(
      double atS,
      @JsonProperty("do") Schedule.Action action,
      @Nullable String target,
      List<String> nodes,
      @Nullable Integer diskChanges,
      @Nullable Double maxLossWindowMs,
      @Nullable Double recoveryS,
      List<Requirement> requirements) {
    static FaultResult create(
        AppliedFault applied,
        @Nullable Double maxLossWindowMs,
        @Nullable Double recoveryS,
        List<Requirement> requirements) {
      Schedule.Fault fault = applied.getFault();
      return new FaultResult(
          fault.atS(),
          fault.action(),
          fault.target(),
          applied.listNodes().stream().map(LocalNode::name).distinct().toList(),
          applied.getDiskChangeCount(),
          maxLossWindowMs,
          recoveryS,
          requirements);
    }
  }

  /**
   * One freshness window: the measured values, and the limits that the workload gave.
   *
   * @param serviceOutageMs the time for which a faulted, replicated service acknowledged no write;
   *     only the two values after it include that time
   */
  public record FreshnessResult(
      Schedule.Tier tier,
      double fromS,
      double toS,
      double p99Ms,
      double maxMs,
      double maxGapBetweenCutsS,
      double serviceOutageMs,
      double p99WithOutagesMs,
      double maxWithOutagesMs,
      FreshnessLimits limits,
      boolean passed) {}

  /** The limits of a freshness window. */
  public record FreshnessLimits(
      @Nullable Double p99Ms, @Nullable Double maxMs, @Nullable Double maxGapBetweenCutsS) {}

  /**
   * One restore and what the checker found in it.
   *
   * @param from the standbys that it was limited to; empty for all
   * @param killed whether the command was killed and then run again
   * @param lostWrites the acknowledged writes that the cut lacks
   * @param lossMs the time from the oldest of them to the end of load
   */
  public record RestoreResult(
      long epoch,
      String digest,
      long bytes,
      double durationS,
      String cut,
      List<String> from,
      boolean killed,
      long records,
      long lostWrites,
      double lossMs,
      long danglingReferences) {}
}
