package io.crosscut.cli;

import static io.crosscut.protocol.config.Durations.formatDuration;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.IntervalSet.Range;
import io.crosscut.protocol.message.Retention;
import io.crosscut.restore.CutSelector;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crosscut retention}. */
@Command(
    name = "retention",
    description = "Changes how long cuts stay restorable. An edited file can only raise it.",
    subcommands = RetentionCommand.LowerRetention.class,
    footerHeading = "%nExample:%n",
    footer = "  crosscut retention lower 7d --config crosscut.toml --dry-run")
final class RetentionCommand {
  /**
   * The report.
   *
   * @param expiring the cuts that are older than {@code retentionS} by wall clocks, and not held
   * @param oldestKeptEndedAt the end of the cut from which all saved cuts remain; null without one
   */
  record Report(
      double previousRetentionS,
      double retentionS,
      boolean dryRun,
      long expiringCutCount,
      List<Range> expiring,
      @Nullable Instant oldestKeptEndedAt,
      List<Long> holds) {}

  @Command(
      name = "lower",
      description =
          "Applies a lower retention, which every standby's file must already have. Older cuts then"
              + " expire, unless they are held. This cannot be undone.",
      footer = "  crosscut retention lower 7d --config crosscut.toml --dry-run")
  static final class LowerRetention extends ClusterCommand implements Callable<Integer> {

    @Parameters(paramLabel = "DURATION", description = "The new retention, as in the file.")
    Duration retention;

    @Option(
        names = "--dry-run",
        description = "Shows the cuts that would expire, and changes nothing. It needs no edit.")
    boolean dryRun;

    @Override
    public Integer call() throws IOException {
      ClusterConfig config = configOption.readConfig();
      if (!dryRun && !retention.equals(config.getRetention())) {
        throw new UsageException(
            "%s has a retention of %s, not %s; edit it, copy it to every standby, and repeat this command"
                .formatted(
                    configOption.file,
                    formatDuration(config.getRetention().toMillis()),
                    formatDuration(retention.toMillis())));
      }
      try (DecisionClient decisions = new DecisionClient(config);
          CatalogClient catalog = new CatalogClient(config)) {
        long effectiveMs = decisions.readCatalog().retention().getPolicy().periodMs();
        if (retention.toMillis() > effectiveMs) {
          throw new UsageException(
              "the effective retention is only "
                  + formatDuration(effectiveMs)
                  + "; to raise it, copy the edited file to every standby");
        }
        Report report =
            catalog.readUnexpiredCuts(
                cuts -> createReport(catalog, cuts, effectiveMs, config.getEpochInterval()));
        if (!dryRun) {
          decisions.setRetention(retention);
        }
        reportOption.printReport(report, _ -> formatReport(report, effectiveMs));
      }
      return Main.EXIT_SUCCESS;
    }

    private Report createReport(
        CatalogClient catalog, RestorableCuts cuts, long effectiveMs, Duration epochInterval)
        throws IOException {
      CutSelector.CutSource cutSource = catalog::listCuts;
      IntervalSet restorable = cuts.getRestorableEpochs();
      Retention present = cuts.retention();
      long floorEpoch =
          Math.max(
              restorable.findFirstPresent(present.floorEpoch()),
              CutSelector.findCutPlacedBefore(
                  cutSource, restorable, Instant.now().minus(retention), epochInterval));
      IntervalSet expiring =
          restorable.subtract(
              new Retention(0, floorEpoch, present.heldEpochs(), present.leasedEpochs())
                  .selectRestorable(restorable));
      return new Report(
          effectiveMs / 1e3,
          retention.toMillis() / 1e3,
          dryRun,
          expiring.listRanges().stream().mapToLong(range -> range.last() - range.first() + 1).sum(),
          expiring.listRanges(),
          restorable.contains(floorEpoch) ? cutSource.readCut(floorEpoch).endedAt() : null,
          present.heldEpochs());
    }

    private String formatReport(Report report, long effectiveMs) {
      return String.format(
          Locale.ROOT,
          "%s the retention from %s to %s. %s%s%s",
          dryRun ? "Would lower" : "Lowered",
          formatDuration(effectiveMs),
          formatDuration(retention.toMillis()),
          report.expiring().isEmpty()
              ? "No cut is that old yet."
              : String.format(
                  Locale.ROOT,
                  "About %,d cuts %s expire permanently: those from %d to %d, before %s.",
                  report.expiringCutCount(),
                  dryRun ? "would" : "will",
                  report.expiring().getFirst().first(),
                  report.expiring().getLast().last(),
                  report.oldestKeptEndedAt()),
          report.holds().isEmpty() ? "" : "\nThe held cuts " + report.holds() + " remain.",
          dryRun ? "\nNothing was changed." : "");
    }
  }
}
