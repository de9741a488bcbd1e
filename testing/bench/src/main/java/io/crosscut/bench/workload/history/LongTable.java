package io.crosscut.bench.workload.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An append-only table of longs outside the heap, so that no collector copies it. The caller
 * serializes appends; cells of existing rows may be accessed concurrently with them.
 */
final class LongTable {
  private static final int CHUNK_SHIFT = 12;
  private static final int CHUNK_ROW_COUNT = 1 << CHUNK_SHIFT;
  private static final int MAX_ROW_COUNT = Integer.MAX_VALUE - CHUNK_ROW_COUNT;

  private final int columnCount;
  private volatile LongBuffer[] chunks = new LongBuffer[16];
  private int chunkCount;
  private final AtomicInteger rowCount = new AtomicInteger();

  LongTable(int columnCount) {
    this.columnCount = columnCount;
  }

  /** Adds {@code count} rows of zeros and returns the index of the first. */
  int appendRows(int count) {
    int firstRow = rowCount.get();
    if (count > MAX_ROW_COUNT - firstRow) {
      throw new IllegalStateException(
          "the history exceeds " + MAX_ROW_COUNT + " rows; shorten the run or lower its rates");
    }
    while (chunkCount * CHUNK_ROW_COUNT < firstRow + count) {
      LongBuffer[] extended =
          chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
      extended[chunkCount] =
          ByteBuffer.allocateDirect(CHUNK_ROW_COUNT * columnCount * Long.BYTES)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      chunkCount++;
      chunks = extended;
    }
    rowCount.set(firstRow + count);
    return firstRow;
  }

  int getRowCount() {
    return rowCount.get();
  }

  long getCell(int row, int column) {
    return chunks[row >>> CHUNK_SHIFT].get((row & (CHUNK_ROW_COUNT - 1)) * columnCount + column);
  }

  void setCell(int row, int column, long value) {
    chunks[row >>> CHUNK_SHIFT].put((row & (CHUNK_ROW_COUNT - 1)) * columnCount + column, value);
  }
}
