package io.crosscut.standin.log;

import io.crosscut.connector.source.MarkerProgressStore.MarkerProgress;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The greatest epoch of any marker in a service's log, above which a new control block starts (rule
 * 6), and the greatest that the agent had journaled by then. The agent stores them in the service's
 * data directory, so that the service needs no file of the agent. It has two copies, of which a
 * torn write or a damaged byte leaves one valid. A saved epoch with its checksum follows them.
 */
final class PlacedEpochFile {
  private static final FileFormat FORMAT = new FileFormat("XPLE", 2);
  private static final int COPY_BYTES = FileFormat.HEADER_BYTES + 2 * Long.BYTES + Integer.BYTES;
  private static final int FILE_BYTES = 2 * COPY_BYTES;
  private static final int SAVED_EPOCH_BYTES = Long.BYTES + Integer.BYTES;

  private final Disk disk;
  private final Path dataDirectory;
  private final Path path;
  private boolean isNameDurable;

  PlacedEpochFile(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    path = dataDirectory.resolve("placed-epoch");
  }

  /** Durably stores the maximum of each argument and its stored value. */
  void raiseProgress(MarkerProgress progress, long savedEpoch) throws IOException {
    try (DiskFile file = disk.openForWriting(path)) {
      isNameDurable &= file.getSize() > 0;
      writeMaximum(file, progress, savedEpoch);
      file.sync();
    }
    if (!isNameDurable) {
      disk.syncDirectory(dataDirectory);
      isNameDurable = true;
    }
  }

  private static void writeMaximum(DiskFile file, MarkerProgress progress, long savedEpoch)
      throws IOException {
    ByteBuffer copy = encodeCopy(progress.getMaximum(readProgress(file)));
    file.write(
        ByteBuffer.allocate(FILE_BYTES + SAVED_EPOCH_BYTES)
            .put(copy.duplicate())
            .put(copy)
            .put(encodeSavedEpoch(Math.max(savedEpoch, readSavedEpoch(file))))
            .flip(),
        0);
  }

  /** Returns 0 if the saved epoch is absent or damaged. */
  long readSavedEpoch() throws IOException {
    try (DiskFile file = disk.openForReading(path)) {
      return readSavedEpoch(file);
    } catch (NoSuchFileException absent) {
      return 0;
    }
  }

  private static long readSavedEpoch(DiskFile file) throws IOException {
    if (file.getSize() < FILE_BYTES + SAVED_EPOCH_BYTES) {
      return 0;
    }
    ByteBuffer content = ByteBuffer.allocate(SAVED_EPOCH_BYTES);
    file.read(content, FILE_BYTES);
    long epoch = content.getLong(0);
    return content.slice(0, SAVED_EPOCH_BYTES).equals(encodeSavedEpoch(epoch)) ? epoch : 0;
  }

  private static ByteBuffer encodeSavedEpoch(long epoch) {
    ByteBuffer content = ByteBuffer.allocate(SAVED_EPOCH_BYTES).putLong(epoch);
    return content.putInt(Hashes.computeCrc32c(content.array(), 0, Long.BYTES)).flip();
  }

  /** Returns zeros if no {@link #raiseProgress} has completed. */
  MarkerProgress readProgress() throws IOException {
    try (DiskFile file = disk.openForReading(path)) {
      return readProgress(file);
    } catch (NoSuchFileException absent) {
      return MarkerProgress.NONE;
    }
  }

  private static MarkerProgress readProgress(DiskFile file) throws IOException {
    ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.getSize(), FILE_BYTES));
    file.read(content, 0);
    MarkerProgress maximum = MarkerProgress.NONE;
    for (int offset = 0; offset + COPY_BYTES <= content.capacity(); offset += COPY_BYTES) {
      int start = offset + FileFormat.HEADER_BYTES;
      MarkerProgress progress =
          new MarkerProgress(content.getLong(start), content.getLong(start + Long.BYTES));
      if (content.slice(offset, COPY_BYTES).equals(encodeCopy(progress))) {
        maximum = maximum.getMaximum(progress);
      }
    }
    return maximum;
  }

  private static ByteBuffer encodeCopy(MarkerProgress progress) {
    ByteBuffer copy =
        ByteBuffer.allocate(COPY_BYTES)
            .put(FORMAT.encodeHeader())
            .putLong(progress.journaledEpoch())
            .putLong(progress.placedEpoch());
    return copy.putInt(Hashes.computeCrc32c(copy.array(), 0, copy.position())).flip();
  }
}
