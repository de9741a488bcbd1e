package io.crosscut.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.Cut;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.run.BenchReport.FaultResult;
import io.crosscut.bench.run.BenchReport.FreshnessResult;
import io.crosscut.bench.run.BenchReport.LinkFigures;
import io.crosscut.bench.run.BenchReport.RestoreResult;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.stall.AccessTimes;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.AnnouncedCutsCheck;
import io.crosscut.bench.workload.check.CheckedCounts;
import io.crosscut.bench.workload.check.Checker;
import io.crosscut.bench.workload.check.CutContentCheck;
import io.crosscut.bench.workload.check.CutWrites;
import io.crosscut.bench.workload.check.DataLoss;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.LossWindow;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.bench.workload.check.Observations.AgeSample;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.check.ViolationType;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.bench.workload.generator.LoadReport;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the checks on a finished run and assembles its report. */
final class ReportBuilder {
  private final RunRecord run;
  private final Findings findings;
  private final SkippedItems skipped;
  private final long fromNanos;
  private final long toNanos;
  private long stallComparedWriteCount;
  private CheckedCounts checked = new CheckedCounts(0, 0, 0);

  /** The parts of the report that depend on the backup. */
  private record BackupFigures(
      @Nullable Percentiles lossWindowMs,
      @Nullable Percentiles reportedAgeMs,
      @Nullable Double secondsAbove1s,
      BenchReport.@Nullable Bound bandwidthBound,
      @Nullable LinkFigures link,
      List<FaultResult> faults,
      List<Requirement> requirements,
      BenchReport.@Nullable Compaction compaction,
      List<FreshnessResult> freshness,
      List<RestoreResult> restores,
      List<Long> maximaBySecond) {}

  ReportBuilder(RunRecord run) {
    this.run = run;
    findings = run.findings();
    skipped = run.context().skipped();
    fromNanos = run.getMeasuredFromNanos();
    toNanos = run.loadEndNanos();
  }

  BenchReport buildReport(BenchOptions options, HostCounts hosts, @Nullable RunRecord baseline)
      throws IOException, InterruptedException {
    WriteCompletion completion = RunFailures.checkRun(run);
    if (baseline != null) {
      var _ = RunFailures.checkRun(baseline);
      baseline
          .findings()
          .listErrors()
          .forEach(error -> findings.addError("without backup, " + error));
    }
    LoadReport load = run.hosts().mergeLoadReports();
    ResourceUsage resources = run.resources();

    BackupObserver observer = run.context().observer();
    AccessTimes accessTimes = run.hosts().mergeAccessTimes();
    BackupFigures backup =
        observer == null ? skipBackupChecks() : checkBackup(observer, accessTimes);
    List<LatencyComparison> comparison =
        baseline == null
            ? List.of()
            : LatencyComparison.compareRuns(run, backup.faults(), baseline);
    List<Requirement> requirements =
        Stream.concat(completion.listRequirements().stream(), backup.requirements().stream())
            .toList();
    boolean meetsRequirements =
        Stream.concat(
                requirements.stream(),
                backup.faults().stream().flatMap(fault -> fault.requirements().stream()))
            .allMatch(Requirement::passed);
    boolean passed =
        findings.getCounts().values().stream().allMatch(count -> count == 0)
            && findings.listErrors().isEmpty()
            && (meetsRequirements || !options.isStrict())
            && backup.freshness().stream()
                .allMatch(window -> window.passed() || window.tier() != Schedule.Tier.BRIEF);
    return new BenchReport(
        run.context().workload().getName(),
        options.scale(),
        resources.getCoreCount(),
        hosts,
        run.hosts().describeHosts(fromNanos, toNanos),
        passed,
        load.offeredPerS(),
        load.achievedPerS(),
        completion,
        backup.lossWindowMs(),
        run.hosts().getLoadClockErrorNanos() / 1e6,
        backup.reportedAgeMs(),
        load.writeLatencyMs(),
        accessTimes,
        stallComparedWriteCount,
        comparison,
        backup.secondsAbove1s(),
        backup.bandwidthBound(),
        backup.link(),
        resources.computeCpuCores(fromNanos, toNanos),
        resources.getPeakRssBytes(),
        findings.getCounts(),
        findings.listExamples(),
        findings.listErrors(),
        checked,
        backup.faults(),
        requirements,
        observer == null ? 0 : observer.getStatuses().getLeaderChangeCount(),
        observer == null ? List.of() : observer.getCuts().listGaps(),
        observer == null ? List.of() : observer.getCuts().getRestorableCuts().breaks(),
        backup.compaction(),
        run.hosts().buildCutTimeline(fromNanos, toNanos).orElse(null),
        backup.freshness(),
        backup.restores(),
        skipped.listItems(),
        load.chains(),
        backup.maximaBySecond(),
        resources.listRssBytesBySecond(),
        resources.listDiskBytesBySecond());
  }

