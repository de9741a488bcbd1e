package io.crosscut.platform.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/**
 * The file locks of this process. Closing any descriptor of a file releases the process's POSIX
 * lock on it, so a locked file must not be opened again, even to test the lock.
 */
final class ProcessLocks {
  /** The keys are weak, because the collection of a channel releases its lock. */
  private static final Map<FileChannel, Object> FILE_KEYS_BY_CHANNEL = new WeakHashMap<>();

  private ProcessLocks() {}

  /** See {@link io.crosscut.platform.Disk#tryLock}. */
  static synchronized Optional<Closeable> tryLock(Path file) throws IOException {
    if (hasLock(file)) {
      return Optional.empty();
    }
    FileChannel channel = FileChannel.open(file, WRITE, CREATE);
    try {
      if (channel.tryLock() != null) {
        // Another process can have deleted the file, which no later call can then open.
        findFileKey(file).ifPresent(key -> FILE_KEYS_BY_CHANNEL.put(channel, key));
        return Optional.of(() -> releaseLock(channel));
      }
    } catch (OverlappingFileLockException awaitedByAnotherThread) {
      // Reported like a lock of another process, below.
    }
    channel.close();
    return Optional.empty();
  }

  static synchronized boolean hasLock(Path file) throws IOException {
    return findFileKey(file).filter(FILE_KEYS_BY_CHANNEL::containsValue).isPresent();
  }

  private static synchronized void releaseLock(FileChannel channel) throws IOException {
    FILE_KEYS_BY_CHANNEL.remove(channel);
    channel.close();
  }

  /** Returns the device and the inode, which are the same through every path. */
  private static Optional<Object> findFileKey(Path file) throws IOException {
    try {
      return Optional.ofNullable(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
