package io.crosscut.standin.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Clock;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.TransactionDriver;
import io.crosscut.standinclient.wire.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved prepares, undeleted decisions and row locks of a database server, mirroring its
 * reserved keys. The commit thread changes it; any thread may defer a read.
 */
final class TransactionTable {
  record RowKey(int streamIndex, String key) {}

  /**
   * Postpones the recovery of a prepare for up to {@code durationMs}, while its driver is
   * connected.
   */
  record DriverLease(int durationMs, BooleanSupplier isDriverActive) {
    static final DriverLease NONE = new DriverLease(0, () -> false);
  }

  /**
   * How a prepare has ended.
   *
   * @param lockTimestamp follows every prepare of the transfer and precedes its decision; null if a
   *     server has finished the transfer for its driver
   */
  record Resolution(boolean isCommitted, @Nullable HybridTimestamp lockTimestamp) {}

  /** {@code resolution} is final once the prepare of transaction {@code id} is released. */
  record PrepareOutcome(UUID id, int decisionShard, AtomicReference<Resolution> resolution) {
    Resolution getResolution() {
      return requireNonNull(resolution.get());
    }
  }

  private record TransactionKey(int streamIndex, UUID id) {}

  /**
   * An unresolved prepare.
   *
   * @param number counts the prepares of its shard from 1
   * @param hasValues if false, {@code prepare} has only the keys
   * @param released reaches 1 when the rows are unlocked
   */
  private record PendingPrepare(
      int streamIndex,
      long number,
      Prepare prepare,
      boolean hasValues,
      int byteCount,
      ProgressSignal released,
      PrepareOutcome outcome,
      RecoveryTimer timer) {}

  /** The prepares that lock rows of one shard. */
  private static final class ShardPrepares {
    /** Changes, and reads by other threads than the commit thread, lock this instance. */
    final SequencedMap<Long, PrepareOutcome> outcomesByNumber = new LinkedHashMap<>();

    /** All prepares up to this number are released. */
    final ProgressSignal releasedNumber = new ProgressSignal(0);

    final AtomicLong lastNumber = new AtomicLong();
  }

  private record PendingDecision(List<Integer> otherShards, RecoveryTimer timer) {}

  /** After this long the driver is presumed dead. A wrong guess only makes it try again. */
  private static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final long MAX_PENDING_BYTES = 128 << 20;

  /** An estimate of the heap that a transaction or a row takes besides its encoded bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** An estimate of a waiting scan's share of a {@link PrepareOutcome}. */
  private static final int OUTCOME_BYTES = 16;

  /** The values of a larger prepare are read from the store when it commits. */
  private static final int MAX_CACHED_PREPARE_BYTES = 64 << 10;

  private static final ByteBuffer NO_VALUE = ByteBuffer.allocate(0);

  private final Clock clock;
  private final StateStore store;
  private final Map<Integer, ShardPrepares> preparesByStream = new ConcurrentHashMap<>();

  /** The encoded prepares that {@link #store} does not show yet. */
  private final Map<TransactionKey, ByteBuffer> uncommittedPrepares = new HashMap<>();

  private final Map<TransactionKey, PendingPrepare> prepares = new HashMap<>();
  private final Set<TransactionKey> fencedPrepares = new HashSet<>();
  private final Map<TransactionKey, PendingDecision> decisions = new HashMap<>();
  private final Map<RowKey, PendingPrepare> locks = new ConcurrentHashMap<>();
  private final List<PendingPrepare> resolvedPrepares = new ArrayList<>();
  private long pendingBytes;

  TransactionTable(Clock clock, StateStore store, int streamCount) throws IOException {
    this.clock = clock;
    this.store = store;
    for (int index = 0; index < streamCount; index++) {
      int streamIndex = index;
      ReservedKey.PREPARE.scanKeys(
          store,
          streamIndex,
          (id, value) -> trackPrepare(streamIndex, UUID.fromString(id), value, DriverLease.NONE));
      ReservedKey.DECISION.scanKeys(
          store,
          streamIndex,
          (id, value) -> {
            List<Integer> otherShards = new ArrayList<>();
            while (value.hasRemaining()) {
              otherShards.add(value.getInt());
            }
            decisions.put(
                new TransactionKey(streamIndex, UUID.fromString(id)),
                new PendingDecision(otherShards, new RecoveryTimer(DriverLease.NONE)));
          });
    }
  }

