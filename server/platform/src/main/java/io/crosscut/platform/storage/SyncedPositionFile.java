package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The position up to which a {@link RecordLog} was synced. It becomes durable after the entries and
 * before they are acknowledged, so an invalid entry before it is damaged, and one after it is torn.
 *
 * <p>Updates alternate between two slots in different sectors, so that a torn update leaves the
 * previous position.
 */
final class SyncedPositionFile implements Closeable {
  /**
   * The stored value.
   *
   * @param exact whether no later entry was acknowledged. False if a slot is invalid, or was
   *     written without a sync: by an earlier release, or after {@link #disableSync}
   */
  record SyncedPosition(long position, boolean exact) {}

  private static final FileFormat FORMAT = new FileFormat("XSYN", 1);
  private static final String FILE_NAME = "synced";
  private static final List<Integer> SLOT_OFFSETS = List.of(FileFormat.HEADER_BYTES, 520);

  /** The position, its checksum, and the checksum of that, if the position is exact. */
  private static final int SLOT_BYTES = 3 * Long.BYTES;

  private static final int FILE_BYTES = SLOT_OFFSETS.getLast() + SLOT_BYTES;

  private final DiskFile file;
  private int nextSlotIndex;
  private boolean syncEnabled = true;

  /** Creates the file if it is absent, and stores {@code position} durably. */
  SyncedPositionFile(Disk disk, Path directory, long position) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES).put(FORMAT.encodeHeader());
    SLOT_OFFSETS.forEach(offset -> content.position(offset).put(encodeSlot(position, true)));
    file = disk.openForWriting(directory.resolve(FILE_NAME));
    try {
      file.write(content.clear(), 0);
      file.sync();
      disk.syncDirectory(directory);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the stored position, or 0 if the file is absent or has no valid slot. */
  static long readPosition(Disk disk, Path directory) throws IOException {
    return readValue(disk, directory).position();
  }

  static SyncedPosition readValue(Disk disk, Path directory) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    try (DiskFile file = FORMAT.openForReading(disk, directory.resolve(FILE_NAME))) {
      file.read(content.slice(0, (int) Math.min(FILE_BYTES, file.getSize())), 0);
    } catch (NoSuchFileException | EOFException | CorruptDataException _) {
      return new SyncedPosition(0, false);
    }
    long maxPosition = 0;
    boolean exact = true;
    for (int offset : SLOT_OFFSETS) {
      long position = content.getLong(offset);
      if (content.getLong(offset + Long.BYTES) == computeChecksum(position)) {
        maxPosition = Math.max(maxPosition, position);
      }
      exact &= content.slice(offset, SLOT_BYTES).equals(encodeSlot(position, true));
    }
    return new SyncedPosition(maxPosition, exact);
  }

  /** Durably marks {@code position} as a lower bound, and syncs no later update. */
  void disableSync(long position) throws IOException {
    syncEnabled = false;
    writePosition(position);
    file.sync();
  }

  void writePosition(long position) throws IOException {
    file.write(encodeSlot(position, syncEnabled), SLOT_OFFSETS.get(nextSlotIndex));
    if (syncEnabled) {
      file.sync();
    }
    nextSlotIndex = (nextSlotIndex + 1) % SLOT_OFFSETS.size();
  }

  void sync() throws IOException {
    file.sync();
  }

  private static ByteBuffer encodeSlot(long position, boolean exact) {
    long checksum = computeChecksum(position);
    return ByteBuffer.allocate(SLOT_BYTES)
        .putLong(position)
        .putLong(checksum)
        .putLong(exact ? computeChecksum(checksum) : 0)
        .flip();
  }

  private static long computeChecksum(long position) {
    return Hashes.extendChain(0, position);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
