package io.crosscut.externalclient;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each stream, a time before the oldest observation that no acknowledged write has carried. A
 * log that can lose a record without a trace needs it, to tell that record's position from the same
 * one in a later history.
 *
 * <p>A token has the time as a position that falls as the time grows, so that every merge of tokens
 * keeps the oldest. An instance is not thread-safe.
 */
public final class ObservationTimes {
  /** No other position has it: it would be a commit on PostgreSQL's timeline 0. */
  public static final long HISTORY = 1L << 31;

  private static final long MAX_SECOND = 1L << 32;
  private static final int MAX_STREAM_COUNT = 64;
  private static final int MAX_ENTRIES_PER_STREAM = 64;

  private static final class Entry {
    final PositionDependency time;

    /** That of the last observation with this time. */
    long sequence;

    Entry(PositionDependency time, long sequence) {
      this.time = time;
      this.sequence = sequence;
    }
  }

  /** Each queue has growing times and sequence numbers, and is not empty. */
  private final Map<Long, Deque<Entry>> entriesByStreamId = new HashMap<>();

  private long sequence;

  ObservationTimes() {}

  public static PositionDependency createTime(long streamId, long unixMs) {
    return new PositionDependency(streamId, HISTORY, Math.max(0, MAX_SECOND - unixMs / 1000));
  }

  public static boolean isTime(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position && position.history() == HISTORY;
  }

  public static long getUnixMs(PositionDependency time) {
    return Math.max(0, MAX_SECOND - time.position()) * 1000;
  }

  long getSequence() {
    return sequence;
  }

  /** Returns whether the stream's oldest time has changed. */
  boolean addTime(PositionDependency time) {
    Deque<Entry> entries = entriesByStreamId.get(time.streamId());
    if (entries == null) {
      if (entriesByStreamId.size() == MAX_STREAM_COUNT) {
        return false;
      }
      entries = new ArrayDeque<>();
      entriesByStreamId.put(time.streamId(), entries);
    }
    sequence++;
    while (!entries.isEmpty() && entries.getLast().time.position() < time.position()) {
      entries.removeLast();
    }
    if (!entries.isEmpty()
        && (entries.getLast().time.equals(time) || entries.size() == MAX_ENTRIES_PER_STREAM)) {
      entries.getLast().sequence = sequence;
      return false;
    }
    entries.addLast(new Entry(time, sequence));
    return entries.size() == 1;
  }

  /**
   * Removes the times of the observations that a write has carried, which started at that point.
   */
  void removeThroughSequence(long carriedSequence) {
    if (!entriesByStreamId.isEmpty()) {
      entriesByStreamId
          .values()
          .removeIf(
              entries -> {
                while (!entries.isEmpty() && entries.getFirst().sequence <= carriedSequence) {
                  entries.removeFirst();
                }
                return entries.isEmpty();
              });
    }
  }

  List<ExternalDependency> listOldest() {
    List<ExternalDependency> times = new ArrayList<>(entriesByStreamId.size());
    entriesByStreamId.values().forEach(entries -> times.add(entries.getFirst().time));
    return times;
  }
}
