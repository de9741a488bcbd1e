package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Two-phase commit with presumed abort. The first shard is the decision shard, and is prepared
 * before the others. A decision to commit succeeds only while that prepare exists, and an abort
 * deletes it, so the driver and any recovering server agree without an abort record. Every step is
 * idempotent. A server presumes a driver dead after 3 s. One that was only slow starts again, with
 * a lease that is long enough.
 */
public final class TransactionDriver {
  /** {@code requestTimestamp} was the context's before the decision was requested. */
  private record Decision(
      boolean isCommitted, WriteResult record, HybridTimestamp requestTimestamp) {}

  /** What one shard has of a transaction. */
  public enum ShardState {
    /** The shard has resolved its prepare, or has never had one. */
    ABSENT,
    DECIDED,
    PREPARED
  }

  private static final int MAX_ATTEMPTS = 10;
  private static final int LEASE_FACTOR = 3;

  private final Transport transport;

  TransactionDriver(Transport transport) {
    this.transport = transport;
  }

  /** Resolves a prepare on {@code shard} whose driver is presumed dead; aborts it if undecided. */
  public CompletableFuture<Void> resolveInDoubt(UUID transactionId, int decisionShard, int shard) {
    return decideOutcome(transactionId, decisionShard, false, List.of())
        .thenCompose(
            decision ->
                resolvePrepares(transactionId, List.of(shard), decision.isCommitted(), null));
  }

  /** Commits a decided transaction on {@code otherShards}, then deletes its decision. */
  public CompletableFuture<Void> finishCommit(
      UUID transactionId, int decisionShard, List<Integer> otherShards) {
    return resolvePrepares(transactionId, otherShards, true, null)
        .thenCompose(resolved -> deleteDecision(transactionId, decisionShard));
  }

  /** See {@link Operation#FENCE_PREPARE}. */
  public CompletableFuture<ShardState> fencePrepare(UUID transactionId, String stream) {
    return transport.sendRequest(
        Operation.FENCE_PREPARE,
        stream,
        arguments -> arguments.writeUuid(transactionId),
        reply -> {
          long unusedPosition = reply.readLong();
          long result = reply.readLong();
          if (result == 0) {
            return ShardState.ABSENT;
          }
          return result == 1 ? ShardState.DECIDED : ShardState.PREPARED;
        });
  }

  CompletableFuture<WriteResult> insertRows(List<Row> rows) {
    Limits.checkRange("row count", rows.size(), 1, Integer.MAX_VALUE);
    Map<Integer, List<Row>> rowsByShard = new LinkedHashMap<>();
    for (Row row : rows) {
      // Later phases encode the rows after this method has returned.
      rowsByShard
          .computeIfAbsent(row.shard(), shard -> new ArrayList<>())
          .add(new Row(row.shard(), row.key(), row.value().clone()));
    }
    // Refuses invalid arguments before any shard is prepared.
    long byteCount = 0;
    Set<ServerSession> servers = new HashSet<>();
    for (Map.Entry<Integer, List<Row>> shard : rowsByShard.entrySet()) {
      String stream = getStream(shard.getKey());
      FrameWriter frame = Request.startFrame(Operation.PREPARE, HybridTimestamp.ZERO, stream);
      writePrepare(frame, new UUID(0, 0), 0, shard.getValue(), 0);
      byteCount += frame.getSize();
      servers.add(transport.sessions().getSession(stream));
    }
    return transport
        .sessions()
        .getTransactionWindows()
        .submitTransaction(servers, byteCount, () -> runAttempt(rowsByShard, 1, 0));
  }

  private CompletableFuture<WriteResult> runAttempt(
      Map<Integer, List<Row>> rowsByShard, int attempt, int leaseMs) {
    long startNanos = System.nanoTime();
    Set<Integer> preparedShards = ConcurrentHashMap.newKeySet();
    UUID id = UUID.randomUUID();
    List<Integer> shards = List.copyOf(rowsByShard.keySet());
    int decisionShard = shards.get(0);
    List<Integer> otherShards = shards.subList(1, shards.size());
    Function<Integer, CompletableFuture<?>> preparer =
        shard ->
            transport
                .sendWrite(
                    Operation.PREPARE,
                    getStream(shard),
                    arguments ->
                        writePrepare(
                            arguments,
                            id,
                            decisionShard,
                            requireNonNull(rowsByShard.get(shard)),
                            leaseMs))
                .thenRun(() -> preparedShards.add(shard));
    return preparer
        .apply(decisionShard)
        .thenCompose(
            prepared ->
                sendToShards(otherShards, preparer)
                    .exceptionallyCompose(
                        failure ->
                            abortTransaction(id, shards, preparedShards)
                                .handle(
                                    (aborted, abortFailure) -> {
                                      throw failure instanceof CompletionException wrapped
                                          ? wrapped
                                          : new CompletionException(failure);
                                    })))
        .thenCompose(prepared -> decideOutcome(id, decisionShard, true, otherShards))
        .thenCompose(
            decision -> {
              if (decision.isCommitted()) {
                return commitTransaction(
                        id, decisionShard, otherShards, decision.requestTimestamp())
                    .thenApply(committed -> decision.record());
              }
              // A server presumed this driver dead and aborted the transaction.
              return resolvePrepares(id, otherShards, false, null)
                  .thenCompose(
                      aborted -> {
                        if (attempt == MAX_ATTEMPTS) {
                          throw new StandinException(
                              StandinException.Code.OVERLOADED,
                              "the transfer timed out and was aborted "
                                  + attempt
                                  + " times; check the servers and their network, and repeat it");
                        }
                        long durationMs = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                        return runAttempt(
                            rowsByShard,
                            attempt + 1,
                            (int)
                                Math.min(
                                    Integer.MAX_VALUE,
                                    LEASE_FACTOR * Math.max(durationMs, leaseMs)));
                      });
            });
  }

