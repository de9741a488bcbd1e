package io.crosscut.standin.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWrite.Effect;
import io.crosscut.connector.audit.StrandedWrite.Operation;
import io.crosscut.connector.audit.StrandedWrite.Outcome;
import io.crosscut.connector.audit.StrandedWrite.Transaction;
import io.crosscut.connector.audit.StrandedWriteReader.TransactionCount;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.ServiceType;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * Derives each transaction's outcome in production and in the promotion from its stranded records.
 * The final cut is causally closed, so it has the decision exactly if only later steps are
 * stranded. The promoted cut has it too, unless a rewind has dropped it. The index is on disk,
 * because the number of transactions is not limited.
 */
final class TransactionIndex implements Closeable {
  /**
   * What the lines of one transaction show.
   *
   * @param shardCount the participants that a stranded decision names; otherwise 0
   * @param startsAfterCut the prepare of the decision shard, which is the first step, is stranded
   * @param rowStreams the shards whose rows are listed
   * @param committedStreams the shards whose commit record is listed
   * @param isDecisionDropped the final cut has the decision, but the promoted cut precedes it
   */
  record Evidence(
      Set<Operation> operations,
      int shardCount,
      boolean startsAfterCut,
      Set<String> rowStreams,
      Set<String> committedStreams,
      boolean isDecisionDropped) {
    boolean hasAnyOperation(Operation... candidates) {
      return Stream.of(candidates).anyMatch(operations::contains);
    }
  }

  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private boolean hasAllShards = true;
  private boolean hasAllDroppedDecisions = true;
  private boolean hasUnknownDecision;
  private long partialCount;