  private BackupFigures skipBackupChecks() {
    Stream.concat(
            findings.getCounts().keySet().stream().map(check -> check + " check"),
            Stream.of("freshness", "restores"))
        .forEach(
            what ->
                skipped.addItem(
                    what, run.context().hasBackup() ? "the observer was lost" : "--no-backup"));
    List<FaultResult> faults =
        run.faults().stream()
            .map(applied -> FaultResult.create(applied, null, null, List.of()))
            .toList();
    return new BackupFigures(
        null, null, null, null, null, faults, List.of(), null, List.of(), List.of(), List.of());
  }

  private BackupFigures checkBackup(BackupObserver observer, AccessTimes accessTimes)
      throws IOException, InterruptedException {
    Observations observations =
        observer.stopObserving(
            run.hosts().mergeOpenEpochs(),
            run.hosts().mergeQuorumOutages(),
            run.context().hasStandbyQuorum());
    List<Cut> cuts = observer.getCuts().listCuts();
    LoadGenerator generator = run.context().generator();
    if (generator != null) {
      run.context().cluster().getServices().resolvePositions(generator.getHistory(), cuts);
    }
    checkCutsAreUnchanged(observer);
    checkEpochRecords(observer.getCuts().listConflictingEpochs());
    AnnouncedCutsCheck cutsCheck = new AnnouncedCutsCheck(observations);
    List<LoadAnalysis.Result> loads = checkHistories(observer, cutsCheck.getCuts());
    AnnouncedCutsCheck.Result announced =
        cutsCheck.checkCuts(
            loads.stream().map(LoadAnalysis.Result::cuts).toList(),
            Math.round(
                requireNonNullElse(run.context().workload().getLink().rttMs(), 0.0) / 2 * 1e6),
            run.hosts().getLoadClockErrorNanos());
    findings.addViolations(announced.violations());
    addCheckedCounts(announced.checked());
    if (observations.cuts().isEmpty()) {
      findings.addError("no cut was saved, so nothing could be checked");
    }
    if (run.context().nodeFaults().getServers().areReplicated()) {
      for (HistoryBreak flag : observer.getCuts().getRestorableCuts().breaks()) {
        findings.addError("cuts are flagged although the services are replicated: " + flag);
      }
    }
    List<RestoreResult> restores = new ArrayList<>();
    for (int index = 0; index < run.completedRestores().size(); index++) {
      int restoreIndex = index;
      loads.stream()
          .map(load -> load.restores().get(restoreIndex))
          .reduce(Checker.RestoredCutResult::merge)
          .ifPresent(
              result ->
                  restores.add(checkRestore(run.completedRestores().get(restoreIndex), result)));
    }
    checkWriteStalls(accessTimes, loads);
    checkDigests(restores);
    Map<Integer, Long> returnNanosByFault = new HashMap<>();
    loads.forEach(
        load ->
            load.returnNanosByFault()
                .forEach((fault, nanos) -> returnNanosByFault.merge(fault, nanos, Math::min)));

    FreshnessAnalysis freshness = new FreshnessAnalysis(run, announced.lossWindow());
    LossWindow.Summary summary = freshness.measureRun();
    LinkAnalysis.Backlog backlog =
        run.link().measureBacklog(fromNanos, toNanos, freshness::isBehind);
    LinkFigures link =
        new LinkFigures(
            run.link().getBytesToStandby(),
            cuts.stream().mapToLong(Cut::compressedBytes).sum(),
            backlog.utilization(),
            backlog.seconds(),
            run.link().measureLatenessMs(new Interval(fromNanos, toNanos)));
    NavigableMap<Long, LinkAnalysis.EpochLoad> epochs =
        collectEpochLoads(cuts, announced.endNanosByEpoch());
    double boundMs =
        BandwidthBound.computeMaxMs(
            listCutLoads(cuts, loads),
            run.link().listBestSettings(),
            new Interval(fromNanos, toNanos));
    RunRequirements requirements = new RunRequirements(run);
    requirements.checkBurst(link, boundMs, freshness.listMaximaBySecond());
    requirements.checkGaps(observer.getCuts().listGaps());
    requirements.checkResourceBounds();
    requirements.checkClockError();
    requirements.checkSeeding(observer);
    BenchReport.Compaction compaction = freshness.measureCompaction(observer.getStatuses());
    if (compaction != null) {
      requirements.checkCompaction(compaction);
    }
    return new BackupFigures(
        summary.windowMs(),
        summarizeAges(observations.ages()),
        summary.secondsAbove1s(),
        new BenchReport.Bound(boundMs),
        run.hasLinkEmulator() ? link : null,
        run.faults().stream()
            .map(new FaultAnalysis(run, freshness, epochs, returnNanosByFault)::measureFault)
            .toList(),
        requirements.listRequirements(),
        compaction,
        run.context().workload().getSchedule().freshness().stream()
            .flatMap(window -> freshness.measureWindow(window).stream())
            .toList(),
        restores,
        freshness.listMaximaBySecond());
  }

