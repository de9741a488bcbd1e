package io.crosscut.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.restore.ProgressCounters.Counts;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/**
 * Shows a restorer's progress on standard error: a bar on a terminal, and otherwise a few lines.
 */
final class RestoreProgress implements Closeable {
  private static final int BAR_INTERVAL_MS = 200;
  private static final int LINE_INTERVAL_MS = 1000;
  private static final int PERCENT_PER_LINE = 5;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final @Nullable ProgressBar bar;
  private long printedPercent = -PERCENT_PER_LINE;

  RestoreProgress(String title, Restorer restorer, ReportOption reportOption) {
    bar =
        !ReportOption.isTerminal()
            ? null
            : ProgressBar.builder()
                .setTaskName(title)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(BAR_INTERVAL_MS)
                .clearDisplayOnFinish()
                .build();
    int intervalMs = bar == null ? LINE_INTERVAL_MS : BAR_INTERVAL_MS;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> showCounts(title, restorer.getProgress(), reportOption),
            intervalMs,
            intervalMs,
            MILLISECONDS);
  }

  private void showCounts(String title, Counts counts, ReportOption reportOption) {
    if (counts.totalDeltaCount() == 0) {
      return;
    }
    long percent = 100 * counts.appliedDeltaCount() / counts.totalDeltaCount();
    String detail =
        String.format(
            Locale.ROOT,
            "%,d MB%s",
            counts.byteCount() / 1_000_000,
            percent == 100 ? ", finishing" : "");
    if (bar != null) {
      bar.maxHint(counts.totalDeltaCount())
          .stepTo(counts.appliedDeltaCount())
          .setExtraMessage(detail);
    } else if (Math.abs(percent - printedPercent) >= PERCENT_PER_LINE) {
      printedPercent = percent;
      reportOption.printProgress(title + ": " + percent + "%, " + detail);
    }
  }

  @Override
  public void close() {
    if (!timer.isShutdown()) {
      timer.close();
      if (bar != null) {
        bar.close();
      }
    }
  }
}
