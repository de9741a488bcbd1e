package io.crosscut.standby.compaction;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest entry of each sort key in a buffer, in order. It is a radix sort from the most
 * significant digit: each entry is a {@code long} of four key bytes, the count of those that exist,
 * and the entry's offset, so that {@link Arrays#sort(long[])} does the comparisons.
 */
final class SortedBuffer implements EntryCursor {
  private static final int OFFSET_BITS = 28;
  private static final int COUNT_BITS = 3;
  private static final int DIGIT_BYTES = 4;
  private static final long SUPERSEDED = -1;

  /** A range of slots whose sort keys start with the same {@code prefixBytes}. */
  private record Range(int start, int end, int prefixBytes) {}

  private final byte[] bytes;
  private final long[] slots;
  private int nextIndex;

  /** {@code bytes} starts with {@code entryCount} entries, whose offsets are below 256 MiB. */
  SortedBuffer(byte[] bytes, int entryCount) {
    this.bytes = bytes;
    slots = new long[entryCount];
    for (int index = 1; index < entryCount; index++) {
      slots[index] = getEntry(index - 1).end();
    }
    Deque<Range> unsorted = new ArrayDeque<>(List.of(new Range(0, entryCount, 0)));
    while (!unsorted.isEmpty()) {
      sortRange(unsorted.removeLast(), unsorted);
    }
  }

  @Override
  public @Nullable SortEntry readEntry() {
    while (nextIndex < slots.length && slots[nextIndex] == SUPERSEDED) {
      nextIndex++;
    }
    return nextIndex < slots.length ? getEntry(nextIndex++) : null;
  }

  private void sortRange(Range range, Deque<Range> unsorted) {
    for (int index = range.start(); index < range.end(); index++) {
      SortEntry entry = getEntry(index);
      slots[index] = (readDigit(entry, range.prefixBytes()) << OFFSET_BITS) | entry.offset();
    }
    Arrays.sort(slots, range.start(), range.end());
    int end = range.start();
    while (end < range.end()) {
      int start = end;
      long digit = slots[start] >>> OFFSET_BITS;
      while (end < range.end() && slots[end] >>> OFFSET_BITS == digit) {
        end++;
      }
      if (end - start > 1) {
        if (digit % (1 << COUNT_BITS) == DIGIT_BYTES) {
          unsorted.add(new Range(start, end, range.prefixBytes() + DIGIT_BYTES));
        } else {
          retainNewestEntry(start, end);
        }
      }
    }
  }

  private long readDigit(SortEntry entry, int prefixBytes) {
    int start = entry.getSortKeyStart() + prefixBytes;
    int byteCount = Math.min(DIGIT_BYTES, entry.mutationStart() - start);
    long digit = 0;
    for (int index = 0; index < DIGIT_BYTES; index++) {
      digit = (digit << Byte.SIZE) | (index < byteCount ? bytes[start + index] & 0xFF : 0);
    }
    return (digit << COUNT_BITS) | byteCount;
  }

  private void retainNewestEntry(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (getEntry(index).isNewerThan(getEntry(start))) {
        slots[start] = slots[index];
      }
      slots[index] = SUPERSEDED;
    }
  }

  private SortEntry getEntry(int index) {
    return SortEntry.decode(bytes, (int) slots[index] & ((1 << OFFSET_BITS) - 1));
  }
}
