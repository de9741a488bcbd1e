package io.crosscut.standin.service;

import io.crosscut.connector.restore.RebuildSupport.LaterRecords;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Futures;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.TransactionDriver.ShardState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the prepares of one rebuilt server whose commit was lost with its disk. The servers'
 * recovery would abort those, because the decision is deleted or lost, although other shards have
 * their rows. It leaves every other prepare to that recovery, which asks the decision shard.
 *
 * <p>A driver that knows a lost decision can send its commit at any later time. The other shards
 * are therefore fenced before their records are read. A fence decides nothing, so the former server
 * can still return instead.
 */
public final class RebuildResolver {
  /** A prepare of the rebuilt server. */
  private record OpenPrepare(int streamIndex, String stream, String id, Prepare prepare) {}

  /** Finds the transaction whose outcome one record proves. */
  private static final class CommitDetector implements MutationVisitor {
    private @Nullable String transactionId;
    private boolean isCommitted;

    @Override
    public void put(ByteBuffer key, ByteBuffer value) {
      // A record that deletes a prepare puts rows only if it commits.
      isCommitted |= ReservedKey.findKind(key).isEmpty();
    }

    @Override
    public void delete(ByteBuffer key) {
      ReservedKey.findKind(key)
          .ifPresent(
              kind -> {
                transactionId = ReservedKey.decodeSuffix(key);
                isCommitted |= kind == ReservedKey.DECISION;
              });
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) {}

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) {}

    @Override
    public void trim(long startOffset) {}
  }

  private static final String SERVICE = "database";

  private RebuildResolver() {}

  /**
   * The result is durable, and a call that a crash interrupted can be repeated.
   *
   * @param streams those of {@code store}, by stream index
   */
  public static void resolveTransactions(
      StateStore store, List<String> streams, ServiceDirectory services, LaterRecords laterRecords)
      throws IOException {
    List<String> shardStreams = services.getShardStreams();
    List<OpenPrepare> prepares = new ArrayList<>();
    Map<String, Boolean> commitsById = new HashMap<>();
    for (int index = 0; index < streams.size(); index++) {
      int streamIndex = index;
      ReservedKey.PREPARE.scanKeys(
          store,
          streamIndex,
          (id, value) ->
              prepares.add(
                  new OpenPrepare(
                      streamIndex, streams.get(streamIndex), id, Prepare.decode(value))));
      ReservedKey.DECISION.scanKeys(store, streamIndex, (id, _) -> commitsById.put(id, true));
    }
    if (prepares.isEmpty()) {
      return;
    }
    // Otherwise the decision shard is this server's too, and the restored data has its decision.
    List<OpenPrepare> inDoubt =
        prepares.stream()
            .filter(
                open -> {
                  String decisionStream = shardStreams.get(open.prepare().decisionShard());
                  return decisionStream.equals(open.stream()) || !streams.contains(decisionStream);
                })
            .toList();
    Set<String> undecidedIds =
        inDoubt.isEmpty() ? Set.of() : findOutcomes(inDoubt, services, laterRecords, commitsById);
    for (OpenPrepare open : prepares) {
      int shard = shardStreams.indexOf(open.stream());
      if (commitsById.getOrDefault(open.id(), false)) {
        ByteWriter record = new ByteWriter();
        MutationWriter mutations = new MutationWriter(record);
        open.prepare()
            .writeResolution(UUID.fromString(open.id()), /* isCommitted= */ true, mutations);
        if (shard == open.prepare().decisionShard()) {
          // The participants are unknown, and the commit of an absent prepare has no effect.
          ByteWriter otherShards = new ByteWriter();
          IntStream.range(0, shardStreams.size())
              .filter(other -> other != shard)
              .forEach(otherShards::writeInt);
          mutations.put(ReservedKey.DECISION.wrapKey(open.id()), otherShards.asByteBuffer());
        }
        store.getWriter().applyRecord(open.streamIndex(), record.getArray(), 0, record.getSize());
      } else if (shard != open.prepare().decisionShard() && !undecidedIds.contains(open.id())) {
        // The driver can also send the commit of a lost decision to this server.
        Prepare fenced =
            new Prepare(
                open.prepare().decisionShard(), open.prepare().rows(), /* isFenced= */ true);
        ByteWriter record = new ByteWriter();
        new MutationWriter(record).put(ReservedKey.PREPARE.wrapKey(open.id()), fenced.encode());
        store.getWriter().applyRecord(open.streamIndex(), record.getArray(), 0, record.getSize());
      }
    }
    store.getWriter().flushStore();
  }

  /**
   * Adds the outcomes that the other servers know to {@code commitsById}, and returns the ids that
   * their decision shards have yet to decide.
   */
  private static Set<String> findOutcomes(
      List<OpenPrepare> prepares,
      ServiceDirectory services,
      LaterRecords laterRecords,
      Map<String, Boolean> commitsById)
      throws IOException {
    List<String> otherStreams =
        laterRecords.awaitSources(SERVICE).stream()
            .flatMap(source -> source.streams().stream())
            .toList();
    Set<String> undecidedIds = new HashSet<>();
    try (StandinClient client = new StandinClient(services, laterRecords.getTimeout())) {
      for (OpenPrepare open : prepares) {
        String decisionStream = services.getShardStreams().get(open.prepare().decisionShard());
        if (decisionStream.equals(open.stream())) {
          var _ = fenceShards(client, open, otherStreams);
        } else if (otherStreams.contains(decisionStream)) {
          // The decision can precede the records, and the driver can delete it after them.
          switch (fenceShards(client, open, List.of(decisionStream)).getFirst()) {
            case DECIDED -> commitsById.put(open.id(), true);
            case PREPARED -> undecidedIds.add(open.id());
            case ABSENT -> {}
          }
        }
      }
    }
    Set<String> ids = prepares.stream().map(OpenPrepare::id).collect(Collectors.toSet());
    laterRecords.scanRecords(
        SERVICE,
        (_, bytes, offset, length) -> {
          CommitDetector detector = new CommitDetector();
          MutationReader.visitMutations(bytes, offset, length, detector);
          if (detector.transactionId != null && ids.contains(detector.transactionId)) {
            commitsById.merge(detector.transactionId, detector.isCommitted, Boolean::logicalOr);
          }
        });
    List<String> unresolvedKeys =
        prepares.stream()
            .filter(
                open -> !commitsById.containsKey(open.id()) && !undecidedIds.contains(open.id()))
            .flatMap(open -> open.prepare().rows().keySet().stream().limit(1))
            .toList();
    if (!unresolvedKeys.isEmpty()) {
      laterRecords.requireAllRecords(SERVICE, unresolvedKeys);
    }
    return undecidedIds;
  }

  private static List<ShardState> fenceShards(
      StandinClient client, OpenPrepare open, List<String> streams) throws IOException {
    UUID id = UUID.fromString(open.id());
    List<CompletableFuture<ShardState>> replies =
        streams.stream()
            .map(stream -> client.getTransactionDriver().fencePrepare(id, stream))
            .toList();
    try {
      return Futures.awaitResult(Futures.collectResults(replies));
    } catch (StandinException e) {
      throw new IOException(
          "stream %s has an open transfer, which another database can still commit (%s). Start all other databases, and repeat this command"
              .formatted(open.stream(), e.getMessage()),
          e);
    }
  }
}
