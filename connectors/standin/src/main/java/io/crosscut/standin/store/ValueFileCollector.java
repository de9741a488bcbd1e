package io.crosscut.standin.store;

import java.io.IOException;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;

/**
 * Lets compactions rewrite RocksDB's value files only while a third of their bytes is garbage.
 * Always on, that would also rewrite objects that never change; see journal/standin-state-store.md.
 *
 * <p>Nothing merges value files without garbage. While there are many small ones, values therefore
 * stay in the flushed tables, and only a compaction creates a value file.
 */
public final class ValueFileCollector {
  private static final int MAX_SMALL_FILE_COUNT = 64;
  private static final long SMALL_FILE_BYTES = 4 << 20;

  private final RocksDB database;
  private boolean isEnabled;
  private boolean defersValueFiles;

  public ValueFileCollector(StateStore store) {
    database = store.getHandle();
  }

  /** Turns the collection on or off. One thread calls it, concurrently with commits. */
  public void updateOption() throws IOException {
    StateWriter.runAction(
        () -> {
          long byteCount = database.getLongProperty("rocksdb.live-blob-file-size");
          boolean isNeeded =
              3 * database.getLongProperty("rocksdb.live-blob-file-garbage-size") > byteCount;
          boolean hasSmallFiles =
              database.getLongProperty("rocksdb.num-blob-files")
                  > MAX_SMALL_FILE_COUNT + byteCount / SMALL_FILE_BYTES;
          if (isNeeded != isEnabled || hasSmallFiles != defersValueFiles) {
            database.setOptions(
                MutableColumnFamilyOptions.builder()
                    .setEnableBlobGarbageCollection(isNeeded)
                    .setBlobFileStartingLevel(hasSmallFiles ? 1 : 0)
                    .build());
            isEnabled = isNeeded;
            defersValueFiles = hasSmallFiles;
          }
        });
  }
}
