package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Clock;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.service.TransactionTable.DriverLease;
import io.crosscut.standin.service.TransactionTable.Resolution;
import io.crosscut.standin.service.TransactionTable.RowKey;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shards of a database server. {@link TransactionDriver} describes the two-phase commit. */
public final class DatabaseService implements Service {
  private record Change(RowKey row, @Nullable ByteBuffer value) {}

  private record Routing(ServiceDirectory directory, List<Integer> shardsByStreamIndex) {
    static Routing create(List<String> streams, ServiceDirectory directory) {
      return new Routing(
          directory, streams.stream().map(directory.getShardStreams()::indexOf).toList());
    }
  }

  /** Outlasts the recovery of an abandoned transfer. */
  private static final int MIN_LOCK_TIMEOUT_MS = 10_000;

  private final StateStore store;
  private final Consumer<CausalContext> logObserver;
  private final UsageDetector usage;
  private final TransactionTable transactions;
  private volatile Routing routing;
  private ServiceDirectory recoveryDirectory;
  private StandinClient recoveryClient;

  /** Whether each row that the open group commit writes will exist. */
  private final Map<RowKey, Boolean> uncommittedRows = new HashMap<>();

  /**
   * Loads the unfinished transactions of {@code streams} from {@code store}.
   *
   * @param logObserver merges the end of this server's log into a context, as a reply would
   */
  public DatabaseService(
      List<String> streams,
      ServiceDirectory directory,
      StateStore store,
      Clock clock,
      Consumer<CausalContext> logObserver,
      UsageDetector usage)
      throws IOException {
    this.store = store;
    this.logObserver = logObserver;
    this.usage = usage;
    routing = Routing.create(streams, directory);
    transactions = new TransactionTable(clock, store, streams.size());
    recoveryDirectory = directory;
    recoveryClient = new StandinClient(directory);
  }

  @Override
  public void updateStreams(List<String> streams, ServiceDirectory directory) {
    routing = Routing.create(streams, directory);
  }

  @Override
  public long executeWrite(
      int streamIndex, Request request, BooleanSupplier isClientActive, MutationWriter mutations)
      throws IOException {
    usage.recordRequest();
    FrameReader arguments = request.arguments();
    switch (request.operation()) {
      case WRITE_ROWS -> writeRows(streamIndex, arguments, mutations);
      case PREPARE -> prepareRows(streamIndex, arguments, isClientActive, mutations);
      case DECIDE -> {
        boolean isCommitted =
            transactions.decideOutcome(
                streamIndex,
                arguments.readUuid(),
                arguments.readBoolean(),
                arguments.readList(() -> readShard(arguments)),
                mutations);
        return isCommitted ? 1 : 0;
      }
      case RESOLVE ->
          transactions.resolvePrepare(
              streamIndex, arguments.readUuid(), readResolution(arguments), mutations);
      case FENCE_PREPARE -> {
        return transactions.fencePrepare(streamIndex, arguments.readUuid(), mutations);
      }
      case DELETE_DECISION ->
          transactions.deleteDecision(streamIndex, arguments.readUuid(), mutations);
      default -> throw Service.createUnsupportedError(request);
    }
    return 0;
  }

  private static Resolution readResolution(FrameReader arguments) {
    boolean isCommitted = arguments.readBoolean();
    if (!arguments.hasRemaining()) {
      // A client of release 2.0.0. Repeating the scans for each of its transfers could starve them.
      return new Resolution(isCommitted, HybridTimestamp.ZERO);
    }
    return new Resolution(
        isCommitted,
        arguments.readBoolean() ? CommitLog.limitPhysicalTime(arguments.readTimestamp()) : null);
  }

  private void writeRows(int streamIndex, FrameReader arguments, MutationWriter mutations) {
    List<Change> changes =
        arguments.readList(
            () ->
                new Change(
                    new RowKey(streamIndex, arguments.readKey()),
                    arguments.readBoolean() ? arguments.readValueView() : null));
    changes.forEach(change -> transactions.checkUnlocked(change.row()));
    for (Change change : changes) {
      ByteBuffer key = KeyPages.encodeKey(change.row().key());
      if (change.value() == null) {
        mutations.delete(key);
      } else {
        mutations.put(key, change.value());
      }
      uncommittedRows.put(change.row(), change.value() != null);
    }
  }

