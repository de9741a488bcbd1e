package io.crosscut.standby.compaction;

import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.util.Arrays;

/**
 * Recognizes mutations that a newer delta has overwritten or trimmed, if the deltas are read newest
 * first. Its memory is bounded, so it can miss overwritten keys, which the sort then removes. It
 * keeps the keys that it sees first, and those include the busiest.
 */
final class ObsoleteFilter {
  private static final int OFFSET_BITS = 23;
  private static final int MAX_KEY_BYTES = 1 << OFFSET_BITS;
  private static final int OFFSET_MASK = MAX_KEY_BYTES - 1;
  private static final int SLOT_COUNT = 1 << 19;
  private static final int MAX_PROBES = 8;

  private ByteWriter keys = new ByteWriter();

  /**
   * An open-addressing table. A slot is 0, or hash bits and the offset of a key in {@link #keys},
   * after its length.
   */
  private int[] slots = new int[0];

  private long[] startOffsets = new long[0];
  private int newerKeyBytes;
  private boolean filtersKeys = true;

  /** Starts a delta that is older than all previous ones. */
  void startDelta() {
    newerKeyBytes = keys.getSize();
  }

  /**
   * Records a mutation of {@code sortKey}, and returns false if a newer delta is known to have one
   * too.
   */
  boolean addKey(ByteWriter sortKey) {
    if (!filtersKeys) {
      return true;
    }
    if (slots.length == 0) {
      slots = new int[SLOT_COUNT];
    }
    int length = sortKey.getSize();
    long hash = Hashes.computeHash(sortKey.getArray(), 0, length);
    int tag = (int) (hash >>> Integer.SIZE) & ~OFFSET_MASK;
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int index = ((int) hash + probe) & (SLOT_COUNT - 1);
      if (slots[index] == 0) {
        if (keys.getSize() + Integer.BYTES + length <= MAX_KEY_BYTES) {
          slots[index] = tag | keys.writeInt(length).getSize();
          keys.writeBytes(sortKey.getArray(), 0, length);
        }
        return true;
      }
      int offset = slots[index] & OFFSET_MASK;
      if ((slots[index] & ~OFFSET_MASK) == tag && hasKeyAt(offset, sortKey)) {
        return offset > newerKeyBytes;
      }
    }
    return true;
  }

  /** Records a trim, and returns false if it removes nothing more than the known ones. */
  boolean addTrim(int streamIndex, long startOffset) {
    if (startOffset <= getStartOffset(streamIndex)) {
      return false;
    }
    if (streamIndex >= startOffsets.length) {
      startOffsets = Arrays.copyOf(startOffsets, streamIndex + 1);
    }
    startOffsets[streamIndex] = startOffset;
    return true;
  }

  /** Frees the memory of the keys. Only trims apply from now on. */
  void stopFilteringKeys() {
    filtersKeys = false;
    keys = new ByteWriter();
    slots = new int[0];
  }

  long getStartOffset(int streamIndex) {
    return streamIndex < startOffsets.length ? startOffsets[streamIndex] : 0;
  }

  private boolean hasKeyAt(int offset, ByteWriter sortKey) {
    int length = keys.asByteBuffer().getInt(offset - Integer.BYTES);
    return Arrays.equals(
        keys.getArray(), offset, offset + length, sortKey.getArray(), 0, sortKey.getSize());
  }
}
