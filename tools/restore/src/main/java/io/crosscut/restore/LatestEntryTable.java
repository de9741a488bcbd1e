package io.crosscut.restore;

import java.io.IOException;
import java.util.BitSet;

/** A hash table of fixed capacity that keeps the last entry hash of each 128-bit key. */
final class LatestEntryTable implements MutationHasher.EntrySink {
  private static final int SLOT_LONGS = 3;

  private final int maxKeyCount;
  private final int slotMask;
  private final long[] slots;
  private final BitSet usedSlots;
  private int keyCount;
  private boolean hasOverflowed;

  LatestEntryTable(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
    int slotCount = Integer.highestOneBit(3 * maxKeyCount + 1);
    slotMask = slotCount - 1;
    slots = new long[slotCount * SLOT_LONGS];
    usedSlots = new BitSet(slotCount);
  }

  @Override
  public void addEntry(long keyHigh, long keyLow, long entryHash) {
    int slot = MutationHasher.getKeyHash(keyHigh) & slotMask;
    while (usedSlots.get(slot)
        && (slots[slot * SLOT_LONGS] != keyHigh || slots[slot * SLOT_LONGS + 1] != keyLow)) {
      slot = (slot + 1) & slotMask;
    }
    if (!usedSlots.get(slot)) {
      if (keyCount == maxKeyCount) {
        hasOverflowed = true;
        return;
      }
      keyCount++;
      usedSlots.set(slot);
    }
    slots[slot * SLOT_LONGS] = keyHigh;
    slots[slot * SLOT_LONGS + 1] = keyLow;
    slots[slot * SLOT_LONGS + 2] = entryHash;
  }

  /** Returns whether entries were dropped, because they had more than {@code maxKeyCount} keys. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  void readEntries(MutationHasher.EntrySink sink) throws IOException {
    for (int slot = usedSlots.nextSetBit(0); slot >= 0; slot = usedSlots.nextSetBit(slot + 1)) {
      sink.addEntry(
          slots[slot * SLOT_LONGS], slots[slot * SLOT_LONGS + 1], slots[slot * SLOT_LONGS + 2]);
    }
  }
}
