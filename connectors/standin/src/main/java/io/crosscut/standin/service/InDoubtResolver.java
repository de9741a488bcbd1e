package io.crosscut.standin.service;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Finishes the transactions of a restored cut, which contains each decision that a prepare needs.
 */
public final class InDoubtResolver {
  /** Where a shard is stored. */
  public record Shard(StateStore store, int streamIndex) {
    private void applyRecord(Consumer<MutationWriter> mutationSource) throws IOException {
      ByteWriter record = new ByteWriter();
      mutationSource.accept(new MutationWriter(record));
      store.getWriter().applyRecord(streamIndex, record.getArray(), 0, record.getSize());
    }
  }

  private InDoubtResolver() {}

  /**
   * Commits each prepare whose decision exists, aborts the others, and deletes all decisions. The
   * result is durable, and a call that a crash interrupted can be repeated.
   *
   * @param shards all shards, indexed by their number, with every record visible in their stores
   */
  public static void resolveTransactions(List<Shard> shards) throws IOException {
    resolveTransactions(shards, shards.size(), listDecisions(shards));
  }

  /**
   * Acts like {@link #resolveTransactions(List)} on some of the {@code shardCount} shards.
   *
   * @param committedIds the decisions of all shards at the cut
   */
  public static void resolveTransactions(List<Shard> shards, int shardCount, Set<UUID> committedIds)
      throws IOException {
    for (Shard shard : shards) {
      ReservedKey.PREPARE.scanKeys(
          shard.store(),
          shard.streamIndex(),
          (id, value) -> {
            Prepare prepare = Prepare.decode(value);
            if (prepare.decisionShard() >= shardCount) {
              throw new CorruptDataException(
                  "transaction "
                      + id
                      + " names shard "
                      + prepare.decisionShard()
                      + ", which the cut lacks");
            }
            boolean isCommitted = committedIds.contains(UUID.fromString(id));
            shard.applyRecord(
                mutations -> prepare.writeResolution(UUID.fromString(id), isCommitted, mutations));
          });
    }
    // After a crash, a prepare whose decision was already deleted would be aborted.
    flushStores(shards);
    for (Shard shard : shards) {
      ReservedKey.DECISION.scanKeys(
          shard.store(),
          shard.streamIndex(),
          (id, _) ->
              shard.applyRecord(mutations -> mutations.delete(ReservedKey.DECISION.wrapKey(id))));
    }
    flushStores(shards);
  }

  /** Returns the committed transactions whose decision one of {@code shards} has. */
  public static Set<UUID> listDecisions(List<Shard> shards) throws IOException {
    Set<UUID> ids = new LinkedHashSet<>();
    for (Shard shard : shards) {
      ReservedKey.DECISION.scanKeys(
          shard.store(), shard.streamIndex(), (id, _) -> ids.add(UUID.fromString(id)));
    }
    return ids;
  }

  private static void flushStores(List<Shard> shards) throws IOException {
    for (StateStore store : shards.stream().map(Shard::store).distinct().toList()) {
      store.getWriter().flushStore();
    }
  }
}
