package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.PhaseKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares each service's write latency in each backup fault with its latency in the normal phases.
 * A client cannot see why one write was slow, so this is statistical.
 */
final class LatencyCheck {
  private static final double PROMISED_DELAY_MS = 5;
  private static final double STALL_MS = 250;
  private static final double MAX_SLOW_FRACTION = 0.05;
  private static final int MIN_SAMPLE_COUNT = 100;

  private LatencyCheck() {}

  static void checkLatency(List<PhaseSamples> phases, Findings findings) {
    Map<String, Distribution> baselines = new HashMap<>();
    groupByService(
            phases.stream()
                .filter(samples -> samples.phase().kind() == PhaseKind.NORMAL)
                .flatMap(samples -> samples.writes().stream()))
        .forEach((service, writes) -> baselines.put(service, measureLatency(writes)));
    for (PhaseSamples samples : phases) {
      if (samples.phase().kind().affectsOnlyBackup()) {
        groupByService(samples.writes().stream())
            .forEach(
                (service, writes) -> {
                  Distribution baseline = baselines.get(service);
                  if (baseline != null && baseline.count() >= MIN_SAMPLE_COUNT) {
                    compareLatency(
                        "in phase " + samples.phase().name() + ", service " + service,
                        writes,
                        baseline,
                        findings);
                  }
                });
      }
    }
  }

  static Distribution measureLatency(List<Operation> writes) {
    return Distribution.fromMicros(writes.stream().mapToLong(Operation::getLatencyUs));
  }

  private static void compareLatency(
      String subject, List<Operation> writes, Distribution baseline, Findings findings) {
    for (Operation write : writes) {
      double latencyMs = write.getLatencyUs() / 1000.0;
      findings.addCase(
          Check.WRITE_STALLED,
          latencyMs <= baseline.max() + STALL_MS,
          () ->
              "%s took %.1f ms for %s; the normal maximum is %.1f ms"
                  .formatted(subject, latencyMs, write, baseline.max()));
    }
    if (writes.size() >= MIN_SAMPLE_COUNT) {
      double medianMs = measureLatency(writes).p50();
      findings.addCase(
          Check.MEDIAN_LATENCY_INCREASED,
          medianMs <= baseline.p50() + PROMISED_DELAY_MS,
          () ->
              "%s had a median latency of %.1f ms; the normal one is %.1f ms"
                  .formatted(subject, medianMs, baseline.p50()));
      double limitMs = baseline.p99() + PROMISED_DELAY_MS;
      long slowCount =
          writes.stream().filter(write -> write.getLatencyUs() / 1000.0 > limitMs).count();
      findings.addCase(
          Check.TAIL_LATENCY_INCREASED,
          slowCount <= MAX_SLOW_FRACTION * writes.size(),
          () ->
              "%s took over %.1f ms for %d of %d writes"
                  .formatted(subject, limitMs, slowCount, writes.size()));
    }
  }

  private static Map<String, List<Operation>> groupByService(Stream<Operation> writes) {
    return writes.collect(
        Collectors.groupingBy(
            write -> write.getStream().substring(0, write.getStream().indexOf('/'))));
  }
}
