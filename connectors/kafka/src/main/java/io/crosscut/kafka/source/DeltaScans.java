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

/** The progress through each partition from one marker towards later ones. */
final class DeltaScans {
  /** Receives each batch, with its stream and the prefix that precedes it. */
  @FunctionalInterface
  interface StreamVisitor {
    void visitBatch(int streamIndex, LogBatch batch, LogPrefix before) throws IOException;
  }

  private final List<LogPrefix> prefixes = new ArrayList<>();

  DeltaScans(CutState start) {
    start.partitions().forEach(partition -> prefixes.add(partition.prefix()));
  }

  /** Reads about {@code maxBytes} towards {@code end}, and returns whether it has reached it. */
  boolean readToCut(KafkaSession session, CutState end, int maxBytes, StreamVisitor visitor)
      throws IOException {
    session.requireSameCluster(end);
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
    if (!readToOffsets(session, end, endOffsets, maxBytes, visitor)) {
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
    List<LogScan> scans = new ArrayList<>();
    for (CutState.Partition partition : known.partitions()) {
      int streamIndex = scans.size();
      scans.add(
          new LogScan(
              partition.id(),
              prefixes.get(streamIndex),
              endOffsets.getOrDefault(partition.id(), 0L),
              LogScan.GapPolicy.FAIL,
              (batch, before) -> visitor.visitBatch(streamIndex, batch, before)));
    }
    boolean isFinished = session.getReader().readBatches(scans, maxBytes);
    for (int index = 0; index < scans.size(); index++) {
      prefixes.set(index, scans.get(index).getPrefix());
    }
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
