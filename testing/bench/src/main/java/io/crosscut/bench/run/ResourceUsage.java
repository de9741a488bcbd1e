package io.crosscut.bench.run;

import io.crosscut.bench.run.ResourceSampler.Samples;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The CPU time, memory and disk use on all hosts, by role. */
record ResourceUsage(List<Samples> hosts) {
  private static final double SATURATED_CPU_SHARE = 0.75;

  int getCoreCount() {
    return hosts.stream().mapToInt(Samples::coreCount).sum();
  }

  Map<String, Double> computeCpuCores(long fromNanos, long toNanos) {
    return mergeByRole(host -> host.computeCpuCores(fromNanos, toNanos), Double::sum);
  }

  /** Returns whether the run's processes left almost no CPU of some host idle in the interval. */
  boolean isSaturated(long fromNanos, long toNanos) {
    return hosts.stream()
        .anyMatch(
            host ->
                host.computeTotalCores(fromNanos, toNanos)
                    > SATURATED_CPU_SHARE * host.coreCount());
  }

  Map<String, Long> getPeakRssBytes() {
    return mergeByRole(Samples::peakRssBytes, Math::max);
  }

  Map<String, List<Long>> listRssBytesBySecond() {
    return mergeByRole(Samples::rssBytesBySecond, ResourceUsage::mergeMaxima);
  }

  Map<String, List<Long>> listDiskBytesBySecond() {
    return mergeByRole(Samples::diskBytesBySecond, ResourceUsage::mergeMaxima);
  }

  private <T> Map<String, T> mergeByRole(
      Function<Samples, Map<String, T>> accessor, BinaryOperator<T> merger) {
    Map<String, T> merged = new TreeMap<>();
    for (Samples host : hosts) {
      accessor.apply(host).forEach((role, value) -> merged.merge(role, value, merger));
    }
    return merged;
  }

  private static List<Long> mergeMaxima(List<Long> left, List<Long> right) {
    return IntStream.range(0, Math.min(left.size(), right.size()))
        .mapToObj(second -> Math.max(left.get(second), right.get(second)))
        .toList();
  }
}
