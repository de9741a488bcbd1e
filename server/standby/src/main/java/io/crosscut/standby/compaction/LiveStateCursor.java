package io.crosscut.standby.compaction;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Turns the newest mutations into the records of a sorted layer, without trimmed entries. */
final class LiveStateCursor implements RecordCursor {
  private final EntryCursor entries;
  private final boolean keepsDeletes;
  private @Nullable SortEntry next;
  private long inputIndex;
  private long entryBytes;
  private int trimmedStreamIndex = -1;
  private long startOffset;

  /** {@code keepsDeletes} is for a layer whose keys may also be in the layers below it. */
  LiveStateCursor(EntryCursor entries, boolean keepsDeletes) throws IOException {
    this.keepsDeletes = keepsDeletes;
    this.entries = entries;
    next = entries.readEntry();
  }

  @Override
  public long getInputIndex() {
    return inputIndex;
  }

  @Override
  public long getEntryBytes() {
    return entryBytes;
  }

  @Override
  public boolean readRecords(RecordSink sink) throws IOException {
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
    } else if (keepsDeletes && entry.getKind() == SortEntry.KEY) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).delete(entry.getKey());
      sink.acceptRecord(streamIndex, record.getArray(), 0, record.getSize());
    }
    return true;
  }

  private boolean isTrimmed(SortEntry entry) {
    return entry.getKind() == SortEntry.APPEND
        && entry.getStreamIndex() == trimmedStreamIndex
        && entry.getSequenceOffset() < startOffset;
  }
}
