package io.crosscut.standby.compaction;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Turns the newest mutations into the records of a base: no deletes and no trimmed entries. */
final class LiveStateCursor {
  private final EntryCursor entries;
  private @Nullable SortEntry next;
  private long inputIndex;
  private long entryBytes;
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

  /** Returns the size of the entries that were consumed so far. */
  long getEntryBytes() {
    return entryBytes;
  }

  /**
   * Consumes the next entry, and passes it to {@code sink} if it is live. Returns false at the end.
   */
  boolean consumeEntry(RecordSink sink) throws IOException {
    SortEntry entry = next;
    if (entry == null) {
      return false;
    }
    next = entries.readEntry();
    entryBytes += entry.getLength();
    int streamIndex = entry.getStreamIndex();
    if (entry.getKind() == SortEntry.TRIM) {
      trimmedStreamIndex = streamIndex;
      startOffset = entry.getSequenceOffset();
      boolean highestTrim =
          next == null || next.getKind() != SortEntry.TRIM || next.getStreamIndex() != streamIndex;
      if (highestTrim && startOffset > 0) {
        ByteWriter record = new ByteWriter();
        new MutationWriter(record).trim(startOffset);
        sink.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
      }
    } else if (entry.getMutationLength() > 0 && !isTrimmed(entry)) {
      inputIndex = entry.getInputIndex();
      sink.acceptRecord(
          streamIndex, entry.bytes(), entry.mutationStart(), entry.getMutationLength());
    }
    return true;
  }

  private boolean isTrimmed(SortEntry entry) {
    return entry.getKind() == SortEntry.APPEND
        && entry.getStreamIndex() == trimmedStreamIndex
        && entry.getSequenceOffset() < startOffset;
  }
}