  void checkUnlocked(RowKey row) {
    if (locks.containsKey(row)) {
      throw new StandinException(
          StandinException.Code.CONFLICT,
          "a transfer in progress is inserting key '" + row.key() + "'; retry later");
    }
  }

  /**
   * Defers {@code read} while a transfer is inserting {@code row}: its rows on other shards may be
   * visible.
   */
  Service.Read deferUntilUnlocked(Service.Read read, RowKey row, int timeoutMs) {
    PendingPrepare owner = locks.get(row);
    return owner == null ? read : deferRead(read, owner.released(), 1, timeoutMs);
  }

  /**
   * Defers {@code scan} for the transfers that are prepared on a shard now, so that it keeps no
   * snapshot during an outage, and then for those that are prepared in its snapshot.
   */
  Service.Read deferUntilResolved(RowScan scan, int streamIndex, int timeoutMs) {
    ShardPrepares shard = getShard(streamIndex);
    SnapshotRead read = new SnapshotRead(() -> openSnapshot(scan, shard, timeoutMs));
    return deferRead(read, shard.releasedNumber, shard.lastNumber.get(), timeoutMs);
  }

  private SnapshotRead.Continuation openSnapshot(RowScan scan, ShardPrepares shard, int timeoutMs) {
    // A prepare is listed before the store shows it, and until the store shows its resolution.
    synchronized (shard) {
      List<PrepareOutcome> outcomes = List.copyOf(shard.outcomesByNumber.values());
      long lastNumber = outcomes.isEmpty() ? 0 : shard.outcomesByNumber.sequencedKeySet().getLast();
      Service.Read read =
          scan.createRead(
              store.openSnapshot(),
              outcomes,
              new SnapshotRead(() -> openSnapshot(scan, shard, timeoutMs)));
      return new SnapshotRead.Continuation(
          deferRead(read, shard.releasedNumber, lastNumber, timeoutMs),
          Limits.MAX_KEY_BYTES + OUTCOME_BYTES * outcomes.size());
    }
  }

  private static ConditionalRead deferRead(
      Service.Read read, ProgressSignal signal, long minValue, int timeoutMs) {
    return new ConditionalRead(
        read,
        signal,
        minValue,
        timeoutMs,
        _ -> {
          throw new StandinException(
              StandinException.Code.UNAVAILABLE,
              "the read has waited "
                  + timeoutMs
                  + " ms for an unfinished transfer; check that all database servers are running"
                  + " and unsealed");
        });
  }

  private ShardPrepares getShard(int streamIndex) {
    return preparesByStream.computeIfAbsent(streamIndex, _ -> new ShardPrepares());
  }

  void addPrepare(
      int streamIndex, UUID id, Prepare prepare, DriverLease lease, MutationWriter mutations)
      throws IOException {
    TransactionKey key = new TransactionKey(streamIndex, id);
    if (prepares.containsKey(key) || decisions.containsKey(key)) {
      throw new IllegalArgumentException(
          "transaction " + id + " is already prepared on this shard");
    }
    ByteBuffer value = prepare.encode();
    long remainingBytes = MAX_PENDING_BYTES - countHeapBytes(prepare, value.remaining());
    // The first comparison spares most prepares a lookup in every shard.
    if (pendingBytes > remainingBytes && countPreparedBytes(id) > remainingBytes) {
      throw new IllegalArgumentException(
          "the transfer's keys on this server, with %d bytes added for each row, exceed %d MiB; split the transfer"
              .formatted(ENTRY_OVERHEAD_BYTES, MAX_PENDING_BYTES >> 20));
    }
    if (pendingBytes + (long) ENTRY_OVERHEAD_BYTES * decisions.size() >= MAX_PENDING_BYTES) {
      throw new StandinException(
          StandinException.Code.OVERLOADED,
          (prepares.size() + decisions.size()) + " transfers are unfinished; retry later");
    }
    mutations.put(ReservedKey.PREPARE.wrapKey(id), value);
    uncommittedPrepares.put(key, value.duplicate());
    trackPrepare(streamIndex, id, value, lease);
  }

