package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.DeltaClient;
import io.crosscut.platform.OutputPaths;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.protocol.message.FollowerLeases;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.restore.BackgroundLease;
import io.crosscut.restore.Follower;
import io.crosscut.restore.Restorer;
import io.crosscut.restore.directory.FollowerControl;
import io.crosscut.restore.directory.RestoreDirectory;
import io.crosscut.restore.directory.WarmCopyGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut follow}. */
@Command(
    name = "follow",
    description =
        "Keeps a warm copy of the three services at the newest saved cut, until 'crosscut promote'"
            + " takes it over. Run it again to continue after a stop.",
    footer = "  crosscut follow --config crosscut.toml --output warm")
final class FollowCommand extends ClusterCommand implements Callable<Integer> {
  /**
   * One progress report.
   *
   * @param epoch the cut that the copy has durably applied
   * @param bytes the uncompressed size of the records and blobs applied so far
   * @param maxApplyMs the longest time that applying a new cut took since the previous report
   */
  record Report(long epoch, long bytes, long maxApplyMs, @JsonUnwrapped CutCaveats caveats) {}

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory, or that of an earlier 'follow'.")
  Path outputDirectory;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "The least time between two reports, unless a flag changes (default: ${DEFAULT-VALUE}).")
  Duration reportInterval;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    SourceKinds.requirePromotable(config);
    // The directory is closed first, because a promotion waits for its lock.
    try (CatalogClient catalog = new CatalogClient(config);
        ConfigWatcher _ = new ConfigWatcher(configOption.file, config, catalog::updateConfig);
        DeltaClient deltas = new DeltaClient(catalog);
        BackgroundLease lease =
            new BackgroundLease(
                config,
                deltas,
                FollowerLeases.formatPurpose(OutputPaths.describeLocation(outputDirectory)),
                () -> catalog.readWatermark().watermark().epoch(),
                reportOption::printWarning);
        RestoreDirectory directory =
            new RestoreDirectory(outputDirectory, config.clusterId(), true)) {
      // Status lists a follower whose lease lapses as one that hangs.
      Runtime.getRuntime().addShutdownHook(new Thread(lease::releaseLease, "lease-release"));
      FollowerControl control = new FollowerControl(outputDirectory);
      control.lockForFollower(directory);
      catalog.declareRead("follow", "into " + OutputPaths.describeLocation(outputDirectory));
      Restorer restorer = directory.createRestorer(catalog, deltas);
      try (RestoreProgress progress = new RestoreProgress("Catching up", restorer, reportOption)) {
        new Follower(
                catalog,
                restorer,
                new WarmCopyGuard(catalog, directory, restorer)::requireContinuedHistory,
                new Reporter(catalog, restorer, lease, progress))
            .followUntil(control::isStopRequested);
      }
    }
    reportOption.printProgress("Stopped, because 'crosscut promote' takes over " + outputDirectory);
    return Main.EXIT_SUCCESS;
  }

  private final class Reporter implements Follower.Listener {
    private final CatalogClient catalog;
    private final Restorer restorer;
    private final BackgroundLease lease;
    private final RestoreProgress initialProgress;
    private long nextReportNanos = System.nanoTime();
    private long nextWarningNanos = nextReportNanos;
    private long maxApplyMs;
    private long leasedEpoch;
    private boolean wasUnavailable;
    private List<HistoryBreak> reportedBreaks = List.of();

    Reporter(
        CatalogClient catalog,
        Restorer restorer,
        BackgroundLease lease,
        RestoreProgress initialProgress) {
      this.catalog = catalog;
      this.restorer = restorer;
      this.lease = lease;
      this.initialProgress = initialProgress;
    }

    @Override
    public void onCutDurable(long epoch, Duration maxApplyDuration) throws IOException {
      initialProgress.close();
      // A follower that cannot read the next cut makes no progress, unlike one that has none.
      if (epoch > leasedEpoch || !wasUnavailable) {
        lease.advanceTo(epoch);
        leasedEpoch = epoch;
      }
      wasUnavailable = false;
      maxApplyMs = Math.max(maxApplyMs, maxApplyDuration.toMillis());
      // The report of a break can follow the cut that it flags.
      CutCaveats caveats = catalog.readCaveats(epoch, reportedBreaks);
      if (System.nanoTime() - nextReportNanos >= 0 || !caveats.breaks().equals(reportedBreaks)) {
        reportedBreaks = caveats.breaks();
        nextReportNanos = System.nanoTime() + reportInterval.toNanos();
        reportOption.printRepeatedReport(
            new Report(epoch, restorer.getProgress().byteCount(), maxApplyMs, caveats),
            report ->
                String.format(
                        Locale.ROOT,
                        "At cut %d: %,d bytes applied; the slowest cut took %d ms.",
                        report.epoch(),
                        report.bytes(),
                        report.maxApplyMs())
                    + caveats.formatWarnings(epoch));
        maxApplyMs = 0;
      }
    }

    @Override
    public void onUnavailable(String cause) {
      wasUnavailable = true;
      if (System.nanoTime() - nextWarningNanos >= 0) {
        nextWarningNanos = System.nanoTime() + reportInterval.toNanos();
        reportOption.printWarning("retrying: " + cause);
      }
    }
  }
}
