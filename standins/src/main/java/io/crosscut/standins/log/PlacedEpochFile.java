package io.crosscut.standins.log;

import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.config.NodeConfig.AgentConfig;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.platform.DiskFile;
import io.crosscut.core.storage.FileFormat;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of the last marker that an agent placed in this boot, journaled or not. A service reads
 * it when its control block was deleted. It needs no fsync: a reboot ends every marker that is not
 * journaled, and the file is named after the boot.
 */
public final class PlacedEpochFile implements Closeable {
  private static final FileFormat FORMAT = new FileFormat("XPLE", 1);
  private static final int FILE_BYTES = FileFormat.HEADER_BYTES + Long.BYTES + Integer.BYTES;

  private final Disk disk;
  private final Path directory;
  private final Path path;
  private @Nullable DiskFile writableFile;

  /** Touches no file. */
  public PlacedEpochFile(Disk disk, AgentConfig agent, Clock clock) {
    this.disk = disk;
    directory = agent.dataDirectory().resolve("placed-epoch");
    path = directory.resolve(clock.getBootId().toString());
  }

  /** The first call also deletes the files of earlier boots. */
  public void writeEpoch(long epoch) throws IOException {
    if (writableFile == null) {
      disk.createDirectories(directory);
      for (String name : disk.listNames(directory)) {
        if (!directory.resolve(name).equals(path)) {
          disk.delete(directory.resolve(name));
        }
      }
      writableFile = disk.openForWriting(path);
    }
    writableFile.write(encodeEpoch(epoch), 0);
  }

  /** Returns 0 if no {@link #writeEpoch} has completed in this boot. */
  long readEpoch() throws IOException {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    try (DiskFile file = disk.openForReading(path)) {
      file.read(content, 0);
    } catch (NoSuchFileException | EOFException _) {
      return 0;
    }
    long epoch = content.getLong(FileFormat.HEADER_BYTES);
    // A power loss can leave zeros in place of the unsynced content.
    if (!content.flip().equals(encodeEpoch(epoch))
        && !content.equals(ByteBuffer.allocate(FILE_BYTES))) {
      throw new CorruptDataException(
          path
              + " fails its checksum; start the stand-in again, and if the error repeats, stop the"
              + " agent and delete the file");
    }
    return epoch;
  }

  private static ByteBuffer encodeEpoch(long epoch) {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES).put(FORMAT.encodeHeader()).putLong(epoch);
    return content.putInt(Hashes.computeCrc32c(content.array(), 0, content.position())).flip();
  }

  /** A later {@link #writeEpoch} opens the file again. */
  @Override
  public void close() throws IOException {
    if (writableFile != null) {
      writableFile.close();
      writableFile = null;
    }
  }
}