  /** Returns the result of each load host. One that is lost meanwhile is an error. */
  private List<LoadAnalysis.Result> checkHistories(
      BackupObserver observer, CutContentCheck.Cuts cuts) throws IOException, InterruptedException {
    List<Interval> outages = new ArrayList<>();
    List<Interval> serviceFaults = new ArrayList<>();
    for (AppliedFault applied : run.faults()) {
      if (applied.affectsService()) {
        serviceFaults.add(applied.getInterval());
      } else if (applied.getAppliedNanos() < toNanos) {
        outages.add(applied.getInterval());
      }
    }
    List<Interval> saturatedOutages =
        outages.stream()
            .filter(
                outage ->
                    run.resources()
                        .isSaturated(outage.fromNanos(), Math.min(outage.toNanos(), toNanos)))
            .toList();
    if (!saturatedOutages.isEmpty()) {
      skipped.addItem(
          "write_stall check of waits below " + WriteStallCheck.MAX_WAIT_WHEN_SATURATED_MS + " ms",
          "the CPUs were saturated during some faults");
    }
    Map<String, LoadAnalysis.Result> resultsByHost =
        run.load()
            .checkHistories(
                new LoadAnalysis.Facts(
                    new Interval(fromNanos, toNanos),
                    cuts,
                    listDataLosses(observer),
                    run.completedRestores().stream()
                        .map(ScheduledRestores.CompletedRestore::content)
                        .toList(),
                    outages,
                    saturatedOutages,
                    serviceFaults,
                    FaultAnalysis.listRestarts(run)));
    for (String host : run.context().exchange().getPlacement().listLoadHosts()) {
      if (!resultsByHost.containsKey(host)) {
        findings.addError(
            "the writes of the lost host " + host + " are in no check and not in the loss window");
      }
    }
    return List.copyOf(resultsByHost.values());
  }

