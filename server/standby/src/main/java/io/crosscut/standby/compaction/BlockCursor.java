package io.crosscut.standby.compaction;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Yields the entries of consecutive blocks. */
final class BlockCursor implements EntryCursor {
  /** Supplies the blocks. */
  @FunctionalInterface
  interface BlockReader {
    /** Returns a new array of whole entries, which is empty at the end. */
    byte[] readBlock() throws IOException;
  }

  private final BlockReader reader;
  private byte[] block = new byte[0];
  private int offset;

  BlockCursor(BlockReader reader) {
    this.reader = reader;
  }

  @Override
  public @Nullable SortEntry readEntry() throws IOException {
    if (offset == block.length) {
      block = reader.readBlock();
      offset = 0;
      if (block.length == 0) {
        return null;
      }
    }
    SortEntry entry = SortEntry.decode(block, offset);
    offset = entry.end();
    return entry;
  }
}
