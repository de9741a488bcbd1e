package io.crosscut.monitor;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.protocol.metrics.AgeHistory;
import java.io.IOException;

/** Everything that the terminal and the dashboard show. */
public record StatusReading(ClusterStatus status, AgeHistory ageHistory) {
  /** Reads the status last, so that its age is valid on return. */
  public static StatusReading readFrom(CatalogClient catalog, int historySeconds)
      throws IOException {
    AgeHistory history =
        historySeconds == 0 ? AgeHistory.EMPTY : catalog.readAgeHistory(historySeconds);
    return new StatusReading(catalog.getStatus(), history);
  }
}
