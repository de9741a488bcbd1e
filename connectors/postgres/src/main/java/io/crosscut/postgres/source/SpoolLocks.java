package io.crosscut.postgres.source;

import io.crosscut.platform.Disk;
import io.crosscut.platform.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps the agents that share a {@code spool_directory} from deleting each other's copies. */
final class SpoolLocks {
  private static final String LOCK_FILE = "lock";

  private SpoolLocks() {}

  /** Creates {@code directory}, and holds its lock until the result is closed. */
  static Closeable createLockedDirectory(Disk disk, Path directory) throws IOException {
    PrivateFiles.createDirectories(directory);
    return tryLockDirectory(disk, directory)
        .orElseThrow(() -> new IOException("another agent is deleting " + directory));
  }

  /** Returns empty if a running agent uses {@code directory}, or has just deleted it. */
  static Optional<Closeable> tryLockDirectory(Disk disk, Path directory) throws IOException {
    try {
      return disk.tryLock(directory.resolve(LOCK_FILE));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
