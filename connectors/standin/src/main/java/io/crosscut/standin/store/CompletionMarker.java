package io.crosscut.standin.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Proves that a store still has everything that a restore wrote, which no log can replay. RocksDB
 * takes some damage of its MANIFEST for a torn tail, and then opens an earlier state. So the
 * restore's last write is a key, and a file outside the store records that the key must exist.
 */
final class CompletionMarker {
  private static final String FILE_NAME = "restored";
  private static final byte[] KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.RESTORE_COMPLETION);

  private CompletionMarker() {}

  static void writeMarker(Disk disk, Path dataDirectory, StateStore store) throws IOException {
    store.getWriter().putRawValue(KEY, new byte[0]);
    store.getWriter().flushStore();
    disk.openForWriting(dataDirectory.resolve(FILE_NAME)).close();
    disk.syncDirectory(dataDirectory);
  }

  /** Returns {@code store}, or closes it and throws if it lacks a key that the file requires. */
  static StateStore requireMarker(Path dataDirectory, StateStore store) throws IOException {
    try {
      if (Files.exists(dataDirectory.resolve(FILE_NAME)) && store.findRawValue(KEY) == null) {
        throw new CorruptDataException(
            "the state store in "
                + dataDirectory
                + " has lost restored data; check the disk, and restore or promote into a new"
                + " directory");
      }
      return store;
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }
}