  /**
   * The decision is durable, and its shard repeats any step that is lost here. So this fails only
   * if a rebuild of that shard has fenced a prepare.
   */
  private CompletableFuture<Void> commitTransaction(
      UUID id, int decisionShard, List<Integer> otherShards, HybridTimestamp lockTimestamp) {
    return resolvePrepares(id, otherShards, true, lockTimestamp)
        .thenRun(
            () -> {
              CompletableFuture<Void> unused = deleteDecision(id, decisionShard);
            })
        .exceptionally(
            failure -> {
              if (failure.getCause() instanceof StandinException refusal
                  && refusal.getCode() == StandinException.Code.CONFLICT) {
                throw new StandinException(
                    StandinException.Code.UNAVAILABLE,
                    "the decision shard of the transfer was rebuilt, and may have lost its commit;"
                        + " read a row before you repeat it");
              }
              return null;
            });
  }

  /**
   * Aborts a transaction whose decision to commit was never requested. It waits only for {@code
   * preparedShards}, because another shard may have just used up the outage timeout.
   */
  private CompletableFuture<Void> abortTransaction(
      UUID id, List<Integer> shards, Set<Integer> preparedShards) {
    return sendToShards(
        shards,
        shard -> {
          CompletableFuture<Void> abort = resolvePrepares(id, List.of(shard), false, null);
          return preparedShards.contains(shard) ? abort : CompletableFuture.allOf();
        });
  }

  private CompletableFuture<Decision> decideOutcome(
      UUID id, int decisionShard, boolean requestsCommit, List<Integer> otherShards) {
    String stream = getStream(decisionShard);
    HybridTimestamp requestTimestamp = transport.context().getTimestamp();
    return transport.sendRequest(
        Operation.DECIDE,
        stream,
        arguments ->
            arguments
                .writeUuid(id)
                .writeBoolean(requestsCommit)
                .writeList(otherShards, arguments::writeInt),
        reply -> {
          WriteResult record = new WriteResult(stream, reply.readLong());
          return new Decision(reply.readLong() != 0, record, requestTimestamp);
        });
  }

  private CompletableFuture<Void> resolvePrepares(
      UUID id, List<Integer> shards, boolean isCommitted, @Nullable HybridTimestamp lockTimestamp) {
    return sendToShards(
        shards,
        shard ->
            transport.sendWrite(
                Operation.RESOLVE,
                getStream(shard),
                arguments -> {
                  arguments
                      .writeUuid(id)
                      .writeBoolean(isCommitted)
                      .writeBoolean(lockTimestamp != null);
                  if (lockTimestamp != null) {
                    arguments.writeTimestamp(lockTimestamp);
                  }
                }));
  }

  private CompletableFuture<Void> deleteDecision(UUID id, int decisionShard) {
    return CompletableFuture.allOf(
        transport.sendWrite(
            Operation.DELETE_DECISION,
            getStream(decisionShard),
            arguments -> arguments.writeUuid(id)));
  }

  private static CompletableFuture<Void> sendToShards(
      List<Integer> shards, Function<Integer, CompletableFuture<?>> sender) {
    return CompletableFuture.allOf(
        shards.stream().map(sender).toArray(CompletableFuture<?>[]::new));
  }

  private static void writePrepare(
      FrameWriter arguments, UUID id, int decisionShard, List<Row> rows, int leaseMs) {
    arguments
        .writeUuid(id)
        .writeInt(decisionShard)
        .writeList(rows, row -> arguments.writeKey(row.key()).writeValue(row.value()))
        .writeInt(leaseMs);
  }

  private String getStream(int shard) {
    return ServiceDirectory.selectStream(transport.getDirectory().getShardStreams(), shard);
  }
}
