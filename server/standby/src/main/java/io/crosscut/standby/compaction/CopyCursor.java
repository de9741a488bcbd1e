package io.crosscut.standby.compaction;

import io.crosscut.connector.source.RecordSink;
import java.io.IOException;

/** Yields the records of all inputs in their order. */
final class CopyCursor implements RecordCursor {
  private final CompactionInput input;
  private long inputIndex;

  CopyCursor(CompactionInput input) {
    this.input = input;
  }

  @Override
  public boolean readRecords(RecordSink sink) throws IOException {
    if (inputIndex == input.getInputCount()) {
      return false;
    }
    if (!input.readNextFrame(inputIndex, sink)) {
      inputIndex++;
    }
    return true;
  }

  @Override
  public long getInputIndex() {
    return inputIndex;
  }

  @Override
  public long getEntryBytes() {
    return 0;
  }
}
