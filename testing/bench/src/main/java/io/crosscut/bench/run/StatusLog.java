package io.crosscut.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.bench.workload.check.Interval;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The changes of the polled status. Thread-safe. */
final class StatusLog {
  /**
   * The slowly changing part of a status.
   *
   * @param blockingStreams those that came with a reason
   */
  record Entry(
      Set<String> blockingStreams,
      Map<String, String> statesByNode,
      boolean isCompacting,
      boolean isSeeding) {}

  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final NavigableMap<Long, Map<String, Long>> reproducibleEpochsByTime = new TreeMap<>();
  private Set<String> reportedLeaders = Set.of();
  private @Nullable String leader;
  private final Set<Long> leaderTerms = new HashSet<>();

  synchronized void addStatus(long nanos, ClusterStatus status) {
    Entry entry =
        new Entry(
            status.blockingStreams().stream()
                .filter(stream -> !stream.reason().isBlank())
                .map(ClusterStatus.BlockingStream::stream)
                .collect(Collectors.toSet()),
            status.nodes().stream().collect(Collectors.toMap(NodeStatus::name, NodeStatus::state)),
            status.nodes().stream().anyMatch(node -> Objects.equals(node.compacting(), true)),
            !status.seeding().isEmpty());
    if (entries.isEmpty() || !entries.lastEntry().getValue().equals(entry)) {
      entries.put(nanos, entry);
    }
    Set<String> leaders =
        status.nodes().stream()
            .filter(node -> node.state().equals(NodeStatus.LEADER))
            .map(NodeStatus::name)
            .collect(Collectors.toSet());
    for (String name : leaders) {
      if (leaders.size() == 1 || !reportedLeaders.contains(name)) {
        leader = name;
      }
    }
    reportedLeaders = leaders;
  }

  /** Records the newest epoch that a standby has of each source. */
  synchronized void addReproducibleEpochs(long nanos, Map<String, Long> epochsBySource) {
    reproducibleEpochsByTime.put(nanos, epochsBySource);
  }

  synchronized Optional<String> findLeader() {
    return Optional.ofNullable(leader);
  }

  synchronized void addLeaderTerm(long term) {
    leaderTerms.add(term);
  }

  synchronized int getLeaderChangeCount() {
    return Math.max(0, leaderTerms.size() - 1);
  }

  /** Returns the parts of {@code interval} in which the status met {@code condition}, in order. */
  synchronized List<Interval> findIntervals(Interval interval, Predicate<Entry> condition) {
    return entries.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(
            entry ->
                new Interval(
                    Math.max(entry.getKey(), interval.fromNanos()),
                    Math.min(
                        requireNonNullElse(entries.higherKey(entry.getKey()), Long.MAX_VALUE),
                        interval.toNanos())))
        .filter(part -> part.fromNanos() < part.toNanos())
        .toList();
  }

  /**
   * Returns how far the slowest of {@code sources} fell behind the clock during {@code interval}.
   */
  synchronized @Nullable Double measureShippingLagS(
      Interval interval, List<String> sources, Duration epochInterval) {
    NavigableMap<Long, Map<String, Long>> samples =
        reproducibleEpochsByTime.subMap(interval.fromNanos(), true, interval.toNanos(), true);
    if (samples.size() < 2) {
      return null;
    }
    long epochCount =
        sources.stream()
            .mapToLong(
                source ->
                    samples.lastEntry().getValue().getOrDefault(source, 0L)
                        - samples.firstEntry().getValue().getOrDefault(source, 0L))
            .min()
            .orElseThrow();
    return Math.max(
            0, samples.lastKey() - samples.firstKey() - epochCount * epochInterval.toNanos())
        / 1e9;
  }
}
