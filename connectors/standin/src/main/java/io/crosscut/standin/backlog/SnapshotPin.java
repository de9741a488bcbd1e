package io.crosscut.standin.backlog;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a service that a snapshot is open. The agent locks {@code snapshots/ID.lock}, and keeps the
 * snapshot's position and temporary files in {@code snapshots/ID}. The lock ends with the agent's
 * process, and the service then deletes the files.
 */
public final class SnapshotPin implements Closeable {
  private record PinPosition(long position) {}

  /** It stays CBOR, because a service of release 1.0.0 keeps running beside an upgraded agent. */
  private static final FileFormat FORMAT = new FileFormat("XPIN", 1, 1);

  private static final byte CBOR_UINT64_PREFIX = 0x1B;
  private static final String PARENT_NAME = "snapshots";
  private static final String POSITION_FILE = "position";
  private static final String LOCK_SUFFIX = ".lock";

  private final Disk disk;
  private final Path directory;
  private final Closeable lock;

  private SnapshotPin(Disk disk, Path directory, Closeable lock) {
    this.disk = disk;
    this.directory = directory;
    this.lock = lock;
  }

  /** Creates a pin, which protects all blobs until {@link #writePosition}. */
  public static SnapshotPin create(Disk disk, Path dataDirectory, Clock clock) throws IOException {
    Path parent = dataDirectory.resolve(PARENT_NAME);
    disk.createDirectories(parent);
    for (long number = clock.getMonotonicNanos(); ; number++) {
      Path directory = parent.resolve(clock.getBootId() + "-" + number);
      Path lockFile = getLockFile(directory);
      // The service can lock and delete the file between its creation and its locking here.
      Optional<Closeable> lock = disk.exists(lockFile) ? Optional.empty() : disk.tryLock(lockFile);
      if (lock.isPresent()) {
        if (disk.exists(lockFile)) {
          return new SnapshotPin(disk, directory, lock.get());
        }
        lock.get().close();
      }
    }
  }

  /**
   * Deletes the pins of ended processes, and returns the positions of the others; empty while a
   * position is not known yet.
   */
  static Optional<Set<Long>> collectPositions(Disk disk, Path dataDirectory) throws IOException {
    Path parent = dataDirectory.resolve(PARENT_NAME);
    Set<Long> positions = new HashSet<>();
    for (String name :
        disk.listNames(parent).stream()
            .map(name -> name.replace(LOCK_SUFFIX, ""))
            .distinct()
            .toList()) {
      Path directory = parent.resolve(name);
      Optional<Closeable> lock = disk.tryLock(getLockFile(directory));
      if (lock.isPresent()) {
        new SnapshotPin(disk, directory, lock.get()).close();
      } else {
        Optional<Long> position = readPosition(disk, directory);
        if (position.isEmpty()) {
          return Optional.empty();
        }
        positions.add(position.get());
      }
    }
    return Optional.of(positions);
  }

  /** Returns an empty directory whose files are deleted with the pin. */
  public Path createDirectory() throws IOException {
    disk.createDirectories(directory);
    return directory;
  }

  /** Limits the protection to the blobs that are live at {@code position}. */
  public void writePosition(long position) throws IOException {
    byte[] body =
        ByteBuffer.allocate(1 + Long.BYTES).put(CBOR_UINT64_PREFIX).putLong(position).array();
    AtomicFiles.writeBody(disk, directory.resolve(POSITION_FILE), FORMAT, body);
  }

  private static Optional<Long> readPosition(Disk disk, Path directory) throws IOException {
    try {
      return AtomicFiles.readValue(
              disk, directory.resolve(POSITION_FILE), FORMAT, PinPosition.class)
          .map(PinPosition::position);
    } catch (NoSuchFileException closedConcurrently) {
      return Optional.empty();
    }
  }

  private static Path getLockFile(Path directory) {
    return directory.resolveSibling(directory.getFileName() + LOCK_SUFFIX);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      disk.deleteRecursively(directory);
      disk.delete(getLockFile(directory));
    }
  }
}
