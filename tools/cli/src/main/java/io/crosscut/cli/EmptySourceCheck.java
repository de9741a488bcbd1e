package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Keeps {@code crosscut reseed} from replacing a source that had data by an empty one. */
final class EmptySourceCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private EmptySourceCheck() {}

  /**
   * Throws unless {@code sourceName} has data, or had none in the newest cut.
   *
   * @param timeout limits the wait for the report of the source's agent
   */
  static void requireNoEmptyReplacement(ClusterConfig config, String sourceName, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (CatalogClient catalog = new CatalogClient(config)) {
      while (true) {
        ClusterStatus status = catalog.getStatus();
        SourceStatus source =
            status.sources().stream()
                .filter(each -> each.name().equals(sourceName))
                .findFirst()
                .orElse(null);
        Boolean isEmpty = source == null ? null : source.empty();
        boolean hasTimedOut = System.nanoTime() - deadlineNanos > 0;
        if (source == null || Boolean.FALSE.equals(isEmpty)) {
          return;
        }
        if (isEmpty != null || hasTimedOut) {
          if (!hasSavedRecords(catalog, sourceName, status.savedEpoch())) {
            return;
          }
          throw new UsageException(
              (isEmpty == null
                      ? "the agent of source '%1$s' does not report whether it has data; start the"
                          + " service and its agent, or add --accept-empty"
                      : "source '%1$s' is empty, but cut %2$d has its data; get that back with"
                          + " 'crosscut restore --source %1$s', or add --accept-empty to continue"
                          + " without it")
                  .formatted(sourceName, status.savedEpoch()));
        }
        Futures.sleepFor(POLL_INTERVAL);
      }
    }
  }

  private static boolean hasSavedRecords(CatalogClient catalog, String sourceName, long savedEpoch)
      throws IOException {
    if (savedEpoch == 0) {
      return false;
    }
    for (RestorePlan.SourcePlan plan : catalog.planRestore(savedEpoch).sources()) {
      for (DeltaRange range :
          plan.source().name().equals(sourceName)
              ? DeltaRange.resolveStub(catalog.getDeltaReader(), plan.ranges())
              : List.<DeltaRange>of()) {
        for (long number = range.first(); number <= range.last(); ) {
          List<Delta> page =
              catalog.getDeltaReader().readDeltas(range.sequence(), number, range.last());
          if (page.stream().anyMatch(delta -> delta.manifest().recordCount() > 0)) {
            return true;
          }
          number += page.size();
        }
      }
    }
    return false;
  }
}
