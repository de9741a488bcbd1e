package io.crosscut.standin.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Clock;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.TransactionDriver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved prepares, undeleted decisions and row locks of a database server, mirroring its
 * reserved keys. The commit thread changes it; any thread may wait for locks.
 */
final class TransactionTable {
  record RowKey(int streamIndex, String key) {}

  private record TransactionKey(int streamIndex, UUID id) {}

  private record PendingPrepare(
      int streamIndex,
      Prepare prepare,
      int byteCount,
      CountDownLatch released,
      RecoveryTimer timer) {}

  private record PendingDecision(List<Integer> otherShards, RecoveryTimer timer) {}

  /** After this long the driver is presumed dead. A wrong guess only makes it try again. */
  private static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final long MAX_PENDING_BYTES = 128 << 20;

  /** An estimate of the heap that a transaction or a row takes besides its encoded bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final Clock clock;
  private final Map<TransactionKey, PendingPrepare> prepares = new HashMap<>();
  private final Map<TransactionKey, PendingDecision> decisions = new HashMap<>();
  private final Map<RowKey, PendingPrepare> locks = new ConcurrentHashMap<>();
  private final List<PendingPrepare> resolvedPrepares = new ArrayList<>();
  private long pendingBytes;

  TransactionTable(Clock clock, StateStore store, int streamCount) throws IOException {
    this.clock = clock;
    for (int index = 0; index < streamCount; index++) {
      int streamIndex = index;
      ReservedKey.PREPARE.scanKeys(
          store, streamIndex, (id, value) -> trackPrepare(streamIndex, UUID.fromString(id), value));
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
                new PendingDecision(otherShards, new RecoveryTimer()));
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
   * Waits for a transfer that is inserting {@code row}: its rows on other shards may be visible.
   */
  void awaitUnlocked(RowKey row) throws InterruptedException {
    PendingPrepare owner = locks.get(row);
    if (owner != null) {
      owner.released().await();
    }
  }

  /** Waits for the transfers that are prepared on a shard now. Later ones follow the read. */
  void awaitCurrentPrepares(int streamIndex) throws InterruptedException {
    for (PendingPrepare owner :
        locks.values().stream().filter(pending -> pending.streamIndex() == streamIndex).toList()) {
      owner.released().await();
    }
  }

  void addPrepare(int streamIndex, UUID id, Prepare prepare, MutationWriter mutations)
      throws IOException {
    TransactionKey key = new TransactionKey(streamIndex, id);
    if (prepares.containsKey(key) || decisions.containsKey(key)) {
      throw new IllegalArgumentException(
          "transaction " + id + " is already prepared on this shard");
    }
    if (pendingBytes + (long) ENTRY_OVERHEAD_BYTES * decisions.size() >= MAX_PENDING_BYTES) {
      throw new StandinException(
          StandinException.Code.OVERLOADED,
          (prepares.size() + decisions.size()) + " transfers are unfinished; retry later");
    }
    ByteBuffer value = prepare.encode();
    mutations.put(ReservedKey.PREPARE.wrapKey(id), value);
    trackPrepare(streamIndex, id, value);
  }

  /** Returns whether the transaction is committed, and decides that now if it is still prepared. */
  boolean decideOutcome(
      int streamIndex,
      UUID id,
      boolean requestsCommit,
      List<Integer> otherShards,
      MutationWriter mutations) {
    TransactionKey key = new TransactionKey(streamIndex, id);
    if (decisions.containsKey(key)) {
      return true;
    }
    boolean isCommitted =
        resolvePrepare(streamIndex, id, requestsCommit, mutations) && requestsCommit;
    if (isCommitted && !otherShards.isEmpty()) {
      ByteWriter value = new ByteWriter();
      otherShards.forEach(value::writeInt);
      mutations.put(ReservedKey.DECISION.wrapKey(id), value.asByteBuffer());
      decisions.put(key, new PendingDecision(otherShards, new RecoveryTimer()));
    }
    return isCommitted;
  }

  /** Returns whether the prepare existed. Its rows stay locked until {@link #releaseLocks}. */
  boolean resolvePrepare(int streamIndex, UUID id, boolean isCommitted, MutationWriter mutations) {
    PendingPrepare pending = prepares.remove(new TransactionKey(streamIndex, id));
    if (pending != null) {
      pending.prepare().writeResolution(id, isCommitted, mutations);
      resolvedPrepares.add(pending);
    }
    return pending != null;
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
      pending.released().countDown();
    }
    resolvedPrepares.clear();
  }

  /** Starts the recovery of each transaction that has been unfinished for too long. */
  void recoverTransactions(TransactionDriver driver, List<Integer> shardsByStreamIndex) {
    prepares.forEach(
        (key, pending) ->
            pending
                .timer()
                .startIfDue(
                    () ->
                        driver.resolveInDoubt(
                            key.id(),
                            pending.prepare().decisionShard(),
                            shardsByStreamIndex.get(key.streamIndex()))));
    decisions.forEach(
        (key, pending) ->
            pending
                .timer()
                .startIfDue(
                    () ->
                        driver.finishCommit(
                            key.id(),
                            shardsByStreamIndex.get(key.streamIndex()),
                            pending.otherShards())));
  }

  private void trackPrepare(int streamIndex, UUID id, ByteBuffer value) throws IOException {
    Prepare prepare = Prepare.decode(value);
    int byteCount = value.remaining() + ENTRY_OVERHEAD_BYTES * (1 + prepare.rows().size());
    PendingPrepare pending =
        new PendingPrepare(
            streamIndex, prepare, byteCount, new CountDownLatch(1), new RecoveryTimer());
    prepares.put(new TransactionKey(streamIndex, id), pending);
    prepare.rows().keySet().forEach(key -> locks.put(new RowKey(streamIndex, key), pending));
    pendingBytes += byteCount;
  }

  /** Runs at most one recovery of a transaction at a time, and repeats one that has failed. */
  private final class RecoveryTimer {
    private long startNanos = clock.getMonotonicNanos();
    private @Nullable Future<?> recovery;

    void startIfDue(Supplier<Future<?>> starter) {
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - startNanos >= RECOVERY_TIMEOUT_NANOS
          && (recovery == null || recovery.isDone())) {
        startNanos = nowNanos;
        recovery = starter.get();
      }
    }
  }
}
