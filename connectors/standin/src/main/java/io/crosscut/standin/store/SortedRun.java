package io.crosscut.standin.store;

import io.crosscut.platform.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Collects changes, and writes the last change of each key to a table file. Keys are kept apart
 * from values, so that the sort stays in the processor's cache. A change is the key's length, the
 * value's length or {@link #DELETED}, the value's offset and the key.
 */
final class SortedRun {
  /** The room for the batch that fills a run. */
  private static final int SPARE_BYTES = 4 << 20;

  private static final int TARGET_BYTES = 48 << 20;
  private static final int MAX_KEY_BYTES = 12 << 20;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int VALUE_OFFSET_FIELD = 2 * Integer.BYTES;
  private static final int DELETED = -1;

  /** A sort item is 4 bytes of a key, 3 bits for its remaining length, and the change's offset. */
  private static final int OFFSET_BITS = 29;

  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  private final ByteWriter keys = new ByteWriter();
  private ByteBuffer values = ByteBuffer.allocateDirect(SPARE_BYTES);

  /** A view of {@link #keys} during {@link #drainTo}. */
  private ByteBuffer changes = keys.asByteBuffer();

  private long[] items = new long[1024];

  /** Changes that another thread encodes for a run. */
  static final class Fragment {
    private final ByteWriter keys = new ByteWriter();
    private final ByteWriter values = new ByteWriter();

    /** A null {@code value} deletes the key. */
    void addChange(ByteBuffer key, @Nullable ByteBuffer value) {
      keys.writeInt(key.remaining())
          .writeInt(value == null ? DELETED : value.remaining())
          .writeInt(0)
          .writeBytes(key);
      if (value != null) {
        values.writeBytes(value);
      }
    }

    int getCapacityBytes() {
      return keys.getArray().length + values.getArray().length;
    }

    void clearChanges() {
      keys.clear();
      values.clear();
    }
  }

  void addFragment(Fragment fragment) {
    if (fragment.values.getSize() > values.remaining()) {
      int capacity = TARGET_BYTES + Math.max(SPARE_BYTES, fragment.values.getSize());
      values = ByteBuffer.allocateDirect(capacity).put(values.flip());
    }
    values.put(fragment.values.asByteBuffer());
    keys.writeBytes(fragment.keys.asByteBuffer());
  }

  boolean isFull() {
    return keys.getSize() >= MAX_KEY_BYTES || values.position() >= TARGET_BYTES;
  }

  /** Passes the changes to {@code table} in key order, and empties this run. */
  void drainTo(SstFileWriter table) throws RocksDBException {
    int itemCount = 0;
    int maxKeyBytes = 0;
    changes = keys.asByteBuffer();
    int valueOffset = 0;
    for (int offset = 0;
        offset < changes.limit();
        offset += HEADER_BYTES + changes.getInt(offset)) {
      changes.putInt(offset + VALUE_OFFSET_FIELD, valueOffset);
      valueOffset += Math.max(0, getValueBytes(offset));
      maxKeyBytes = Math.max(maxKeyBytes, changes.getInt(offset));
      if (itemCount == items.length) {
        items = Arrays.copyOf(items, 2 * itemCount);
      }
      items[itemCount++] = offset;
    }
    sortItems(0, itemCount, 0);
    ByteBuffer key = ByteBuffer.allocateDirect(maxKeyBytes);

    for (int index = 0; index < itemCount; index++) {
      if (items[index] != DELETED) {
        writeChange(table, getOffset(index), key);
      }
    }
    keys.clear();
    values.clear();
  }

  /**
   * Sorts items whose keys agree in {@code prefixBytes} bytes, 4 further bytes at a time, so that
   * no comparison reads a key. Marks all but the last item of each key as {@link #DELETED}.
   */
  private void sortItems(int startIndex, int endIndex, int prefixBytes) {
    loadKeyBytes(startIndex, endIndex, prefixBytes);
    Arrays.sort(items, startIndex, endIndex);
    for (int groupStart = startIndex; groupStart < endIndex; ) {
      int groupEnd = findGroupEnd(groupStart, endIndex);
      if (groupEnd - groupStart > 1) {
        if (changes.getInt(getOffset(groupStart)) > prefixBytes + Integer.BYTES) {
          sortItems(groupStart, groupEnd, prefixBytes + Integer.BYTES);
        } else {
          Arrays.fill(items, groupStart, groupEnd - 1, DELETED);
        }
      }
      groupStart = groupEnd;
    }
  }

  private void loadKeyBytes(int startIndex, int endIndex, int prefixBytes) {
    for (int index = startIndex; index < endIndex; index++) {
      int offset = getOffset(index);
      int remainingBytes = Math.min(changes.getInt(offset) - prefixBytes, Integer.BYTES + 1);
      // The read ends with the key's last byte, and the shift pads a short key with zeros.
      int missingBytes = Math.max(0, Integer.BYTES - remainingBytes);
      long keyBits =
          (long) changes.getInt(offset + HEADER_BYTES + prefixBytes - missingBytes)
              << Integer.SIZE
              << (missingBytes * Byte.SIZE);
      items[index] = (keyBits ^ Long.MIN_VALUE) | ((long) remainingBytes << OFFSET_BITS) | offset;
    }
  }

  private int findGroupEnd(int groupStart, int endIndex) {
    int index = groupStart + 1;
    while (index < endIndex && (items[index] ^ items[groupStart]) >>> OFFSET_BITS == 0) {
      index++;
    }
    return index;
  }

  private void writeChange(SstFileWriter table, int offset, ByteBuffer key)
      throws RocksDBException {
    int keyStart = offset + HEADER_BYTES;
    int valueOffset = changes.getInt(offset + VALUE_OFFSET_FIELD);
    if (getValueBytes(offset) == DELETED) {
      table.delete(
          Arrays.copyOfRange(keys.getArray(), keyStart, keyStart + changes.getInt(offset)));
    } else {
      table.put(
          key.clear().put(keys.getArray(), keyStart, changes.getInt(offset)).flip(),
          values.limit(valueOffset + getValueBytes(offset)).position(valueOffset));
    }
  }

  private int getOffset(int itemIndex) {
    return (int) items[itemIndex] & OFFSET_MASK;
  }

  private int getValueBytes(int offset) {
    return changes.getInt(offset + Integer.BYTES);
  }
}
