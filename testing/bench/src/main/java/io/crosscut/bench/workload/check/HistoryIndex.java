package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.history.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The writes of a finished {@link History} by stream, in position order and in key order. */
final class HistoryIndex {
  private final History history;
  private final List<StreamWrites> streams;
  private final BitSet lostWrites;

  /**
   * The writes of one stream.
   *
   * @param all every write that was sent
   * @param byPosition the acknowledged writes; without transfer rows, whose positions belong to
   *     another stream
   * @param byKey every write but messages, sorted by key and then by {@link #getKeyOrder}
   */
  record StreamWrites(int[] all, int[] byPosition, int[] byKey) {}

  /** Production may have lost {@code lostWrites}, so their absence implies no delete. */
  HistoryIndex(History history, BitSet lostWrites) {
    this.lostWrites = lostWrites;
    this.history = history;
    List<IntArrayList> writesByStream =
        history.getStreamNames().stream().map(_ -> new IntArrayList()).toList();
    for (int write = 0; write < history.getWriteCount(); write++) {
      int stream = history.getStream(write);
      if (stream >= 0) {
        writesByStream.get(stream).add(write);
      }
    }
    streams =
        writesByStream.parallelStream().map(writes -> sortWrites(writes.toIntArray())).toList();
  }

  History getHistory() {
    return history;
  }

  List<StreamWrites> getStreams() {
    return streams;
  }

  boolean hasOwnPosition(int write) {
    return history.isAcknowledged(write) && history.getOperation(write) != Operation.DB_TRANSFER;
  }

  /**
   * Orders the writes of one key: the transfer that inserted it, then by position, then the
   * unacknowledged.
   */
  long getKeyOrder(int write) {
    if (history.getOperation(write) == Operation.DB_TRANSFER) {
      return Long.MIN_VALUE;
    }
    if (!history.isAcknowledged(write)) {
      return Long.MAX_VALUE;
    }
    // The lower bound of an object's position can be that of an older version.
    return history.getOperation(write).isOnObjects()
        ? history.getMaxPosition(write)
        : history.getPosition(write);
  }

  /**
   * Returns the earliest delete that explains {@code absence}, or -1 if none is certain. The read
   * saw at least the last write that was acknowledged before it was issued.
   */
  int findObservedDelete(History.Absence absence) {
    int[] byKey = streams.get(absence.stream()).byKey();
    long keyHash = absence.keyHash();
    int start =
        findFirstIndex(0, byKey.length, index -> history.getKeyHash(byKey[index]) >= keyHash);
    int end =
        findFirstIndex(start, byKey.length, index -> history.getKeyHash(byKey[index]) > keyHash);
    int seen =
        findFirstIndex(
                start,
                end,
                index -> history.getAcknowledgedNanos(byKey[index]) >= absence.issuedNanos())
            - 1;
    if (seen < start || lostWrites.get(byKey[seen])) {
      return -1;
    }
    if (history.getOperation(byKey[seen]).isDelete()) {
      return byKey[seen];
    }
    for (int index = end - 1; index > seen && !history.isAcknowledged(byKey[index]); index--) {
      if (history.getOperation(byKey[index]).isDelete()) {
        return -1;
      }
    }
    for (int index = seen + 1; index < end; index++) {
      if (history.getOperation(byKey[index]).isDelete()) {
        return byKey[index];
      }
    }
    return -1;
  }

  /**
   * Bisects for the first index in {@code [start, end)} that matches, or {@code end}. Even if
   * {@code predicate} is not monotonic, the index before the result is below {@code start} or does
   * not match.
   */
  static int findFirstIndex(int start, int end, IntPredicate predicate) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private StreamWrites sortWrites(int[] writes) {
    int[] byPosition = Arrays.stream(writes).filter(this::hasOwnPosition).toArray();
    IntArrays.mergeSort(
        byPosition,
        (left, right) -> Long.compare(history.getPosition(left), history.getPosition(right)));
    int[] keyed =
        Arrays.stream(writes)
            .filter(write -> history.getOperation(write) != Operation.QUEUE_PUBLISH)
            .toArray();
    long[] keyHashes = Arrays.stream(keyed).mapToLong(history::getKeyHash).toArray();
    long[] keyOrders = Arrays.stream(keyed).mapToLong(this::getKeyOrder).toArray();
    int[] permutation = IntStream.range(0, keyed.length).toArray();
    LongArrays.radixSortIndirect(permutation, keyHashes, keyOrders, true);
    return new StreamWrites(
        writes, byPosition, Arrays.stream(permutation).map(index -> keyed[index]).toArray());
  }
}
