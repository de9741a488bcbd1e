package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.history.History;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run from the clients' {@link History}, the runner's clock and what restored services
 * return. It shares no logic with the backup path and uses none of its timestamps.
 */
public final class Checker {

  /**
   * The result for one restored cut.
   *
   * @param recordCount the rows, messages and objects that were read back
   * @param lostWriteCount the acknowledged writes that the cut lacks
   * @param lossMs the time from the oldest of those to the given instant; 0 if there is none
   */
  public record RestoredCutResult(
      long epoch,
      Violations violations,
      CheckedCounts checked,
      long recordCount,
      long payloadBytes,
      long lostWriteCount,
      double lossMs) {
    public long getDanglingReferenceCount() {
      return violations.getCount(ViolationType.DANGLING_REFERENCE);
    }

    /** Returns the result for this history and that of {@code other}, in the same cut. */
    public RestoredCutResult merge(RestoredCutResult other) {
      Violations merged = new Violations();
      merged.addAll(violations);
      merged.addAll(other.violations);
      return new RestoredCutResult(
          epoch,
          merged,
          checked.add(other.checked),
          recordCount,
          payloadBytes,
          lostWriteCount + other.lostWriteCount,
          Math.max(lossMs, other.lossMs));
    }
  }

  private final Workload workload;
  private final History history;
  private final Breaks breaks;
  private final Map<Integer, HistoryIndex> indexesByBreakCount = new ConcurrentHashMap<>();
  private final HistoryIndex markerIndex;
  private final NavigableMap<Long, Presence> checkedCuts = new TreeMap<>();

  /** Indexes {@code history}, whose generator must have stopped. Any thread may run checks. */
  public Checker(Workload workload, History history) {
    this(workload, history, List.of());
  }

  /** Creates the checker of a run in which production had {@code losses}, oldest first. */
  public Checker(Workload workload, History history, List<DataLoss> losses) {
    this.workload = workload;
    this.history = history;
    breaks = new Breaks(history, losses);
    markerIndex = new HistoryIndex(breaks.adaptForMarkers(), breaks.findLostWrites(Long.MAX_VALUE));
    if (losses.isEmpty()) {
      indexesByBreakCount.put(0, markerIndex);
    }
  }

  /** Checks ordering and closure for every announced cut. */
  public CutContentCheck.Result checkCutContents(CutContentCheck.Cuts cuts) {
    return new CutContentCheck(markerIndex, cuts, breaks::adaptMarkers).checkCuts();
  }

  /**
   * Checks a restored cut from its content, and compares it with the cuts of earlier calls, in any
   * order of epochs: a later cut must contain an earlier one, and restores of one cut must agree.
   *
   * @param markers if not null, the content must also be exactly what they predict
   * @param lossInstantNanos the instant up to which {@code lossMs} counts, such as the loss of the
   *     region
   */
  public RestoredCutResult checkRestoredCut(
      RestoredCut cut, @Nullable CutMarkers markers, long lossInstantNanos) {
    HistoryIndex index = getIndex(cut.getEpoch());
    Violations violations = new Violations();
    violations.addAll(cut.getViolations());
    Presence presence = new Presence(history.getWriteCount());
    boolean messagesExpire = workload.getTopology().queueRetentionS() != null;
    IntStream.range(0, index.getStreams().size())
        .parallel()
        .forEach(
            stream ->
                new StreamCheck(index.getHistory(), index, stream, cut, presence, violations)
                    .checkStream(messagesExpire));
    breaks.findLostWrites(cut.getEpoch()).stream()
        .filter(presence::isAbsent)
        .forEach(write -> presence.setState(write, Presence.UNKNOWN));
    CheckedCounts checked =
        new ClosureCheck(
                index.getHistory(),
                index,
                new long[] {cut.getEpoch()},
                presence::getFirstCut,
                presence::getFirstCut,
                write -> presence.getState(write) == Presence.VISIBLE,
                violations)
            .checkSteps();
    if (markers != null) {
      compareWithMarkers(index.getHistory(), presence, breaks.adaptMarkers(markers), violations);
    }
    compareWithCheckedCuts(cut.getEpoch(), presence, violations);

    long lostWriteCount = 0;
    long oldestLostNanos = lossInstantNanos;
    for (int write = 0; write < history.getWriteCount(); write++) {
      if (presence.isAbsent(write) && history.isAcknowledged(write)) {
        lostWriteCount++;
        oldestLostNanos = Math.min(oldestLostNanos, history.getAcknowledgedNanos(write));
      }
    }
    return new RestoredCutResult(
        cut.getEpoch(),
        violations,
        checked,
        cut.getStreams().stream().mapToLong(stream -> stream.recordCount).sum(),
        cut.getStreams().stream().mapToLong(stream -> stream.payloadBytes).sum(),
        lostWriteCount,
        (lossInstantNanos - oldestLostNanos) / 1e6);
  }