  /** Creates an index in the new {@code directory}, which is deleted when the index is closed. */
  TransactionIndex(Path directory) throws IOException {
    this.directory = directory;
    RocksDB.loadLibrary();
    options = new Options().setCreateIfMissing(true).setErrorIfExists(true);
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  static boolean hasTransactions(SourceTopology source) {
    return ServiceType.fromStream(source.streams().getFirst()) == ServiceType.DATABASE;
  }

  /** Declares that records may be missing, so that the absence of one proves nothing. */
  void markIncomplete() {
    hasAllShards = false;
  }

  void addWrite(StrandedWrite write) throws IOException {
    Transaction transaction = write.transaction();
    if (transaction == null) {
      return;
    }
    Evidence evidence = readEvidence(transaction);
    evidence.operations().add(write.change().operation());
    if (write.change().key() != null) {
      evidence.rowStreams().add(write.origin().stream());
    }
    if (write.change().operation() == Operation.PUT) {
      evidence.committedStreams().add(write.origin().stream());
    }
    writeEvidence(
        transaction,
        new Evidence(
            evidence.operations(),
            requireNonNullElse(transaction.shardCount(), evidence.shardCount()),
            evidence.startsAfterCut() || Boolean.TRUE.equals(transaction.onDecisionShard()),
            evidence.rowStreams(),
            evidence.committedStreams(),
            evidence.isDecisionDropped()));
  }

  /** Records that a rewind has dropped the decision of {@code transaction}, after all writes. */
  void addDroppedDecision(Transaction transaction) throws IOException {
    Evidence evidence = readEvidence(transaction);
    if (!evidence.operations().isEmpty()) {
      writeEvidence(
          transaction,
          new Evidence(
              evidence.operations(),
              evidence.shardCount(),
              evidence.startsAfterCut(),
              evidence.rowStreams(),
              evidence.committedStreams(),
              /* isDecisionDropped= */ true));
    }
  }

  void markDroppedDecisionsIncomplete() {
    hasAllDroppedDecisions = false;
  }

  /** Returns whether the effect of a classified row depends on a dropped cut that has expired. */
  boolean hasUnknownDecision() {
    return hasUnknownDecision;
  }

  private void writeEvidence(Transaction transaction, Evidence evidence) throws IOException {
    try {
      database.put(
          writeOptions,
          transaction.id().getBytes(UTF_8),
          BinaryCodec.encode(evidence, Evidence.class));
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  /**
   * Returns {@code write} with its outcomes and effect, once all writes were added. Returns empty
   * for an open prepare of a transaction that has no stranded record.
   */
  Optional<StrandedWrite> classifyWrite(StrandedWrite write) throws IOException {
    Transaction transaction = write.transaction();
    Operation operation = write.change().operation();
    if (transaction == null) {
      return Optional.of(
          new StrandedWrite(
              write.origin(),
              write.change(),
              null,
              operation == Operation.EXPIRE ? Effect.NONE : Effect.LOST));
    }
    Evidence evidence = readEvidence(transaction);
    if (isUnaffected(evidence)) {
      return Optional.empty();
    }
    if (operation == Operation.DECIDE && evidence.rowStreams().size() < evidence.shardCount()) {
      partialCount++;
    }
    Outcome production = getProductionOutcome(evidence);
    Outcome promotion = getPromotionOutcome(evidence);
    hasUnknownDecision |= hasAllShards && promotion == Outcome.UNKNOWN;
    // A prepare stands for its row only if the shard has no commit record, so each row counts once.
    boolean representsRow =
        operation == Operation.PUT
            || (write.change().key() != null
                && !evidence.committedStreams().contains(write.origin().stream()));
    return Optional.of(
        new StrandedWrite(
            write.origin(),
            write.change(),
            new Transaction(
                transaction.id(),
                transaction.onDecisionShard(),
                transaction.shardCount(),
                production,
                promotion),
            representsRow ? getRowEffect(production, promotion) : Effect.NONE));
  }

  /** Returns the number of classified decisions for which a shard's rows are not listed. */
  long getPartialCount() {
    return partialCount;
  }

  List<TransactionCount> countOutcomes() throws IOException {
    Map<List<Outcome>, Long> counts = new HashMap<>();
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        Evidence evidence = BinaryCodec.decode(iterator.value(), Evidence.class);
        if (!isUnaffected(evidence)) {
          counts.merge(
              List.of(getProductionOutcome(evidence), getPromotionOutcome(evidence)),
              1L,
              Long::sum);
        }
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw convertError(e);
    }
    return counts.entrySet().stream()
        .map(
            entry ->
                new TransactionCount(
                    entry.getKey().getFirst(), entry.getKey().getLast(), entry.getValue()))
        .sorted(
            Comparator.comparing(TransactionCount::production)
                .thenComparing(TransactionCount::promotion))
        .toList();
  }

  private boolean isUnaffected(Evidence evidence) {
    return hasAllShards && evidence.operations().equals(Set.of(Operation.OPEN_PREPARE));
  }

  private Outcome getProductionOutcome(Evidence evidence) {
    if (evidence.hasAnyOperation(Operation.PUT, Operation.DELETE_DECISION)) {
      return Outcome.COMMITTED;
    }
    if (evidence.hasAnyOperation(Operation.ABORT)) {
      return Outcome.ABORTED;
    }
    return hasAllShards ? Outcome.UNDECIDED : Outcome.UNKNOWN;
  }

  private Outcome getPromotionOutcome(Evidence evidence) {
    if (evidence.hasAnyOperation(Operation.PREPARE, Operation.DECIDE, Operation.ABORT)) {
      return hasAllShards && !evidence.startsAfterCut() ? Outcome.ABORTED : Outcome.ABSENT;
    }
    if (evidence.isDecisionDropped()) {
      return Outcome.ABORTED;
    }
    return hasAllShards && hasAllDroppedDecisions ? Outcome.COMMITTED : Outcome.UNKNOWN;
  }

  private static Effect getRowEffect(Outcome production, Outcome promotion) {
    if (production == Outcome.UNKNOWN || promotion == Outcome.UNKNOWN) {
      return Effect.UNKNOWN;
    }
    return production == Outcome.COMMITTED && promotion != Outcome.COMMITTED
        ? Effect.LOST
        : Effect.NONE;
  }

  private Evidence readEvidence(Transaction transaction) throws IOException {
    try {
      byte[] value = database.get(transaction.id().getBytes(UTF_8));
      return value == null
          ? new Evidence(new HashSet<>(), 0, false, new HashSet<>(), new HashSet<>(), false)
          : BinaryCodec.decode(value, Evidence.class);
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  private IOException convertError(RocksDBException cause) {
    return new IOException(
        "cannot use the transaction index in " + directory + ": " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    database.close();
    writeOptions.close();
    options.close();
    new SystemDisk().deleteRecursively(directory);
  }
}
