package io.crosscut.platform.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file and its copy {@code NAME.copy}, for a value that neither the configuration nor a
 * peer can supply. Either file suffices.
 */
public record MirroredFile<T>(Disk disk, Path path, FileFormat format, Class<T> type) {
  public static final String COPY_SUFFIX = ".copy";
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredFile.class);

  /** Returns whether either file exists, even if it is damaged. */
  public boolean exists() {
    return disk.exists(path) || disk.exists(getCopyPath());
  }

  /**
   * Returns the original's value, or else the copy's; empty if neither file exists.
   *
   * @throws CorruptDataException if every file that exists is damaged
   */
  public Optional<T> readValue() throws IOException {
    try {
      Optional<T> original = AtomicFiles.readValue(disk, path, format, type);
      return original.isPresent()
          ? original
          : AtomicFiles.readValue(disk, getCopyPath(), format, type);
    } catch (CorruptDataException damage) {
      return Optional.of(readIfIntact(getCopyPath()).orElseThrow(() -> damage));
    }
  }

  /**
   * Acts like {@link #readValue}, for a value that guards against a wrong configuration. If both
   * files are damaged, it returns {@code replacement} only once an operator has confirmed that. The
   * caller must then call {@link #repairFiles}.
   *
   * @throws UsageException if that confirmation is missing
   */
  public Optional<T> readValueOrConfirmedReplacement(T replacement) throws IOException {
    try {
      return readValue();
    } catch (CorruptDataException damage) {
      if (!disk.exists(getConfirmationPath())) {
        throw new UsageException(
            ("%s and has no intact copy, so the configuration cannot be compared with this"
                    + " directory; if it is the configuration with which the node last ran, create"
                    + " the empty file %s and start the node again")
                .formatted(path + " is damaged", getConfirmationPath()),
            damage);
      }
      LOGGER.error("{}; writing it again from the configuration", damage.getMessage());
      return Optional.of(replacement);
    }
  }

  public boolean isOriginalIntact() throws IOException {
    return readIfIntact(path).isPresent();
  }

  /** Replaces both files. After a crash, the copy can be the newer one. */
  public void writeValue(T value) throws IOException {
    AtomicFiles.writeValue(disk, getCopyPath(), format, value);
    writeOriginal(value);
  }

  /** Leaves the copy as it is, for a change that a reader of the copy can do without. */
  public void writeOriginal(T value) throws IOException {
    AtomicFiles.writeValue(disk, path, format, value);
  }

  /**
   * Acts like {@link #writeValue}, unless both files have {@code value} and the original is of the
   * present version, which an earlier release refuses.
   */
  public void repairFiles(T value) throws IOException {
    Optional<T> expected = Optional.of(value);
    if (!readIfIntact(path).equals(expected)
        || !readIfIntact(getCopyPath()).equals(expected)
        || !hasPresentVersion()) {
      writeValue(value);
    }
    if (disk.exists(getConfirmationPath())) {
      disk.delete(getConfirmationPath());
    }
  }

  /**
   * Durably leaves only the copy, which the original replaces if it is not intact. Needs no free
   * space.
   */
  public void deleteOriginal() throws IOException {
    if (isOriginalIntact() && readIfIntact(getCopyPath()).isEmpty()) {
      disk.rename(path, getCopyPath());
    } else {
      disk.delete(path);
    }
    disk.syncDirectory(requireNonNull(path.toAbsolutePath().getParent()));
  }

  private boolean hasPresentVersion() throws IOException {
    ByteBuffer header = ByteBuffer.allocate(FileFormat.HEADER_BYTES);
    try (DiskFile file = disk.openForReading(path)) {
      file.read(header, 0);
    }
    return format.findStoredVersion(header) == format.version();
  }

  private Optional<T> readIfIntact(Path file) throws IOException {
    try {
      return AtomicFiles.readValue(disk, file, format, type);
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  private Path getConfirmationPath() {
    return path.resolveSibling(path.getFileName() + ".rewrite");
  }

  private Path getCopyPath() {
    return path.resolveSibling(path.getFileName() + COPY_SUFFIX);
  }
}