  private HistoryIndex getIndex(long epoch) {
    return indexesByBreakCount.computeIfAbsent(
        breaks.countBreaksBefore(epoch),
        _ ->
            new HistoryIndex(breaks.adaptForContent(epoch), breaks.findLostWrites(Long.MAX_VALUE)));
  }

  private static void compareWithMarkers(
      History history, Presence presence, CutMarkers markers, Violations violations) {
    long[] positions =
        history.getStreamNames().stream()
            .mapToLong(stream -> markers.positions().getOrDefault(stream, Long.MIN_VALUE))
            .toArray();
    IntStream.range(0, history.getWriteCount())
        .parallel()
        .filter(history::isAcknowledged)
        .forEach(
            write -> {
              long marker = positions[history.getPositionStream(write)];
              boolean isExpected = history.getMaxPosition(write) <= marker;
              if (isExpected
                  ? presence.isAbsent(write)
                  : presence.isPresent(write) && history.getPosition(write) > marker) {
                violations.addViolation(
                    ViolationType.CONTENT_DIFFERS_FROM_MARKERS,
                    () ->
                        "cut "
                            + markers.epoch()
                            + (isExpected ? " lacks " : " has ")
                            + history.formatWrite(write)
                            + ", but its marker is at "
                            + marker);
              }
            });
  }

  private synchronized void compareWithCheckedCuts(
      long epoch, Presence presence, Violations violations) {
    Presence sameCut = checkedCuts.putIfAbsent(epoch, presence);
    if (sameCut != null) {
      IntStream.range(0, history.getWriteCount())
          .filter(write -> sameCut.getState(write) != presence.getState(write))
          .findFirst()
          .ifPresent(
              write ->
                  violations.addViolation(
                      ViolationType.RESTORES_DIFFER,
                      () ->
                          "two restores of cut "
                              + epoch
                              + " differ in "
                              + history.formatWrite(write)));
      return;
    }
    Map.Entry<Long, Presence> earlier = checkedCuts.lowerEntry(epoch);
    if (earlier != null) {
      checkContainment(earlier, Map.entry(epoch, presence), violations);
    }
    Map.Entry<Long, Presence> later = checkedCuts.higherEntry(epoch);
    if (later != null) {
      checkContainment(Map.entry(epoch, presence), later, violations);
    }
  }

  private void checkContainment(
      Map.Entry<Long, Presence> earlier, Map.Entry<Long, Presence> later, Violations violations) {
    IntStream.range(0, history.getWriteCount())
        .filter(write -> earlier.getValue().isPresent(write) && later.getValue().isAbsent(write))
        .findFirst()
        .ifPresent(
            write ->
                violations.addViolation(
                    ViolationType.CUT_SHRANK,
                    () ->
                        "cut "
                            + later.getKey()
                            + " lacks "
                            + history.formatWrite(write)
                            + ", which cut "
                            + earlier.getKey()
                            + " has"));
  }
}
