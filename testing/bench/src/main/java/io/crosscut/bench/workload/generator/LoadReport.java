package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.check.Percentiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traffic from the end of the warm-up to the end of load, or of the whole load if it was not
 * longer than that.
 *
 * @param offeredPerS what the schedule asked for, whether or not it could be issued
 * @param achievedPerS what was acknowledged
 * @param writeLatencyMs from the time at which a write was due to its acknowledgement
 * @param failedOperationCount operations of the whole run that a service refused
 * @param firstFailure the first such refusal
 */
public record LoadReport(
    double measuredS,
    Rates offeredPerS,
    Rates achievedPerS,
    Percentiles writeLatencyMs,
    List<ChainReport> chains,
    long failedOperationCount,
    @Nullable String firstFailure) {
  /** Puts, deletes and publishes per second. Each row of a transfer counts. */
  public record Rates(double rows, double messages, double objects, double payloadBytes) {}

  /**
   * One chain's instances over the whole run.
   *
   * @param dropped instances that were not started, because too many were waiting for a service
   * @param latencyMs from the scheduled start to the last acknowledgement
   */
  public record ChainReport(
      String name, long started, long finished, long dropped, Percentiles latencyMs) {}
}
