package io.crosscut.standby.recovery;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.standby.store.OptionalValueFile;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Ties a standby's data directory to one backup, because a separate backup has the same cluster id
 * and node names. The id is the group id of the backup's first catalog log.
 */
public final class BackupIdFile {
  private static final FileFormat FORMAT = new FileFormat("XBKP", 1);

  private record StoredBackupId(long backupId) {}

  private final OptionalValueFile<StoredBackupId> file;
  private long backupId;

  public BackupIdFile(Disk disk, Path dataDirectory) throws IOException {
    Path path = dataDirectory.resolve("backup");
    file = new OptionalValueFile<>(disk, path, FORMAT, StoredBackupId.class);
    backupId =
        AtomicFiles.readValueOrReplacement(
                disk, path, FORMAT, StoredBackupId.class, new StoredBackupId(0))
            .map(StoredBackupId::backupId)
            .orElse(0L);
  }

  /** Returns 0 while the directory is unbound. */
  public long getBackupId() {
    return backupId;
  }

  /** Returns whether the directory is bound, and {@code otherId} is neither 0 nor its id. */
  public boolean isOtherBackup(long otherId) {
    return backupId != 0 && otherId != 0 && otherId != backupId;
  }

  /** Stores {@code newBackupId} unless it is 0 or the directory is bound. */
  public void bindDirectory(long newBackupId) {
    if (backupId != 0 || newBackupId == 0) {
      return;
    }
    backupId = newBackupId;
    file.writeValue(new StoredBackupId(backupId));
  }
}
