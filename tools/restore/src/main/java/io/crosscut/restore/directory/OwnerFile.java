package io.crosscut.restore.directory;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Stores the id by which the catalog identifies the output of {@code promote}. */
record OwnerFile(Disk disk, Path directory) {
  /**
   * The file's content.
   *
   * @param directoryInode differs in a copy of the directory; null if an earlier release wrote it
   */
  private record PromotionOwner(UUID ownerId, @Nullable Long directoryInode) {}

  static final String FILE_NAME = "promotion";

  /** Used if a source is named {@link #FILE_NAME}. No source's name has a dot. */
  private static final String ALTERNATE_FILE_NAME = FILE_NAME + ".owner";

  private static final FileFormat FORMAT = new FileFormat("XPRO", 2, 1);

  /** Returns the durable id. A copy of the directory gets a new one. */
  UUID getOrCreateId() throws IOException {
    Path alternateFile = directory.resolve(ALTERNATE_FILE_NAME);
    Path file =
        disk.exists(alternateFile) || Files.isDirectory(directory.resolve(FILE_NAME))
            ? alternateFile
            : directory.resolve(FILE_NAME);
    Long inode = (Long) Files.getAttribute(directory, "unix:ino");
    UUID ownerId =
        AtomicFiles.readValue(disk, file, FORMAT, PromotionOwner.class)
            .filter(owner -> owner.directoryInode == null || owner.directoryInode.equals(inode))
            .map(PromotionOwner::ownerId)
            .orElseGet(UUID::randomUUID);
    // Written even if it exists: a killed process may have left the rename unsynced.
    AtomicFiles.writeValue(disk, file, FORMAT, new PromotionOwner(ownerId, inode));
    return ownerId;
  }

  /** Renames the file if it has the name that the storage of {@code sourceName} needs. */
  void releaseName(String sourceName) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (sourceName.equals(FILE_NAME) && Files.isRegularFile(file)) {
      disk.rename(file, directory.resolve(ALTERNATE_FILE_NAME));
      disk.syncDirectory(directory);
    }
  }
}
