package io.crosscut.standby;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.standby.store.ReserveDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a standby's data directory to one backup, because a separate backup has the same cluster id
 * and node names. The id is the group id of the backup's first catalog log.
 */
final class BackupIdFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupIdFile.class);
  private static final FileFormat FORMAT = new FileFormat("XBKP", 1);

  private record StoredBackupId(long backupId) {}

  private final Disk disk;
  private final Path path;
  private long backupId;

  BackupIdFile(Disk disk, Path dataDirectory) throws IOException {
    this.disk = disk;
    path = dataDirectory.resolve("backup");
    backupId =
        AtomicFiles.readValueOrReplacement(
                disk, path, FORMAT, StoredBackupId.class, new StoredBackupId(0))
            .map(StoredBackupId::backupId)
            .orElse(0L);
  }

  /** Returns 0 while the directory is unbound. */
  long getBackupId() {
    return backupId;
  }

  /** Stores {@code newBackupId} unless it is 0 or the directory is bound. */
  void bindDirectory(long newBackupId) {
    if (backupId != 0 || newBackupId == 0) {
      return;
    }
    backupId = newBackupId;
    try {
      AtomicFiles.writeValue(disk, path, FORMAT, new StoredBackupId(backupId));
    } catch (IOException e) {
      if (!ReserveDisk.isOutOfSpace(e)) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
      // A node with a full disk must still start.
      LOGGER.warn("cannot write {} ({}); the next start writes it", path, e.toString());
    }
  }
}
