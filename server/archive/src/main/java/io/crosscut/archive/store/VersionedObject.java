package io.crosscut.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A value that is replaced by creating the object with the next number. Of concurrent writers only
 * one creates it. Each version has a copy, because the whole archive depends on it.
 */
public final class VersionedObject {
  /** One version of the value. */
  public record Version(long number, byte[] content) {}

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 12;
  private static final int MAX_BYTES = 256 << 20;
  private static final int MAX_READ_ATTEMPT_COUNT = 5;
  private static final String COPY_SUFFIX = ".copy";
  private static final Pattern NAME_SYNTAX =
      Pattern.compile("\\w+/(\\d{18})(|\\.copy|\\..*\\.tmp)");

  private final ObjectStore store;
  private final String directory;
  private final int magic;

  /** The objects in {@code directory} start with the four characters of {@code formatName}. */
  public VersionedObject(ObjectStore store, String directory, String formatName) {
    this.store = store;
    this.directory = directory;
    magic = UTF_8.encode(formatName).getInt();
  }

  /** Returns the number of the newest version, or 0. */
  public long findNewestNumber() throws IOException {
    return store.listNames(directory).stream()
        .filter(name -> !name.endsWith(".tmp"))
        .mapToLong(VersionedObject::parseNumber)
        .max()
        .orElse(0);
  }

  public Optional<Version> readNewest() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      long number = findNewestNumber();
      try {
        return number == 0
            ? Optional.empty()
            : Optional.of(new Version(number, readEitherCopy(number)));
      } catch (NoSuchFileException replaced) {
        if (attemptCount == MAX_READ_ATTEMPT_COUNT) {
          throw replaced;
        }
      }
    }
  }

  private byte[] readEitherCopy(long number) throws IOException {
    try {
      return readObject(formatName(number));
    } catch (CorruptDataException | NoSuchFileException failure) {
      try {
        return readObject(formatName(number) + COPY_SUFFIX);
      } catch (NoSuchFileException _) {
        throw failure;
      }
    }
  }

  /** Returns whether both copies of version {@code number} exist and are intact. */
  public boolean hasIntactCopies(long number) throws IOException {
    try {
      return Arrays.equals(
          readObject(formatName(number)), readObject(formatName(number) + COPY_SUFFIX));
    } catch (CorruptDataException | NoSuchFileException _) {
      return false;
    }
  }

  /** Returns the existing copies of the newest version that are damaged. */
  public List<String> listDamagedNames() throws IOException {
    String name = formatName(findNewestNumber());
    List<String> damagedNames = new ArrayList<>();
    for (String copy : List.of(name, name + COPY_SUFFIX)) {
      try {
        var _ = readObject(copy);
      } catch (CorruptDataException _) {
        damagedNames.add(copy);
      } catch (NoSuchFileException _) {
        // It is being written, or has been replaced.
      }
    }
    return damagedNames;
  }

  private byte[] readObject(String name) throws IOException {
    byte[] bytes = store.readRange(name, 0, MAX_BYTES);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(0) != magic
        || header.getInt(8) != computeChecksum(bytes)) {
      throw new CorruptDataException("object " + name + " of the archive " + store + " is damaged");
    }
    if (header.getInt(4) != FORMAT_VERSION) {
      throw new UsageException(
          "the archive "
              + store
              + " has format "
              + header.getInt(4)
              + " of a later release; upgrade this program");
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  /**
   * Creates version {@code number} unless it exists. Only {@link #readNewest} shows whether it took
   * effect, because another writer may have created and deleted that number before.
   */
  public void offerVersion(long number, byte[] content) throws IOException {
    byte[] bytes = encodeObject(content);
    String name = formatName(number);
    // A repeated request can find the object of its first attempt.
    if (store.tryCreateObject(name, bytes)
        || Arrays.equals(store.readRange(name, 0, MAX_BYTES), bytes)) {
      var _ = store.tryCreateObject(name + COPY_SUFFIX, bytes);
    }
  }

  /** Throws unless the store refuses to create {@code existing} again. */
  public void requireConditionalWrites(Version existing) throws IOException {
    if (store.tryCreateObject(formatName(existing.number()), encodeObject(existing.content()))) {
      throw new IOException(
          "the store "
              + store
              + " ignores the header If-None-Match, so it could overwrite archived objects; upgrade"
              + " it");
    }
  }

  /** Locks the copies of version {@code number} that exist, or throws if there is none. */
  public void lockVersion(ObjectLocker locker, long number, Instant endTime) throws IOException {
    List<String> names =
        new ArrayList<>(List.of(formatName(number), formatName(number) + COPY_SUFFIX));
    names.retainAll(store.listNames(directory));
    if (names.isEmpty()) {
      throw new IOException("another writer has replaced " + formatName(number) + " in " + store);
    }
    for (String name : names) {
      locker.lockObject(name, endTime);
    }
  }

  /** Returns the later lock date of the two copies of version {@code number}. */
  public Instant readLockEnd(long number) throws IOException {
    return Collections.max(
        List.of(
            store.readLockEnd(formatName(number)),
            store.readLockEnd(formatName(number) + COPY_SUFFIX)));
  }

  public void deleteVersionsBefore(long number) throws IOException {
    for (String name : store.listNames(directory)) {
      if (parseNumber(name) > 0 && parseNumber(name) < number) {
        store.deleteObject(name);
      }
    }
  }

  private byte[] encodeObject(byte[] content) throws IOException {
    if (content.length > MAX_BYTES - HEADER_BYTES) {
      throw new IOException(
          "the archive's "
              + directory
              + " would exceed "
              + MAX_BYTES
              + " bytes; lower its retention");
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + content.length)
            .putInt(magic)
            .putInt(FORMAT_VERSION)
            .putInt(0)
            .put(content);
    return buffer.putInt(8, computeChecksum(buffer.array())).array();
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, 8);
    checksum.update(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    return (int) checksum.getValue();
  }

  /** Returns the name of version {@code number}. */
  public String formatName(long number) {
    return String.format(Locale.ROOT, "%s/%018d", directory, number);
  }

  /** Returns 0 for an object that another program has created. */
  private static long parseNumber(String name) {
    Matcher matcher = NAME_SYNTAX.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
