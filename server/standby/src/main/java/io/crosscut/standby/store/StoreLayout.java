package io.crosscut.standby.store;

import io.crosscut.protocol.frame.SequenceId;
import java.nio.file.Path;

/** The paths in a standby's data directory. */
public record StoreLayout(Path dataDirectory) {
  /** Returns the directory of the store that has all deltas and the node's state. */
  public Path getDeltaDirectory() {
    return dataDirectory;
  }

  /** Returns the directory for files that no restart needs. */
  public Path getScratchDirectory() {
    return dataDirectory.resolve("scratch");
  }

  Path getBasesDirectory() {
    return dataDirectory.resolve("bases");
  }

  /** Each base has a store of its own, so that it can be deleted as a whole. */
  Path getStoreDirectory(SequenceId sequence) {
    return sequence.isBase()
        ? getBasesDirectory().resolve(sequence.toString())
        : getDeltaDirectory();
  }

  static Path getLogDirectory(Path storeDirectory) {
    return storeDirectory.resolve("log");
  }
}
