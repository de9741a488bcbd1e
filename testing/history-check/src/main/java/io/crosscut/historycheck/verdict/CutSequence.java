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
  private final SourceBreaks breaks;
  private final int[] firstContainingCut;

  // By cut index, on the observer's clock: bounds on the acknowledgement of the oldest write that
  // the cut lacks, and a lower bound on the request of the newest write that it contains.
  private final long[] earliestLossStartUs;
  private final long[] latestLossStartUs;
  private final long[] newestRequestUs;

  /** Indexes the cuts, and checks that they are constant, growing and closed. */
  CutSequence(
      List<CutMarkers> shownCuts, CausalGraph graph, SourceBreaks breaks, Findings findings) {
    this.breaks = breaks;
    cuts = removeRepeatedCuts(shownCuts, findings);
    for (CutMarkers cut : cuts) {
      if (!indexesByEpoch.isEmpty()) {
        checkGrowth(cuts.get(indexesByEpoch.size() - 1), cut, findings);
      }
      findings.addCase(
          Check.CUT_FLAGGED,
          !cut.flagged() || breaks.mayFlagCut(cut.epoch()),
          () -> "cut %d is flagged as following a break".formatted(cut.epoch()));
      indexesByEpoch.put(cut.epoch(), indexesByEpoch.size());
    }
    firstContainingCut = new int[graph.getOperations().size()];
    Arrays.fill(firstContainingCut, Integer.MAX_VALUE);
    int[] excludingCutCount = new int[firstContainingCut.length];
    earliestLossStartUs = createTimeArray(Long.MAX_VALUE);
    latestLossStartUs = createTimeArray(Long.MAX_VALUE);
    newestRequestUs = createTimeArray(Long.MIN_VALUE);
    int intactCutCount =
        (int) cuts.stream().filter(cut -> breaks.precedesBreak(cut.epoch())).count();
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
                if (!breaks.changesBrokenStream(write)
                    || (cutIndex < intactCutCount && breaks.isAnsweredBeforeBreak(write))) {
                  firstContainingCut[write.index] = cutIndex;
                  excludingCutCount[write.index] = cutIndex;
                  addWriteTimes(write, cutIndex);
                } else if (!overlapsBreakStart(write)) {
                  excludingCutCount[write.index] = intactCutCount;
                  addLossStart(write, intactCutCount);
                }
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

  /** Returns whether {@link #containsWrite} is valid, although a break reuses positions. */
  boolean canLocateWrite(long epoch, Operation write) {
    return !breaks.changesBrokenStream(write)
        || (breaks.precedesBreak(epoch) && !overlapsBreakStart(write));
  }

  private boolean overlapsBreakStart(Operation write) {
    return !breaks.isAnsweredBeforeBreak(write) && !breaks.isRequestedAfterBreakStart(write);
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

  /** Records that the cuts before {@code cutIndex} lack {@code write}. */
  private void addLossStart(Operation write, int cutIndex) {
    if (cutIndex > 0) {
      long replyUs = write.getReply().timeUs();
      earliestLossStartUs[cutIndex - 1] =
          Math.min(earliestLossStartUs[cutIndex - 1], write.clock.getEarliestUs(replyUs));
      latestLossStartUs[cutIndex - 1] =
          Math.min(latestLossStartUs[cutIndex - 1], write.clock.getLatestUs(replyUs));
    }
  }

  private void addWriteTimes(Operation write, int cutIndex) {
    addLossStart(write, cutIndex);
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

  private List<CutMarkers> removeRepeatedCuts(List<CutMarkers> shownCuts, Findings findings) {
    Map<Long, CutMarkers> cutsByEpoch = new TreeMap<>();
    for (CutMarkers cut : shownCuts) {
      CutMarkers earlier = cutsByEpoch.putIfAbsent(cut.epoch(), cut);
      if (earlier != null) {
        findings.addCase(
            Check.CUT_CHANGED,
            earlier.positions().equals(cut.positions())
                && earlier.chains().equals(cut.chains())
                && (earlier.flagged() == cut.flagged() || breaks.mayFlagCut(cut.epoch())),
            () ->
                "cut %d was shown with different markers, hash chains or flags"
                    .formatted(cut.epoch()));
      }
    }
    return List.copyOf(cutsByEpoch.values());
  }

  private void checkGrowth(CutMarkers previous, CutMarkers cut, Findings findings) {
    List<String> streams =
        previous.positions().keySet().stream()
            .filter(stream -> getMarker(cut, stream) < getMarker(previous, stream))
            .filter(
                stream ->
                    !breaks.isBroken(stream)
                        || !breaks.hasReseedBetween(previous.epoch(), cut.epoch()))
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
