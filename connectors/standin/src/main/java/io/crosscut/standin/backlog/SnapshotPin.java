package io.crosscut.standin.backlog;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a service that a snapshot is open. The agent locks {@code snapshots/ID.lock}, and keeps the
 * snapshot's position and temporary files in {@code snapshots/ID}. The lock ends with the agent's
 * process, and the service then deletes the files, unless the agent has persisted them for its
 * successor.
 */
public final class SnapshotPin implements Closeable {
  private record PinPosition(long position) {}

  /** It stays CBOR, because a service of release 1.0.0 keeps running beside an upgraded agent. */
  private static final FileFormat FORMAT = new FileFormat("XPIN", 1, 1);

  private static final FileFormat PERSISTED_FORMAT = new FileFormat("XPSN", 1);
  private static final String PERSISTED_FILE = "persisted";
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
   * Locks and returns the persisted pin with {@code snapshotId}, unless it is absent or in use.
   * Deletes all other pins of ended processes.
   */
  public static Optional<SnapshotPin> reopenPin(Disk disk, Path dataDirectory, long snapshotId)
      throws IOException {
    Path match = null;
    for (Path directory : listDirectories(disk, dataDirectory)) {
      if (readPersistedSnapshot(disk, directory)
          .filter(snapshot -> snapshot.snapshotId() == snapshotId)
          .isPresent()) {
        match = directory;
      } else {
        var _ = tryDeletePin(disk, directory);
      }
    }
    if (match == null) {
      return Optional.empty();
    }
    Path directory = match;
    return disk.tryLock(getLockFile(directory)).map(lock -> new SnapshotPin(disk, directory, lock));
  }

  /** Deletes the pins of ended processes, including persisted ones. */
  public static void deleteUnlockedPins(Disk disk, Path dataDirectory) throws IOException {
    for (Path directory : listDirectories(disk, dataDirectory)) {
      var _ = tryDeletePin(disk, directory);
    }
  }

  /**
   * Deletes the pins of ended processes, except persisted ones that take less space than is free.
   * Returns the positions of the remaining pins; empty while a position is not known yet.
   */
  static Optional<Set<Long>> collectPositions(Disk disk, Path dataDirectory) throws IOException {
    Set<Long> positions = new HashSet<>();
    for (Path directory : listDirectories(disk, dataDirectory)) {
      Optional<PersistedSnapshot> persisted = readPersistedSnapshot(disk, directory);
      // Testing the lock of a persisted pin could make a concurrent reopenPin fail.
      if (persisted.isPresent()
          && countExclusiveBytes(disk, directory) <= disk.getFreeBytes(dataDirectory)) {
        positions.add(persisted.get().position());
      } else if (!tryDeletePin(disk, directory)) {
        Optional<Long> position = readPosition(disk, directory);
        if (position.isEmpty()) {
          return Optional.empty();
        }
        positions.add(position.get());
      }
    }
    return Optional.of(positions);
  }

  private static List<Path> listDirectories(Disk disk, Path dataDirectory) throws IOException {
    Path parent = dataDirectory.resolve(PARENT_NAME);
    return disk.listNames(parent).stream()
        .map(name -> parent.resolve(name.replace(LOCK_SUFFIX, "")))
        .distinct()
        .toList();
  }

  /** Returns false if a process has locked the pin. */
  private static boolean tryDeletePin(Disk disk, Path directory) throws IOException {
    Optional<Closeable> lock = disk.tryLock(getLockFile(directory));
    if (lock.isPresent()) {
      new SnapshotPin(disk, directory, lock.get()).close();
    }
    return lock.isPresent();
  }

  /** Returns the size of the files in {@code directory} that have no other hard link. */
  private static long countExclusiveBytes(Disk disk, Path directory) throws IOException {
    long byteCount = 0;
    try {
      for (String name : disk.listNames(directory)) {
        if (!disk.hasOtherLinks(directory.resolve(name))) {
          try (DiskFile file = disk.openForReading(directory.resolve(name))) {
            byteCount += file.getSize();
          }
        }
      }
    } catch (NoSuchFileException closedConcurrently) {
      return 0;
    }
    return byteCount;
  }

  /** Keeps this pin after its process has ended, until it is closed. */
  public void writePersistedSnapshot(PersistedSnapshot snapshot) throws IOException {
    disk.syncDirectory(requireNonNull(directory.getParent()));
    AtomicFiles.writeValue(disk, directory.resolve(PERSISTED_FILE), PERSISTED_FORMAT, snapshot);
  }

  /** Returns the argument of {@link #writePersistedSnapshot}; empty if it is absent or unusable. */
  public Optional<PersistedSnapshot> readPersistedSnapshot() throws IOException {
    return readPersistedSnapshot(disk, directory);
  }

  private static Optional<PersistedSnapshot> readPersistedSnapshot(Disk disk, Path directory)
      throws IOException {
    try {
      return AtomicFiles.readUndamagedValue(
          disk, directory.resolve(PERSISTED_FILE), PERSISTED_FORMAT, PersistedSnapshot.class);
    } catch (NoSuchFileException | CorruptDataException | UnsupportedFormatException unusable) {
      // Damage can look like another release's version, and a new seeding replaces the snapshot.
      return Optional.empty();
    }
  }

  /** Returns a directory, which is empty in a new pin, and whose files are deleted with the pin. */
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
      // This deletion must be durable first, so that a partly deleted pin is not reopened.
      if (disk.exists(directory.resolve(PERSISTED_FILE))) {
        disk.delete(directory.resolve(PERSISTED_FILE));
        disk.syncDirectory(directory);
      }
      disk.deleteRecursively(directory);
      disk.delete(getLockFile(directory));
    }
  }
}
