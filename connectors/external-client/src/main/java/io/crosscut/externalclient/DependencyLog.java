package io.crosscut.externalclient;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Dependencies in the order of their sequence numbers. Each change takes amortized constant time,
 * and a snapshot one array copy, so that a context holds its lock only briefly. Not thread-safe.
 */
final class DependencyLog {
  /** Only the log reads {@link #index}, so other threads may read a snapshot's entries. */
  static final class Entry {
    final ExternalDependency dependency;
    final long sequence;

    /** Of a carried dependency: the destination that has stored it, and when. */
    final long destinationId;

    final long carriedAtNanos;
    private int index = -1;

    Entry(ExternalDependency dependency, long sequence, long destinationId, long carriedAtNanos) {
      this.dependency = dependency;
      this.sequence = sequence;
      this.destinationId = destinationId;
      this.carriedAtNanos = carriedAtNanos;
    }

    boolean isInLog() {
      return index >= 0;
    }

    /** Requires that {@code other} has the same result of {@link #getKey}. */
    boolean impliesDependency(ExternalDependency other) {
      return !(dependency instanceof PositionDependency position)
          || position.position() >= ((PositionDependency) other).position();
    }
  }

  private static final int MIN_CAPACITY = 16;

  /** A removed entry leaves null here, and its number in {@link #sequences}. */
  private @Nullable Entry[] entries = new Entry[0];

  private long[] sequences = new long[0];
  private int startIndex;
  private int endIndex;
  private int entryCount;

  /** All positions of one log have the same key. */
  static ExternalDependency getKey(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position
        ? new PositionDependency(position.streamId(), position.history(), 0)
        : dependency;
  }

  /** The sequence number of {@code entry} exceeds that of every earlier one. */
  void appendEntry(Entry entry) {
    if (endIndex == entries.length) {
      compactEntries();
    }
    entry.index = endIndex;
    entries[endIndex] = entry;
    sequences[endIndex++] = entry.sequence;
    entryCount++;
  }

  /** Does nothing if {@code entry} is already removed. */
  void removeEntry(Entry entry) {
    if (entry.isInLog()) {
      entries[entry.index] = null;
      entry.index = -1;
      entryCount--;
      while (startIndex < endIndex && entries[startIndex] == null) {
        startIndex++;
      }
    }
  }

  @Nullable Entry findOldestEntry() {
    return startIndex < endIndex ? entries[startIndex] : null;
  }

  /** Returns the entries after {@code sequence}, oldest first, with nulls among them. */
  @Nullable Entry[] copyEntriesAfter(long sequence) {
    int index = Arrays.binarySearch(sequences, startIndex, endIndex, sequence);
    return Arrays.copyOfRange(entries, index < 0 ? -index - 1 : index + 1, endIndex);
  }

  private void compactEntries() {
    @Nullable Entry[] previous = entries;
    entries = new Entry[Math.max(MIN_CAPACITY, 2 * entryCount)];
    sequences = new long[entries.length];
    startIndex = 0;
    endIndex = 0;
    entryCount = 0;
    for (Entry entry : previous) {
      if (entry != null) {
        appendEntry(entry);
      }
    }
  }
}
