package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicDefaults;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Proves that a snapshot of one partition has no record without the tombstone or abort that cancels
 * it. Compaction removes those {@code delete.retention.ms} after the cancelled record. So a slower
 * read is wrong only if it has met an unused offset, and an earlier record that it has is now gone.
 */
final class TombstoneCheck {
  private final PartitionId partition;
  private final boolean isCompacted;
  private final long retentionMs;
  private final long startNanos = System.nanoTime();
  private long nextOffset;
  private long recordCount;
  private long gapEndOffset;
  private long recordCountBeforeGap;

  TombstoneCheck(CutState state, CutState.Partition partition) {
    this.partition = partition.id();
    Map<String, String> settings = new HashMap<>(TopicDefaults.VALUES);
    settings.putAll(requireNonNull(state.topics().get(partition.id().topic())).settings());
    isCompacted =
        requireNonNull(settings.get(TopicConfig.CLEANUP_POLICY_CONFIG))
            .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    retentionMs =
        Long.parseLong(requireNonNull(settings.get(TopicConfig.DELETE_RETENTION_MS_CONFIG)));
    nextOffset = partition.startOffset();
  }

  /** Takes the snapshot's batches in offset order. */
  void addBatch(LogBatch batch) {
    if (batch.isCompactedSince(nextOffset)) {
      recordGap(batch.header().baseOffset());
    }
    recordCount += batch.countRecords();
    nextOffset = batch.header().nextOffset();
  }

  /**
   * Call it after the last batch. Returns the offset below which the log must be read again, and 0
   * if the snapshot is already proven.
   */
  long finishRead(long endOffset) {
    if (nextOffset < endOffset) {
      recordGap(endOffset);
    }
    boolean isSlow = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() >= retentionMs;
    return isCompacted && isSlow && recordCountBeforeGap > 0 ? gapEndOffset : 0;
  }

  /** Takes the number of records that the second read has found. */
  void requireRecordCount(long currentCount) throws IOException {
    if (currentCount != recordCountBeforeGap) {
      throw new IOException(
          ("%s was compacted during its seeding, which has taken longer than its"
               + " delete.retention.ms of %d and starts again; raise that setting if this repeats")
              .formatted(partition, retentionMs));
    }
  }

  private void recordGap(long endOffset) {
    gapEndOffset = endOffset;
    recordCountBeforeGap = recordCount;
  }
}
