package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.history.History;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks the writes of one history in every announced cut, from the cuts' marker positions. */
public final class CutContentCheck {
  /** The cuts by ascending epoch, and the times in which none could be saved. */
  public record Cuts(List<CutMarkers> markers, List<QuorumOutage> quorumOutages) {}

  /** Fewer than two standbys ran during {@code time}, at whose end {@code savedEpoch} was saved. */
  public record QuorumOutage(Interval time, long savedEpoch) {}

  /**
   * The findings in one history.
   *
   * @param oldestMissingNanos element i is the oldest acknowledgement that the first i cuts lack
   * @param oldestCoveredNanos the same, of the writes that the reported age covers
   * @param writesByEpoch for each cut that adds a write of this history
   */
  public record Result(
      Violations violations,
      CheckedCounts checked,
      List<Long> oldestMissingNanos,
      List<Long> oldestCoveredNanos,
      Map<Long, CutWrites> writesByEpoch) {}

  private final History history;
  private final HistoryIndex index;
  private final List<CutMarkers> cuts;
  private final List<QuorumOutage> quorumOutages;
  private final Violations violations = new Violations();

  CutContentCheck(HistoryIndex index, Cuts announced, UnaryOperator<CutMarkers> markerAdapter) {
    history = index.getHistory();
    this.index = index;
    cuts = announced.markers().stream().map(markerAdapter).toList();
    quorumOutages = announced.quorumOutages();
  }

  Result checkCuts() {
    checkContainment();
    index.getStreams().parallelStream().forEach(stream -> checkPositionOrder(stream));
    int[] firstCuts = findFirstCuts(history::getMaxPosition);
    int[] possibleCuts = history.isExternal() ? findFirstCuts(history::getPosition) : firstCuts;
    long[] epochs = cuts.stream().mapToLong(CutMarkers::epoch).toArray();
    CheckedCounts checked =
        new ClosureCheck(
                history,
                index,
                epochs,
                write -> possibleCuts[write],
                write -> firstCuts[write],
                _ -> true,
                violations)
            .checkSteps();

    @Nullable CutWrites[] writesByCut = new CutWrites[cuts.size() + 1];
    for (int write = 0; write < firstCuts.length; write++) {
      if (firstCuts[write] != ClosureCheck.UNKNOWN) {
        long issuedNanos = history.getIssuedNanos(write);
        CutWrites added =
            new CutWrites(issuedNanos, issuedNanos, history.getAcknowledgedNanos(write));
        CutWrites earlier = writesByCut[firstCuts[write]];
        writesByCut[firstCuts[write]] = earlier == null ? added : earlier.merge(added);
      }
    }

    Map<Long, CutWrites> writesByEpoch = new HashMap<>();
    for (int cut = 0; cut <= cuts.size(); cut++) {
      CutWrites writes = writesByCut[cut];

      if (writes != null && cut < cuts.size()) {
        writesByEpoch.put(epochs[cut], writes);
      }
    }

    quorumOutages.forEach(outage -> checkQuorumOutage(outage, firstCuts));
    return new Result(
        violations,
        checked,
        findOldestMissing(firstCuts, _ -> true),
        findOldestMissing(firstCuts, this::isCoveredByAge),
        writesByEpoch);
  }

  private List<Long> findOldestMissing(int[] firstCuts, IntPredicate isCounted) {
    long[] oldestNanos = new long[cuts.size() + 1];
    Arrays.fill(oldestNanos, History.NEVER);
    for (int write = 0; write < firstCuts.length; write++) {
      int cut = firstCuts[write];
      if (cut != ClosureCheck.UNKNOWN && isCounted.test(write)) {
        oldestNanos[cut] = Math.min(oldestNanos[cut], history.getAcknowledgedNanos(write));
      }
    }
    for (int cut = cuts.size() - 1; cut >= 0; cut--) {
      oldestNanos[cut] = Math.min(oldestNanos[cut], oldestNanos[cut + 1]);
    }
    return Arrays.stream(oldestNanos).boxed().toList();
  }

  /**
   * On unmodified servers, the age covers an object only from the acknowledgement of its journal
   * entry, which no client sees.
   */
  private boolean isCoveredByAge(int write) {
    return !history.isExternal() || !history.getOperation(write).isOnObjects();
  }