  /** Returns whether the transaction is committed, and decides that now if it is still prepared. */
  boolean decideOutcome(
      int streamIndex,
      UUID id,
      boolean requestsCommit,
      List<Integer> otherShards,
      MutationWriter mutations)
      throws IOException {
    TransactionKey key = new TransactionKey(streamIndex, id);
    if (decisions.containsKey(key)) {
      return true;
    }
    boolean isCommitted =
        resolvePrepare(streamIndex, id, new Resolution(requestsCommit, null), mutations)
            && requestsCommit;
    if (isCommitted && !otherShards.isEmpty()) {
      ByteWriter value = new ByteWriter();
      otherShards.forEach(value::writeInt);
      mutations.put(ReservedKey.DECISION.wrapKey(id), value.asByteBuffer());
      decisions.put(key, new PendingDecision(otherShards, new RecoveryTimer(DriverLease.NONE)));
    }
    return isCommitted;
  }

  /** Returns whether the prepare existed. Its rows stay locked until {@link #releaseLocks}. */
  boolean resolvePrepare(int streamIndex, UUID id, Resolution resolution, MutationWriter mutations)
      throws IOException {
    TransactionKey key = new TransactionKey(streamIndex, id);
    PendingPrepare pending = prepares.get(key);
    if (pending != null) {
      boolean isCommitted = resolution.isCommitted();
      if (isCommitted && resolution.lockTimestamp() != null && fencedPrepares.contains(key)) {
        throw new StandinException(
            StandinException.Code.CONFLICT,
            "a rebuild has fenced transaction "
                + id
                + ", so only its decision shard can commit it");
      }
      Prepare prepare = isCommitted && !pending.hasValues() ? readPrepare(key) : pending.prepare();
      prepare.writeResolution(id, isCommitted, mutations);
      prepares.remove(key);
      fencedPrepares.remove(key);
      pending.outcome().resolution().set(resolution);
      resolvedPrepares.add(pending);
    }
    return pending != null;
  }

  /**
   * Executes {@link io.crosscut.standinclient.wire.Operation#FENCE_PREPARE}, and returns its
   * result.
   */
  long fencePrepare(int streamIndex, UUID id, MutationWriter mutations) throws IOException {
    TransactionKey key = new TransactionKey(streamIndex, id);
    if (!prepares.containsKey(key)) {
      return decisions.containsKey(key) ? 1 : 0;
    }
    if (!fencedPrepares.contains(key)) {
      Prepare prepare = readPrepare(key);
      mutations.put(
          ReservedKey.PREPARE.wrapKey(id),
          new Prepare(prepare.decisionShard(), prepare.rows(), /* isFenced= */ true).encode());
      fencedPrepares.add(key);
    }
    return 2;
  }

  private Prepare readPrepare(TransactionKey key) throws IOException {
    ByteBuffer uncommitted = uncommittedPrepares.get(key);
    if (uncommitted != null) {
      return Prepare.decode(uncommitted);
    }
    StoredValue stored =
        store.findValue(key.streamIndex(), ReservedKey.PREPARE.encodeKey(key.id().toString()));
    if (stored == null) {
      throw new CorruptDataException(
          "the state store lacks the prepare of transaction " + key.id());
    }
    return Prepare.decode(stored.getContent());
  }

  void deleteDecision(int streamIndex, UUID id, MutationWriter mutations) {
    if (decisions.remove(new TransactionKey(streamIndex, id)) != null) {
      mutations.delete(ReservedKey.DECISION.wrapKey(id));
    }
  }

  /** Unlocks the rows of resolved prepares. Call it once the store shows their resolutions. */
  void releaseLocks() {
    for (PendingPrepare pending : resolvedPrepares) {
      pending
          .prepare()
          .rows()
          .keySet()
          .forEach(key -> locks.remove(new RowKey(pending.streamIndex(), key)));
      pendingBytes -= pending.byteCount();
      pending.released().raiseValue(1);
      ShardPrepares shard = getShard(pending.streamIndex());
      synchronized (shard) {
        shard.outcomesByNumber.remove(pending.number());
      }
      shard.releasedNumber.raiseValue(
          shard.outcomesByNumber.isEmpty()
              ? shard.lastNumber.get()
              : shard.outcomesByNumber.sequencedKeySet().getFirst() - 1);
    }
    resolvedPrepares.clear();
    uncommittedPrepares.clear();
  }

