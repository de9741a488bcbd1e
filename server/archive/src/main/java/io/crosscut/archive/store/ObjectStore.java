package io.crosscut.archive.store;

import io.crosscut.protocol.config.ArchiveConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Immutable objects, named like relative paths. The methods block and are thread-safe. */
public interface ObjectStore extends Closeable {
  /** Opens the store that {@code config} names, without contacting it. */
  static ObjectStore openStore(ArchiveConfig config) throws IOException {
    return config.directory() == null
        ? new S3Store(config)
        : new DirectoryStore(config.directory());
  }

  /**
   * With a {@code versionTime}, opens a read-only view of a versioned bucket. That has the newest
   * remaining version of each object up to that time, also behind a delete marker.
   */
  static ObjectStore openStore(ArchiveConfig config, @Nullable Instant versionTime)
      throws IOException {
    return versionTime == null
        ? openStore(config)
        : new EarlierVersions(new S3Store(config), versionTime);
  }

  /** Is present if the configuration has {@code object_lock = true}. */
  default Optional<ObjectLocker> findLocker() {
    return Optional.empty();
  }

  /**
   * Returns the end of the object's lock in compliance mode, or {@link Instant#EPOCH} if the store
   * shows no such lock or lacks the object.
   */
  default Instant readLockEnd(String name) throws IOException {
    return Instant.EPOCH;
  }

  /** Returns the names of the objects in {@code directory}, each with that prefix. */
  List<String> listNames(String directory) throws IOException;

  /**
   * Returns {@code maxLength} bytes from {@code offset}, or fewer at the end of the object.
   *
   * @throws NoSuchFileException if the object does not exist
   */
  byte[] readRange(String name, long offset, int maxLength) throws IOException;

  /** Creates an object atomically and durably. Returns false, and changes nothing, if it exists. */
  boolean tryCreateObject(String name, byte[] content) throws IOException;

  /** Does nothing if the object does not exist. */
  void deleteObject(String name) throws IOException;

  @Override
  default void close() {}
}