  private void prepareRows(
      int streamIndex,
      FrameReader arguments,
      BooleanSupplier isClientActive,
      MutationWriter mutations)
      throws IOException {
    UUID id = arguments.readUuid();
    Prepare prepare = new Prepare(readShard(arguments), new LinkedHashMap<>());
    while (arguments.readBoolean()) {
      RowKey row = new RowKey(streamIndex, arguments.readKey());
      transactions.checkUnlocked(row);
      if (prepare.rows().put(row.key(), arguments.readValueView()) != null || isPresent(row)) {
        throw new StandinException(
            StandinException.Code.CONFLICT,
            "key '" + row.key() + "' exists or is repeated; a transfer inserts new keys only");
      }
    }
    int leaseMs = arguments.hasRemaining() ? arguments.readInt() : 0;
    transactions.addPrepare(
        streamIndex,
        id,
        prepare,
        leaseMs > 0 ? new DriverLease(leaseMs, isClientActive) : DriverLease.NONE,
        mutations);
  }

  private boolean isPresent(RowKey row) throws IOException {
    Boolean willExist = uncommittedRows.get(row);
    return willExist != null ? willExist : findRow(row) != null;
  }

  private @Nullable StoredValue findRow(RowKey row) throws IOException {
    return store.findValue(row.streamIndex(), row.key().getBytes(UTF_8));
  }

  private int readShard(FrameReader arguments) {
    int shard = arguments.readInt();
    Limits.checkRange("shard", shard, 0, routing.directory().getShardStreams().size() - 1);
    return shard;
  }

  @Override
  public void finishCommit() {
    uncommittedRows.clear();
    transactions.releaseLocks();
  }

  @Override
  public Read prepareRead(int streamIndex, Request request) {
    Read read = createRead(streamIndex, request);
    if (ConditionalRead.findUnmetCondition(read) != null) {
      usage.recordRequest();
    }
    return read;
  }

  private Read createRead(int streamIndex, Request request) {
    return switch (request.operation()) {
      case GET_ROW -> {
        RowKey row = new RowKey(streamIndex, request.arguments().readKey());
        Read read =
            reply -> {
              StoredValue value = findRow(row);
              reply.writeBoolean(value != null);
              if (value != null) {
                reply.writeValue(value.getContent());
              }
            };
        yield transactions.deferUntilUnlocked(read, row, readLockTimeoutMs(request.arguments()));
      }
      case SCAN_ROWS -> {
        byte[] startKey = request.arguments().readKey().getBytes(UTF_8);
        int maxCount = KeyPages.readMaxCount(request.arguments());
        yield transactions.deferUntilResolved(
            new RowScan(
                streamIndex, routing.shardsByStreamIndex().get(streamIndex), startKey, maxCount),
            streamIndex,
            readLockTimeoutMs(request.arguments()));
      }
      default -> throw Service.createUnsupportedError(request);
    };
  }

  /**
   * Returns the client's outage timeout, because a lock lasts long only during another server's
   * outage.
   */
  private static int readLockTimeoutMs(FrameReader arguments) {
    return arguments.hasRemaining()
        ? Math.max(MIN_LOCK_TIMEOUT_MS, arguments.readInt())
        : Math.toIntExact(StandinClient.DEFAULT_OUTAGE_TIMEOUT.toMillis());
  }

  @Override
  public void runMaintenance(RecordAppender appender) {
    if (!usage.isInUse()) {
      return;
    }
    Routing current = routing;
    if (!current.directory().equals(recoveryDirectory)) {
      // A new client also accepts another server's changed address.
      recoveryClient.close();
      recoveryDirectory = current.directory();
      recoveryClient = new StandinClient(recoveryDirectory);
    }
    transactions.recoverTransactions(
        () -> {
          // Rule 4: a message from one stream to another carries a token.
          logObserver.accept(recoveryClient.getCausalContext());
          return recoveryClient.getTransactionDriver();
        },
        current.shardsByStreamIndex());
  }

  @Override
  public void close() {
    recoveryClient.close();
  }
}
