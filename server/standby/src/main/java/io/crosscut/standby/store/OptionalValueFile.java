package io.crosscut.standby.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file without which a standby still runs, so that neither damage nor a full disk stops it.
 */
public final class OptionalValueFile<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(OptionalValueFile.class);

  private final Disk disk;
  private final Path path;
  private final FileFormat format;
  private final Class<T> type;
  private @Nullable T writtenValue;

  public OptionalValueFile(Disk disk, Path path, FileFormat format, Class<T> type) {
    this.disk = disk;
    this.path = path;
    this.format = format;
    this.type = type;
  }

  /** Returns empty if the file is absent or damaged. */
  public Optional<T> readValue() throws IOException {
    try {
      return AtomicFiles.readValue(disk, path, format, type);
    } catch (CorruptDataException e) {
      LOGGER.warn("{}; continuing without it, but check the disk", e.getMessage());
      return Optional.empty();
    }
  }

  /** Durably replaces the file, unless the disk is full. */
  public void writeValue(T value) {
    if (value.equals(writtenValue)) {
      return;
    }
    try {
      AtomicFiles.writeValue(disk, path, format, value);
      writtenValue = value;
    } catch (IOException e) {
      if (!ReserveDisk.isOutOfSpace(e)) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
      LOGGER.warn("cannot write {} ({}); continuing without it", path, e.toString());
    }
  }
}
