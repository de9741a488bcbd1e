package io.crosscut.audit.drill;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.audit.drill.DrillReport.CheckResult;
import io.crosscut.audit.drill.DrillReport.Result;
import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.restore.directory.AppliedCut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One restore of a cut into scratch space, with the {@link Check}s on it. */
public final class Drill {
  /** Returns the finding of a check that passes, and throws otherwise. */
  @FunctionalInterface
  private interface Step {
    String runStep() throws IOException, InterruptedException;
  }

  private static final List<Check> SERVICE_CHECKS =
      List.copyOf(EnumSet.range(Check.LOSS_WINDOW, Check.PROBE_WRITE));

  private final ClusterConfig production;
  private final DrillOptions options;
  private final CopyWriter writer;
  private final ScratchSpace scratch;
  private final Consumer<String> progressListener;
  private final Map<Check, CheckResult> results = new EnumMap<>(Check.class);
  private @Nullable AppliedCut writtenCut;

  private @Nullable Double restoreTimeS;

  /** The flags of the cut can still fail a restore that has passed. */
  private boolean isRestoreProvisional;

  private Drill(
      ClusterConfig production,
      DrillOptions options,
      CopyWriter writer,
      ScratchSpace scratch,
      Consumer<String> progressListener) {
    this.production = production;
    this.options = options;
    this.writer = writer;
    this.scratch = scratch;
    this.progressListener = progressListener;
  }

  /**
   * Runs a drill, and returns once its processes and files are removed.
   *
   * @throws IOException if no cut can be chosen or the drill is aborted, but not for a failed check
   */
  public static DrillReport runDrill(
      ClusterConfig production,
      CatalogClient catalog,
      CopyWriter writer,
      DrillOptions options,
      Consumer<String> progressListener)
      throws IOException {
    try (ScratchSpace scratch = new ScratchSpace(options.scratchParent())) {
      try {
        return new Drill(production, options, writer, scratch, progressListener)
            .createReport(catalog);
      } catch (IOException e) {
        scratch.requireNotAborted();
        throw e;
      }
    }
  }

  private DrillReport createReport(CatalogClient catalog) throws IOException {
    // The first read connects and loads classes, and that time would count as age.
    var _ = catalog.getStatus();
    ClusterStatus status = catalog.getStatus();
    long startNanos = System.nanoTime();
    Instant startedAt = Instant.now();
    RestorePlan plan =
        catalog.planRestore(requireNonNullElse(options.epoch(), status.savedEpoch()));
    long epoch = plan.epoch();
    Optional<ExternalCopy> externalCopy =
        ExternalCopy.fromSources(
            plan.sources().stream().map(RestorePlan.SourcePlan::source).toList(),
            writer.loadsServers());
    writer.validatePlan(plan, scratch.getDirectory());
    Instant cutEndedAt = catalog.listCuts(epoch, epoch).getFirst().endedAt();
    int timeline = catalog.getTopology().listSourcesAt(epoch).getFirst().timeline();
    List<AcknowledgedLoss> acknowledgedLosses =
        AcknowledgedLoss.listLosses(catalog.readRestorableCuts().flags(), epoch);
    progressListener.accept("Restoring cut " + epoch + " into " + scratch.getDirectory());

    isRestoreProvisional = !plan.breaks().isEmpty();
    runCheck(Check.LOSS_WINDOW, () -> verifyAge(status));
    if (externalCopy.isPresent()) {
      verifyExternalCopy(epoch, cutEndedAt, startNanos, externalCopy.get());
    } else {
      try (CopyInspection inspection = new CopyInspection(scratch.getDirectory())) {
        if (runCheck(Check.RESTORE, () -> restoreCopy(epoch, cutEndedAt, inspection))) {
          verifyCopy(startNanos, inspection);
        }
      }
    }
    // Last, because a break can be reported while the drill runs.
    CutCaveats caveats = catalog.readCaveats(epoch, plan.breaks());
    List<HistoryBreak> breaks = caveats.breaks();
    failRestoreOfRefusedCut(catalog, epoch, breaks);
    List<CheckResult> checks =
        externalCopy.map(ExternalCopy::listChecks).orElse(SERVICE_CHECKS).stream()
            .map(
                check ->
                    results.getOrDefault(
                        check, check.createResult(Result.SKIPPED, "an earlier check has failed")))
            .toList();
    return new DrillReport(
        DrillReport.FORMAT_VERSION,
        checks.stream().allMatch(check -> check.result() == Result.PASSED),
        options.version(),
        production.clusterId(),
        production.getOperatorName(),
        startedAt.truncatedTo(ChronoUnit.MILLIS),
        Instant.now().truncatedTo(ChronoUnit.MILLIS),
        epoch,
        timeline,
        cutEndedAt,
        status.savedEpoch(),
        status.ageMs(),
        restoreTimeS,
        writtenCut == null ? null : writtenCut.digest(),
        writtenCut == null ? null : writtenCut.byteCount(),
        breaks,
        caveats.alerts(),
        caveats.lastUntrackedEpoch(),
        acknowledgedLosses,
        checks);
  }

  private void failRestoreOfRefusedCut(CatalogClient catalog, long epoch, List<HistoryBreak> breaks)
      throws IOException {
    CheckResult restore = requireNonNull(results.get(Check.RESTORE));
    if (restore.result() == Result.PASSED && (isRestoreProvisional || !breaks.isEmpty())) {
      isRestoreProvisional = false;
      runCheck(
          Check.RESTORE,
          () -> {
            options
                .flaggedCutPolicy()
                .requireAcceptedCut(catalog, epoch, breaks, "The drill " + restore.detail());
            return restore.detail();
          });
    }
  }

