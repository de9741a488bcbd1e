package io.crosscut.kafka.restore;

import io.crosscut.kafka.broker.ClientSettings;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Writes the committed records of one partition as non-transactional ones, each at its original
 * offset or, without {@code preservesOffsets}, at the next free one.
 */
final class PartitionLoader {
  /** Each group's offset in a restored partition, and the size of that partition's log. */
  record LoadedPartition(Map<String, Long> offsetsByGroup, long byteCount) {}

  /** The uncompressed size at which a batch is sent. */
  private static final int BATCH_BYTES = 512 << 10;

  private static final int FILLER_RECORD_COUNT = 1_000_000;

  /** Bounds the disk space that filler takes before it is deleted. */
  private static final int FILLER_BATCHES_PER_DELETION = 100;

  /**
   * A longer run of unused offsets before the first record is deleted too, because filler is much
   * faster than {@link PartitionAppender#skipOffsets}.
   */
  private static final long MAX_LEADING_GAP = 100_000;

  private final CutState.Partition partition;
  private final boolean preservesOffsets;
  private final PartitionAppender appender;
  private final Admin admin;
  private final Map<String, Long> offsetsByGroup = new HashMap<>();
  private final Deque<Map.Entry<String, CutState.GroupOffset>> unmappedGroups = new ArrayDeque<>();
  private @Nullable BatchBuilder batch;
  private int batchBytes;
  private boolean isStarted;
  private long logStartOffset;
  private long deletedBytes;

  PartitionLoader(
      CutState.Partition partition,
      boolean preservesOffsets,
      PartitionAppender appender,
      Admin admin) {
    this.partition = partition;
    this.preservesOffsets = preservesOffsets;
    this.appender = appender;
    this.admin = admin;
    partition.offsetsByGroup().entrySet().stream()
        // A negative commit resets a group: its consumers treat it as no offset.
        .filter(group -> group.getValue().offset() >= 0)
        .sorted(Comparator.comparingLong(group -> group.getValue().offset()))
        .forEach(unmappedGroups::add);
  }

  LoadedPartition loadPartition(StagedCut cut, int streamIndex) throws IOException {
    cut.scanCommittedBatches(
        streamIndex,
        stored ->
            stored.visitEncodedRecords(
                (offset, timestampMs, content) ->
                    addRecord(offset, timestampMs, content, stored.header().compressionType())));
    if (preservesOffsets) {
      // New records must not get an offset that a row or a group already names.
      moveToOffset(partition.prefix().endOffset());
    }
    sendBatch();
    mapGroupsThrough(Long.MAX_VALUE);
    appender.verifyEndOffset();
    return new LoadedPartition(offsetsByGroup, appender.getAppendedBytes() - deletedBytes);
  }

  private void addRecord(
      long offset, long timestampMs, ByteBuffer content, CompressionType compression)
      throws IOException {
    if (offset < partition.startOffset()) {
      return;
    }
    int recordBytes = DefaultRecord.MAX_RECORD_OVERHEAD + content.remaining();
    if (preservesOffsets) {
      moveToOffset(offset);
    }
    mapGroupsThrough(offset);
    if (batch != null
        && (batchBytes + recordBytes > BATCH_BYTES || batch.getCompression() != compression)) {
      sendBatch();
    }
    if (batch == null) {
      batch = new BatchBuilder(compression);
    }
    batch.addRecord(timestampMs, content);
    batchBytes += recordBytes;
  }

  /** Gives the groups at or before {@code sourceOffset} the record that is written next. */
  private void mapGroupsThrough(long sourceOffset) {
    while (!unmappedGroups.isEmpty()
        && unmappedGroups.getFirst().getValue().offset() <= sourceOffset) {
      Map.Entry<String, CutState.GroupOffset> group = unmappedGroups.removeFirst();
      offsetsByGroup.put(
          group.getKey(),
          preservesOffsets
              ? Math.clamp(group.getValue().offset(), logStartOffset, getNextOffset())
              : getNextOffset());
    }
  }

  private void moveToOffset(long offset) throws IOException {
    if (!isStarted) {
      isStarted = true;
      logStartOffset =
          offset - partition.startOffset() > MAX_LEADING_GAP ? offset : partition.startOffset();
      advanceLogStart();
      deletedBytes = appender.getAppendedBytes();
    }
    if (offset > getNextOffset()) {
      sendBatch();
      appender.skipOffsets(offset);
    }
  }

  /** A log cannot be created at an offset, so empty records are written and deleted. */
  private void advanceLogStart() throws IOException {
    MemoryRecords fullBatch = null;
    for (long batchCount = 1; appender.getEndOffset() < logStartOffset; batchCount++) {
      int count = (int) Math.min(FILLER_RECORD_COUNT, logStartOffset - appender.getEndOffset());
      if (fullBatch == null || count < FILLER_RECORD_COUNT) {
        fullBatch = createFiller(count);
      }
      appender.appendBatch(fullBatch, count);
      if (appender.getEndOffset() == logStartOffset
          || batchCount % FILLER_BATCHES_PER_DELETION == 0) {
        PartitionId id = partition.id();
        var _ =
            ClientSettings.awaitResult(
                "delete the filler of " + id,
                admin
                    .deleteRecords(
                        Map.of(
                            new TopicPartition(id.topic(), id.index()),
                            RecordsToDelete.beforeOffset(appender.getEndOffset())))
                    .all());
      }
    }
  }

  private void sendBatch() throws IOException {
    if (batch != null) {
      appender.appendBatch(batch.buildBatch(), batch.getRecordCount());
      batch = null;
      batchBytes = 0;
    }
  }

  private long getNextOffset() {
    return appender.getEndOffset() + (batch == null ? 0 : batch.getRecordCount());
  }

  /** The time 0 makes the broker start a new segment for the first real record. */
  private static MemoryRecords createFiller(int recordCount) throws IOException {
    BatchBuilder filler = new BatchBuilder(CompressionType.ZSTD);
    for (int index = 0; index < recordCount; index++) {
      filler.addEmptyRecord(0);
    }
    return filler.buildBatch();
  }
}
