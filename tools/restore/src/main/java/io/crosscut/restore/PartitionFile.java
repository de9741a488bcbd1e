package io.crosscut.restore;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file that groups entries by one byte of their key, in constant memory. Each partition
 * is a linked list of blocks. One thread adds all entries, and then any threads read them.
 */
final class PartitionFile implements MutationHasher.EntrySink, Closeable {
  static final int PARTITION_COUNT = 256;

  private static final int ENTRIES_PER_BLOCK = 682;

  /** A block is the offset of its successor and the entries, padded to whole pages. */
  private static final int BLOCK_BYTES = 16 << 10;

  private final FileChannel file;
  private final int byteIndex;
  private final @Nullable Partition[] partitions = new Partition[PARTITION_COUNT];
  private long fileBytes;

  /** Partitions by byte {@code byteIndex} of the key, counted from the most significant. */
  PartitionFile(Path path, int byteIndex) throws IOException {
    file = openUnlinkedFile(path);
    this.byteIndex = byteIndex;
  }

  /**
   * On Linux, {@code DELETE_ON_CLOSE} unlinks the file at once, so all instances can use one path.
   */
  private static synchronized FileChannel openUnlinkedFile(Path path) throws IOException {
    return FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public void addEntry(long keyHigh, long keyLow, long entryHash) throws IOException {
    int index = (int) ((keyHigh << (byteIndex * Byte.SIZE)) >>> (Long.SIZE - Byte.SIZE));
    Partition partition = partitions[index];
    if (partition == null) {
      partition = new Partition(allocateBlock());
      partitions[index] = partition;
    }
    partition.lastBlock.putLong(keyHigh).putLong(keyLow).putLong(entryHash);
    if (++partition.entryCount % ENTRIES_PER_BLOCK == 0) {
      writeBlock(partition);
    }
  }

  long getEntryCount(int index) {
    Partition partition = partitions[index];
    return partition == null ? 0 : partition.entryCount;
  }

  /** Passes the entries of partition {@code index} to {@code sink}, oldest first. */
  void readPartition(int index, MutationHasher.EntrySink sink) throws IOException {
    Partition partition = partitions[index];
    if (partition == null) {
      return;
    }
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (long offset = partition.firstOffset;
        offset != partition.lastOffset;
        offset = block.getLong(0)) {
      for (block.clear(); block.hasRemaining(); ) {
        if (file.read(block, offset + block.position()) < 0) {
          throw new EOFException("the digest's temporary file lacks the block at offset " + offset);
        }
      }
      readEntries(block, ENTRIES_PER_BLOCK, sink);
    }
    readEntries(partition.lastBlock, (int) (partition.entryCount % ENTRIES_PER_BLOCK), sink);
  }

  private static void readEntries(ByteBuffer block, int entryCount, MutationHasher.EntrySink sink)
      throws IOException {
    ByteBuffer input = block.duplicate().position(Long.BYTES);
    for (int index = 0; index < entryCount; index++) {
      sink.addEntry(input.getLong(), input.getLong(), input.getLong());
    }
  }

  private void writeBlock(Partition partition) throws IOException {
    long nextOffset = allocateBlock();
    ByteBuffer block = partition.lastBlock.putLong(0, nextOffset).clear();
    while (block.hasRemaining()) {
      file.write(block, partition.lastOffset + block.position());
    }
    block.position(Long.BYTES);
    partition.lastOffset = nextOffset;
  }

  private long allocateBlock() {
    fileBytes += BLOCK_BYTES;
    return fileBytes - BLOCK_BYTES;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static final class Partition {
    final long firstOffset;
    final ByteBuffer lastBlock = ByteBuffer.allocate(BLOCK_BYTES).position(Long.BYTES);
    long lastOffset;
    long entryCount;

    Partition(long firstOffset) {
      this.firstOffset = firstOffset;
      lastOffset = firstOffset;
    }
  }
}
