package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.broker.ClusterClient.OffsetKind;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogReader.LogBounds;
import io.crosscut.kafka.broker.LogScan;
import io.crosscut.kafka.broker.LogScan.BatchVisitor;
import io.crosscut.kafka.broker.LogScan.GapPolicy;
import io.crosscut.kafka.broker.TransactionCoordinators;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.OpenTransaction;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * A prefix of every log, which grows so that each transaction is whole or absent.
 *
 * <p>Kafka writes a commit to each partition separately, after the producer's call has returned.
 * Suppose that a transaction wrote to A and B, and that A's prefix has its commit. Its records in B
 * were acknowledged before that commit, so B's prefix is raised to them, and lists the transaction
 * as committed. It is not raised to B's own commit: that can follow newer records, whose
 * dependencies would raise the cut without end.
 *
 * <p>Under transaction version 1, the logs do not show which of a producer's records in B belong to
 * the commit in A. So every prefix is raised to all of that producer's commits.
 */
final class PrefixSet {
  /** A transaction in one partition. */
  record LoggedTransaction(PartitionId partition, OpenTransaction transaction) {}

  private static final Duration VERSION_1_COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private final KafkaSession session;
  private final CutState base;
  private final Map<PartitionId, LogPrefix> prefixes;
  private final Map<Long, Integer> committedEpochsByProducer = new HashMap<>();
  private final Set<Long> incompleteProducerIds = new HashSet<>();

  /** Producers of version 1 that have a commit which some prefix may lack. */
  private final Set<Long> version1ProducerIds = new HashSet<>();

  PrefixSet(KafkaSession session, CutState base) {
    this.session = session;
    this.base = base;
    prefixes = base.indexPrefixes();
  }

  /** Returns the prefixes in the order in which their partitions were first seen. */
  Map<PartitionId, LogPrefix> getPrefixes() {
    Map<PartitionId, LogPrefix> marked = new LinkedHashMap<>();
    prefixes.forEach(
        (partition, prefix) ->
            marked.put(
                partition,
                new LogPrefix(
                    prefix.endOffset(),
                    prefix.leaderEpoch(),
                    prefix.checksum(),
                    prefix.openTransactions().stream()
                        .map(open -> isCommitted(open) ? open.markCommitted() : open)
                        .toList())));
    return marked;
  }

  /** Adds the partitions that were created meanwhile, and reads the end of every log. */
  Map<PartitionId, Long> readHighWatermarks() throws IOException {
    return session.readFromConfirmedLeaders(this::fetchBounds).highWatermarks();
  }

  /** Acts like {@link #readHighWatermarks}, but fetches no record, because most will be skipped. */
  Map<PartitionId, Long> listHighWatermarks() throws IOException {
    var _ = session.refreshLayout();
    addNewPartitions();
    Map<PartitionId, Long> highWatermarks =
        session.getClient().readOffsets(prefixes.keySet(), OffsetKind.HIGH_WATERMARK);
    requirePrefixesBelow(highWatermarks);
    return highWatermarks;
  }

  /**
   * Acts like {@link #readHighWatermarks}, with the layout that the session has. It also fetches
   * the first records after the prefixes.
   */
  LogBounds fetchBounds() throws IOException {
    addNewPartitions();
    LogBounds bounds = session.getReader().fetchBounds(prefixes);
    requirePrefixesBelow(bounds.highWatermarks());
    return bounds;
  }

  /** Reads the end of each offsets log, and fetches its newest records. */
  Map<PartitionId, Long> readOffsetsLogEnds() throws IOException {
    Map<PartitionId, LogPrefix> logs = new HashMap<>(prefixes);
    logs.keySet().removeIf(id -> !id.isOffsetsLog());
    return session.getReader().fetchBounds(logs).highWatermarks();
  }

  private void addNewPartitions() throws IOException {
    session.requireSameCluster(base);
    for (PartitionId partition : session.getClient().getLayout().listPartitions()) {
      prefixes.putIfAbsent(partition, LogPrefix.createAt(0));
    }
  }

  private void requirePrefixesBelow(Map<PartitionId, Long> highWatermarks) throws IOException {
    for (Map.Entry<PartitionId, Long> end : highWatermarks.entrySet()) {
      LogPrefix prefix = getPrefix(end.getKey());
      if (end.getValue() < prefix.endOffset()) {
        session.getReader().verifyPrefixes(Map.of(end.getKey(), prefix));
        throw new IOException(
            "the leader of %s reports the high watermark %d, below the backed-up offset %d"
                .formatted(end.getKey(), end.getValue(), prefix.endOffset()));
      }
    }
  }

