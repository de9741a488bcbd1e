package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InDoubtResolverTest {
  private static final List<String> STORE_NAMES = List.of("decision", "participant");
  @TempDir Path directory;

  /** One store cannot flush, so the crash keeps only the other store's part of the resolution. */
  @ParameterizedTest
  @ValueSource(strings = {"decision", "participant"})
  void repeatedResolutionCompletesTransfersAfterACrash(String failingStore) throws IOException {
    UUID committed = UUID.randomUUID();
    UUID aborted = UUID.randomUUID();
    List<InDoubtResolver.Shard> shards = openShards();
    putValue(shards.getFirst(), ReservedKey.DECISION.wrapKey(committed), ByteBuffer.allocate(0));
    for (InDoubtResolver.Shard shard : shards) {
      putValue(shard, ReservedKey.PREPARE.wrapKey(committed), encodePrepare("committed"));
      putValue(shard, ReservedKey.PREPARE.wrapKey(aborted), encodePrepare("aborted"));
    }
    Path movedDirectory = Files.move(directory.resolve(failingStore), directory.resolve("moved"));
    assertThatThrownBy(() -> InDoubtResolver.resolveTransactions(shards))
        .hasMessageContaining("cannot write the state store");
    shards.forEach(shard -> shard.store().close());
    Files.move(movedDirectory, directory.resolve(failingStore));

    List<InDoubtResolver.Shard> recoveredShards = openShards();
    assertThat(listKeys(recoveredShards.getLast())).as("unresolved prepares").hasSize(2);
    InDoubtResolver.resolveTransactions(recoveredShards);
    for (InDoubtResolver.Shard shard : recoveredShards) {
      assertThat(listKeys(shard)).containsExactly("committed");
      shard.store().close();
    }
  }

  private List<InDoubtResolver.Shard> openShards() throws IOException {
    List<InDoubtResolver.Shard> shards = new ArrayList<>();
    for (String name : STORE_NAMES) {
      shards.add(
          new InDoubtResolver.Shard(
              StateStore.open(Files.createDirectories(directory.resolve(name)), true), 0));
    }
    return shards;
  }

  private static ByteBuffer encodePrepare(String rowKey) {
    return new Prepare(0, Map.of(rowKey, ByteBuffer.allocate(1))).encode();
  }

  private static void putValue(InDoubtResolver.Shard shard, ByteBuffer key, ByteBuffer value)
      throws IOException {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(key, value);
    shard.store().getWriter().applyRecord(0, record.getArray(), 0, record.getSize());
    shard.store().getWriter().flushStore();
  }

  private static List<String> listKeys(InDoubtResolver.Shard shard) throws IOException {
    List<String> keys = new ArrayList<>();
    shard.store().scanKeys(0, new byte[0], (key, _) -> keys.add(UTF_8.decode(key).toString()));
    return keys;
  }
}
