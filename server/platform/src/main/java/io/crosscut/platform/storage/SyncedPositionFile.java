package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A position up to which a {@link RecordLog} was synced. It is written after each sync of the log
 * and need not be synced itself: the value is exact unless the host has lost power, and a lower
 * bound if it has.
 */
final class SyncedPositionFile implements Closeable {
  private static final FileFormat FORMAT = new FileFormat("XSYN", 1);
  private static final String FILE_NAME = "synced";
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  private final DiskFile file;

  /** Creates the file if it is absent, and stores {@code position} durably. */
  SyncedPositionFile(Disk disk, Path directory, long position) throws IOException {
    file = disk.openForWriting(directory.resolve(FILE_NAME));
    try {
      writePosition(position);
      file.sync();
      disk.syncDirectory(directory);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the stored position, or 0 if the file is absent, torn or damaged. */
  static long readPosition(Disk disk, Path directory) throws IOException {
    try (DiskFile file = FORMAT.openForReading(disk, directory.resolve(FILE_NAME))) {
      ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES);
      file.read(value, FileFormat.HEADER_BYTES);
      long position = value.getLong(0);
      return value.getLong(Long.BYTES) == computeChecksum(position) ? position : 0;
    } catch (NoSuchFileException | EOFException | CorruptDataException _) {
      return 0;
    }
  }

  void writePosition(long position) throws IOException {
    file.write(
        new ByteWriter()
            .writeBytes(FORMAT.encodeHeader())
            .writeLong(position)
            .writeLong(computeChecksum(position))
            .asByteBuffer(),
        0);
  }

  void sync() throws IOException {
    file.sync();
  }

  private static long computeChecksum(long position) {
    return Hashes.extendChain(0, position);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
