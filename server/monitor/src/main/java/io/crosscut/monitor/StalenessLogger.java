package io.crosscut.monitor;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.protocol.metrics.AgeHistory;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Logs once when the backup becomes stale, with the cause, and once when it has recovered. It reads
 * the cluster's status only while this node's own watermark is old.
 */
final class StalenessLogger {
  /** A cluster that is starting has this long to save its first fresh cut. */
  private static final long START_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** Shorter fresh periods belong to the same incident. */
  private static final long RECOVERY_PERIOD_NANOS = SECONDS.toNanos(5);

  private static final long MIN_QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final StatusSource source;
  private final Logger logger;
  private long nextQueryAtNanos;
  private boolean staleLogged;
  private long firstStaleAtNanos;
  private long lastStaleAtNanos;
  private long peakAgeNanos;

  StalenessLogger(StatusSource source, Logger logger, long nowNanos) {
    this.source = source;
    this.logger = logger;
    nextQueryAtNanos = nowNanos + START_TIMEOUT_NANOS;
  }

  /** Takes this node's proven age of its watermark, or null if it has none. */
  void recordAge(long nowNanos, @Nullable Long ageNanos) {
    if (ageNanos != null && NANOSECONDS.toMillis(ageNanos) < AgeHistory.STALE_AGE_MS) {
      nextQueryAtNanos = nowNanos;
      if (staleLogged && nowNanos - lastStaleAtNanos >= RECOVERY_PERIOD_NANOS) {
        staleLogged = false;
        logger.info(
            "the backup is fresh again after {}; the greatest proven age was {}",
            Units.formatDuration(NANOSECONDS.toMillis(lastStaleAtNanos - firstStaleAtNanos)),
            Units.formatDuration(NANOSECONDS.toMillis(Math.max(peakAgeNanos, ageNanos))));
      }
      return;
    }
    if (!staleLogged && nowNanos - nextQueryAtNanos >= 0) {
      nextQueryAtNanos = nowNanos + MIN_QUERY_INTERVAL_NANOS;
      Optional<String> problem = findProblem();
      problem.ifPresent(logger::warn);
      staleLogged = problem.isPresent();
      firstStaleAtNanos = nowNanos;
      peakAgeNanos = 0;
    }
    lastStaleAtNanos = nowNanos;
    peakAgeNanos = Math.max(peakAgeNanos, requireNonNullElse(ageNanos, 0L));
  }

  /** Returns nothing if only this node is behind. */
  private Optional<String> findProblem() {
    try {
      ClusterStatus status = source.readStatus(0).status();
      return status.state().isFresh()
          ? Optional.empty()
          : Optional.of(StatusText.formatSummary(status));
    } catch (IOException e) {
      return Optional.of("the age of the backup is unknown: " + e.getMessage());
    }
  }
}