  /**
   * Moves the prefixes to the last stable offsets without reading the records between, in which
   * every transaction has ended. The caller must then raise them to high watermarks that it reads
   * afterwards, and decide the open transactions, because commits are among the skipped records.
   */
  void skipToStableOffsets() throws IOException {
    // Nothing else would compare the skipped-from prefixes with the leaders' logs.
    session.getReader().verifyPrefixes(prefixes);
    session
        .getClient()
        .readOffsets(prefixes.keySet(), OffsetKind.LAST_STABLE)
        .forEach(
            (partition, stableOffset) -> {
              if (stableOffset > getPrefix(partition).endOffset()) {
                // The last batch is read for its leader epoch.
                prefixes.put(partition, LogPrefix.createAt(stableOffset - 1));
              }
            });
  }

  /** Raises prefixes to {@code endOffsets}, and then to the rest of each committed transaction. */
  void raisePrefixes(Map<PartitionId, Long> endOffsets) throws IOException {
    readThrough(endOffsets);
    includeIdentifiedRecords();
    long startNanos = System.nanoTime();
    while (!version1ProducerIds.isEmpty()) {
      if (System.nanoTime() - startNanos > VERSION_1_COMMIT_TIMEOUT.toNanos()) {
        throw new IOException(
            ("the transactions of producer ids %s could not be made whole within %d ms, because"
                 + " they use transaction version 1 and are always committing; use Kafka 4 clients"
                 + " and transaction.version 2, or commit less often")
                .formatted(
                    version1ProducerIds.stream().sorted().limit(5).toList(),
                    VERSION_1_COMMIT_TIMEOUT.toMillis()));
      }
      includeVersion1Commits();
      includeIdentifiedRecords();
    }
  }

  /**
   * Raises the prefixes to the commits of {@link #version1ProducerIds}, and removes each producer
   * whose transactions are proven whole. The proof: its coordinator is writing no commit, and the
   * logs, which are read afterwards, have none beyond the prefixes.
   */
  private void includeVersion1Commits() throws IOException {
    Set<Long> producerIds = Set.copyOf(version1ProducerIds);
    TransactionCoordinators.States states =
        new TransactionCoordinators(session.getClient()).readStates(producerIds);
    Map<PartitionId, Long> requiredOffsets = new HashMap<>();
    List<LogScan> scans =
        scanAhead(
            readHighWatermarks(),
            partition ->
                (batch, before) -> {
                  long producerId = batch.header().producerId();
                  if (producerIds.contains(producerId)
                      && batch.isCommitMarker()
                      && before.findTransaction(producerId).isPresent()) {
                    requiredOffsets.put(partition, batch.header().nextOffset());
                  }
                });
    // No coordinator lists a producer during a failover, or once its transactional id has expired.
    version1ProducerIds.removeIf(
        producerId ->
            states.hasFinishedCommits(producerId)
                || scans.stream()
                    .allMatch(scan -> scan.getPrefix().findTransaction(producerId).isEmpty()));
    // This adds the producer of each commit that it passes.
    readThrough(requiredOffsets);
  }

  private void includeIdentifiedRecords() throws IOException {
    while (!incompleteProducerIds.isEmpty()) {
      // The producer's earlier transactions have lower epochs, and this one's commit a higher one.
      Map<Long, Integer> maxEpochs = new HashMap<>(committedEpochsByProducer);
      maxEpochs.keySet().retainAll(incompleteProducerIds);
      incompleteProducerIds.clear();
      Map<PartitionId, Long> requiredOffsets = new HashMap<>();
      var _ =
          scanAhead(
              readHighWatermarks(),
              partition ->
                  (batch, _) -> {
                    RecordBatch header = batch.header();
                    Integer maxEpoch = maxEpochs.get(header.producerId());
                    if (maxEpoch != null && header.producerEpoch() <= maxEpoch) {
                      requiredOffsets.put(partition, header.nextOffset());
                    }
                  });
      readThrough(requiredOffsets);
    }
  }

