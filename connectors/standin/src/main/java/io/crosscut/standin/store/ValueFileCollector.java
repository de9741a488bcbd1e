package io.crosscut.standin.store;

import java.io.IOException;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;

/**
 * Lets compactions rewrite RocksDB's value files only while a third of their bytes is garbage.
 * Always on, that would also rewrite objects that never change; see journal/standin-state-store.md.
 */
public final class ValueFileCollector {
  private final RocksDB database;
  private boolean isEnabled;

  public ValueFileCollector(StateStore store) {
    database = store.getHandle();
  }

  /** Turns the collection on or off. One thread calls it, concurrently with commits. */
  public void updateOption() throws IOException {
    StateWriter.runAction(
        () -> {
          boolean isNeeded =
              3 * database.getLongProperty("rocksdb.live-blob-file-garbage-size")
                  > database.getLongProperty("rocksdb.live-blob-file-size");
          if (isNeeded != isEnabled) {
            database.setOptions(
                MutableColumnFamilyOptions.builder()
                    .setEnableBlobGarbageCollection(isNeeded)
                    .build());
            isEnabled = isNeeded;
          }
        });
  }
}
