package io.crosscut.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CatalogClient.TimedStatus;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.protocol.metrics.AgeHistory;
import java.io.IOException;

/**
 * Everything that the terminal and the dashboard show.
 *
 * @param waitMs the part of the reading's duration that the ages in {@code status} include
 */
public record StatusReading(ClusterStatus status, AgeHistory ageHistory, long waitMs) {
  /** Reads the status last, so that its age is valid on return. */
  public static StatusReading readFrom(CatalogClient catalog, int historySeconds)
      throws IOException {
    long startNanos = System.nanoTime();
    AgeHistory history =
        historySeconds == 0 ? AgeHistory.EMPTY : catalog.readAgeHistory(historySeconds);
    long historyNanos = System.nanoTime() - startNanos;
    TimedStatus timed = catalog.getTimedStatus();
    return new StatusReading(
        timed.status(), history, NANOSECONDS.toMillis(historyNanos + timed.waitNanos()));
  }
}