  /**
   * Includes those of {@code transactions} that have committed, and returns the undecided ones.
   * Fails if the coordinator of one of them is down, because it can have acknowledged a commit.
   */
  Set<LoggedTransaction> includeCommitted(Set<LoggedTransaction> transactions) throws IOException {
    Set<LoggedTransaction> undecided = new HashSet<>();
    if (transactions.isEmpty()) {
      return undecided;
    }
    // The coordinators come first: they report a commit until all its control records are readable.
    TransactionCoordinators coordinators = new TransactionCoordinators(session.getClient());
    Set<Long> producerIds =
        transactions.stream()
            .map(logged -> logged.transaction.producerId())
            .collect(Collectors.toSet());
    TransactionCoordinators.States states = coordinators.readStates(producerIds);
    Map<LoggedTransaction, LogBatch> controlBatches = findControlBatches(transactions);
    Set<LoggedTransaction> hanging = session.getHangingTransactions();
    if (!hanging.containsAll(selectUnlisted(transactions, states, controlBatches))) {
      states = coordinators.readCompleteStates(producerIds);
      controlBatches = findControlBatches(transactions);
      hanging.addAll(selectUnlisted(transactions, states, controlBatches));
    }
    Map<PartitionId, Long> requiredOffsets = new HashMap<>();
    for (LoggedTransaction logged : transactions) {
      OpenTransaction open = logged.transaction;
      LogBatch control = controlBatches.get(logged);
      if (control == null) {
        int commitEpoch = states.commitEpochs().getOrDefault(open.producerId(), -1);
        if (commitEpoch == open.producerEpoch() + 1) {
          recordCommit(open);
        } else if (commitEpoch == open.producerEpoch()) {
          version1ProducerIds.add(open.producerId());
        } else {
          undecided.add(logged);
        }
      } else if (isIdentifiedCommit(control, open)) {
        recordCommit(open);
      } else if (control.isCommitMarker()) {
        requiredOffsets.merge(logged.partition, control.header().nextOffset(), Math::max);
      }
    }
    raisePrefixes(requiredOffsets);
    return undecided;
  }

  private static List<LoggedTransaction> selectUnlisted(
      Set<LoggedTransaction> transactions,
      TransactionCoordinators.States states,
      Map<LoggedTransaction, LogBatch> controlBatches) {
    return transactions.stream()
        .filter(
            logged ->
                !controlBatches.containsKey(logged)
                    && !states.listedProducerIds().contains(logged.transaction.producerId()))
        .toList();
  }

  /**
   * Returns whether {@code batch} commits {@code open} under transaction version 2, which raises
   * the epoch with every transaction. Under version 1, nothing in a log links the transaction's
   * parts.
   */
  private static boolean isIdentifiedCommit(LogBatch batch, OpenTransaction open) {
    return batch.isCommitMarker() && batch.header().producerEpoch() > open.producerEpoch();
  }

  private Map<LoggedTransaction, LogBatch> findControlBatches(Set<LoggedTransaction> transactions)
      throws IOException {
    Map<PartitionId, Long> highWatermarks = readHighWatermarks();
    highWatermarks
        .keySet()
        .retainAll(transactions.stream().map(LoggedTransaction::partition).toList());
    Map<LoggedTransaction, LogBatch> controlBatches = new HashMap<>();
    var _ =
        scanAhead(
            highWatermarks,
            partition ->
                (batch, before) -> {
                  if (batch.header().isControlBatch()) {
                    before
                        .findTransaction(batch.header().producerId())
                        .map(open -> new LoggedTransaction(partition, open))
                        .filter(transactions::contains)
                        .ifPresent(logged -> controlBatches.put(logged, batch));
                  }
                });
    return controlBatches;
  }

  private void readThrough(Map<PartitionId, Long> endOffsets) throws IOException {
    BatchVisitor commitVisitor =
        (batch, before) -> {
          OpenTransaction open =
              batch.isCommitMarker()
                  ? before.findTransaction(batch.header().producerId()).orElse(null)
                  : null;
          if (open != null && isIdentifiedCommit(batch, open)) {
            recordCommit(open);
          } else if (open != null) {
            version1ProducerIds.add(open.producerId());
          }
        };
    for (LogScan scan : scanAhead(endOffsets, _ -> commitVisitor)) {
      prefixes.put(scan.getPartition(), scan.getPrefix());
    }
  }

  /** Skips removed records, because the cursor that ships them reports their loss. */
  private List<LogScan> scanAhead(
      Map<PartitionId, Long> endOffsets, Function<PartitionId, BatchVisitor> visitorFactory)
      throws IOException {
    List<LogScan> scans = new ArrayList<>();
    endOffsets.forEach(
        (partition, endOffset) ->
            scans.add(
                new LogScan(
                    partition,
                    getPrefix(partition),
                    endOffset,
                    GapPolicy.SKIP,
                    visitorFactory.apply(partition))));
    session.getReader().readAllBatches(scans);
    return scans;
  }

  private void recordCommit(OpenTransaction open) {
    if (!open.isCommitted()
        && open.producerEpoch() > committedEpochsByProducer.getOrDefault(open.producerId(), -1)) {
      committedEpochsByProducer.put(open.producerId(), open.producerEpoch());
      incompleteProducerIds.add(open.producerId());
    }
  }

  private boolean isCommitted(OpenTransaction open) {
    return committedEpochsByProducer.getOrDefault(open.producerId(), -1) == open.producerEpoch();
  }

  private LogPrefix getPrefix(PartitionId partition) {
    return requireNonNull(prefixes.get(partition));
  }
}
