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
 * torn write or a damaged byte leaves one valid.
 */
final class PlacedEpochFile {
  private static final FileFormat FORMAT = new FileFormat("XPLE", 2);
  private static final int COPY_BYTES = FileFormat.HEADER_BYTES + 2 * Long.BYTES + Integer.BYTES;
  private static final int FILE_BYTES = 2 * COPY_BYTES;

  private final Disk disk;
  private final Path dataDirectory;
  private final Path path;
  private boolean isNameDurable;

  PlacedEpochFile(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    path = dataDirectory.resolve("placed-epoch");
  }

  /** Durably stores the maximum of {@code progress} and the stored value. */
  void raiseProgress(MarkerProgress progress) throws IOException {
    try (DiskFile file = disk.openForWriting(path)) {
      isNameDurable &= file.getSize() > 0;
      writeMaximum(file, progress);
      file.sync();
    }
    if (!isNameDurable) {
      disk.syncDirectory(dataDirectory);
      isNameDurable = true;
    }
  }

  private static void writeMaximum(DiskFile file, MarkerProgress progress) throws IOException {
    ByteBuffer copy = encodeCopy(progress.getMaximum(readProgress(file)));
    file.write(ByteBuffer.allocate(FILE_BYTES).put(copy.duplicate()).put(copy).flip(), 0);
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
