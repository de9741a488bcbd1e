package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.CutFlags.Flag;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut acknowledge}. */
@Command(
    name = "acknowledge",
    description =
        "States that production's data is consistent again after its breaks and alerts, so that new"
            + " cuts are no longer flagged. Earlier cuts stay flagged, and holds stay. Run it after"
            + " 'crosscut reseed' and the repair.",
    footer = "  crosscut acknowledge --config crosscut.toml --dry-run")
final class AcknowledgeCommand extends ClusterCommand implements Callable<Integer> {
  /**
   * The report.
   *
   * @param breaks those that were not acknowledged before
   * @param alerts likewise
   * @param lastFlaggedEpoch null if nothing was changed
   */
  record Report(
      List<HistoryBreak> breaks,
      List<LossAlert> alerts,
      @Nullable Long lastFlaggedEpoch,
      List<Long> holds,
      boolean dryRun) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Option(names = "--dry-run", description = "Lists the breaks and alerts, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description =
          "How long to wait for a cut that has every earlier write (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ClusterConfig config = configOption.readConfig();
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      Retention retention = decisions.readCatalog().retention();
      CutFlags listed = readFlags(catalog, retention);
      List<Flag> flags = listed.listUnacknowledged();
      List<LossAlert> alerts = listed.listUnacknowledgedAlerts();
      Long lastFlaggedEpoch = null;
      if (!dryRun && !(flags.isEmpty() && alerts.isEmpty())) {
        flags.forEach(AcknowledgeCommand::requireReseeded);
        for (LossAlert alert : alerts) {
          requireCompared(alert);
        }
        long lastBrokenEpoch =
            LongStream.concat(
                    flags.stream().mapToLong(Flag::lastBrokenEpoch),
                    alerts.stream().mapToLong(LossAlert::reportEpoch))
                .reduce(0, Math::max);
        long epoch = awaitCutAfter(catalog, startNanos, lastBrokenEpoch);
        CutFlags current = readFlags(catalog, retention);
        if (!current.listUnacknowledged().equals(flags)
            || !current.listUnacknowledgedAlerts().equals(alerts)) {
          throw new IOException(
              "production is still losing writes; see 'crosscut status', and repeat this command");
        }
        retention = decisions.acknowledgeBreaks(epoch).retention();
        lastFlaggedEpoch = epoch;
        awaitUnflaggedCut(catalog, epoch);
      }
      reportOption.printReport(
          new Report(
              flags.stream().map(Flag::historyBreak).toList(),
              alerts,
              lastFlaggedEpoch,
              retention.heldEpochs(),
              dryRun),
          AcknowledgeCommand::formatReport);
    }
    return Main.EXIT_SUCCESS;
  }

  private static CutFlags readFlags(CatalogClient catalog, Retention retention) throws IOException {
    Reading reading = catalog.readWatermark();
    return reading.createFlags(catalog.getTopology(reading), retention);
  }

  private static void requireCompared(LossAlert alert) throws IOException {
    if (alert.reportEpoch() == Topology.MAX_EPOCH) {
      throw new IOException(
          "the agent of source '%s' has yet to report what was lost; see 'crosscut status', and repeat this command"
              .formatted(alert.source()));
    }
  }

  private static void requireReseeded(Flag flag) {
    if (!flag.historyBreak().isFromCopy() && flag.lastBrokenEpoch() == Topology.MAX_EPOCH) {
      String source = flag.historyBreak().source();
      throw new UsageException(
          "source '%1$s' is not backed up again since its break; run 'crosscut reseed --source %1$s' or start the promoted services' agents, and repeat this command once status shows new cuts"
              .formatted(source));
    }
  }

  /**
   * Returns a cut after {@code lastBrokenEpoch} that has every write from before {@code
   * startNanos}. The newest cut of a backup that is behind, and those that follow it, can lack the
   * operator's repair.
   */
  private long awaitCutAfter(CatalogClient catalog, long startNanos, long lastBrokenEpoch)
      throws IOException, InterruptedException {
    while (true) {
      Reading reading = catalog.readWatermark();
      long nowNanos = System.nanoTime();
      if (reading.confirmed()
          && reading.watermark().epoch() > lastBrokenEpoch
          && reading.computeProvenAgeNanos(nowNanos).orElse(Long.MAX_VALUE)
              <= nowNanos - startNanos) {
        return reading.watermark().epoch();
      }
      if (nowNanos - startNanos > timeout.toNanos()) {
        throw new IOException(
            "no saved cut has all writes from before this command yet; see 'crosscut status', and"
                + " repeat it when the backup has caught up");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Until the next cut is saved, a command that takes the newest one refuses it as flagged. */
  private void awaitUnflaggedCut(CatalogClient catalog, long lastFlaggedEpoch) throws IOException {
    long startNanos = System.nanoTime();
    while (catalog.awaitSavedEpochAbove(lastFlaggedEpoch, POLL_INTERVAL) <= lastFlaggedEpoch) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        reportOption.printWarning(
            "the newest cut stays flagged until a cut after %d is saved; see 'crosscut status'"
                .formatted(lastFlaggedEpoch));
        return;
      }
    }
  }

  private static String formatReport(Report report) {
    if (report.breaks().isEmpty() && report.alerts().isEmpty()) {
      return "No break flags new cuts.";
    }
    return report.breaks().stream()
            .map(historyBreak -> "Break: " + CutCaveats.describeBreak(historyBreak) + ".\n")
            .collect(Collectors.joining())
        + report.alerts().stream()
            .filter(
                alert ->
                    report.breaks().stream()
                        .noneMatch(known -> known.detail().startsWith(alert.detail())))
            .map(alert -> "Alert: " + CutCaveats.describeAlert(alert) + ".\n")
            .collect(Collectors.joining())
        + (report.dryRun()
            ? "Nothing was changed."
            : "Acknowledged: cuts after " + report.lastFlaggedEpoch() + " are not flagged.")
        + (report.holds().isEmpty()
            ? ""
            : " The cuts " + report.holds() + " stay held until 'crosscut cuts release'.");
  }
}
