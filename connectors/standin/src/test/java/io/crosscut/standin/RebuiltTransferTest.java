package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.restore.RebuildSupport;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds db-0 with an open prepare on shard 0. The transfer's other shard is 2, on db-1. */
@Timeout(120)
final class RebuiltTransferTest {
  private static final String KEY = "payment";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final UUID id = UUID.randomUUID();
  private TestCluster cluster;

  /** The other databases that have data. */
  private List<String> otherNames = List.of("db-1");

  @BeforeEach
  void startOtherDatabase() throws IOException {
    cluster = new TestCluster(directory).startServers("db-1");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void rebuildIsUnfinishedWhileTheOtherDatabaseIsDown() throws IOException {
    cluster.stopServer("db-1");

    assertThatThrownBy(() -> rebuildDatabase(0, Duration.ofMillis(100)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Start all other databases");

    assertThat(DataDirectory.readIdentity(new SystemDisk(), cluster.getDirectory("db-0")))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfALostDecisionIsRefusedAfterTheRebuild(boolean restartsServer) throws IOException {
    cluster.connectRawClient("db-1", 1).prepareRow(1, id, 2, KEY);
    assertThat(rebuildDatabase(0, TIMEOUT)).as("keys without an outcome").containsExactly(KEY);
    if (restartsServer) {
      cluster.restartServer("db-1");
    }

    Reply reply = sendCommit("db-1", "db/2");

    cluster.startServers("db-0");
    assertThat(listShardsWithRow()).isEmpty();
    assertThat(reply.failure().getCode()).isEqualTo(Code.CONFLICT);
  }

  /** The commit precedes the server's recovery, which aborts both prepares after 3 s. */
  @Test
  void commitOfALostDecisionIsRefusedByAnotherShardOfTheRebuiltServer() throws IOException {
    rebuildDatabase(0, TIMEOUT, List.of(0, 1));
    cluster.startServers("db-0");

    var _ = sendCommit("db-0", "db/1");

    assertThat(listShardsWithRow()).isEmpty();
  }

  /** The rebuild of the decision shard could not find a commit that precedes this one's seeding. */
  @Test
  void commitIsRefusedIfTheDecisionShardIsLostToo() throws IOException {
    cluster.stopServer("db-1");
    otherNames = List.of();
    rebuildDatabase(2, TIMEOUT);
    cluster.startServers("db-0");

    Reply reply = sendCommit("db-0", "db/0");

    assertThat(reply.failure()).isNotNull();
    cluster.startServers("db-1");
    assertThat(listShardsWithRow()).isEmpty();
  }

  @Test
  void decisionThatTheOtherDatabaseStillHasIsApplied() throws IOException {
    RawClient driver = cluster.connectRawClient("db-1", 1);
    prepareWithLease(driver, 2);
    driver.sendRequest(
        2,
        Operation.DECIDE,
        "db/2",
        arguments ->
            arguments.writeUuid(id).writeBoolean(true).writeList(List.of(0), arguments::writeInt));

    assertThat(rebuildDatabase(2, TIMEOUT)).as("keys without an outcome").isEmpty();
    // The lost disk had acknowledged its commit.
    driver.sendRequest(3, Operation.DELETE_DECISION, "db/2", arguments -> arguments.writeUuid(id));

    cluster.startServers("db-0");
    assertThat(listShardsWithRow()).containsExactly(0, 2);
  }

  @Test
  void formerServerStillCommitsAFencedTransfer() throws IOException {
    cluster.connectRawClient("db-1", 1).prepareRow(1, id, 2, KEY);
    rebuildDatabase(0, TIMEOUT);
    cluster.stopServer("db-1");
    new SystemDisk().deleteRecursively(cluster.getDirectory("db-0"));
    cluster.startServers("db-0");
    RawClient driver = cluster.connectRawClient("db-0", 1);
    prepareWithLease(driver, 0);
    assertThat(driver.decideCommit(2, id, 2)).isTrue();

    cluster.startServers("db-1");

    assertThat(listShardsWithRow()).containsExactly(0, 2);
  }

  /**
   * Prepares the row on its decision shard, which must not abort it while {@code driver} is open.
   */
  private void prepareWithLease(RawClient driver, int shard) throws IOException {
    driver.sendRequest(
        1,
        Operation.PREPARE,
        "db/" + shard,
        arguments ->
            arguments
                .writeUuid(id)
                .writeInt(shard)
                .writeList(List.of(KEY), key -> arguments.writeKey(key).writeValue(new byte[1]))
                .writeInt(Math.toIntExact(TIMEOUT.toMillis())));
  }

  /** Sends the commit of a driver that knows the decision. */
  private Reply sendCommit(String server, String stream) throws IOException {
    return cluster
        .connectRawClient(server, 2)
        .sendRequest(
            1,
            Operation.RESOLVE,
            stream,
            arguments ->
                arguments
                    .writeUuid(id)
                    .writeBoolean(true)
                    .writeBoolean(true)
                    .writeTimestamp(HybridTimestamp.ZERO));
  }

  private List<String> rebuildDatabase(int decisionShard, Duration timeout) throws IOException {
    return rebuildDatabase(decisionShard, timeout, List.of(0));
  }

  /** Returns the keys whose outcome the rebuild has not found. */
  private List<String> rebuildDatabase(
      int decisionShard, Duration timeout, List<Integer> preparedShards) throws IOException {
    SourceTopology source = createSource("db-0");
    StubLaterRecords laterRecords =
        new StubLaterRecords(otherNames.stream().map(this::createSource).toList(), timeout);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .put(
            ISO_8859_1.encode((char) 0xFF + "p" + id),
            new ByteWriter()
                .writeVarLong(decisionShard)
                .writeSized(ISO_8859_1.encode(KEY))
                .writeSized(ByteBuffer.allocate(1))
                .asByteBuffer());
    try (StandinRebuildTarget target =
        new StandinRebuildTarget(
            new SystemDisk(),
            new RebuildSupport.Request(
                cluster.config, source, directory, new RebuildOrigin(1, 1, 1, 1, 1)),
            laterRecords)) {
      StateStore store = target.openSource(source).getStore();
      for (int shard : preparedShards) {
        store.getWriter().applyRecord(shard, record.getArray(), 0, record.getSize());
      }
      store.getWriter().flushStore();
      target.completeRestore(cluster.config);
    }
    return laterRecords.unresolvedKeys();
  }

  private SourceTopology createSource(String name) {
    return new SourceTopology(
        name, "database", cluster.config.getSource(name, StandinConfig.class).streams());
  }

  /** Each read waits until the transfer is resolved. */
  private List<Integer> listShardsWithRow() {
    DatabaseClient database = cluster.createClient().getDatabase();
    return Stream.of(0, 1, 2).filter(shard -> database.get(shard, KEY).join().isPresent()).toList();
  }
}
