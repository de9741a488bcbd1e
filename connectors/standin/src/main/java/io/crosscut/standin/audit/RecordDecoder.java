package io.crosscut.standin.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.StrandedWrite.Effect;
import io.crosscut.connector.audit.StrandedWrite.Operation;
import io.crosscut.connector.audit.StrandedWrite.Origin;
import io.crosscut.connector.audit.StrandedWrite.Transaction;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.service.Prepare;
import io.crosscut.standin.service.ReservedKey;
import io.crosscut.standin.store.StoredValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates the mutations of one stand-in log record into the operations that clients know. */
public final class RecordDecoder implements MutationVisitor {
  @FunctionalInterface
  interface BlobExporter {
    /** Returns the relative path of a copy of {@code blob}; null if the blob is unreadable. */
    @Nullable String exportBlob(BlobReference blob) throws IOException;
  }

  /** The result of a database record that decides to commit. Every other has 0. */
  private static final long COMMIT_DECISION_RESULT = 1;

  private static final Set<Operation> CLIENT_OPERATIONS =
      Set.of(Operation.PUT, Operation.DELETE, Operation.PUBLISH, Operation.COMMIT_OFFSET);

  private final String stream;
  private final @Nullable BlobExporter exporter;
  private final List<Change> changes = new ArrayList<>();
  private @Nullable Transaction transaction;
  private int shardCount = 1;

  private RecordDecoder(String stream, @Nullable BlobExporter exporter) {
    this.stream = stream;
    this.exporter = exporter;
  }

  /** Returns the lines of {@code record}, with their values unless {@code exporter} is null. */
  static List<StrandedWrite> decodeRecord(
      SourceTopology source, LogRecord record, @Nullable BlobExporter exporter) throws IOException {
    if (record.streamIndex() >= source.streams().size()) {
      throw new UsageException(
          "the log of '"
              + source.name()
              + "' has more streams than its [[standin]] table; use the configuration that it last"
              + " ran with");
    }
    RecordDecoder decoder = new RecordDecoder(source.streams().get(record.streamIndex()), exporter);
    decoder.collectChanges(record);
    HybridTimestamp timestamp = record.timestamp();
    Origin origin =
        new Origin(
            source.name(),
            source.service(),
            decoder.stream,
            record.position(),
            timestamp.epoch(),
            Instant.EPOCH.plus(timestamp.physicalMicros(), ChronoUnit.MICROS),
            timestamp.logicalCounter());
    return decoder.changes.stream()
        .map(change -> new StrandedWrite(origin, change, decoder.transaction, Effect.UNKNOWN))
        .toList();
  }

  /** See {@link io.crosscut.connector.audit.WriteDecoding#decodeWrites}. */
  public static List<Change> decodeWrites(String stream, byte[] bytes, int offset, int length)
      throws IOException {
    RecordDecoder decoder = new RecordDecoder(stream, /* exporter= */ null);
    MutationReader.visitMutations(bytes, offset, length, decoder);
    return decoder.changes.stream()
        .filter(change -> CLIENT_OPERATIONS.contains(change.operation()))
        .toList();
  }

  /** See {@link io.crosscut.connector.audit.WriteDecoding#decodePrepares}. */
  public static Map<String, List<Change>> decodePrepares(
      String stream, byte[] bytes, int offset, int length) throws IOException {
    RecordDecoder decoder = new RecordDecoder(stream, /* exporter= */ null);
    MutationReader.visitMutations(bytes, offset, length, decoder);
    Transaction decoded = decoder.transaction;
    return decoded == null
        ? Map.of()
        : Map.of(
            decoded.id(),
            decoder.changes.stream()
                .filter(change -> change.operation() == Operation.PREPARE)
                .toList());
  }

  /** Returns the transaction that a saved record decides to commit on further shards. */
  static Optional<Transaction> findDecision(String stream, byte[] bytes, int offset, int length)
      throws IOException {
    RecordDecoder decoder = new RecordDecoder(stream, /* exporter= */ null);
    MutationReader.visitMutations(bytes, offset, length, decoder);
    return Optional.ofNullable(decoder.shardCount > 1 ? decoder.transaction : null);
  }

  private void collectChanges(LogRecord record) throws IOException {
    MutationReader.visitMutations(record.bytes(), record.offset(), record.length(), this);
    if (transaction != null && record.result() == COMMIT_DECISION_RESULT) {
      transaction = new Transaction(transaction.id(), null, shardCount);
      changes.add(new Change(Operation.DECIDE, null, null));
    } else if (transaction != null && changes.isEmpty()) {
      changes.add(new Change(Operation.ABORT, null, null));
    }
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    Optional<ReservedKey> kind = ReservedKey.findKind(key);
    if (kind.isEmpty()) {
      addContent(Operation.PUT, UTF_8.decode(key).toString(), null, value);
      return;
    }
    String suffix = ReservedKey.decodeSuffix(key);
    switch (kind.get()) {
      case GROUP_OFFSET ->
          changes.add(new Change(Operation.COMMIT_OFFSET, suffix, value.getLong()));
      case DECISION -> shardCount = 1 + value.remaining() / Integer.BYTES;
      case PREPARE -> {
        Prepare prepare = Prepare.decode(value);
        if (prepare.isFenced()) {
          // An earlier record has the same rows.
          return;
        }
        transaction =
            new Transaction(
                suffix, prepare.decisionShard() == StreamName.parse(stream).index(), null);
        prepare.rows().forEach((rowKey, row) -> addContent(Operation.PREPARE, rowKey, null, row));
      }
    }
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    changes.add(
        new Change(
            Operation.PUT,
            UTF_8.decode(key).toString(),
            null,
            blob.size(),
            HexFormat.of().formatHex(blob.sha256()),
            null,
            exporter == null ? null : exporter.exportBlob(blob)));
  }

  @Override
  public void delete(ByteBuffer key) {
    Optional<ReservedKey> kind = ReservedKey.findKind(key);
    if (kind.isEmpty()) {
      changes.add(new Change(Operation.DELETE, UTF_8.decode(key).toString(), null));
      return;
    }
    transaction = new Transaction(ReservedKey.decodeSuffix(key), null, null);
    if (kind.get() == ReservedKey.DECISION) {
      changes.add(new Change(Operation.DELETE_DECISION, null, null));
    }
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    addContent(Operation.PUBLISH, UTF_8.decode(key).toString(), offset, value);
  }

  @Override
  public void trim(long startOffset) {
    changes.add(new Change(Operation.EXPIRE, null, startOffset));
  }

  private void addContent(
      Operation operation, String key, @Nullable Long offset, ByteBuffer content) {
    String sha256 = HexFormat.of().formatHex(new StoredValue.Inline(content).computeSha256());
    byte[] value = new byte[content.remaining()];
    content.get(value);
    changes.add(
        new Change(
            operation, key, offset, value.length, sha256, exporter == null ? null : value, null));
  }
}
