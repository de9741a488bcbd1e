package io.crosscut.cli;

import static java.util.Objects.requireNonNull;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.catalog.ClusterStatus;
import io.crosscut.catalog.ClusterStatus.BlockingStream;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut status}. */
@Command(
    name = "status",
    description =
        "Shows the newest saved cut, its age, and what holds the next one. Needs only the"
            + " standbys.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut status --config crosscut.toml --max-age 1s")
final class StatusCommand implements Callable<Integer> {

  private static final int MAX_LISTED_STREAMS = 4;

  @Mixin ConfigOption configOption;
  @Mixin ReportOption reportOption;

  @Option(
      names = "--max-age",
      paramLabel = "DURATION",
      description = "Exits with 1 unless the cut is proven to be at most this old.")
  @Nullable Duration maxAge;

  @Option(
      names = "--watch",
      description =
          "Repeats until interrupted or --max-age is exceeded. With --json, prints"
              + " JSON Lines.")
  boolean watch;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "The pause between two reports of --watch. Default: 1s.")
  Duration interval = Duration.ofSeconds(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CatalogClient catalog = new CatalogClient(configOption.readConfig())) {
      while (true) {
        try {
          ClusterStatus status = catalog.getStatus();
          if (watch) {
            reportOption.printRepeatedReport(status, StatusCommand::formatStatus);
          } else {
            reportOption.printReport(status, StatusCommand::formatStatus);
          }
          if (exceedsMaxAge(status)) {
            reportOption.printWarning("no cut is proven to be within --max-age");
            return Main.EXIT_FAILURE;
          }
        } catch (IOException e) {
          if (!watch || maxAge != null) {
            throw e;
          }
          reportOption.printWarning(String.valueOf(e.getMessage()));
        }
        // The JVM ignores SIGPIPE, so a watch would otherwise outlive the reader of its output.
        if (!watch || System.out.checkError()) {
          return Main.EXIT_SUCCESS;
        }
        Thread.sleep(interval);
      }
    }
  }

  private boolean exceedsMaxAge(ClusterStatus status) {
    Double ageMs = status.ageMs();
    return maxAge != null && (ageMs == null || ageMs * 1e6 > maxAge.toNanos());
  }

  private static String formatStatus(ClusterStatus status) {
    StringBuilder text =
        new StringBuilder(
            "State:      " + status.state().name().toLowerCase(Locale.ROOT) + "\nNewest cut: ");
    text.append(
            status.savedEpoch() == 0
                ? "none; nothing is restorable yet"
                : status.savedEpoch()
                    + switch (status.ageEvidence()) {
                      case MONOTONIC ->
                          String.format(
                              Locale.ROOT,
                              ", at most %,.0f ms old",
                              Math.ceil(requireNonNull(status.ageMs())));
                      case WALL_CLOCK ->
                          String.format(
                              Locale.ROOT,
                              ", about %,.0f ms old by wall clocks, which prove nothing",
                              status.estimatedAgeMs());
                      case NONE -> ", of unknown age";
                    })
        .append(
            status.newerCutsMayExist()
                ? " (only one standby answered, so newer cuts may exist)\n"
                : "\n");
    status
        .seeding()
        .forEach(
            source ->
                text.append(
                    String.format(
                        Locale.ROOT,
                        "Seeding:    %s, %,.0f of about %,.0f MB%n",
                        source.source(),
                        source.sentBytes() / 1e6,
                        source.totalBytes() / 1e6)));
    for (ClusterStatus.UnopenedEpoch unopened : status.unopenedEpochs()) {
      text.append(
          "Warning:    "
              + unopened.source()
              + " showed epoch "
              + unopened.epoch()
              + " before it was opened; a client has forged a causal token\n");
    }
    status.blockingStreams().stream()
        .collect(
            Collectors.groupingBy(
                BlockingStream::reason,
                LinkedHashMap::new,
                Collectors.mapping(BlockingStream::stream, Collectors.toList())))
        .forEach(
            (reason, streams) ->
                text.append("Blocked by: ")
                    .append(formatStreams(streams))
                    .append(": ")
                    .append(reason)
                    .append('\n'));
    text.append('\n');
    status
        .nodes()
        .forEach(
            node ->
                text.append(
                    String.format("  %-20s %-12s %s%n", node.name(), node.role(), node.state())));
    return text.toString();
  }

  private static String formatStreams(List<String> streams) {
    return streams.size() <= MAX_LISTED_STREAMS
        ? String.join(", ", streams)
        : String.join(", ", streams.subList(0, MAX_LISTED_STREAMS))
            + " and "
            + (streams.size() - MAX_LISTED_STREAMS)
            + " more";
  }
}
