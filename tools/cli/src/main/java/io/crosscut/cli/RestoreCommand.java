package io.crosscut.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.RestorePlan;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.DestinationFile;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.restore.DataSelection;
import io.crosscut.restore.directory.AppliedCut;
import io.crosscut.restore.directory.ColdRestore;
import io.crosscut.restore.directory.CutSelection;
import io.crosscut.restore.directory.RestoreDirectory;
import io.crosscut.restore.directory.SourceRebuild;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut restore}. */
@Command(
    name = "restore",
    description =
        "Writes a saved cut into new data directories for the three services. Needs only two"
            + " standbys, or the archive and its key. Run the same command again to continue an"
            + " interrupted restore.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut restore --config crosscut.toml --cut latest --output restored")
final class RestoreCommand implements Callable<Integer> {
  static final class Selection {
    @Option(names = "--cut", paramLabel = "latest|EPOCH", description = "The cut to restore.")
    CutArgument cut = new CutArgument(null);

    @Option(
        names = "--time",
        paramLabel = "RFC3339",
        description =
            "Restores the newest cut that is certain to contain no write issued after this time. A"
                + " time after the newest cut is refused.")
    @Nullable Instant time;
  }

  /** The report of {@code --dry-run}. */
  record Plan(long epoch, Instant endedAt, @JsonUnwrapped CutCaveats caveats, boolean dryRun) {}

  /**
   * A finished restore.
   *
   * @param endedAt null if an earlier run has written all data, and the standbys do not supply it
   * @param digest identifies the cut's logical state, before in-doubt transactions are resolved
   * @param bytes the uncompressed size of the records and blobs that all runs applied
   * @param durationS the duration of this run
   * @param resumed whether this run continued an interrupted one
   */
  record Result(
      long epoch,
      @Nullable Instant endedAt,
      String digest,
      long bytes,
      double durationS,
      boolean resumed,
      @JsonUnwrapped CutCaveats caveats) {}

  private static final String NOTHING_WRITTEN = "Nothing was written";

