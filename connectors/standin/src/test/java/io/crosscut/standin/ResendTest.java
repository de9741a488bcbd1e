package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.assertFailsWith;
import static io.crosscut.standin.TestCluster.encodeText;
import static io.crosscut.standin.TestCluster.waitUntil;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.restore.RebuildSupport;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The order and the reported outcomes of writes whose replies were lost. */
@Timeout(60)
final class ResendTest {
  private static final String SERVER = "db-0";

  enum Replacement {
    OTHER_CLUSTER,
    SERVER_OF_OTHER_STREAMS,
    SERVER_WITHOUT_ADMISSION
  }

  enum Restart {
    NONE,
    FROM_CHECKPOINT,
    FROM_LOG
  }

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private TestCluster cluster;
  private ReplyDroppingProxy proxy;
  private StandinClient client;

  @BeforeEach
  void connectClient() throws IOException {
    cluster = resources.add(new TestCluster(directory.resolve("first"))).startServers();
    proxy = resources.add(new ReplyDroppingProxy(getAddress(cluster, SERVER)));
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    for (String stream : List.of("db/0", "db/1", "db/2", "db/3")) {
      addresses.put(stream, proxy.getAddress());
    }
    client =
        resources.add(
            new StandinClient(new ServiceDirectory(cluster.config.clusterId(), 1, addresses)));
    client.getDatabase().get(0, "key").join();
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @EnumSource
  void committedWriteIsNeverReportedAsNotApplied(Replacement replacement) throws Exception {
    proxy.dropReplies();
    CompletableFuture<WriteResult> committed = putRow("committed");
    assertThat(proxy.awaitDroppedReply().failure()).isNull();

    proxy.redirectConnections(startReplacement(replacement));

    assertFailsWith(committed, Code.UNAVAILABLE);
    if (replacement != Replacement.SERVER_WITHOUT_ADMISSION) {
      assertFailsWith(putRow("sent once"), Code.INVALID_REQUEST);
    }
  }

  @Test
  void rebuiltServerDoesNotExecuteAResentWriteAgain() throws Exception {
    proxy.dropReplies();
    CompletableFuture<WriteResult> committed = putRow("committed");
    assertThat(proxy.awaitDroppedReply().failure()).isNull();
    cluster.stopServer(SERVER);
    new SystemDisk().deleteRecursively(cluster.getDirectory(SERVER));
    SourceTopology source =
        new SourceTopology(
            SERVER, "database", cluster.config.getSource(SERVER, StandinConfig.class).streams());
    try (StandinRebuildTarget target =
        new StandinRebuildTarget(
            new SystemDisk(),
            new RebuildSupport.Request(
                cluster.config, source, directory, new RebuildOrigin(1, 1, 1, 1, 1)),
            new StubLaterRecords(List.of(), Duration.ZERO))) {
      target.completeRestore(cluster.config);
    }
    cluster.startServers(SERVER);

    proxy.redirectConnections(getAddress(cluster, SERVER));

    assertFailsWith(committed, Code.SESSION_EXPIRED);
    assertThat(putRow("later").join().position()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void refusedWriteStaysRefusedAfterALaterWrite(Restart restart) throws Exception {
    RawClient driver = cluster.connectRawClient(SERVER, 2);
    UUID id = UUID.randomUUID();
    driver.prepareRow(1, id, 0, "key");
    proxy.dropReplies();
    CompletableFuture<WriteResult> first = putRow("first");
    assertThat(proxy.awaitDroppedReply().failure().getCode()).isEqualTo(Code.CONFLICT);
    driver.sendRequest(
        2, Operation.RESOLVE, "db/0", arguments -> arguments.writeUuid(id).writeBoolean(false));
    CompletableFuture<WriteResult> second = putRow("second");
    Reply secondReply = proxy.awaitDroppedReply();

    if (restart != Restart.NONE) {
      cluster.stopServer(SERVER);
      if (restart == Restart.FROM_LOG) {
        cluster.disk.deleteRecursively(cluster.getDirectory(SERVER).resolve("state"));
      }
      cluster.startServers(SERVER);
    }
    proxy.redirectConnections(getAddress(cluster, SERVER));

    assertThat(second.join().position()).isEqualTo(secondReply.fields().readLong());
    assertThat(client.getDatabase().get(0, "key").join()).contains(encodeText("second"));
    assertFailsWith(first, Code.CONFLICT);
  }

  @Test
  void writeInASkippedEntryHasAnUnknownOutcome() throws Exception {
    putRow("acknowledged").join();
    proxy.dropReplies();
    CompletableFuture<WriteResult> committed = putRow("committed");
    proxy.awaitDroppedReply();
    cluster.stopServer(SERVER);
    DamagedDirectoryRestartTest.resetCheckpoint(cluster.getDirectory(SERVER));
    DamagedDirectoryRestartTest.flipBit(
        DamagedDirectoryRestartTest.getSegment(cluster.getDirectory(SERVER)), 20);
    cluster.startServers(SERVER);
    proxy.redirectConnections(getAddress(cluster, SERVER));

    assertFailsWith(committed, Code.SESSION_EXPIRED);
    assertThat(client.getDatabase().get(0, "key").join()).contains(encodeText("committed"));
    putRow("later").join();
  }

  @Test
  void unreadableSessionFailsOnlyItsResentWrites() throws Exception {
    proxy.dropReplies();
    // Their results fill a value file, which no other read needs.
    List<CompletableFuture<WriteResult>> committed =
        Stream.generate(() -> putRow("committed")).limit(2000).toList();
    for (int index = 0; index < committed.size(); index++) {
      proxy.awaitDroppedReply();
    }
    cluster.stopServer(SERVER);
    try (Stream<Path> files = Files.list(cluster.getDirectory(SERVER).resolve("state"))) {
      DamagedDirectoryRestartTest.flipBit(
          files.filter(file -> file.toString().endsWith(".blob")).findFirst().orElseThrow(), 100);
    }
    cluster.startServers(SERVER);
    proxy.redirectConnections(getAddress(cluster, SERVER));

    committed.forEach(write -> assertFailsWith(write, Code.SESSION_EXPIRED));
    putRow("later").join();
  }

  @Test
  void sealedWriteStaysRefusedAfterALaterWrite() throws Exception {
    StandinSource source = cluster.openSource(SERVER);
    source.setSealed(true);
    proxy.dropReplies();
    CompletableFuture<WriteResult> first = putRow("first");
    assertThat(proxy.awaitDroppedReply().failure().getCode()).isEqualTo(Code.SEALED);
    source.setSealed(false);
    CompletableFuture<WriteResult> second = putRow("second");
    assertThat(proxy.awaitDroppedReply().failure()).isNull();

    proxy.redirectConnections(getAddress(cluster, SERVER));

    second.join();
    assertThat(client.getDatabase().get(0, "key").join()).contains(encodeText("second"));
    assertFailsWith(first, Code.SEALED);
  }

  @Test
  void transferWhoseRefusalWasLostReportsNoConflict() throws Exception {
    StandinSource source = cluster.openSource(SERVER);
    source.setSealed(true);
    proxy.dropReplies();
    CompletableFuture<WriteResult> transfer =
        client.getDatabase().insertAtomically(List.of(new Row(0, "new", new byte[1])));
    assertThat(proxy.awaitDroppedReply().failure().getCode()).isEqualTo(Code.SEALED);
    source.setSealed(false);
    CompletableFuture<WriteResult> later = putRow("later");
    assertThat(proxy.awaitDroppedReply().failure()).isNull();
    cluster.restartServer(SERVER);
    proxy.redirectConnections(getAddress(cluster, SERVER));

    later.join();
    transfer.join();
    assertThat(client.getDatabase().get(0, "new").join()).isPresent();
  }

  @Test
  void connectionThatThePeerClosesGetsAWholeOutageTimeout() throws Exception {
    try (StandinClient writer =
        new StandinClient(
            new ServiceDirectory(
                cluster.config.clusterId(),
                1,
                Stream.of("db/0", "db/1", "db/2", "db/3")
                    .collect(toMap(stream -> stream, _ -> proxy.getAddress()))),
            Duration.ofSeconds(10))) {
      writer.getDatabase().get(0, "key").join();
      proxy.dropReplies();
      CompletableFuture<WriteResult> write = writer.getDatabase().put(0, "key", new byte[1]);
      Thread.sleep(Duration.ofSeconds(6));
      proxy.redirectConnections(null);
      Thread.sleep(Duration.ofSeconds(6));
      proxy.redirectConnections(getAddress(cluster, SERVER));

      assertThat(write.join().position()).isPositive();
    }
  }

  @Test
  void resentWriteKeepsADefiniteRefusalFromItsOwnServer() throws Exception {
    cluster.openSource(SERVER).setSealed(true);
    proxy.dropReplies();
    CompletableFuture<WriteResult> refused = putRow("refused");
    proxy.awaitDroppedReply();

    proxy.redirectConnections(getAddress(cluster, SERVER));

    assertFailsWith(refused, Code.SEALED);
  }

  @Test
  void transferStepWithoutAnEffectMayFollowALaterWrite() throws IOException {
    RawClient driver = cluster.connectRawClient(SERVER, 2);
    driver.prepareRow(2, UUID.randomUUID(), 0, "other key");

    assertThat(driver.decideCommit(1, UUID.randomUUID(), 1)).isFalse();
  }

  @Test
  void writeDoesNotOvertakeOneThatWasRefusedBeforeAdmission() throws Exception {
    TestCluster second = startServerWithoutAdmission();
    RawClient pipelined = second.connectRawClient(SERVER, 2);
    assertThat(sendPut(pipelined, 1).failure().getCode()).isEqualTo(Code.NOT_ADMITTED);
    second.admitStreams(SERVER, 2, 1);
    waitUntil(() -> sendPut(second.connectRawClient(SERVER, 4), 1).failure() == null);

    assertThat(sendPut(pipelined, 2).failure())
        .hasFieldOrPropertyWithValue("code", Code.NOT_ADMITTED);
    pipelined.sendRequest(3, Operation.OPEN_STREAM, "db/0", arguments -> arguments.writeInt(4));
    assertThat(sendPut(pipelined, 4).failure()).isNull();
  }

  @Test
  void uploadReleasesTheLastConnectionForItsCommit() throws IOException {
    ReplyDroppingProxy limited =
        resources.add(new ReplyDroppingProxy(getAddress(cluster, "objects")));
    StandinClient uploader =
        resources.add(
            new StandinClient(
                new ServiceDirectory(
                    cluster.config.clusterId(),
                    1,
                    Map.of("objects/0", limited.getAddress(), "objects/1", limited.getAddress()))));
    AtomicInteger attemptCount = new AtomicInteger();

    CompletableFuture<WriteResult> upload =
        uploader
            .getObjectStore()
            .upload(
                "key",
                () -> {
                  limited.limitConnections(attemptCount.incrementAndGet());
                  return new ByteArrayInputStream(new byte[100]);
                });

    assertThat(upload).succeedsWithin(Duration.ofSeconds(30));
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void uploadWhoseSourceFailsToCloseIsNotApplied() {
    StandinClient uploader = cluster.createClient();
    CompletableFuture<WriteResult> upload =
        uploader
            .getObjectStore()
            .upload(
                "key",
                () ->
                    new ByteArrayInputStream(new byte[1]) {
                      @Override
                      public void close() throws IOException {
                        throw new IOException("the checksum of the source differs");
                      }
                    });

    assertThat(upload.handle((_, failure) -> failure).join()).isInstanceOf(IOException.class);
    assertThat(uploader.getObjectStore().get("key").join()).isEmpty();
  }

  private Address startReplacement(Replacement replacement) throws IOException {
    return switch (replacement) {
      case OTHER_CLUSTER ->
          getAddress(
              resources.add(new TestCluster(directory.resolve("second"))).startServers(SERVER),
              SERVER);
      case SERVER_OF_OTHER_STREAMS -> getAddress(cluster, "db-1");
      case SERVER_WITHOUT_ADMISSION -> getAddress(startServerWithoutAdmission(), SERVER);
    };
  }

  /** Starts a server of the same cluster on a new directory, with an agent that does not run. */
  private TestCluster startServerWithoutAdmission() throws IOException {
    TestCluster second = resources.add(new TestCluster(directory.resolve("second")));
    second.updateConfig(
        TestCluster.limitBacklog(
            TestCluster.createConfig(
                cluster.config.clusterId(),
                second.config.getControlDirectory(),
                second.config.listSources(StandinConfig.class)),
            1 << 30));
    return second.startServers(SERVER);
  }

  private CompletableFuture<WriteResult> putRow(String value) {
    return client.getDatabase().put(0, "key", encodeText(value));
  }

  private static Reply sendPut(RawClient rawClient, long sequence) throws IOException {
    return rawClient.sendRequest(
        sequence,
        Operation.WRITE_ROWS,
        "db/0",
        arguments ->
            arguments.writeList(
                List.of("key"),
                key -> arguments.writeKey(key).writeBoolean(true).writeValue(new byte[1])));
  }

  private static Address getAddress(TestCluster owner, String name) {
    return owner.config.getSource(name, StandinConfig.class).address();
  }
}
