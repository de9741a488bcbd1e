package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches of a backlog, in a file without a name. A closure reads each batch for its token when
 * it is new, and the link can take it minutes later. This is only a cache: a batch that does not
 * fit or cannot be read is fetched again. Not thread-safe.
 */
public final class BatchSpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchSpool.class);

  /** The unit of allocation. The heap has at most one {@link Extent} for each. */
  private static final int BLOCK_BYTES = 256 << 10;

  /** Most batches are a few kilobytes, so one system call writes or reads several. */
  private static final int BUFFER_BYTES = 32 << 10;

  private static final long MAX_FILE_BYTES = 32L << 30;

  /** The file takes at most this part of the free space, because a broker can share the disk. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private static final Duration FAILURE_PAUSE = Duration.ofMinutes(1);

  /** The batch's length, the record's checksum, and the offsets at which it starts and ends. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private static final int CHECKSUM_INDEX = Integer.BYTES;
  private static final int START_OFFSET_INDEX = 2 * Integer.BYTES;
  private static final int END_OFFSET_INDEX = START_OFFSET_INDEX + Long.BYTES;

  /** Consecutive blocks with consecutive batches of one partition. */
  private static final class Extent {
    /** Seeds the checksums, so that those of the blocks' previous content do not match. */
    final long id;

    final int firstBlock;
    final int blockCount;
    int writtenBytes;
    long endOffset;

    /** The position and the start offset of the batch after the one that was read last. */
    int nextReadPosition;

    long nextReadOffset;

    Extent(long id, int firstBlock, int blockCount) {
      this.id = id;
      this.firstBlock = firstBlock;
      this.blockCount = blockCount;
    }

    long toFilePosition(int position) {
      return (long) firstBlock * BLOCK_BYTES + position;
    }
  }

  private final Disk disk;
  private final Path path;
  private final Map<PartitionId, NavigableMap<Long, Extent>> extentsByStartOffset = new HashMap<>();
  private final BitSet usedBlocks = new BitSet();

  /** The bytes that belong at {@link #unwrittenPosition} of the file. */
  private final ByteBuffer unwritten = ByteBuffer.allocate(BUFFER_BYTES);

  private long unwrittenPosition;

  /** The bytes from {@link #readPosition} of {@link #readExtent}. Returned batches share them. */
  private ByteBuffer readBuffer = ByteBuffer.allocate(0);

  private @Nullable Extent readExtent;
  private int readPosition;
  private @Nullable DiskFile file;
  private long fileBytes;
  private long nextExtentId;
  private long pausedUntilNanos = System.nanoTime();

  public BatchSpool(Disk disk, Path path) {
    this.disk = disk;
    this.path = path;
  }

  /**
   * Returns whether it has taken {@code batch}. The log has no record from {@code startOffset} to
   * the start of that batch.
   */
  boolean addBatch(PartitionId partition, long startOffset, LogBatch batch) {
    if (System.nanoTime() - pausedUntilNanos < 0) {
      return false;
    }
    try {
      Map.Entry<Long, Extent> floor = getExtents(partition).floorEntry(startOffset);
      Extent extent = floor == null ? null : floor.getValue();
      if (extent != null && extent.endOffset > startOffset) {
        return false;
      }
      int recordBytes = HEADER_BYTES + batch.bytes().remaining();
      if (extent == null
          || extent.endOffset != startOffset
          || extent.blockCount * BLOCK_BYTES - extent.writtenBytes < recordBytes) {
        extent = allocateExtent(recordBytes);
        if (extent == null) {
          return false;
        }
        getExtents(partition).put(startOffset, extent);
      }
      appendRecord(extent, startOffset, batch);
      return true;
    } catch (IOException e) {
      handleFailure(e);
      return false;
    }
  }

  /** Call it after a series of {@link #addBatch}, before any other method. */
  void finishWrites() {
    try {
      flushBytes();
    } catch (IOException e) {
      handleFailure(e);
    }
  }

  /** Returns the first batch with a record at or after {@code offset}, if it is known. */
  @Nullable LogBatch findBatch(PartitionId partition, long offset) {
    Map.Entry<Long, Extent> floor = getExtents(partition).floorEntry(offset);
    if (floor == null || floor.getValue().endOffset <= offset) {
      return null;
    }
    try {
      return readBatch(floor.getValue(), offset);
    } catch (IOException e) {
      handleFailure(e);
      return null;
    }
  }

  void discardBatchesBefore(PartitionId partition, long offset) {
    if (file == null) {
      return;
    }
    NavigableMap<Long, Extent> extents = getExtents(partition);
    while (!extents.isEmpty() && extents.firstEntry().getValue().endOffset <= offset) {
      Extent extent = extents.pollFirstEntry().getValue();
      usedBlocks.clear(extent.firstBlock, extent.firstBlock + extent.blockCount);
    }
    if (usedBlocks.isEmpty()) {
      discardAllBatches();
    }
  }

  /** Returns the file's space to the disk. */
  void discardAllBatches() {
    extentsByStartOffset.clear();
    usedBlocks.clear();
    unwritten.clear();
    readExtent = null;
    fileBytes = 0;
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        LOGGER.warn("cannot close the spool {}: {}", path, e.toString());
      }
      file = null;
    }
  }

  /** Returns null if the file would exceed its part of the free space. */
  private @Nullable Extent allocateExtent(int recordBytes) throws IOException {
    // Room for four such records, or a large record alone, leaves at most a fifth unused.
    int blockCount =
        Math.ceilDiv(Math.max(recordBytes, 4 * Math.min(recordBytes, BLOCK_BYTES)), BLOCK_BYTES);
    int firstBlock = usedBlocks.nextClearBit(0);
    for (int used = usedBlocks.nextSetBit(firstBlock);
        used >= 0 && used < firstBlock + blockCount;
        used = usedBlocks.nextSetBit(firstBlock)) {
      firstBlock = usedBlocks.nextClearBit(used);
    }
    long maxFileBytes =
        (disk.getFreeBytes(requireNonNull(path.getParent())) + fileBytes) / FREE_SPACE_DIVISOR;
    if (fileBytes > 2 * maxFileBytes) {
      throw new IOException("other files have taken half of the disk's free space");
    }
    long endBytes = (long) (firstBlock + blockCount) * BLOCK_BYTES;
    if (endBytes > Math.max(fileBytes, Math.min(MAX_FILE_BYTES, maxFileBytes))) {
      return null;
    }
    if (file == null) {
      file = disk.openForWriting(path);
      disk.delete(path);
    }
    fileBytes = Math.max(fileBytes, endBytes);
    usedBlocks.set(firstBlock, firstBlock + blockCount);
    return new Extent(nextExtentId++, firstBlock, blockCount);
  }

  private void appendRecord(Extent extent, long startOffset, LogBatch batch) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(0, batch.bytes().remaining())
            .putLong(START_OFFSET_INDEX, startOffset)
            .putLong(END_OFFSET_INDEX, batch.header().nextOffset());
    header.putInt(CHECKSUM_INDEX, computeChecksum(extent, header, batch.bytes()));
    long position = extent.toFilePosition(extent.writtenBytes);
    writeBytes(header, position);
    writeBytes(batch.bytes().duplicate(), position + HEADER_BYTES);
    extent.writtenBytes += HEADER_BYTES + batch.bytes().remaining();
    extent.endOffset = batch.header().nextOffset();
  }

  private void writeBytes(ByteBuffer bytes, long position) throws IOException {
    if (position != unwrittenPosition + unwritten.position()
        || bytes.remaining() > unwritten.remaining()) {
      flushBytes();
      unwrittenPosition = position;
    }
    if (bytes.remaining() > unwritten.remaining()) {
      requireNonNull(file).write(bytes, position);
    } else {
      unwritten.put(bytes);
    }
  }

  private void flushBytes() throws IOException {
    if (unwritten.position() > 0) {
      requireNonNull(file).write(unwritten.flip(), unwrittenPosition);
      unwritten.clear();
    }
  }

  /** The written bytes of an extent never change. */
  private ByteBuffer readBytes(Extent extent, int position, int length) throws IOException {
    if (length > extent.writtenBytes - position) {
      throw new CorruptDataException("a batch exceeds the written part of its extent");
    }
    if (extent != readExtent
        || position < readPosition
        || position + length > readPosition + readBuffer.capacity()) {
      readBuffer =
          ByteBuffer.allocate(
              Math.max(length, Math.min(BUFFER_BYTES, extent.writtenBytes - position)));
      requireNonNull(file).read(readBuffer, extent.toFilePosition(position));
      readBuffer.clear();
      readExtent = extent;
      readPosition = position;
    }
    return readBuffer.slice(position - readPosition, length);
  }

  private LogBatch readBatch(Extent extent, long offset) throws IOException {
    int position = extent.nextReadOffset <= offset ? extent.nextReadPosition : 0;
    ByteBuffer header = readHeader(extent, position);
    while (header.getLong(END_OFFSET_INDEX) <= offset) {
      position += HEADER_BYTES + header.getInt(0);
      header = readHeader(extent, position);
    }
    ByteBuffer bytes = readBytes(extent, position + HEADER_BYTES, header.getInt(0));
    if (header.getInt(CHECKSUM_INDEX) != computeChecksum(extent, header, bytes)
        || header.getLong(START_OFFSET_INDEX) > offset) {
      throw new CorruptDataException("the batch at offset " + offset + " is damaged");
    }
    extent.nextReadPosition = position + HEADER_BYTES + bytes.remaining();
    extent.nextReadOffset = header.getLong(END_OFFSET_INDEX);
    return LogBatch.parseBatches(bytes).getFirst();
  }

  private ByteBuffer readHeader(Extent extent, int position) throws IOException {
    ByteBuffer header = readBytes(extent, position, HEADER_BYTES);
    int length = header.getInt(0);
    if (length <= 0 || length > extent.writtenBytes - position - HEADER_BYTES) {
      throw new CorruptDataException("a batch has the impossible length " + length);
    }
    return header;
  }

  private static int computeChecksum(Extent extent, ByteBuffer header, ByteBuffer batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, extent.id));
    checksum.update(header.slice(START_OFFSET_INDEX, HEADER_BYTES - START_OFFSET_INDEX));
    checksum.update(batch.duplicate());
    return (int) checksum.getValue();
  }

  private void handleFailure(IOException failure) {
    LOGGER.warn(
        "cannot use the spool {}, so the backlog is fetched again: {}", path, failure.toString());
    discardAllBatches();
    pausedUntilNanos = System.nanoTime() + FAILURE_PAUSE.toNanos();
  }

  private NavigableMap<Long, Extent> getExtents(PartitionId partition) {
    return extentsByStartOffset.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
