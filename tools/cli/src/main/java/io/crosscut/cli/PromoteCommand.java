package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.CutCaveats;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.restore.directory.Promoter;
import io.crosscut.restore.directory.Promoter.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
    footer = "  crosscut promote --config crosscut.toml --output warm-copy")
final class PromoteCommand extends ClusterCommand implements Callable<Integer> {

  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "DIR",
      description =
          "The output of 'crosscut follow', or an absent or empty directory for a cold restore.")
  Path outputDirectory;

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

  @Mixin FlaggedCutOption flaggedCutOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startedAtNanos = System.nanoTime();
    ClusterConfig config = configOption.readConfig();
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
    Result result =
        new Promoter(
                config,
                outputDirectory,
                timeout,
                acceptsTimelineLoss,
                intactEpoch,
                flaggedCutOption.getPolicy(),
                reportOption)
            .promoteTimeline(timeline, planned, !noStart, startedAtNanos);
    reportOption.printReport(
        result,
        _ ->
            formatReport(result)
                + CutCaveats.create(result.breaks(), result.alerts(), false)
                    .formatWarnings(result.epoch()));
    return result.promoted() ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  /** A move to another file system changes the directory's inode number, and thus its owner id. */
  private String formatOwnershipRemedy(int timeline) {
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

  private String formatReport(Result report) {
    if (!report.promoted()) {
      return String.format(
          Locale.ROOT,
          "Cut %d was promoted to timeline %d in %s, so nothing was started here.%n%s",
          report.epoch(),
          report.timeline(),
          report.location(),
          formatOwnershipRemedy(report.timeline()));
    }
    return String.format(
        Locale.ROOT,
        "Promoted cut %d to timeline %d in %.1f s. %s%n%s %s.%nStart %s with: crosscut local up"
            + " --dir %s",
        report.epoch(),
        report.timeline(),
        report.durationS(),
        report.sealed()
            ? "It has every acknowledged write"
                + (report.flagged() ? " that production has kept." : ".")
            : "It lacks any later write of the old primary.",
        noStart ? "The configuration is" : "The services accept writes at the addresses in",
        report.config(),
        noStart ? "the services and their backup" : "their backup",
        OutputPaths.quoteForShell(outputDirectory));
  }
}
