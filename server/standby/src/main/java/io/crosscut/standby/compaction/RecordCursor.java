package io.crosscut.standby.compaction;

import io.crosscut.connector.source.RecordSink;
import java.io.IOException;

/** Yields the records of a new layer. */
interface RecordCursor {
  /** Passes the next records, possibly none, to {@code sink}. Returns false at the end. */
  boolean readRecords(RecordSink sink) throws IOException;

  /** Returns the input that the last records came from. */
  long getInputIndex();

  /**
   * Returns the bytes that were consumed so far and that {@link CompactionInput} has not counted.
   */
  long getEntryBytes();
}
