package io.crosscut.postgres.server;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one range of a stream's WAL on disk, from the search for tokens until it is shipped. It is
 * only a cache: without space, or after an error, the WAL is streamed again. Its files have no
 * name, so a killed process leaves none. See journal/postgres-backlog.md.
 */
final class WalSpool implements Closeable {
  static final int BLOCK_BYTES = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(WalSpool.class);
  private static final int BLOCKS_PER_FILE = 256;
  private static final long FILE_BYTES = (long) BLOCKS_PER_FILE * BLOCK_BYTES;
  private static final int MAX_FILE_COUNT = 256;

  /** Base backups, and the agents of other shards, use the same file system. */
  private static final int FREE_BYTES_PER_SPOOLED_BYTE = 32;

  /** The search for tokens and the shipping each read from two adjacent blocks. */
  private static final int LOADED_BLOCK_COUNT = 4;

  private record SpoolFile(DiskFile file, int[] checksums) {}

  private record Block(long lsn, byte[] bytes) {}

  private final Disk disk;
  private final Path directory;
  private final LongSupplier unshippedLsn;
  private final Runnable errorListener;
  private final List<SpoolFile> files = new ArrayList<>();

  /** The most recently loaded one is first. */
  private final List<Block> loadedBlocks = new ArrayList<>();

  private long startLsn;
  private long endLsn;

  /** The first LSN that may be appended after a lack of space. */
  private long resumeLsn;

  WalSpool(Disk disk, Path directory, LongSupplier unshippedLsn, Runnable errorListener) {
    this.errorListener = errorListener;
    this.disk = disk;
    this.directory = directory;
    this.unshippedLsn = unshippedLsn;
  }

  boolean hasLsn(long lsn) {
    return lsn >= startLsn && lsn < endLsn;
  }

  /** Returns whether {@link #offerBlock} would keep {@code byteCount} bytes from {@code lsn} on. */
  boolean canKeep(long lsn, long byteCount) {
    try {
      return unshippedLsn.getAsLong() != Long.MAX_VALUE
          && continuesRange(lsn)
          && hasSpace(Math.ceilDiv(byteCount, FILE_BYTES));
    } catch (IOException _) {
      return false;
    }
  }

  /** Takes the blocks of a stream in order, and keeps those that are not shipped. */
  void offerBlock(long lsn, byte[] source, int offset) {
    if (lsn + BLOCK_BYTES <= unshippedLsn.getAsLong() || !continuesRange(lsn)) {
      return;
    }
    if (files.isEmpty()) {
      startLsn = lsn;
      endLsn = lsn;
    }
    int blockIndex = getBlockIndex(lsn);
    try {
      if (blockIndex == 0) {
        if (!hasSpace(1)) {
          resumeLsn = lsn + FILE_BYTES;
          return;
        }
        addFile();
      }
      SpoolFile last = files.getLast();
      last.file.write(ByteBuffer.wrap(source, offset, BLOCK_BYTES), (lsn - startLsn) % FILE_BYTES);
      last.checksums[blockIndex] = computeChecksum(source, offset);
      endLsn += BLOCK_BYTES;
    } catch (IOException e) {
      discardAfterError(e);
    }
  }

  /** Requires {@link #hasLsn}. Returns the number of copied bytes, which is 0 after an error. */
  int readWal(long lsn, byte[] destination, int offset, int maxLength) {
    int blockOffset = (int) (lsn % BLOCK_BYTES);
    int length = Math.min(maxLength, BLOCK_BYTES - blockOffset);
    try {
      System.arraycopy(loadBlock(lsn - blockOffset), blockOffset, destination, offset, length);
      return length;
    } catch (IOException e) {
      discardAfterError(e);
      return 0;
    }
  }

  void discardShippedFiles() {
    while (!files.isEmpty()
        && Math.min(startLsn + FILE_BYTES, endLsn) <= unshippedLsn.getAsLong()) {
      discardFirstFile();
    }
  }

  @Override
  public void close() {
    while (!files.isEmpty()) {
      discardFirstFile();
    }
  }

  private boolean continuesRange(long lsn) {
    return lsn >= resumeLsn && (files.isEmpty() || lsn <= endLsn);
  }

  private boolean hasSpace(long newFileCount) throws IOException {
    long fileCount = files.size() + newFileCount;
    PrivateFiles.createDirectories(directory);
    return fileCount <= MAX_FILE_COUNT
        && fileCount * FILE_BYTES <= disk.getFreeBytes(directory) / FREE_BYTES_PER_SPOOLED_BYTE;
  }

  private void addFile() throws IOException {
    Path path = directory.resolve("crosscut-wal." + UUID.randomUUID());
    files.add(new SpoolFile(disk.openForWriting(path), new int[BLOCKS_PER_FILE]));
    disk.delete(path);
  }

  private byte[] loadBlock(long lsn) throws IOException {
    for (Block block : loadedBlocks) {
      if (block.lsn == lsn) {
        return block.bytes;
      }
    }
    byte[] bytes =
        loadedBlocks.size() < LOADED_BLOCK_COUNT
            ? new byte[BLOCK_BYTES]
            : loadedBlocks.removeLast().bytes;
    SpoolFile source = files.get((int) ((lsn - startLsn) / FILE_BYTES));
    source.file.read(ByteBuffer.wrap(bytes), (lsn - startLsn) % FILE_BYTES);
    // The readers would attribute a damaged block to the server.
    if (computeChecksum(bytes, 0) != source.checksums[getBlockIndex(lsn)]) {
      throw new IOException("a block fails its checksum");
    }
    loadedBlocks.addFirst(new Block(lsn, bytes));
    return bytes;
  }

  private int getBlockIndex(long lsn) {
    return (int) ((lsn - startLsn) % FILE_BYTES / BLOCK_BYTES);
  }

  private void discardFirstFile() {
    startLsn = Math.min(startLsn + FILE_BYTES, endLsn);
    try {
      files.removeFirst().file.close();
    } catch (IOException _) {
      // Nothing reads the file again.
    }
  }

  private void discardAfterError(IOException cause) {
    LOGGER.warn(
        "the WAL is streamed again, because its copy in {} failed: {}",
        directory,
        cause.toString());
    errorListener.run();
    close();
  }

  private static int computeChecksum(byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, BLOCK_BYTES);
    return (int) checksum.getValue();
  }
}
