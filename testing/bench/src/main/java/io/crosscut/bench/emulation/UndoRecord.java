package io.crosscut.bench.emulation;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/**
 * An entry of an {@link UndoJournal}. A change is recorded before it is made, and a sync after it
 * has finished, so a process may be killed at any point.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
sealed interface UndoRecord {
  /** Returns the {@link System#nanoTime} before the operation began. */
  long startNanos();

  /**
   * A write or truncation of a file that had {@code oldSize}, and {@code oldBytes} at {@code
   * offset}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Modified(
      long startNanos, String path, long inode, long oldSize, long offset, byte[] oldBytes)
      implements UndoRecord {}

  /**
   * The name {@code path} was created, deleted, or replaced by a rename.
   *
   * @param oldFileLink a hard link to the file that {@code path} named before; null if none
   * @param source the former name of a renamed file
   */
  record Relinked(
      long startNanos, String path, @Nullable String oldFileLink, @Nullable String source)
      implements UndoRecord {}

  record FileSynced(long startNanos, long inode) implements UndoRecord {}

  record DirectorySynced(long startNanos, String path) implements UndoRecord {}

  /** The runner has replaced the disk's content, all of which counts as synced. */
  record DiskSynced(long startNanos) implements UndoRecord {}
}
