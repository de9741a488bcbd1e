package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.monitor.StatusReading;
import io.crosscut.monitor.StatusText;
import io.crosscut.platform.Futures;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut status}. */
@Command(
    name = "status",
    description =
        "Shows the newest saved cut, its age, and what blocks the next one. Needs only the"
            + " standbys.",
    footer = "  crosscut status --config crosscut.toml --max-age 1s")
final class StatusCommand extends ClusterCommand implements Callable<Integer> {

  private static final String CLEAR_SCREEN = "\033[H\033[J";
  private static final Duration SLOW_READ_INTERVAL = Duration.ofMillis(1500);

  @Option(
      names = "--max-age",
      paramLabel = "DURATION",
      description = "Exits with 1 unless the cut is proven to be at most this old.")
  @Nullable Duration maxAge;

  @Option(
      names = "--watch",
      description =
          "Repeats until interrupted or --max-age is exceeded, in place on a terminal. With --json,"
              + " prints JSON Lines.")
  boolean watch;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "The pause between two reports of --watch. Default: 1s.")
  Duration interval = Duration.ofSeconds(1);

  @Option(
      names = "--all",
      description = "Lists every source and node, not only those that lag most or do not work.")
  boolean listsAll;

  /** The JSON line of {@code --watch} while no standby answers. */
  private record FailedRead(String state, @Nullable Double ageMs, String error) {}

  private @Nullable ClusterStatus lastStatus;
  private long lastReadAtNanos;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = configOption.readConfig();
    try (CatalogClient catalog = new CatalogClient(config);
        ConfigWatcher _ =
            watch ? new ConfigWatcher(configOption.file, config, catalog::updateConfig) : null) {
      while (true) {
        try {
          if (lastStatus == null) {
            warmUpFormatter(readStatus(catalog));
          }
          StatusReading reading = readStatus(catalog);
          lastStatus = reading.status();
          lastReadAtNanos = System.nanoTime();
          printStatus(reading);
          if (exceedsMaxAge(reading.status())) {
            reportOption.printWarning(
                "no cut of this configuration's services is proven to be within --max-age");
            return Main.EXIT_FAILURE;
          }
        } catch (IOException e) {
          if (!watch || maxAge != null) {
            throw e;
          }
          printFailure(String.valueOf(e.getMessage()));
        }
        // The JVM ignores SIGPIPE, so a watch would otherwise outlive the reader of its output.
        if (!watch || System.out.checkError()) {
          return Main.EXIT_SUCCESS;
        }
        Thread.sleep(interval);
      }
    }
  }

  /** The first formatting loads classes for so long that the age would be outdated when printed. */
  private void warmUpFormatter(StatusReading reading) {
    var _ =
        reportOption.json
            ? Json.format(reading.status())
            : prependTime(StatusText.formatStatus(reading, listsAll));
  }

  private boolean exceedsMaxAge(ClusterStatus status) {
    Double ageMs = status.ageMs();
    return maxAge != null
        && (ageMs == null || ageMs * 1e6 > maxAge.toNanos() || status.promotion() != null);
  }

  private boolean redrawsScreen() {
    return watch && !reportOption.json && ReportOption.isTerminal();
  }

  /** A fresh state does not stay on the screen while a read hangs. */
  private StatusReading readStatus(CatalogClient catalog) throws IOException, InterruptedException {
    int historySeconds = reportOption.json ? 0 : StatusText.HISTORY_SECONDS;
    if (!redrawsScreen() || lastStatus == null || !lastStatus.state().isFresh()) {
      return StatusReading.readFrom(catalog, historySeconds);
    }
    FutureTask<StatusReading> read =
        new FutureTask<>(() -> StatusReading.readFrom(catalog, historySeconds));
    Thread reader = Thread.ofPlatform().daemon().start(read);
    while (!reader.join(SLOW_READ_INTERVAL)) {
      printFailure("waiting for the standbys to answer");
    }
    return Futures.awaitResult(read);
  }

  private void printStatus(StatusReading reading) {
    if (redrawsScreen()) {
      redrawScreen(StatusText.formatStatus(reading, listsAll));
    } else if (watch) {
      reportOption.printRepeatedReport(
          reading.status(), _ -> prependTime(StatusText.formatStatus(reading, listsAll)));
    } else {
      reportOption.printReport(reading.status(), _ -> StatusText.formatStatus(reading, listsAll));
    }
  }

  private void printFailure(String cause) {
    if (redrawsScreen()) {
      redrawScreen(
          StatusText.formatFailure(
              cause, lastStatus, Duration.ofNanos(System.nanoTime() - lastReadAtNanos)));
    } else {
      reportOption.printWarning(cause);
      if (reportOption.json) {
        reportOption.printRepeatedReport(new FailedRead("unknown", null, cause), FailedRead::error);
      }
    }
  }

  private static void redrawScreen(String text) {
    System.out.print(CLEAR_SCREEN + prependTime(text).stripTrailing());
    System.out.flush();
  }

  private static String prependTime(String text) {
    return StatusText.formatField("Time", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString())
        + text;
  }
}
