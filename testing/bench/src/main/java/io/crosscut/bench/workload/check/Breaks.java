package io.crosscut.bench.workload.check;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.history.History;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adapts a history and its cuts to each {@link DataLoss}. The service reuses positions afterwards,
 * so those are moved above the earlier ones. A cut after the break may lack the writes of the lost
 * time, and must have all other predecessors.
 */
final class Breaks {
  private static final long POSITIONS_PER_BREAK = 1L << 48;

  /**
   * The cuts after {@code lastEpoch} may lack {@code lostWrites}, and only they have {@code
   * laterWrites}.
   */
  private record Break(
      long lastEpoch, Set<String> movedStreams, BitSet lostWrites, BitSet laterWrites) {}

  private final History history;
  private final List<Break> breaks;

  Breaks(History history, List<DataLoss> losses) {
    this.history = history;
    breaks = losses.stream().map(this::createBreak).toList();
  }

  int countBreaksBefore(long epoch) {
    return listBreaksBefore(epoch).size();
  }

  /** Returns the writes that production may have lost before cut {@code epoch}. */
  BitSet findLostWrites(long epoch) {
    BitSet lostWrites = new BitSet();
    listBreaksBefore(epoch).forEach(earlier -> lostWrites.or(earlier.lostWrites()));
    return lostWrites;
  }

  /** Returns the history against which markers are checked. */
  History adaptForMarkers() {
    return hideAcknowledgements(findLostWrites(0));
  }

  /**
   * Returns the history of cut {@code epoch}, where each offset belongs to one acknowledged write.
   */
  History adaptForContent(long epoch) {
    BitSet hiddenWrites = findLostWrites(epoch);
    breaks.stream()
        .filter(later -> later.lastEpoch() >= epoch)
        .forEach(later -> hiddenWrites.or(later.laterWrites()));
    return hideAcknowledgements(hiddenWrites);
  }

  CutMarkers adaptMarkers(CutMarkers markers) {
    if (breaks.isEmpty()) {
      return markers;
    }
    Map<String, Long> positions = new HashMap<>(markers.positions());
    for (Break earlier : listBreaksBefore(markers.epoch())) {
      earlier
          .movedStreams()
          .forEach(
              stream ->
                  positions.computeIfPresent(
                      stream, (_, position) -> position + POSITIONS_PER_BREAK));
    }
    return new CutMarkers(markers.epoch(), positions, markers.endedNanos());
  }

  private History hideAcknowledgements(BitSet writes) {
    return breaks.isEmpty()
        ? history
        : new History(history, writes::get, this::computePositionOffset);
  }

  private long computePositionOffset(int write) {
    long offset = 0;
    for (Break earlier : breaks) {
      offset += earlier.laterWrites().get(write) ? POSITIONS_PER_BREAK : 0;
    }
    return offset;
  }

  private List<Break> listBreaksBefore(long epoch) {
    return breaks.stream().filter(earlier -> earlier.lastEpoch() < epoch).toList();
  }

  private Break createBreak(DataLoss loss) {
    List<String> streams = history.getStreamNames();
    Interval lostTime = loss.lostTime();
    Map<String, Long> savedPositions =
        loss.savedCut() == null ? Map.of() : loss.savedCut().positions();
    BitSet lostWrites = new BitSet();
    BitSet laterWrites = new BitSet();
    boolean isLostWriteSaved = false;
    for (int write = 0; write < history.getWriteCount(); write++) {
      if (history.getStream(write) < 0) {
        continue;
      }
      long issuedNanos = history.getIssuedNanos(write);
      long acknowledgedNanos = history.getAcknowledgedNanos(write);
      if (loss.streams().contains(streams.get(history.getStream(write)))
          && lostTime.overlaps(new Interval(issuedNanos, acknowledgedNanos))) {
        boolean isTransfer = history.getOperation(write) == Operation.DB_TRANSFER;
        int firstWrite = isTransfer ? history.getFirstWrite(history.getStep(write)) : write;
        lostWrites.set(
            firstWrite,
            firstWrite + (isTransfer ? history.getStepWriteCount(history.getStep(write)) : 1));
      }
      String positionStream = streams.get(history.getPositionStream(write));
      if (history.isAcknowledged(write) && loss.streams().contains(positionStream)) {
        laterWrites.set(write, acknowledgedNanos >= lostTime.toNanos());
        isLostWriteSaved |=
            lostTime.contains(issuedNanos)
                && lostTime.contains(acknowledgedNanos)
                && history.getPosition(write)
                    <= savedPositions.getOrDefault(positionStream, Long.MIN_VALUE);
      }
    }
    if (loss.lastEpochBefore() == null && !isLostWriteSaved) {
      // The backup may never have seen a lost write, and then rightly continues without a break.
      return new Break(-1, Set.of(), lostWrites, new BitSet());
    }
    return new Break(
        requireNonNullElse(loss.lastEpochBefore(), Long.MAX_VALUE),
        loss.streams(),
        lostWrites,
        laterWrites);
  }
}
