package io.crosscut.standin.store;

import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A writable copy of a stopped service's store, whose changes leave the original as it is. */
public final class LinkedStore {
  private LinkedStore() {}

  /**
   * Creates the copy in the empty {@code temporaryDirectory}. RocksDB never changes a table or a
   * value file, so symbolic links suffice for them.
   */
  public static StateStore openCopy(
      Path dataDirectory, Path temporaryDirectory, boolean createsIfAbsent) throws IOException {
    Path source = dataDirectory.toAbsolutePath().resolve(RocksDatabase.DIRECTORY_NAME);
    Path target = Files.createDirectory(temporaryDirectory.resolve(RocksDatabase.DIRECTORY_NAME));
    for (String name : new SystemDisk().listNames(source)) {
      if (name.endsWith(".sst") || name.endsWith(".blob")) {
        Files.createSymbolicLink(target.resolve(name), source.resolve(name));
      } else if (name.equals("CURRENT")
          || name.equals("IDENTITY")
          || name.startsWith("MANIFEST-")) {
        Files.copy(source.resolve(name), target.resolve(name));
      }
    }
    RocksDatabase database =
        RocksDatabase.open(
            temporaryDirectory,
            createsIfAbsent,
            options -> options.setDisableAutoCompactions(true));
    return CompletionMarker.requireMarker(dataDirectory, new StateStore(database));
  }
}
