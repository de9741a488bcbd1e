package io.crosscut.standin.service;

import io.crosscut.connector.restore.RebuildSupport.LaterRecords;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the prepares of one rebuilt server whose commit was lost with its disk. The servers'
 * recovery would abort those, because the decision is deleted or lost, although other shards have
 * their rows. It leaves every other prepare to that recovery, which asks the decision shard.
 */
public final class RebuildResolver {
  /** A prepare of the rebuilt server. */
  private record OpenPrepare(int streamIndex, String id, Prepare prepare) {}

  /** Finds the transaction whose commit one record proves. */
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

  private RebuildResolver() {}

  /**
   * The result is durable, and a call that a crash interrupted can be repeated.
   *
   * @param streams those of {@code store}, by stream index
   * @param shardStreams the streams of all shards, by shard number
   */
  public static void resolveTransactions(
      StateStore store, List<String> streams, List<String> shardStreams, LaterRecords laterRecords)
      throws IOException {
    List<OpenPrepare> prepares = new ArrayList<>();
    for (int index = 0; index < streams.size(); index++) {
      int streamIndex = index;
      ReservedKey.PREPARE.scanKeys(
          store,
          streamIndex,
          (id, value) -> prepares.add(new OpenPrepare(streamIndex, id, Prepare.decode(value))));
    }
    if (prepares.isEmpty()) {
      return;
    }
    Set<String> committedIds =
        findCommittedIds(
            prepares.stream().map(OpenPrepare::id).collect(Collectors.toSet()), laterRecords);
    for (OpenPrepare open : prepares) {
      if (committedIds.contains(open.id())) {
        ByteWriter record = new ByteWriter();
        MutationWriter mutations = new MutationWriter(record);
        open.prepare()
            .writeResolution(UUID.fromString(open.id()), /* isCommitted= */ true, mutations);
        int shard = shardStreams.indexOf(streams.get(open.streamIndex()));
        if (shard == open.prepare().decisionShard()) {
          // The participants are unknown, and the commit of an absent prepare has no effect.
          ByteWriter otherShards = new ByteWriter();
          IntStream.range(0, shardStreams.size())
              .filter(other -> other != shard)
              .forEach(otherShards::writeInt);
          mutations.put(ReservedKey.DECISION.wrapKey(open.id()), otherShards.asByteBuffer());
        }
        store.getWriter().applyRecord(open.streamIndex(), record.getArray(), 0, record.getSize());
      }
    }
    store.getWriter().flushStore();
  }

  private static Set<String> findCommittedIds(Set<String> ids, LaterRecords laterRecords)
      throws IOException {
    Set<String> committedIds = new HashSet<>();
    laterRecords.scanRecords(
        "database",
        (_, bytes, offset, length) -> {
          CommitDetector detector = new CommitDetector();
          MutationReader.visitMutations(bytes, offset, length, detector);
          if (detector.isCommitted
              && detector.transactionId != null
              && ids.contains(detector.transactionId)) {
            committedIds.add(detector.transactionId);
          }
        });
    return committedIds;
  }
}
