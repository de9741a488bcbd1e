package io.crosscut.kafka.source;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogScan;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The progress through each partition from one marker towards later ones. */
final class DeltaScans {
  /** Receives each batch, with its stream and its partition. */
  @FunctionalInterface
  interface StreamVisitor {
    void visitBatch(int streamIndex, PartitionId partition, LogBatch batch) throws IOException;
  }

  private final List<LogPrefix> prefixes = new ArrayList<>();

  /** The scans of the last call that have not finished, so that a call skips idle partitions. */
  private final List<LogScan> unfinishedScans = new ArrayList<>();

  /** Identifies what {@link #unfinishedScans} lead to. */
  private @Nullable Object target;

  private StreamVisitor visitor = (_, _, _) -> {};

  DeltaScans(CutState start) {
    start.partitions().forEach(partition -> prefixes.add(partition.prefix()));
  }

  /** Reads about {@code maxBytes} towards {@code end}, and returns whether it has reached it. */
  boolean readToCut(KafkaSession session, CutState end, int maxBytes, StreamVisitor visitor)
      throws IOException {
    session.requireSameCluster(end);
    if (!end.equals(target)) {
      Map<PartitionId, Long> endOffsets = new HashMap<>();
      for (int index = 0; index < end.partitions().size(); index++) {
        CutState.Partition partition = end.partitions().get(index);
        if (index == prefixes.size()) {
          prefixes.add(LogPrefix.createAt(partition.startOffset()));
        }
        if (prefixes.get(index).endOffset() > partition.prefix().endOffset()) {
          throw new IOException("the cursor has passed the marker's end of " + partition.id());
        }
        endOffsets.put(partition.id(), partition.prefix().endOffset());
      }
      createScans(end, endOffsets);
      target = end;
    }
    if (!advanceScans(session, maxBytes, visitor)) {
      return false;
    }
    for (int index = 0; index < end.partitions().size(); index++) {
      requireSameHistory(prefixes.get(index), end.partitions().get(index));
    }
    return true;
  }

  /** Returns the present ends of the partitions of {@code known}, and caches their next batches. */
  Map<PartitionId, Long> fetchHighWatermarks(KafkaSession session, CutState known)
      throws IOException {
    Map<PartitionId, LogPrefix> prefixesByPartition = new HashMap<>();
    for (int index = 0; index < known.partitions().size(); index++) {
      prefixesByPartition.put(known.partitions().get(index).id(), prefixes.get(index));
    }
    return session.getReader().fetchBounds(prefixesByPartition).highWatermarks();
  }

  /** Reads the partitions of {@code known}, and returns whether all have reached their offsets. */
  boolean readToOffsets(
      KafkaSession session,
      CutState known,
      Map<PartitionId, Long> endOffsets,
      int maxBytes,
      StreamVisitor visitor)
      throws IOException {
    if (!endOffsets.equals(target)) {
      createScans(known, endOffsets);
      target = endOffsets;
    }
    return advanceScans(session, maxBytes, visitor);
  }

  private void createScans(CutState known, Map<PartitionId, Long> endOffsets) {
    unfinishedScans.clear();
    for (int index = 0; index < known.partitions().size(); index++) {
      int streamIndex = index;
      PartitionId partition = known.partitions().get(index).id();
      long endOffset = endOffsets.getOrDefault(partition, 0L);
      if (prefixes.get(index).endOffset() < endOffset) {
        unfinishedScans.add(
            new LogScan(
                partition,
                prefixes.get(index),
                endOffset,
                LogScan.GapPolicy.FAIL,
                (batch, before) -> {
                  visitor.visitBatch(streamIndex, partition, batch);
                  prefixes.set(streamIndex, batch.extendPrefix(before));
                }));
      }
    }
  }

  private boolean advanceScans(KafkaSession session, int maxBytes, StreamVisitor newVisitor)
      throws IOException {
    visitor = newVisitor;
    boolean isFinished = session.getReader().readBatches(unfinishedScans, maxBytes);
    unfinishedScans.removeIf(LogScan::isFinished);
    return isFinished;
  }

  private static void requireSameHistory(LogPrefix read, CutState.Partition partition)
      throws SourceDivergedException {
    LogPrefix expected = partition.prefix();
    if (read.contradictsPrefix(expected)) {
      throw new SourceDivergedException(
          "%s has other records below offset %d than when the marker was placed"
              .formatted(partition.id(), expected.endOffset()));
    }
  }
}