  private void checkEpochRecords(List<Long> epochs) {
    findings.addViolations(
        ViolationType.Check.ORDERING.toString(),
        epochs.size(),
        "agents journaled different records for the epochs " + epochs.stream().limit(10).toList());
  }

  /** Pairs each wipe and rollback of a service with the break of its generation. */
  private List<DataLoss> listDataLosses(BackupObserver observer) {
    List<HistoryBreak> breaks = new ArrayList<>(observer.getCuts().getRestorableCuts().breaks());
    List<DataLoss> losses = new ArrayList<>();
    for (AppliedFault applied : run.faults()) {
      Interval lostTime = applied.findLostTime().orElse(null);
      if (lostTime == null) {
        continue;
      }
      if (lostTime.fromNanos() != Long.MIN_VALUE) {
        // The times of a load host are compared with those of the disk's host.
        lostTime =
            new Interval(
                lostTime.fromNanos() - 2 * run.hosts().getClockErrorNanos(), lostTime.toNanos());
      }
      long savedEpoch = observer.getSavedEpochAt(applied.getAppliedNanos());
      for (String source : applied.listNames(Role.STANDIN)) {
        Optional<HistoryBreak> reported =
            breaks.stream()
                .filter(candidate -> candidate.source().equals(source) && !candidate.isFromCopy())
                .reduce((earlier, later) -> later.generation() <= savedEpoch ? later : earlier);
        reported.ifPresent(breaks::remove);
        losses.add(
            new DataLoss(
                Set.copyOf(run.context().listStreams(List.of(source))),
                lostTime,
                reported.map(observer.getCuts()::findLastEpochBefore).orElse(null),
                observer.getCuts().findMarkers(savedEpoch).orElse(null)));
      }
    }
    return losses;
  }

  private void addCheckedCounts(CheckedCounts counts) {
    checked = checked.add(counts);
  }

  private RestoreResult checkRestore(
      ScheduledRestores.CompletedRestore completed, Checker.RestoredCutResult result) {
    findings.addViolations(result.violations());
    // The cut itself is already counted among the announced ones.
    addCheckedCounts(
        new CheckedCounts(0, result.checked().writes(), result.checked().dependencies()));
    if (completed.content().markers() == null) {
      skipped.addItem(
          "comparison of cut " + result.epoch() + " with its markers", "the cut was never listed");
    }
    RestoreCommandRunner.Summary summary = completed.summary();
    if (summary.epoch() != result.epoch()) {
      findings.addViolation(
          Findings.DURABILITY,
          "a restore of cut " + result.epoch() + " reported cut " + summary.epoch());
    }
    return new RestoreResult(
        summary.epoch(),
        summary.digest(),
        summary.bytes(),
        summary.durationS(),
        completed.selector(),
        completed.standbys(),
        completed.wasKilled(),
        result.recordCount(),
        result.lostWriteCount(),
        result.lossMs(),
        result.getDanglingReferenceCount());
  }

  private void checkDigests(List<RestoreResult> restores) {
    Map<Long, Set<String>> digestsByEpoch =
        restores.stream()
            .collect(
                Collectors.groupingBy(
                    RestoreResult::epoch,
                    Collectors.mapping(RestoreResult::digest, Collectors.toSet())));
    digestsByEpoch.forEach(
        (epoch, digests) ->
            findings.addViolations(
                Findings.IMMUTABILITY,
                digests.size() - 1,
                "cut " + epoch + " has the digests " + digests));
    if (restores.isEmpty()) {
      skipped.addItem(
          "durability, closure and atomicity checks of restored content", "no cut was restored");
    }
    if (digestsByEpoch.size() == restores.size()) {
      skipped.addItem("immutability check of restored content", "no cut was restored twice");
    }
  }