  /** Starts the recovery of each transaction that has been unfinished for too long. */
  void recoverTransactions(Supplier<TransactionDriver> driver, List<Integer> shardsByStreamIndex) {
    prepares.forEach(
        (key, pending) ->
            pending
                .timer()
                .startIfDue(
                    () ->
                        driver
                            .get()
                            .resolveInDoubt(
                                key.id(),
                                pending.prepare().decisionShard(),
                                shardsByStreamIndex.get(key.streamIndex()))));
    decisions.forEach(
        (key, pending) ->
            pending
                .timer()
                .startIfDue(
                    () ->
                        driver
                            .get()
                            .finishCommit(
                                key.id(),
                                shardsByStreamIndex.get(key.streamIndex()),
                                pending.otherShards())));
  }

  private long countPreparedBytes(UUID id) {
    long byteCount = 0;
    for (int streamIndex : preparesByStream.keySet()) {
      var pending = prepares.get(new TransactionKey(streamIndex, id));
      byteCount += pending == null ? 0 : pending.byteCount();
    }
    return byteCount;
  }

  private static int countHeapBytes(Prepare prepare, int encodedBytes) {
    int uncachedBytes =
        encodedBytes <= MAX_CACHED_PREPARE_BYTES
            ? 0
            : prepare.rows().values().stream().mapToInt(ByteBuffer::remaining).sum();
    return encodedBytes - uncachedBytes + ENTRY_OVERHEAD_BYTES * (1 + prepare.rows().size());
  }

  private void trackPrepare(int streamIndex, UUID id, ByteBuffer value, DriverLease lease)
      throws IOException {
    Prepare prepare = Prepare.decode(value);
    int byteCount = countHeapBytes(prepare, value.remaining());
    boolean hasValues = value.remaining() <= MAX_CACHED_PREPARE_BYTES;
    if (!hasValues) {
      prepare.rows().replaceAll((_, _) -> NO_VALUE);
    }
    ShardPrepares shard = getShard(streamIndex);
    long number = shard.lastNumber.incrementAndGet();
    PrepareOutcome outcome =
        new PrepareOutcome(
            id, prepare.decisionShard(), new AtomicReference<>(new Resolution(false, null)));
    synchronized (shard) {
      shard.outcomesByNumber.put(number, outcome);
    }
    PendingPrepare pending =
        new PendingPrepare(
            streamIndex,
            number,
            prepare,
            hasValues,
            byteCount,
            new ProgressSignal(0),
            outcome,
            new RecoveryTimer(lease));
    prepares.put(new TransactionKey(streamIndex, id), pending);
    if (prepare.isFenced()) {
      fencedPrepares.add(new TransactionKey(streamIndex, id));
    }
    prepare.rows().keySet().forEach(key -> locks.put(new RowKey(streamIndex, key), pending));
    pendingBytes += byteCount;
  }

  /** Runs at most one recovery of a transaction at a time, and repeats one that has failed. */
  private final class RecoveryTimer {
    private final DriverLease lease;
    private long startNanos = clock.getMonotonicNanos();
    private @Nullable Future<?> recovery;

    RecoveryTimer(DriverLease lease) {
      this.lease = lease;
    }

    void startIfDue(Supplier<Future<?>> starter) {
      long nowNanos = clock.getMonotonicNanos();
      if (recovery == null
          && nowNanos - startNanos < MILLISECONDS.toNanos(lease.durationMs())
          && lease.isDriverActive().getAsBoolean()) {
        return;
      }
      if (nowNanos - startNanos >= RECOVERY_TIMEOUT_NANOS
          && (recovery == null || recovery.isDone())) {
        startNanos = nowNanos;
        recovery = starter.get();
      }
    }
  }
}
