package io.crosscut.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Blocking file access. Written bytes survive power loss only after {@link DiskFile#sync}; a
 * created, renamed or deleted name only after {@link #syncDirectory}.
 */
public interface Disk {
  /** Opens an existing file, or throws {@link java.nio.file.NoSuchFileException}. */
  DiskFile openForReading(Path file) throws IOException;

  /** Opens a file for reading and writing, and creates it if it is absent. */
  DiskFile openForWriting(Path file) throws IOException;

  boolean exists(Path path);

  /** Returns whether the existing {@code file} has several hard links. */
  default boolean hasOtherLinks(Path file) throws IOException {
    return false;
  }

  /** Returns whether both paths exist, and are known to be on one device. */
  default boolean isSameDevice(Path first, Path second) {
    return false;
  }

  /** Returns the sorted entry names of {@code directory}; none if it is absent. */
  List<String> listNames(Path directory) throws IOException;

  /** Creates {@code directory} and its missing ancestors durably. */
  void createDirectories(Path directory) throws IOException;

  /** Renames atomically, replacing {@code target} if it exists. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes {@code file} if it exists. */
  void delete(Path file) throws IOException;

  /** Deletes {@code path} and everything in it, if it exists. */
  default void deleteRecursively(Path path) throws IOException {
    try {
      delete(path);
    } catch (DirectoryNotEmptyException notEmpty) {
      for (String name : listNames(path)) {
        deleteRecursively(path.resolve(name));
      }
      delete(path);
    }
  }

  void syncDirectory(Path directory) throws IOException;

  /** Returns how many more bytes fit on the file system of the existing {@code directory}. */
  long getFreeBytes(Path directory) throws IOException;

  /** Locks {@code file} until the result is closed or the process ends; empty if it is locked. */
  Optional<Closeable> tryLock(Path file) throws IOException;

  /**
   * Blocks while another process has the lock of {@code file}, for at most {@code timeoutNanos}. It
   * may return earlier. This process must not have that lock, which the call could release.
   */
  default void awaitUnlock(Path file, long timeoutNanos) throws IOException {}
}
