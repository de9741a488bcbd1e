package io.crosscut.protocol.writer;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import java.util.ArrayList;
import java.util.List;

/**
 * How far one run of a service has written the log that the backup follows. After a rollback, these
 * name all lost writes, although the disk and the agent's journal have forgotten the runs.
 *
 * @param position the greatest tail of the run that a writer has read
 * @param fingerprint that of {@code position}; its upper half identifies the run
 * @param maxPosition the first tail of the next run, because the run can have written after its
 *     last tail was read; {@code position} until then
 */
public record RunEnd(long position, long fingerprint, long maxPosition) {
  /** A break lists no more proofs. */
  private static final int MAX_RUN_COUNT = 64;

  /**
   * Returns {@code known} with the run of {@code tail}. It ignores a source whose streams have
   * different positions.
   *
   * @param continuesLog whether {@code tail} is of the same generation as the previous one
   */
  public static List<RunEnd> addTail(List<RunEnd> known, Marker tail, boolean continuesLog) {
    LogPosition end = LogPosition.fromMarker(tail);
    if (end.offset() == 0 || !end.toMarker(tail.epoch(), tail.positions().size()).equals(tail)) {
      return known;
    }
    RunEnd added = new RunEnd(end.offset(), end.fingerprint(), end.offset());
    List<RunEnd> updated = new ArrayList<>();
    if (continuesLog && !known.isEmpty() && known.stream().noneMatch(added::isSameRun)) {
      RunEnd last = known.getLast();
      updated.add(new RunEnd(last.position, last.fingerprint, end.offset()));
    }
    updated.add(added);
    return mergeRunEnds(known, updated);
  }

  /** Returns the greater end of each run, and evicts the oldest runs. */
  public static List<RunEnd> mergeRunEnds(List<RunEnd> known, List<RunEnd> added) {
    List<RunEnd> merged = new ArrayList<>(known);
    for (RunEnd end : added) {
      if (merged.stream().noneMatch(end::isSameRun)) {
        merged.add(end);
      } else {
        merged.replaceAll(other -> other.isSameRun(end) ? other.raiseTo(end) : other);
      }
    }
    return List.copyOf(merged.subList(Math.max(0, merged.size() - MAX_RUN_COUNT), merged.size()));
  }

  public Marker toMarker(int streamCount) {
    return new LogPosition(position, fingerprint).toMarker(0, streamCount);
  }

  /** Returns a proof that names all writes of the run. Unlike that of a tail, its epoch is 0. */
  public Proof toProof() {
    return new Proof(maxPosition, fingerprint);
  }

  private RunEnd raiseTo(RunEnd other) {
    RunEnd greater = other.position > position ? other : this;
    return new RunEnd(
        greater.position, greater.fingerprint, Math.max(maxPosition, other.maxPosition));
  }

  private boolean isSameRun(RunEnd other) {
    return fingerprint >>> Integer.SIZE == other.fingerprint >>> Integer.SIZE;
  }
}
