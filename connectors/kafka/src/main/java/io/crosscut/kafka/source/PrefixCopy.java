package io.crosscut.kafka.source;

import static io.crosscut.connector.source.StagedUploads.CHUNK_BYTES;

import io.crosscut.connector.audit.ChangeCollector;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogScan;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.platform.Futures;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts what the cleaner has removed from one partition, on its own thread and connections. If
 * that is most of what the backup stores, it then reads the cleaned prefix as parts.
 */
final class PrefixCopy {
  /** A blob of the prefix that ends at {@code endOffset}. */
  record Part(BlobReference blob, ByteBuffer content, long endOffset) {}

  /**
   * The end of the work.
   *
   * @param recordCount that of the whole partition
   * @param partCount 0 if a copy would free too little
   */
  record Result(long recordCount, int partCount) {}

  /** A copy must free this many records for each that it ships. */
  static final int REMOVED_RECORD_FACTOR = 4;

  private static final long MIN_REMOVED_BYTES = 8 << 20;

  /** A part ends with the batch that crosses this size. */
  private static final int TARGET_PART_BYTES = (4 << 20) - CHUNK_BYTES / 2;

  private final Supplier<KafkaConfig> config;
  private final CutState state;
  private final CutState.Partition partition;
  private final long previousEndOffset;
  private final long id = UUID.randomUUID().getLeastSignificantBits();
  private final BlockingQueue<Part> parts = new ArrayBlockingQueue<>(1);
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final Thread thread;
  private final AtomicLong readNanos = new AtomicLong();

  // Only the thread uses the following fields.
  private final ByteWriter content = new ByteWriter();
  private long resumedAtNanos;
  private int partCount;
  private long recordCount;
  private long byteCount;
  private long removedCount;
  private long cleanedEndOffset;
  private long cleanedRecordCount;

  /** Reads no record beyond {@code state}, which is a closed marker's. */
  PrefixCopy(Supplier<KafkaConfig> config, CutState state, int streamIndex) {
    this.config = config;
    this.state = state;
    partition = state.partitions().get(streamIndex);
    previousEndOffset = state.compactedPrefixes().getPrefix(streamIndex).endOffset();
    thread = Thread.ofPlatform().daemon().name("kafka-prefix-copy").unstarted(this::runCopy);
  }

  void startCopy() {
    thread.start();
  }

  void cancelCopy() {
    thread.interrupt();
  }

  long getId() {
    return id;
  }

  /** No part is valid unless this completes normally. */
  CompletableFuture<Result> getResult() {
    return result;
  }

  /** Returns how long it has read, without the waits for the upload of its parts. */
  long getReadNanos() {
    return readNanos.get();
  }

  @Nullable Part pollPart() {
    return parts.poll();
  }

  private void runCopy() {
    resumedAtNanos = System.nanoTime();
    try {
      countRecords();
      double removedBytes = (double) removedCount * byteCount / Math.max(1, recordCount);
      if (removedCount >= REMOVED_RECORD_FACTOR * cleanedRecordCount
          && removedBytes >= MIN_REMOVED_BYTES) {
        copyRecords();
      }
      recordReadTime();
      result.complete(new Result(recordCount, partCount));
    } catch (IOException | RuntimeException e) {
      recordReadTime();
      result.completeExceptionally(e);
    }
  }

  private void recordReadTime() {
    readNanos.addAndGet(System.nanoTime() - resumedAtNanos);
  }

  private void countRecords() throws IOException {
    try (KafkaSession session = new KafkaSession(config, /* cacheBytes= */ 0, /* spool= */ null)) {
      session
          .getReader()
          .readAllBatches(
              List.of(
                  new LogScan(
                      partition.id(),
                      LogPrefix.createAt(partition.startOffset()),
                      partition.prefix().endOffset(),
                      LogScan.GapPolicy.SKIP,
                      this::countBatch)));
    }
  }

  /** The backup has a record for every offset from {@link #previousEndOffset}. */
  private void countBatch(LogBatch batch, LogPrefix before) {
    recordCount += batch.countRecords();
    byteCount += batch.bytes().remaining();
    long unusedCount =
        batch.header().nextOffset()
            - Math.max(before.endOffset(), previousEndOffset)
            - batch.countRecords();
    if (unusedCount > 0) {
      removedCount += unusedCount;
      cleanedEndOffset = batch.header().nextOffset();
      cleanedRecordCount = recordCount;
    }
  }

  /** A snapshot proves that it has no record without the tombstone or abort that cancels it. */
  private void copyRecords() throws IOException {
    CutState.Partition cleaned =
        new CutState.Partition(
            partition.id(),
            LogPrefix.createAt(cleanedEndOffset),
            partition.startOffset(),
            partition.startOffset(),
            new TreeMap<>(),
            partition.leaders());
    CutState cleanedState =
        new CutState(state.clusterId(), state.topics(), List.of(cleaned), List.of());
    MutationVisitor visitor =
        new ChangeCollector() {
          @Override
          public void append(long offset, ByteBuffer key, ByteBuffer batch) throws IOException {
            if (content.getSize() >= TARGET_PART_BYTES) {
              finishPart();
            }
            content.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, batch.remaining()));
            content.writeBytes(batch);
          }
        };
    try (KafkaSnapshot snapshot = new KafkaSnapshot(config, cleanedState, 1)) {
      while (!snapshot.readRecords(
          CHUNK_BYTES,
          (_, bytes, offset, length) ->
              MutationReader.visitMutations(bytes, offset, length, visitor))) {}
    }
    finishPart();
  }

  private void finishPart() throws IOException {
    content.writeBytes(ByteBuffer.allocate(Integer.BYTES));
    content.writeBytes(ByteBuffer.allocate(Math.floorMod(-content.getSize(), CHUNK_BYTES)));
    byte[] bytes = Arrays.copyOf(content.getArray(), content.getSize());
    content.clear();
    BlobReference blob =
        new BlobReference(
            new UUID(id, partCount++), bytes.length, Hashes.createSha256().digest(bytes));
    recordReadTime();
    try {
      parts.put(new Part(blob, ByteBuffer.wrap(bytes), cleanedEndOffset));
      resumedAtNanos = System.nanoTime();
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
  }
}