  @ArgGroup @Nullable Selection chosenCut;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "Rebuilds this source of the running cluster from its newest stored data, and lists the"
              + " writes that depend on lost ones. Run it on the source's new host.")
  @Nullable String sourceName;

  @Option(
      names = "--timeout",
      defaultValue = "15s",
      paramLabel = "DURATION",
      description =
          "With --source, how long to wait for status to show it as lost, and for the coordinators."
              + " Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      paramLabel = "DIR",
      description =
          "An absent or empty directory, or that of an interrupted restore. With --source, the"
              + " directory for the list and for data without a data_directory; default:"
              + " rebuild-NAME.")
  @Nullable Path outputOption;

  @Option(
      names = "--destination",
      paramLabel = "FILE",
      description =
          "A TOML file that names an empty running server for each Kafka or S3 source, in a table"
              + " like the source's own.")
  @Nullable Path destinationFile;

  @Option(
      names = "--from",
      split = ",",
      paramLabel = "NAME",
      description = "Reads only from these standbys. The lease is requested from all.")
  Set<String> standbyNames = new LinkedHashSet<>();

  @Option(
      names = "--stream",
      split = ",",
      paramLabel = "NAME",
      description = "Restores only these streams. The result is not causally closed.")
  Set<String> streams = new LinkedHashSet<>();

  @Option(
      names = "--key-prefix",
      paramLabel = "TEXT",
      description = "Restores only the rows and objects whose key starts with this, and no queue.")
  String keyPrefix = "";

  @Option(names = "--dry-run", description = "Shows the chosen cut and writes nothing.")
  boolean dryRun;

  @Option(
      names = "--read-back",
      description =
          "Also reads all restored records from the output, and fails unless they match the"
              + " digest.")
  boolean readsBack;

  @Mixin FlaggedCutOption flaggedCutOption;

  @Mixin BackupOptions backupOptions;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    if (sourceName != null) {
      rebuildSource(sourceName);
      return Main.EXIT_SUCCESS;
    }
    if (chosenCut == null || outputOption == null) {
      throw new UsageException(
          "restore needs --output and either --cut or --time, or else --source");
    }
    Selection selection = chosenCut;
    Path outputDirectory = outputOption;
    ClusterConfig config = backupOptions.readConfig();
    if (backupOptions.isArchiveAlone() && !standbyNames.isEmpty()) {
      throw new UsageException("--archive reads no standby; omit --from");
    }
    List<StandbyConfig> standbys =
        standbyNames.isEmpty()
            ? config.standbys()
            : standbyNames.stream().map(config::getStandby).toList();
    List<SourceConfig> destinations =
        destinationFile == null ? List.of() : DestinationFile.readTables(destinationFile);
    try (RestoreDirectory directory =
        new RestoreDirectory(outputDirectory, config.clusterId(), false, destinations)) {
      long startNanos = System.nanoTime();
      boolean isResumed = directory.hasState();
      Instant endedAt;
      CutCaveats caveats;
      try (CutCatalog catalog =
          backupOptions.openCatalog(_ -> new CatalogClient(config, standbys).acceptLastStandby())) {
        Long requestedEpoch = selection.cut.epoch();
        if (requestedEpoch != null
            && !standbyNames.isEmpty()
            && catalog instanceof CatalogClient client) {
          client.acceptDroppedCut(requestedEpoch);
        }
        ColdRestore restore =
            new ColdRestore(
                config,
                catalog,
                directory,
                new CutSelection(selection.cut.epoch(), selection.time),
                getDataSelection(),
                reportOption);
        long epoch = restore.selectEpoch();
        if (dryRun) {
          printPlan(catalog, restore.planRestore(epoch));
          return Main.EXIT_SUCCESS;
        }
        if (!isResumed) {
          var _ = readAcceptedCaveats(catalog, epoch, List.of());
        }
        endedAt = findEndTime(catalog, epoch);
        applyCut(restore, epoch);
        caveats = catalog.readCaveats(epoch, directory.readAppliedCut().orElseThrow().breaks());
        directory.recordBreaks(caveats.breaks());
        flaggedCutOption
            .getPolicy()
            .requireAcceptedCut(
                catalog,
                epoch,
                caveats.breaks(),
                "The data is written, but no service can start from it yet");
      }
      var _ =
          directory.completeServices(
              config, UnaryOperator.identity(), endedAt, reportOption::printWarning);
      printResult(
          directory.readAppliedCut().orElseThrow(),
          endedAt,
          caveats,
          System.nanoTime() - startNanos,
          isResumed);
      // Last, so that a run that was killed before its report can be repeated.
      directory.deleteControlFiles();
    }
    return Main.EXIT_SUCCESS;
  }

  private DataSelection getDataSelection() {
    return new DataSelection(streams, keyPrefix);
  }

  private void rebuildSource(String name) throws IOException {
    if (destinationFile != null
        || !standbyNames.isEmpty()
        || readsBack
        || getDataSelection().isPartial()
        || backupOptions.isArchiveAlone()) {
      throw new UsageException(
          "--source restores into the source's own table, and takes none of --archive,"
              + " --destination, --from, --key-prefix, --read-back and --stream");
    }
    Selection selection = requireNonNullElse(chosenCut, new Selection());
    SourceRebuild.Result result =
        new SourceRebuild(
                backupOptions.readConfig(),
                name,
                new CutSelection(selection.cut.epoch(), selection.time),
                requireNonNullElse(outputOption, Path.of("rebuild-" + name)),
                timeout,
                reportOption)
            .rebuildSource(dryRun);
    reportOption.printReport(result, RestoreCommand::formatRebuild);
  }

  private static String describeResumption(SourceRebuild.Result result) {
    if (result.needsReseed()) {
      return "\nStart the service and its agent. Once status shows 'diverged', run 'crosscut reseed --source %s' to resume the backup."
          .formatted(result.source());
    }
    return result.dataDirectory() == null
        ? "\nThe backup resumes."
        : "\nStart the service and its agent, and the backup resumes.";
  }

  private static String formatRebuild(SourceRebuild.Result result) {
    String subject =
        "source '%s' as of epoch %d, which ended at %s, in %s"
            .formatted(
                result.source(),
                result.epoch(),
                result.endedAt(),
                requireNonNullElse(result.dataDirectory(), "its server"));
    return result.dependents() == null
        ? "Would rebuild " + subject + ". Nothing was written."
        : "Rebuilt "
            + subject
            + ".\n"
            + WriteListText.formatDependents(result.dependents())
            + describeResumption(result)
            + " New cuts are flagged until you have repaired the dependent writes, which 'crosscut"
            + " dependents --cut "
            + result.epoch()
            + "' lists again, and run 'crosscut acknowledge'.";
  }

  private CutCaveats readAcceptedCaveats(
      CutCatalog catalog, long epoch, List<HistoryBreak> knownBreaks) throws IOException {
    CutCaveats caveats = catalog.readCaveats(epoch, knownBreaks);
    flaggedCutOption
        .getPolicy()
        .requireAcceptedCut(catalog, epoch, caveats.breaks(), NOTHING_WRITTEN);
    return caveats;
  }

  private void applyCut(ColdRestore restore, long epoch) throws IOException {
    try {
      restore.applyCut(epoch, "restore", readsBack);
    } catch (DataUnavailableException e) {
      throw new IOException(
          e.getMessage()
              + "\n"
              + "Run the same command again to continue, or restore another cut into a new"
              + " directory.",
          e);
    }
  }

  /**
   * A restore that has written all data can finish without the standbys, and after its cut's
   * expiry.
   */
  private static @Nullable Instant findEndTime(CutCatalog catalog, long epoch) {
    try {
      return catalog.readCut(epoch).endedAt();
    } catch (IOException | UsageException _) {
      return null;
    }
  }

  private void printPlan(CutCatalog catalog, RestorePlan restorePlan) throws IOException {
    long epoch = restorePlan.epoch();
    CutCaveats caveats = readAcceptedCaveats(catalog, epoch, restorePlan.breaks());
    reportOption.printReport(
        new Plan(epoch, catalog.readCut(epoch).endedAt(), reportCaveats(epoch, caveats), true),
        plan ->
            "Would restore "
                + describeData(epoch)
                + ", which ended at "
                + plan.endedAt()
                + ", into "
                + outputOption
                + ". Nothing was written.");
  }

  private void printResult(
      AppliedCut cut,
      @Nullable Instant endedAt,
      CutCaveats caveats,
      long durationNanos,
      boolean isResumed) {
    reportOption.printReport(
        new Result(
            cut.epoch(),
            endedAt,
            requireNonNull(cut.digest()),
            cut.byteCount(),
            NANOSECONDS.toMillis(durationNanos) / 1e3,
            isResumed,
            reportCaveats(cut.epoch(), caveats)),
        result ->
            String.format(
                Locale.ROOT,
                "Restored %s: %,d bytes in %.1f s%s.%nDigest: %s%n%s",
                describeData(result.epoch()),
                result.bytes(),
                result.durationS(),
                isResumed ? " (resumed)" : "",
                result.digest(),
                describeNextStep() + caveats.formatUntrackedNote()));
  }

  /** Prints the warnings, and returns the caveats for the report. */
  private CutCaveats reportCaveats(long epoch, CutCaveats caveats) {
    caveats.listWarnings(epoch).forEach(reportOption::printWarningOnce);
    backupOptions.findWarning().ifPresent(reportOption::printWarningOnce);
    return backupOptions.completeCaveats(caveats);
  }

  private String describeData(long epoch) {
    DataSelection selection = getDataSelection();
    return selection.isPartial()
        ? "a part (%s) of cut %d".formatted(selection.formatOptions(), epoch)
        : "cut " + epoch;
  }

  private String describeNextStep() {
    Path outputDirectory = requireNonNull(outputOption);
    String manualStarts = Connectors.formatManualStarts(outputDirectory);
    if (destinationFile != null) {
      return "The servers of %s have the cut. %s names all restored sources.%s"
          .formatted(
              destinationFile,
              outputDirectory.resolve(ConfigFiles.FILE_NAME),
              manualStarts.isEmpty() ? "" : "\n" + manualStarts);
    }
    return manualStarts.isEmpty()
        ? "Start the services with: crosscut local up --dir "
            + OutputPaths.quoteForShell(outputDirectory)
        : manualStarts;
  }
}
