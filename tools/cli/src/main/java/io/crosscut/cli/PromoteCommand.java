package io.crosscut.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.CutCaveats;
import io.crosscut.connector.Connectors;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.restore.directory.PromotedDirectory;
import io.crosscut.restore.directory.Promoter;
import io.crosscut.restore.directory.Promoter.Result;
import io.crosscut.restore.directory.PromotionTarget;
import io.crosscut.restore.fleet.PromotedFleet;
import io.crosscut.restore.listing.WriteList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut promote}. */
@Command(
    name = "promote",
    description =
        "Fails over: makes the standbys refuse the primary region permanently, and starts writable"
            + " services at the newest saved cut. Needs only two standbys.",
    footer = "  crosscut promote --config crosscut.toml")
final class PromoteCommand extends ClusterCommand implements Callable<Integer> {
  /** A plan or a result, with the writes that {@code --cut} or {@code --time} drops. */
  record Report<T>(@JsonUnwrapped T promotion, @Nullable WriteList droppedWrites) {}

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      paramLabel = "DIR",
      description =
          "Promotes into one directory instead of [[host]] tables: the output of 'crosscut follow',"
              + " or an absent or empty directory for a cold restore.")
  @Nullable Path outputDirectory;

  @Mixin FleetOptions fleetOptions;

  @Option(
      names = "--planned",
      description =
          "Loses nothing: first stops production's writes and waits until all of them are saved.")
  boolean planned;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description =
          "The limit for each wait for the standbys, and for the stop of writes before the fence"
              + " (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Option(
      names = "--no-start",
      description = "Writes DIR/crosscut.toml, but does not start the services.")
  boolean noStart;

  @Option(
      names = "--from-timeline",
      paramLabel = "TIMELINE",
      description =
          "Ends this timeline instead of the configuration's, to replace a promoted directory that"
              + " is lost.")
  @Nullable Integer previousTimeline;

  @Option(
      names = "--accept-timeline-loss",
      description =
          "Ends a timeline of which these standbys have no cut, and so drops all its writes.")
  boolean acceptsTimelineLoss;

  @Option(
      names = "--accept-loss-after",
      paramLabel = "EPOCH",
      description =
          "Promotes this cut if all later ones are lost, and so drops their confirmed writes.")
  @Nullable Long intactEpoch;

  @Option(
      names = "--dry-run",
      description = "Makes the checks, shows the cut and the steps, and changes nothing.")
  boolean isDryRun;

  @Mixin RewindOptions rewindOptions;

  @Mixin FlaggedCutOption flaggedCutOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startedAtNanos = System.nanoTime();
    ClusterConfig config = configOption.readConfig();
    SourceKinds.requirePromotable(config);
    int timeline = requireNonNullElse(previousTimeline, config.getTimeline()) + 1;
    if (timeline <= config.getTimeline()) {
      throw new UsageException(
          "--from-timeline is "
              + previousTimeline
              + "; use a timeline from "
              + config.getTimeline()
              + " on");
    }
    if (timeout.toSeconds() < 1 || timeout.toDays() > 0) {
      throw new UsageException("--timeout is out of range; use at least 1s and less than 24h");
    }
    if (planned && intactEpoch != null) {
      throw new UsageException(
          "--planned loses no write, so it excludes --accept-loss-after; omit one of them");
    }
    Long rewindEpoch = rewindOptions.selectEpoch(config, timeline, isDryRun, reportOption);
    if (rewindEpoch != null && intactEpoch != null) {
      throw new UsageException(
          "--accept-loss-after selects a cut, so it excludes --cut and --time; omit one of them");
    }
    try (PromotionTarget target = createTarget(config, timeline)) {
      Promoter promoter =
          new Promoter(
              config,
              target,
              timeout,
              acceptsTimelineLoss,
              intactEpoch,
              rewindEpoch,
              flaggedCutOption.getPolicy(),
              reportOption);
      if (isDryRun) {
        Promoter.Plan plan = promoter.planPromotion(timeline, planned);
        return printPlan(
            plan, rewindOptions.listDroppedWrites(config, timeline, plan.epoch(), isDryRun));
      }
      Result result = promoter.promoteTimeline(timeline, planned, startedAtNanos);
      return printResult(result, target, listDroppedWrites(config, result));
    }
  }

  private PromotionTarget createTarget(ClusterConfig config, int timeline) {
    if (outputDirectory != null) {
      fleetOptions.requireAbsent();
      return new PromotedDirectory(outputDirectory, config, timeline, !noStart);
    }
    if (noStart) {
      throw new UsageException("--no-start needs --output, because hosts start their own services");
    }
    SourceKinds.requirePlaceable(config);
    return fleetOptions.createTarget(config, timeline, reportOption);
  }

  /** Follows the activation, because the list can be long. */
  private @Nullable WriteList listDroppedWrites(ClusterConfig config, Result result)
      throws IOException {
    try {
      return rewindOptions.listDroppedWrites(config, result.timeline(), result.epoch(), isDryRun);
    } catch (IOException e) {
      throw new IOException(
          "cut %d is promoted to timeline %d in %s, but the dropped writes were not listed (%s); repeat this command"
              .formatted(result.epoch(), result.timeline(), result.location(), e.getMessage()),
          e);
    }
  }

  private int printPlan(Promoter.Plan plan, @Nullable WriteList droppedWrites) {
    reportOption.printReport(
        new Report<>(plan, droppedWrites),
        _ ->
            "Would %s cut %d to timeline %d. Nothing has changed.%n%s"
                    .formatted(
                        plan.committed() ? "finish the promotion of" : "promote",
                        plan.epoch(),
                        plan.timeline(),
                        String.join("\n", plan.steps()))
                + RewindOptions.formatDroppedWrites(droppedWrites)
                + CutCaveats.create(plan.breaks(), plan.alerts(), false)
                    .withLastUntrackedEpoch(plan.lastUntrackedEpoch())
                    .formatWarnings(plan.epoch()));
    return Main.EXIT_SUCCESS;
  }

  private int printResult(Result result, PromotionTarget target, @Nullable WriteList droppedWrites)
      throws IOException {
    String text =
        target instanceof PromotedFleet fleet
            ? formatFleetReport(result, fleet.describeHosts())
            : formatReport(result, requireNonNull(outputDirectory));
    reportOption.printReport(
        new Report<>(result, droppedWrites),
        _ ->
            text
                + RewindOptions.formatDroppedWrites(droppedWrites)
                + CutCaveats.create(result.breaks(), result.alerts(), false)
                    .withLastUntrackedEpoch(result.lastUntrackedEpoch())
                    .formatWarnings(result.epoch()));
    return result.promoted() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  /** A move to another file system changes the directory's inode number, and thus its owner id. */
  private static String formatOwnershipRemedy(Path outputDirectory, int timeline) {
    if (Files.exists(outputDirectory.resolve(ConfigFiles.FILE_NAME))) {
      return "If that directory was moved here, and no other copy has run since, start it with:"
          + " crosscut local up --dir "
          + OutputPaths.quoteForShell(outputDirectory);
    }
    return "If that directory was renamed, rename it back. If it is lost, or was moved to another"
        + " file system before its promotion finished, promote an empty directory with"
        + " --from-timeline "
        + timeline
        + ".";
  }

  private static String formatFleetReport(Result report, List<String> hostLines) {
    return report.promoted()
        ? "%s%n%s%nThe services accept writes, and their backup is starting. Each host has their configuration, the first in %s."
            .formatted(formatPromotedCut(report), String.join("\n", hostLines), report.config())
        : formatOtherOwner(report);
  }

  private static String formatOtherOwner(Result report) {
    return "Cut %d was promoted to timeline %d in %s, so nothing was started here."
        .formatted(report.epoch(), report.timeline(), report.location());
  }

  private static String formatPromotedCut(Result report) {
    return String.format(
        Locale.ROOT,
        "Promoted cut %d to timeline %d in %.1f s. %s",
        report.epoch(),
        report.timeline(),
        report.durationS(),
        report.sealed()
            ? "It has every acknowledged write"
                + (report.flagged() ? " that production has kept." : ".")
            : report.finalEpoch() == report.epoch()
                ? "It lacks any later write of the old primary."
                : "It lacks any later write of the old primary, whose final cut is "
                    + report.finalEpoch()
                    + ".");
  }

  private String formatReport(Result report, Path outputDirectory) {
    if (!report.promoted()) {
      return String.format(
          "%s%n%s",
          formatOtherOwner(report), formatOwnershipRemedy(outputDirectory, report.timeline()));
    }
    String manualStarts = Connectors.formatManualStarts(outputDirectory);
    if (!manualStarts.isEmpty()) {
      return String.format(
          "%s%nNo server was started. Their addresses are in %s.%n%s%nThen start their backup with:"
              + " crosscut local up --dir %s",
          formatPromotedCut(report),
          report.config(),
          manualStarts,
          OutputPaths.quoteForShell(outputDirectory));
    }
    return String.format(
        "%s%n%s %s.%nStart %s with: crosscut local up --dir %s",
        formatPromotedCut(report),
        noStart ? "The configuration is" : "The services accept writes at the addresses in",
        report.config(),
        noStart ? "the services and their backup" : "their backup",
        OutputPaths.quoteForShell(outputDirectory));
  }
}