  private void checkContainment() {
    for (int cut = 1; cut < cuts.size(); cut++) {
      CutMarkers earlier = cuts.get(cut - 1);
      CutMarkers later = cuts.get(cut);
      earlier.positions().entrySet().stream()
          .filter(
              marker ->
                  later.positions().getOrDefault(marker.getKey(), Long.MIN_VALUE)
                      < marker.getValue())
          .findFirst()
          .ifPresent(
              marker ->
                  violations.addViolation(
                      ViolationType.CUT_SHRANK,
                      () ->
                          "cut "
                              + later.epoch()
                              + " does not reach position "
                              + marker.getValue()
                              + " of "
                              + marker.getKey()
                              + " in cut "
                              + earlier.epoch()));
    }
  }

  private void checkQuorumOutage(QuorumOutage outage, int[] firstCuts) {
    long savedEpoch = outage.savedEpoch();
    long cutCount = cuts.stream().filter(cut -> cut.epoch() <= savedEpoch).count();
    IntStream.range(0, firstCuts.length)
        .filter(
            write ->
                firstCuts[write] != ClosureCheck.UNKNOWN
                    && firstCuts[write] < cutCount
                    && outage.time().contains(history.getIssuedNanos(write)))
        .findFirst()
        .ifPresent(
            write ->
                violations.addViolation(
                    ViolationType.SAVED_WITHOUT_QUORUM,
                    () ->
                        "cut "
                            + savedEpoch
                            + " was announced with "
                            + history.formatWrite(write)
                            + " while two standbys were down"));
  }

  private void checkPositionOrder(HistoryIndex.StreamWrites stream) {
    int[] byPosition = stream.byPosition();
    if (history.isExternal()
        && byPosition.length > 0
        && history.getOperation(byPosition[0]).isOnObjects()) {
      // A bucket orders only the versions of each key.
      Arrays.stream(byPosition)
          .boxed()
          .collect(Collectors.groupingBy(history::getKeyHash))
          .values()
          .forEach(
              versions -> checkPositionOrder(versions.stream().mapToInt(write -> write).toArray()));
    } else {
      checkPositionOrder(byPosition);
    }
  }

  /**
   * Compares the service's positions, which define the order within a stream, with the clients'
   * clock.
   */
  private void checkPositionOrder(int[] byPosition) {
    long earliestLaterNanos = History.NEVER;
    for (int rank = byPosition.length - 1; rank >= 0; rank--) {
      int write = byPosition[rank];
      boolean isTied =
          rank + 1 < byPosition.length
              && history.getPosition(byPosition[rank + 1]) == history.getPosition(write);
      if (!isTied && earliestLaterNanos < history.getIssuedNanos(write)) {
        violations.addViolation(
            ViolationType.POSITION_OUT_OF_ORDER,
            () ->
                history.formatWrite(write)
                    + " was issued after the acknowledgement of a higher position");
      }
      earliestLaterNanos = Math.min(earliestLaterNanos, history.getAcknowledgedNanos(write));
    }
  }

  private int[] findFirstCuts(IntToLongFunction positionsByWrite) {
    List<long[]> markersByStream =
        history.getStreamNames().stream()
            .map(
                stream -> {
                  long[] positions =
                      cuts.stream()
                          .mapToLong(cut -> cut.positions().getOrDefault(stream, Long.MIN_VALUE))
                          .toArray();
                  // A marker that moved back is already counted; bisection needs an ascending
                  // sequence.
                  for (int cut = 1; cut < positions.length; cut++) {
                    positions[cut] = Math.max(positions[cut], positions[cut - 1]);
                  }
                  return positions;
                })
            .toList();
    int[] firstCuts = new int[history.getWriteCount()];
    Arrays.parallelSetAll(
        firstCuts,
        write -> {
          if (!history.isAcknowledged(write)) {
            return ClosureCheck.UNKNOWN;
          }
          long[] markers = markersByStream.get(history.getPositionStream(write));
          long position = positionsByWrite.applyAsLong(write);
          return HistoryIndex.findFirstIndex(0, markers.length, cut -> markers[cut] >= position);
        });
    return firstCuts;
  }
}
