package io.crosscut.standby.compaction;

import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.source.MutationWriter;
import io.crosscut.core.source.RecordSink;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Turns the newest mutations into the records of a base: no deletes and no trimmed entries. */
final class LiveStateCursor {
  private final EntryCursor entries;
  private @Nullable SortEntry next;
  private long inputIndex;
  private int trimmedStreamIndex = -1;
  private long startOffset;

  LiveStateCursor(EntryCursor entries) throws IOException {
    this.entries = entries;
    next = entries.readEntry();
  }

  /** Returns the input that the last record came from. */
  long getInputIndex() {
    return inputIndex;
  }

  /** Passes the next record to {@code sink}, or returns false at the end. */
  boolean readRecord(RecordSink sink) throws IOException {
    while (next != null) {
      SortEntry entry = next;
      next = entries.readEntry();
      int streamIndex = entry.getStreamIndex();
      if (entry.getKind() == SortEntry.TRIM) {
        trimmedStreamIndex = streamIndex;
        startOffset = entry.getSequenceOffset();
        boolean highestTrim =
            next == null
                || next.getKind() != SortEntry.TRIM
                || next.getStreamIndex() != streamIndex;
        if (highestTrim && startOffset > 0) {
          ByteWriter record = new ByteWriter();
          new MutationWriter(record).trim(startOffset);
          sink.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
          return true;
        }
      } else if (entry.getMutationLength() > 0 && !isTrimmed(entry)) {
        inputIndex = entry.getInputIndex();
        sink.acceptRecord(
            streamIndex, entry.bytes(), entry.getMutationStart(), entry.getMutationLength());
        return true;
      }
    }
    return false;
  }

  private boolean isTrimmed(SortEntry entry) {
    return entry.getKind() == SortEntry.APPEND
        && entry.getStreamIndex() == trimmedStreamIndex
        && entry.getSequenceOffset() < startOffset;
  }
}
