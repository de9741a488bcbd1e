package io.crosscut.kafka.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache keeps nothing on the heap after an eviction, so these tests read its spool. */
class BatchCacheTest {
  private static final PartitionId PARTITION = new PartitionId("payments", 0);

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private long freeBytes = 1L << 40;
  private DiskFile spoolFile;
  private BatchSpool spool;
  private BatchCache cache;

  @BeforeEach
  void createCache() {
    ForwardingDisk disk =
        new ForwardingDisk(new SystemDisk()) {
          @Override
          public long getFreeBytes(Path path) {
            return freeBytes;
          }

          @Override
          public DiskFile openForWriting(Path file) throws IOException {
            spoolFile = super.openForWriting(file);
            return spoolFile;
          }
        };
    spool = new BatchSpool(disk, directory.resolve("scratch"));
    cache = new BatchCache(0, spool);
  }

  @AfterEach
  void closeSpool() {
    cache.discardSpool();
  }

  @Test
  void cachedBatchDoesNotRetainItsResponse() {
    LogBatch batch = createBatch(0, 100);
    ByteBuffer response = ByteBuffer.allocate(150_000).put(batch.bytes().duplicate()).flip();

    cache.addBatches(PARTITION, 0, LogBatch.parseBatches(response));

    assertThat(cache.findBatch(PARTITION, 0).bytes()).isEqualTo(batch.bytes());
    assertThat(cache.findBatch(PARTITION, 0).bytes().array()).hasSize(batch.bytes().remaining());
  }

  @Test
  void movingBacklogIsReturnedUnchangedAndReusesItsSpace() throws IOException {
    int backlogCount = 10;
    List<List<LogBatch>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int offset = 0; offset < 200; offset++) {
      for (int index = 0; index < logs.size(); index++) {
        PartitionId partition = new PartitionId("payments", index);
        List<LogBatch> log = logs.get(index);
        log.add(createBatch(offset, random.nextInt(1 << random.nextInt(8, 20))));
        spoolBatch(partition, offset, log.getLast());
        int shippedOffset = offset - backlogCount;
        if (shippedOffset >= 0) {
          // A closure reads ahead of the cursor.
          for (int readOffset : List.of(random.nextInt(shippedOffset, offset), shippedOffset)) {
            assertThat(cache.findBatch(partition, readOffset).bytes())
                .isEqualTo(log.get(readOffset).bytes());
          }
          cache.discardBatchesBefore(partition, shippedOffset + 1);
        }
      }
    }

    long totalBytes =
        logs.stream().flatMap(List::stream).mapToLong(batch -> batch.bytes().remaining()).sum();
    assertThat(spoolFile.getSize()).isLessThan(totalBytes / 2);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void backlogLeavesTheHeapBeforeTheNextFetchUnlessTheSpoolIsFull() {
    cache = new BatchCache(1 << 30, spool);
    List<LogBatch> batches =
        LongStream.range(0, 500).mapToObj(offset -> createBatch(offset, 1000)).toList();
    LogBatch refused = createBatch(500, 500_000);
    ByteBuffer response = ByteBuffer.allocate(1 << 20).put(refused.bytes().duplicate()).flip();

    cache.addBatches(PARTITION, 0, batches, /* isBacklog= */ true);
    cache.evictOldest();
    freeBytes = 5 << 20;
    cache.addBatches(PARTITION, 500, LogBatch.parseBatches(response), /* isBacklog= */ true);
    cache.evictOldest();

    for (LogBatch batch : batches) {
      LogBatch spooled = cache.findBatch(PARTITION, batch.header().baseOffset());
      assertThat(spooled).isNotSameAs(batch).extracting(LogBatch::bytes).isEqualTo(batch.bytes());
    }
    cache.discardSpool();
    assertThat(cache.findBatch(PARTITION, 0)).isNull();
    assertThat(cache.findBatch(PARTITION, 500).bytes().array())
        .hasSize(refused.bytes().remaining());
  }

  @Test
  void onlyAGapThatAFetchHasShownIsSkipped() {
    LogBatch afterCompaction = createBatch(5, 100);
    spoolBatch(PARTITION, 2, afterCompaction);
    spoolBatch(PARTITION, 9, createBatch(9, 100));

    assertThat(cache.findBatch(PARTITION, 3).bytes()).isEqualTo(afterCompaction.bytes());
    assertThat(LongStream.of(1, 6, 8, 10))
        .allMatch(offset -> cache.findBatch(PARTITION, offset) == null);
  }

  /** The positions are in the length, the checksum, both offsets, and the batch's own header. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 15, 23, 31, 38, 100})
  void damagedBatchIsNotReturned(int position) throws IOException {
    spoolBatch(PARTITION, 1, createBatch(1, 100));
    spoolBatch(PARTITION, 2, createBatch(2, 100));
    ByteBuffer stored = ByteBuffer.allocate(1);
    spoolFile.read(stored, position);
    spoolFile.write(ByteBuffer.wrap(new byte[] {(byte) (stored.get(0) ^ 2)}), position);

    assertThat(cache.findBatch(PARTITION, 1)).isNull();
  }

  @Test
  void failedWriteOnlyEmptiesTheSpool() throws IOException {
    spoolBatch(PARTITION, 0, createBatch(0, 100));
    spoolFile.close();

    spoolBatch(PARTITION, 1, createBatch(1, 100));

    assertThat(cache.findBatch(PARTITION, 0)).isNull();
    assertThat(cache.findBatch(PARTITION, 1)).isNull();
  }

  @Test
  void spoolKeepsTheOldestBatchesWithinATenthOfTheFreeSpace() throws IOException {
    freeBytes = 20 << 20;
    for (int offset = 0; offset < 100; offset++) {
      spoolBatch(PARTITION, offset, createBatch(offset, 50_000));
    }
    assertThat(spoolFile.getSize()).isBetween(freeBytes / 20, freeBytes / 9);
    assertThat(cache.findBatch(PARTITION, 0)).isNotNull();
    assertThat(cache.findBatch(PARTITION, 99)).isNull();

    freeBytes = 1 << 20;
    spoolBatch(PARTITION, 100, createBatch(100, 50_000));

    assertSpoolIsClosed();
  }

  @Test
  void drainedBacklogFreesTheFile() {
    spoolBatch(PARTITION, 0, createBatch(0, 100));

    cache.discardBatchesBefore(PARTITION, 1);

    assertSpoolIsClosed();
  }

  private void assertSpoolIsClosed() {
    assertThatThrownBy(spoolFile::getSize).isInstanceOf(ClosedChannelException.class);
  }

  private void spoolBatch(PartitionId partition, long fetchOffset, LogBatch batch) {
    cache.addBatches(partition, fetchOffset, List.of(batch));
    cache.evictOldest();
  }

  private LogBatch createBatch(long offset, int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return LogBatch.parseBatches(
            MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(value)).buffer())
        .getFirst();
  }
}
