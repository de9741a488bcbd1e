package io.crosscut.standby.compaction;

import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the inputs that are sorted already, one frame at a time. */
final class BaseCursor implements EntryCursor {
  private final CompactionInput input;
  private final ByteWriter frameEntries = new ByteWriter();
  private final MutationSplitter splitter;
  private final BlockCursor entries = new BlockCursor(this::readBlock);
  private long inputIndex;
  private @Nullable SortEntry previous;

  BaseCursor(CompactionInput input, ObsoleteFilter filter) {
    this.input = input;
    splitter = new MutationSplitter(filter, this::addEntry);
  }

  @Override
  public @Nullable SortEntry readEntry() throws IOException {
    SortEntry entry = entries.readEntry();
    if (entry != null && previous != null && previous.compareKeys(entry) >= 0) {
      throw new CorruptDataException(
          "the records of "
              + input.describeInput(entry.getInputIndex())
              + " are not in increasing order");
    }
    previous = entry;
    return entry;
  }

  private byte[] readBlock() throws IOException {
    frameEntries.clear();
    while (frameEntries.getSize() == 0 && inputIndex < input.getSortedCount()) {
      if (!input.readNextFrame(inputIndex, splitter)) {
        inputIndex++;
      }
    }
    return Arrays.copyOf(frameEntries.getArray(), frameEntries.getSize());
  }

  private void addEntry(ByteWriter sortKey, ByteWriter mutation) {
    SortEntry.writeEntry(frameEntries, inputIndex, 0, sortKey, mutation);
  }
}