  private String verifyAge(ClusterStatus status) throws IOException {
    Double ageMs = status.ageMs();
    if (ageMs == null || status.newerCutsMayExist()) {
      throw new IOException(
          ageMs == null
              ? "no standby can prove the age of the newest cut"
              : "only one standby answered, so the newest cut is not confirmed");
    }
    return requireWithinLimit(
        "the proven age of cut " + status.savedEpoch(),
        Duration.ofMillis((long) Math.ceil(ageMs)),
        options.maxAge());
  }

  private String restoreCopy(long epoch, Instant endedAt, CopyInspection inspection)
      throws IOException {
    String finding = writeCut(epoch, /* readsBack= */ false);
    inspection.openInspectors(requireNonNull(writtenCut).sources());
    writer.completeCopy(scratch.getDirectory(), endedAt, inspection::disableExpiry);
    return finding;
  }

  private void verifyExternalCopy(long epoch, Instant endedAt, long startNanos, ExternalCopy copy)
      throws IOException {
    Step completion =
        () -> {
          writer.completeCopy(scratch.getDirectory(), endedAt, UnaryOperator.identity());
          return copy.describeLoad();
        };
    Step restore =
        () -> {
          String finding =
              writeCut(epoch, /* readsBack= */ true)
                  + ", and read the cut's digest back from the disk";
          copy.prepareRecoveries(scratch.getDirectory());
          String loadFinding = writer.loadsServers() ? "" : completion.runStep();
          return loadFinding.isEmpty() ? finding : finding + "; " + loadFinding;
        };
    if (runCheck(Check.RESTORE, restore)
        && (!writer.loadsServers() || runCheck(Check.LOAD, completion))
        && (!copy.listChecks().contains(Check.RECOVERY)
            || runCheck(Check.RECOVERY, copy::verifyRecoveries))) {
      checkRestoreTime(Check.EXTERNAL_RESTORE_TIME, startNanos);
    }
  }

  private void checkRestoreTime(Check check, long startNanos) throws IOException {
    Duration restoreTime = Duration.ofNanos(System.nanoTime() - startNanos);
    restoreTimeS = restoreTime.toMillis() / 1e3;
    runCheck(
        check, () -> requireWithinLimit("the restore time", restoreTime, options.maxRestoreTime()));
  }

  private String writeCut(long epoch, boolean readsBack) throws IOException {
    AppliedCut cut = writer.writeCut(epoch, scratch.getDirectory(), readsBack);
    writtenCut = cut;
    String expectedDigest = options.expectedDigest();
    if (expectedDigest != null && !expectedDigest.equalsIgnoreCase(cut.digest())) {
      throw new IOException(
          "the digest is " + cut.digest() + ", but " + expectedDigest + " was expected");
    }
    return String.format(
        Locale.ROOT,
        "restored %,d bytes of %d sources%s",
        cut.byteCount(),
        cut.sources().size(),
        expectedDigest == null ? "" : ", with the expected digest");
  }

  private void verifyCopy(long startNanos, CopyInspection inspection) throws IOException {
    ClusterConfig copy = ConfigFiles.read(NodeSupervisor.getConfigFile(scratch.getDirectory()));
    if (runCheck(Check.ISOLATION, () -> inspection.verifyIsolation(copy, production))
        && runCheck(Check.SERVICES, () -> startServices(inspection))) {
      checkRestoreTime(Check.RESTORE_TIME, startNanos);
      String digest = requireNonNull(requireNonNull(writtenCut).digest());
      runCheck(
          Check.TRANSACTIONS, () -> inspection.collectFindings(CopyInspector::verifyTransactions));
      runCheck(Check.READ_BACK, () -> inspection.verifyDigest(digest));
      runCheck(Check.PROBE_WRITE, () -> inspection.collectFindings(CopyInspector::verifyWrites));
    }
  }

  private String startServices(CopyInspection inspection) throws IOException, InterruptedException {
    ClusterReadiness.startAndAwait(scratch.openCluster());
    return inspection.collectFindings(inspector -> inspector.verifyServices(production));
  }

  private static String requireWithinLimit(String subject, Duration value, @Nullable Duration limit)
      throws IOException {
    String finding =
        subject
            + " is "
            + value.toMillis()
            + " ms, and "
            + (limit == null ? "no limit was set" : "the limit is " + limit.toMillis() + " ms");
    if (limit != null && value.compareTo(limit) > 0) {
      throw new IOException(finding);
    }
    return finding;
  }

  /** Records the result of {@code step}, and returns whether it passed. */
  private boolean runCheck(Check check, Step step) throws IOException {
    CheckResult result;
    try {
      result = check.createResult(Result.PASSED, step.runStep());
    } catch (IOException | UncheckedIOException | InterruptedException | UsageException e) {

      result =
          check.createResult(
              Result.FAILED,
              e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()));
    }
    scratch.requireNotAborted();
    results.put(check, result);
    if (check != Check.RESTORE || result.result() != Result.PASSED || !isRestoreProvisional) {
      progressListener.accept("Check " + result.name() + ": " + result.result());
    }
    return result.result() == Result.PASSED;
  }
}
