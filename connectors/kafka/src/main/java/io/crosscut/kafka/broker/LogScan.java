package io.crosscut.kafka.broker;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;

/** The progress of reading one partition, which {@link LogReader} advances. */
public final class LogScan {
  /** What a scan does about records that retention or compaction has removed. */
  public enum GapPolicy {
    SKIP,
    /** Throws {@link SourceTrimmedException}. */
    FAIL
  }

  /** Receives each batch, with the prefix that precedes it. */
  @FunctionalInterface
  public interface BatchVisitor {
    void visitBatch(LogBatch batch, LogPrefix before) throws IOException;
  }

  private final PartitionId partition;
  private final long endOffset;
  private final GapPolicy gapPolicy;
  private final BatchVisitor visitor;
  private LogPrefix prefix;

  /** Reads the batches after {@code start}, through the one that has {@code endOffset - 1}. */
  public LogScan(
      PartitionId partition,
      LogPrefix start,
      long endOffset,
      GapPolicy gapPolicy,
      BatchVisitor visitor) {
    this.partition = partition;
    this.endOffset = endOffset;
    this.gapPolicy = gapPolicy;
    this.visitor = visitor;
    prefix = start;
  }

  public PartitionId getPartition() {
    return partition;
  }

  /** Returns what has been read. */
  public LogPrefix getPrefix() {
    return prefix;
  }

  boolean hasEnd() {
    return endOffset != Long.MAX_VALUE;
  }

  long countUnreadOffsets() {
    return Math.max(0, endOffset - prefix.endOffset());
  }

  public boolean isFinished() {
    return prefix.endOffset() >= endOffset;
  }

  void acceptBatch(LogBatch batch) throws IOException {
    if (gapPolicy == GapPolicy.FAIL && batch.isCompactedSince(prefix.endOffset())) {
      throw new SourceTrimmedException(
          "compaction has changed %s after offset %d before it was backed up; raise the topic's min.compaction.lag.ms"
              .formatted(partition, prefix.endOffset()));
    }
    if (batch.header().baseOffset() >= endOffset) {
      skipTo(endOffset);
    } else {
      visitor.visitBatch(batch, prefix);
      prefix = batch.extendPrefix(prefix);
    }
  }

  void acceptLogStart(long logStartOffset) throws SourceTrimmedException {
    if (gapPolicy == GapPolicy.FAIL) {
      throw new SourceTrimmedException(
          "%s starts at offset %d, so its records from offset %d were deleted before they were backed up"
              .formatted(partition, logStartOffset, prefix.endOffset()));
    }
    skipTo(Math.min(logStartOffset, endOffset));
  }

  private void skipTo(long offset) {
    prefix = new LogPrefix(offset, LogPrefix.NO_EPOCH, 0, prefix.openTransactions());
  }
}
