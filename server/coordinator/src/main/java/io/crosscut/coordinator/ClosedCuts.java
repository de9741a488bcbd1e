package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.protocol.marker.ClosedMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed markers of external sources (rule 27), from which an agent on any host can continue
 * (rule 29). Each source keeps those that two standbys lack, and always its newest.
 *
 * @param lastEpoch the last epoch of the newest closure, or 0
 * @param deferred null unless a source was absent from that closure
 */
record ClosedCuts(
    long lastEpoch,
    Map<String, SourceMarkers> markersBySource,
    @Nullable DeferredDependencies deferred) {
  static final ClosedCuts EMPTY = new ClosedCuts(0, Map.of(), null);

  /**
   * Bounds the heap and the Raft snapshot during an outage of the link. The discarded markers
   * remain in the journals of the agents that were running.
   */
  static final long MAX_BYTES = 8 << 20;

  /** Consecutive markers of one generation; never empty. */
  record SourceMarkers(List<ClosedMarker> markers) {}

  /**
   * The result of one closure.
   *
   * @param shippedEpochsBySource the newest delta of each participant that two standbys have
   */
  record ClosedCut(
      long lastEpoch,
      Map<String, ClosedMarker> markersBySource,
      Map<String, Long> shippedEpochsBySource,
      @Nullable DeferredDependencies deferred) {}

  ClosedCuts appendCut(ClosedCut cut) {
    Map<String, SourceMarkers> updated = new TreeMap<>(markersBySource);
    // The markers of a source are of similar size, so the newest one stands for all.
    long cutBytes =
        cut.markersBySource.values().stream().mapToLong(ClosedMarker::estimateBytes).sum();
    long maxCount = MAX_BYTES / Math.max(1, cutBytes);
    cut.markersBySource.forEach(
        (source, closed) -> {
          List<ClosedMarker> unshipped =
              listMarkers(
                  source, closed.generation(), cut.shippedEpochsBySource.getOrDefault(source, 0L));
          int firstIndex = Math.clamp(unshipped.size() + 1 - maxCount, 0, unshipped.size());
          List<ClosedMarker> retained =
              new ArrayList<>(unshipped.subList(firstIndex, unshipped.size()));
          retained.add(closed);
          updated.put(source, new SourceMarkers(List.copyOf(retained)));
        });
    return new ClosedCuts(cut.lastEpoch, updated, cut.deferred);
  }

  Optional<ClosedMarker> findLastMarker(String source, long generation) {
    return Optional.ofNullable(markersBySource.get(source))
        .map(own -> own.markers.getLast())
        .filter(closed -> closed.generation() == generation);
  }

  /** Returns the markers of one generation of {@code source} that end after {@code epoch}. */
  List<ClosedMarker> listMarkers(String source, long generation, long epoch) {
    if (findLastMarker(source, generation).isEmpty()) {
      return List.of();
    }
    List<ClosedMarker> markers = requireNonNull(markersBySource.get(source)).markers;
    int firstIndex = markers.size();
    while (firstIndex > 0 && markers.get(firstIndex - 1).getLastEpoch() > epoch) {
      firstIndex--;
    }
    return markers.subList(firstIndex, markers.size());
  }
}
