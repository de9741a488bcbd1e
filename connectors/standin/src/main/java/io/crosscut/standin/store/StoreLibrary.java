package io.crosscut.standin.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** RocksDB's native library. */
public final class StoreLibrary {
  private StoreLibrary() {}

  /** Loads the library in a process that has no data directory yet. */
  public static void preloadLibrary() throws IOException {
    Path directory = Files.createTempDirectory("crosscut-rocksdb-");
    try {
      RocksDatabase.loadLibrary(directory);
    } finally {
      Files.delete(directory);
    }
  }
}