  private void checkCutsAreUnchanged(BackupObserver observer) {
    try {
      List<Long> changedEpochs = observer.getCuts().findChangedCuts();
      findings.addViolations(
          Findings.IMMUTABILITY,
          changedEpochs.size(),
          "the markers of cuts "
              + changedEpochs.stream().limit(10).toList()
              + " changed during the run");
    } catch (IOException | UsageException e) {
      if (run.context().hasStandbyQuorum()) {
        findings.addViolation(
            Findings.IMMUTABILITY, "saved cuts can no longer be listed: " + e.getMessage());
      } else {
        skipped.addItem(
            "immutability check of the list of cuts", "fewer than two standbys were running");
      }
    }
  }

  private void checkWriteStalls(AccessTimes accessTimes, List<LoadAnalysis.Result> loads) {
    findings.addViolations(
        Findings.WRITE_STALL,
        accessTimes.stallCount(),
        "a service waited up to " + accessTimes.maxWaitMs() + " ms for its control block");
    if (run.context().cluster().getServices().getType() == ServerType.REAL) {
      skipped.addItem("direct write_stall check", "unmodified servers have no control block");
    } else if (accessTimes.accessCount() == 0) {
      skipped.addItem("write_stall check", "no stand-in reported its control-block accesses");
    }
    stallComparedWriteCount =
        loads.stream().mapToLong(load -> load.stalls().comparedWriteCount()).sum();
    if (stallComparedWriteCount == 0) {
      skipped.addItem(
          "comparative write_stall check",
          "no stream had enough writes both during and outside a fault of the backup alone");
    }
    long stalledWriteCount =
        loads.stream().mapToLong(load -> load.stalls().stalledWriteCount()).sum();
    findings.addViolations(
        Findings.WRITE_STALL,
        stalledWriteCount,
        stalledWriteCount
            + " writes were more than 5 ms slower than normal while a part of the backup was"
            + " stopped");
  }

  private @Nullable Percentiles summarizeAges(List<AgeSample> ages) {
    double[] agesMs =
        ages.stream()
            .filter(age -> age.requestedNanos() >= fromNanos && age.requestedNanos() <= toNanos)
            .mapToDouble(AgeSample::ageMs)
            .sorted()
            .toArray();
    if (agesMs.length == 0) {
      skipped.addItem("age_understated check", "no status reported an age during load");
      return null;
    }
    return new Percentiles(
        getQuantile(agesMs, 0.5),
        getQuantile(agesMs, 0.99),
        getQuantile(agesMs, 0.999),
        getQuantile(agesMs, 1));
  }

  private static double getQuantile(double[] sortedValues, double quantile) {
    return sortedValues[(int) Math.ceil(quantile * sortedValues.length) - 1];
  }

  private static List<BandwidthBound.CutLoad> listCutLoads(
      List<Cut> cuts, List<LoadAnalysis.Result> loads) {
    return cuts.stream()
        .flatMap(
            cut ->
                loads.stream()
                    .flatMap(
                        load -> Stream.ofNullable(load.cuts().writesByEpoch().get(cut.epoch())))
                    .reduce(CutWrites::merge)
                    .map(writes -> new BandwidthBound.CutLoad(cut.compressedBytes(), writes))
                    .stream())
        .toList();
  }

  private static NavigableMap<Long, LinkAnalysis.EpochLoad> collectEpochLoads(
      List<Cut> cuts, Map<Long, Long> endNanosByEpoch) {
    NavigableMap<Long, LinkAnalysis.EpochLoad> epochs = new TreeMap<>();
    for (Cut cut : cuts) {
      Long endNanos = endNanosByEpoch.get(cut.epoch());
      if (endNanos != null) {
        epochs.put(cut.epoch(), new LinkAnalysis.EpochLoad(endNanos, cut.compressedBytes()));
      }
    }
    return epochs;
  }
}
