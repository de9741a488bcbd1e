package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * The header that starts every stored file: four ASCII characters and a version number.
 *
 * @param cborVersion the version in which release 1.0.0 wrote the file as CBOR, or 0
 * @param earlierVersion another readable version, with the same content as {@code version}, or 0
 */
public record FileFormat(String magic, int version, int cborVersion, int earlierVersion) {
  public static final int HEADER_BYTES = 8;

  private static final int MAGIC_BYTES = 4;
  private static final int MAX_VERSION = 15;

  public FileFormat(String magic, int version) {
    this(magic, version, 0);
  }

  public FileFormat(String magic, int version, int cborVersion) {
    this(magic, version, cborVersion, 0);
  }

  public ByteBuffer encodeHeader() {
    return ByteBuffer.allocate(HEADER_BYTES)
        .put(magic.getBytes(StandardCharsets.US_ASCII))
        .putInt(version)
        .flip();
  }

  /**
   * Opens {@code path} and verifies that it has this format.
   *
   * @throws CorruptDataException if the header is damaged. Another release's version is an {@link
   *     UnsupportedFormatException}
   */
  public DiskFile openForReading(Disk disk, Path path) throws IOException {
    DiskFile file = disk.openForReading(path);
    try {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      file.read(header.slice(0, (int) Math.min(HEADER_BYTES, file.getSize())), 0);
      refuseOtherVersion(path, header);
      if (!header.equals(encodeHeader())) {
        throw new CorruptDataException(
            path + " lacks the header of format " + magic + " version " + version);
      }
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /**
   * Returns the readable version that {@code header} names, or else {@code version}. Reads only the
   * low byte, so that damage to another byte is still corrected.
   */
  int findStoredVersion(ByteBuffer header) {
    int lowByte = header.get(HEADER_BYTES - 1);
    return lowByte != 0 && (lowByte == cborVersion || lowByte == earlierVersion)
        ? lowByte
        : version;
  }

  /** A new version must differ from the released ones in two bits, or it reads as damage. */
  void refuseOtherVersion(Path path, ByteBuffer header) throws IOException {
    int storedVersion = header.getInt(MAGIC_BYTES);
    if (header.getInt(0) == encodeHeader().getInt(0)
        && storedVersion > 0
        && storedVersion <= MAX_VERSION
        && IntStream.of(version, cborVersion, earlierVersion)
            .allMatch(
                readable -> readable == 0 || Integer.bitCount(storedVersion ^ readable) > 1)) {
      throw new UnsupportedFormatException(
          "%s is in format %s version %d of another release; this release reads version %d"
              .formatted(path, magic, storedVersion, version));
    }
  }
}
