package io.crosscut.coordinator;

import io.crosscut.protocol.marker.ClosedMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The committed markers of external sources (rule 27), until their cuts are saved.
 *
 * @param cuts in epoch order; the newest is always kept
 */
record ClosedCuts(List<ClosedCut> cuts) {
  static final ClosedCuts EMPTY = new ClosedCuts(List.of());

  /**
   * Bounds the Raft snapshot during an outage of the link. An agent that lacks a discarded marker
   * reseeds, but one that took part in the next closure has that marker in its journal.
   */
  static final long MAX_BYTES = 8 << 20;

  private static final int MARKER_OVERHEAD_BYTES = 64;

  /**
   * The result of one closure.
   *
   * @param markersBySource lacks a source whose newest generation starts after {@code lastEpoch}
   */
  record ClosedCut(long lastEpoch, Map<String, ClosedMarker> markersBySource) {
    long estimateBytes() {
      return markersBySource.values().stream()
          .mapToLong(closed -> MARKER_OVERHEAD_BYTES + closed.marker().countPositionBytes())
          .sum();
    }
  }

  /** Returns the newest closed epoch, or 0. */
  long getLastEpoch() {
    return cuts.isEmpty() ? 0 : cuts.getLast().lastEpoch;
  }

  /** Adds {@code cut}, and discards those up to {@code savedEpoch} and those beyond the limit. */
  ClosedCuts appendCut(ClosedCut cut, long savedEpoch) {
    // The cuts are of similar size, so the newest one stands for all.
    long maxCount = MAX_BYTES / Math.max(1, cut.estimateBytes());
    int firstIndex = Math.clamp(cuts.size() + 1 - maxCount, 0, cuts.size());
    while (firstIndex < cuts.size() && cuts.get(firstIndex).lastEpoch <= savedEpoch) {
      firstIndex++;
    }
    List<ClosedCut> retained = new ArrayList<>(cuts.subList(firstIndex, cuts.size()));
    retained.add(cut);
    return new ClosedCuts(List.copyOf(retained));
  }

  /** Returns the markers of one generation of {@code source} that end after {@code epoch}. */
  List<ClosedMarker> listMarkers(String source, long generation, long epoch) {
    List<ClosedMarker> newestFirst = new ArrayList<>();
    for (ClosedCut cut : cuts.reversed()) {
      ClosedMarker marker = cut.markersBySource.get(source);
      if (cut.lastEpoch <= epoch || marker == null || marker.generation() != generation) {
        break;
      }
      newestFirst.add(marker);
    }
    return newestFirst.reversed();
  }
}
