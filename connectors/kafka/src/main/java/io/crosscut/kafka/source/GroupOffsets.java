package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogReader;
import io.crosscut.kafka.broker.LogScan;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.CutState.GroupOffset;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.OpenTransaction;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The groups' offsets in a cut, which are replayed from {@code __consumer_offsets}. Replaying a
 * commit again changes nothing, because each offset remembers where its commit is in that log.
 */
final class GroupOffsets {
  /** Receives a commit, and whether a transaction has made it. */
  @FunctionalInterface
  interface CommitVisitor {
    void visitCommit(PartitionId log, OffsetCommit commit, boolean isTransactional);
  }

  /** Receives a commit whose transaction, if it has one, can have any outcome. */
  @FunctionalInterface
  interface LoggedCommitVisitor {
    void visitCommit(PartitionId log, OffsetCommit commit, LogBatch batch);
  }

  private final LogReader reader;
  private final Map<PartitionId, SortedMap<String, GroupOffset>> offsetsByPartition =
      new HashMap<>();

  /** The offsets of all other partitions are shared with the base. */
  private final Set<PartitionId> copiedPartitions = new HashSet<>();

  GroupOffsets(LogReader reader, CutState base) {
    this.reader = reader;
    for (CutState.Partition partition : base.partitions()) {
      offsetsByPartition.put(partition.id(), partition.offsetsByGroup());
    }
  }

  /** The caller must not modify the result. */
  SortedMap<String, GroupOffset> getOffsets(PartitionId partition) {
    return offsetsByPartition.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  /** Returns whether {@code commit} is newer than what the cut had. */
  boolean applyCommit(OffsetCommit commit) {
    SortedMap<String, GroupOffset> offsets = getOffsets(commit.partition());
    GroupOffset current = offsets.get(commit.group());
    if (current != null && current.logOffset() >= commit.logOffset()) {
      return false;
    }
    if (copiedPartitions.add(commit.partition())) {
      offsets = new TreeMap<>(offsets);
      offsetsByPartition.put(commit.partition(), offsets);
    }
    if (commit.value() == null) {
      offsets.remove(commit.group());
    } else {
      offsets.put(commit.group(), commit.value());
    }
    return true;
  }

  /**
   * Reads each log from its start offset to the end of its prefix. Visits the non-transactional
   * commits, and those of the transactions that the prefix has as committed.
   */
  void scanCommits(
      Map<PartitionId, Long> startOffsets, Map<PartitionId, LogPrefix> ends, CommitVisitor visitor)
      throws IOException {
    List<LogScan> scans = new ArrayList<>();
    List<Runnable> finishers = new ArrayList<>();
    startOffsets.forEach(
        (log, startOffset) -> {
          LogPrefix end = requireNonNull(ends.get(log));
          LogReplay replay = new LogReplay(log, visitor);
          scans.add(
              new LogScan(
                  log,
                  LogPrefix.createAt(startOffset),
                  end.endOffset(),
                  LogScan.GapPolicy.SKIP,
                  replay));
          finishers.add(
              () ->
                  end.openTransactions().stream()
                      .filter(OpenTransaction::isCommitted)
                      .forEach(open -> replay.endTransaction(open.producerId(), true)));
        });
    reader.readAllBatches(scans);
    finishers.forEach(Runnable::run);
  }

  /** Visits every commit of each log between its start and end offset. */
  void scanAllCommits(
      Map<PartitionId, Long> startOffsets,
      Map<PartitionId, Long> endOffsets,
      LoggedCommitVisitor visitor)
      throws IOException {
    List<LogScan> scans = new ArrayList<>();
    startOffsets.forEach(
        (log, startOffset) ->
            scans.add(
                new LogScan(
                    log,
                    LogPrefix.createAt(startOffset),
                    endOffsets.getOrDefault(log, 0L),
                    LogScan.GapPolicy.SKIP,
                    (batch, _) ->
                        batch.visitRecords(
                            record ->
                                OffsetCommit.parseRecord(record)
                                    .ifPresent(
                                        commit -> visitor.visitCommit(log, commit, batch))))));
    reader.readAllBatches(scans);
  }

  /** Holds back a transaction's commits until its outcome. */
  private static final class LogReplay implements LogScan.BatchVisitor {
    private final PartitionId log;
    private final CommitVisitor visitor;
    private final Map<Long, List<OffsetCommit>> pendingByProducer = new HashMap<>();

    LogReplay(PartitionId log, CommitVisitor visitor) {
      this.log = log;
      this.visitor = visitor;
    }

    @Override
    public void visitBatch(LogBatch batch, LogPrefix before) throws IOException {
      long producerId = batch.header().producerId();
      if (batch.header().isControlBatch()) {
        endTransaction(producerId, batch.isCommitMarker());
      }
      Consumer<OffsetCommit> sink =
          batch.hasTransactionalData()
              ? pendingByProducer.computeIfAbsent(producerId, _ -> new ArrayList<>())::add
              : commit -> visitor.visitCommit(log, commit, false);
      batch.visitRecords(record -> OffsetCommit.parseRecord(record).ifPresent(sink));
    }

    void endTransaction(long producerId, boolean isCommitted) {
      List<OffsetCommit> commits = pendingByProducer.remove(producerId);
      if (commits != null && isCommitted) {
        commits.forEach(commit -> visitor.visitCommit(log, commit, true));
      }
    }
  }
}
