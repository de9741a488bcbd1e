package io.crosscut.bench.run;

import io.crosscut.bench.run.ResourceSampler.Samples;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The CPU time, memory and disk use on all hosts, by role. */
record ResourceUsage(List<Samples> hosts) {
  private static final double SATURATED_CPU_SHARE = 0.75;

  int getCoreCount() {
    return groupByMachine().stream().mapToInt(machine -> machine.getFirst().coreCount()).sum();
  }

  Map<String, Double> computeCpuCores(long fromNanos, long toNanos) {
    return mergeByRole(host -> host.computeCpuCores(fromNanos, toNanos), Double::sum);
  }

  /** Returns whether the run's processes left almost no CPU of some machine idle. */
  boolean isSaturated(long fromNanos, long toNanos) {
    return groupByMachine().stream()
        .anyMatch(
            machine ->
                machine.stream()
                        .mapToDouble(host -> host.computeTotalCores(fromNanos, toNanos))
                        .sum()
                    > SATURATED_CPU_SHARE * machine.getFirst().coreCount());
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

  private Collection<List<Samples>> groupByMachine() {
    return hosts.stream().collect(Collectors.groupingBy(Samples::bootId)).values();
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
