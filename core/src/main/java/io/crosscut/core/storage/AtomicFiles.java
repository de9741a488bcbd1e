package io.crosscut.core.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.codec.Cbor;
import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/** Small files that are replaced as a whole: after a crash, the old or the new content exists. */
public final class AtomicFiles {
  static final String TEMPORARY_SUFFIX = ".tmp";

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

  /** Stores {@code value} as: format header, CRC32C, CBOR. */
  public static void writeValue(Disk disk, Path path, FileFormat format, Object value)
      throws IOException {
    byte[] body = Cbor.encode(value);
    ByteWriter content =
        new ByteWriter()
            .writeBytes(format.encodeHeader())
            .writeInt(Hashes.computeCrc32c(body, 0, body.length))
            .writeBytes(body, 0, body.length);
    replace(disk, path, content.asByteBuffer());
  }

  /**
   * Reads what {@link #writeValue} stored; empty if the file does not exist.
   *
   * @throws CorruptDataException if any part of the file is damaged
   */
  public static <T> Optional<T> readValue(Disk disk, Path path, FileFormat format, Class<T> type)
      throws IOException {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    try (DiskFile file = format.openForReading(disk, path)) {
      int bodyOffset = FileFormat.HEADER_BYTES + Integer.BYTES;
      if (file.getSize() <= bodyOffset) {
        throw new CorruptDataException(path + " is truncated");
      }
      ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES);
      file.read(checksum, FileFormat.HEADER_BYTES);
      byte[] body = new byte[Math.toIntExact(file.getSize() - bodyOffset)];
      file.read(ByteBuffer.wrap(body), bodyOffset);
      if (checksum.getInt(0) != Hashes.computeCrc32c(body, 0, body.length)) {
        throw new CorruptDataException(path + " fails its checksum");
      }
      return Optional.of(Cbor.decode(body, type));
    }
  }
}
