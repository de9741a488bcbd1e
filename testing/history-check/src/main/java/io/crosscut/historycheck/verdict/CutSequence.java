package io.crosscut.historycheck.verdict;

import static java.util.Objects.requireNonNull;

import io.crosscut.historycheck.history.Event.CutMarkers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cuts whose markers were recorded, and the acknowledged writes that each contains. */
final class CutSequence {
  private final NavigableMap<Long, Integer> indexesByEpoch = new TreeMap<>();
  private final List<CutMarkers> cuts;
  private final int[] firstContainingCut;

  // By cut index, on the observer's clock: bounds on the acknowledgement of the oldest write that
  // the cut lacks, and a lower bound on the request of the newest write that it contains.
  private final long[] earliestLossStartUs;
  private final long[] latestLossStartUs;
  private final long[] newestRequestUs;

  /** Indexes the cuts, and checks that they are constant, growing and closed. */
  CutSequence(List<CutMarkers> shownCuts, CausalGraph graph, Findings findings) {
    cuts = removeRepeatedCuts(shownCuts, findings);
    for (CutMarkers cut : cuts) {
      if (!indexesByEpoch.isEmpty()) {
        checkGrowth(cuts.get(indexesByEpoch.size() - 1), cut, findings);
      }
      findings.addCase(
          Check.CUT_FLAGGED,
          !cut.flagged(),
          () -> "cut %d is flagged as following a break".formatted(cut.epoch()));
      indexesByEpoch.put(cut.epoch(), indexesByEpoch.size());
    }
    firstContainingCut = new int[graph.getOperations().size()];
    Arrays.fill(firstContainingCut, Integer.MAX_VALUE);
    int[] excludingCutCount = new int[firstContainingCut.length];
    earliestLossStartUs = createTimeArray(Long.MAX_VALUE);
    latestLossStartUs = createTimeArray(Long.MAX_VALUE);
    newestRequestUs = createTimeArray(Long.MIN_VALUE);
    graph
        .getWritesByStream()
        .forEach(
            (stream, writes) -> {
              int cutIndex = 0;
              for (Operation write : writes) {
                while (cutIndex < cuts.size()
                    && getMarker(cuts.get(cutIndex), stream) < write.getReply().position()) {
                  cutIndex++;
                }
                firstContainingCut[write.index] = cutIndex;
                excludingCutCount[write.index] = cutIndex;
                addWriteTimes(write, cutIndex);
              }
            });
    for (int index = cuts.size() - 2; index >= 0; index--) {
      earliestLossStartUs[index] =
          Math.min(earliestLossStartUs[index], earliestLossStartUs[index + 1]);
      latestLossStartUs[index] = Math.min(latestLossStartUs[index], latestLossStartUs[index + 1]);
    }
    Arrays.parallelPrefix(newestRequestUs, Math::max);
    graph.checkClosure(
        Check.MARKERS_NOT_CLOSED,
        List.copyOf(indexesByEpoch.keySet()),
        firstContainingCut,
        excludingCutCount,
        findings);
  }

  int getCutCount() {
    return cuts.size();
  }

  /** Returns the first cut from {@code epoch} on whose markers are known, or null. */
  @Nullable Long findCeilingEpoch(long epoch) {
    return indexesByEpoch.ceilingKey(epoch);
  }

  boolean hasMarkers(long epoch) {
    return indexesByEpoch.containsKey(epoch);
  }

  /** Returns whether the markers of cut {@code epoch}, which must be known, cover {@code write}. */
  boolean containsWrite(long epoch, Operation write) {
    return firstContainingCut[write.index] <= requireNonNull(indexesByEpoch.get(epoch));
  }

  /**
   * Returns a lower bound on the loss window. What a later cut lacks, cut {@code epoch} lacks too.
   */
  OptionalLong getMinimumLossUs(long epoch, long timeUs) {
    return computeLossUs(indexesByEpoch.ceilingEntry(epoch), latestLossStartUs, timeUs);
  }

  /** Returns an upper bound on the loss window of the recorded writes. */
  OptionalLong getMaximumLossUs(long epoch, long timeUs) {
    return computeLossUs(indexesByEpoch.floorEntry(epoch), earliestLossStartUs, timeUs);
  }

  /**
   * Returns whether cut {@code epoch} certainly contains a write requested after {@code timeUs}.
   */
  boolean containsRequestAfter(long epoch, long timeUs) {
    Map.Entry<Long, Integer> cut = indexesByEpoch.floorEntry(epoch);
    return cut != null && newestRequestUs[cut.getValue()] > timeUs;
  }

  private static OptionalLong computeLossUs(
      Map.@Nullable Entry<Long, Integer> cut, long[] lossStartUs, long timeUs) {
    return cut == null
        ? OptionalLong.empty()
        : OptionalLong.of(timeUs - Math.min(timeUs, lossStartUs[cut.getValue()]));
  }

  private void addWriteTimes(Operation write, int cutIndex) {
    if (cutIndex > 0) {
      long replyUs = write.getReply().timeUs();
      earliestLossStartUs[cutIndex - 1] =
          Math.min(earliestLossStartUs[cutIndex - 1], write.clock.getEarliestUs(replyUs));
      latestLossStartUs[cutIndex - 1] =
          Math.min(latestLossStartUs[cutIndex - 1], write.clock.getLatestUs(replyUs));
    }
    if (cutIndex < cuts.size()) {
      newestRequestUs[cutIndex] =
          Math.max(newestRequestUs[cutIndex], write.clock.getEarliestUs(write.request.timeUs()));
    }
  }

  private long[] createTimeArray(long initialUs) {
    long[] times = new long[cuts.size()];
    Arrays.fill(times, initialUs);
    return times;
  }

  private static List<CutMarkers> removeRepeatedCuts(
      List<CutMarkers> shownCuts, Findings findings) {
    Map<Long, CutMarkers> cutsByEpoch = new TreeMap<>();
    for (CutMarkers cut : shownCuts) {
      CutMarkers earlier = cutsByEpoch.putIfAbsent(cut.epoch(), cut);
      if (earlier != null) {
        findings.addCase(
            Check.CUT_CHANGED,
            earlier.equals(cut),
            () ->
                "cut %d was shown with different markers, hash chains or flags"
                    .formatted(cut.epoch()));
      }
    }
    return List.copyOf(cutsByEpoch.values());
  }

  private static void checkGrowth(CutMarkers previous, CutMarkers cut, Findings findings) {
    List<String> streams =
        previous.positions().keySet().stream()
            .filter(stream -> getMarker(cut, stream) < getMarker(previous, stream))
            .toList();
    findings.addCase(
        Check.MARKER_DECREASED,
        streams.isEmpty(),
        () ->
            "cut %d ends before cut %d in streams %s"
                .formatted(cut.epoch(), previous.epoch(), streams));
  }

  private static long getMarker(CutMarkers cut, String stream) {
    return cut.positions().getOrDefault(stream, -1L);
  }
}
