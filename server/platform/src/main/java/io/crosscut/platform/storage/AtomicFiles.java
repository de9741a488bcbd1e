package io.crosscut.platform.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.codec.Release1Converter;
import io.crosscut.platform.codec.UnsupportedFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small files that are replaced as a whole: after a crash, the old or the new content exists. */
public final class AtomicFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /**
   * Wider damage of n bytes of content has a chance of 255 n in 2^32 to look like one damaged byte,
   * and must then still decode.
   */
  private static final int MAX_CORRECTED_BYTES = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(AtomicFiles.class);

  private AtomicFiles() {}

  public static void replace(Disk disk, Path path, ByteBuffer content) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    try (DiskFile file = disk.openForWriting(temporaryPath)) {
      file.truncate(0);
      file.write(content, 0);
      file.sync();
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory(requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Stores the record {@code value} as: format header, CRC32C, {@link BinaryCodec}'s form. */
  public static void writeValue(Disk disk, Path path, FileFormat format, Object value)
      throws IOException {
    writeBody(disk, path, format, BinaryCodec.encodeFields(value, value.getClass()).toByteArray());
  }

  /** Acts like {@link #writeValue} for an encoded value. */
  public static void writeBody(Disk disk, Path path, FileFormat format, byte[] body)
      throws IOException {
    ByteWriter content =
        new ByteWriter()
            .writeBytes(format.encodeHeader())
            .writeInt(Hashes.computeCrc32c(body, 0, body.length))
            .writeBytes(body, 0, body.length);
    replace(disk, path, content.asByteBuffer());
  }

  /**
   * Reads what {@link #writeValue} stored; empty if the file does not exist. One damaged byte of a
   * file of up to {@value #MAX_CORRECTED_BYTES} bytes is corrected in the result.
   *
   * @throws CorruptDataException if the file has other damage
   */
  public static <T> Optional<T> readValue(Disk disk, Path path, FileFormat format, Class<T> type)
      throws IOException {
    return readValue(disk, path, format, type, MAX_CORRECTED_BYTES);
  }

  /**
   * Acts like {@link #readValue}, but returns {@code replacement} and logs a warning if the file
   * has other damage. The caller must then write the file again.
   */
  public static <T> Optional<T> readValueOrReplacement(
      Disk disk, Path path, FileFormat format, Class<T> type, T replacement) throws IOException {
    try {
      return readValue(disk, path, format, type);
    } catch (CorruptDataException e) {
      LOGGER.warn("{}; it is rebuilt, but check the disk", e.getMessage());
      return Optional.of(replacement);
    }
  }

  /** Acts like {@link #readValue} without correcting, for a value that peers can supply. */
  public static <T> Optional<T> readUndamagedValue(
      Disk disk, Path path, FileFormat format, Class<T> type) throws IOException {
    return readValue(disk, path, format, type, 0);
  }

  private static <T> Optional<T> readValue(
      Disk disk, Path path, FileFormat format, Class<T> type, int maxCorrectedBytes)
      throws IOException {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    ByteBuffer prefix = ByteBuffer.allocate(FileFormat.HEADER_BYTES + Integer.BYTES);
    byte[] body;
    try (DiskFile file = disk.openForReading(path)) {
      if (file.getSize() < prefix.capacity()) {
        throw new CorruptDataException(path + " is truncated");
      }
      file.read(prefix, 0);
      body = new byte[Math.toIntExact(file.getSize() - prefix.capacity())];
      file.read(ByteBuffer.wrap(body), prefix.capacity());
    }
    format.refuseOtherVersion(path, prefix);
    int syndrome =
        prefix.getInt(FileFormat.HEADER_BYTES) ^ Hashes.computeCrc32c(body, 0, body.length);
    FileFormat storedFormat = new FileFormat(format.magic(), format.findStoredVersion(prefix));
    boolean isCbor = storedFormat.version() == format.cborVersion();
    long headerErrors = prefix.getLong(0) ^ storedFormat.encodeHeader().getLong(0);
    if (headerErrors != 0 || syndrome != 0) {
      boolean isCorrected =
          prefix.capacity() + body.length <= maxCorrectedBytes
              && (headerErrors != 0
                  ? syndrome == 0 && isWithinOneByte(headerErrors)
                  : isWithinOneByte(Integer.toUnsignedLong(syndrome))
                      || CrcSyndromes.tryCorrectByte(body, syndrome));
      if (!isCorrected) {
        throw new CorruptDataException(path + " has a wrong header or fails its checksum");
      }
      LOGGER.warn("{} has one damaged byte, which its checksum corrects; check the disk", path);
    }
    try {
      return Optional.of(
          BinaryCodec.decode(isCbor ? Release1Converter.convertCbor(body, type) : body, type));
    } catch (UnsupportedFormatException e) {
      throw new UnsupportedFormatException(path + ": " + e.getMessage());
    }
  }

  private static boolean isWithinOneByte(long errors) {
    return errors >>> (Long.numberOfTrailingZeros(errors) & -Byte.SIZE) >>> Byte.SIZE == 0;
  }
}
