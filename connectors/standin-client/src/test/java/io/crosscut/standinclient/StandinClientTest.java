package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.wire.DependencyFrame;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class StandinClientTest {
  private static final long LOG_POSITION = 700;

  private final Map<String, InetSocketAddress> addresses = new HashMap<>();
  private ServerSocket server;
  private ServiceDirectory directory;

  @BeforeEach
  void bindServer() throws IOException {
    server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    IntStream.range(0, 40)
        .forEach(
            shard ->
                addresses.put("db/" + shard, (InetSocketAddress) server.getLocalSocketAddress()));
    directory = new ServiceDirectory(new UUID(1, 1), 1, addresses);
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void spreadsSimilarKeysEvenly() {
    try (StandinClient client = new StandinClient(directory)) {
      Map<Integer, Long> keyCounts =
          IntStream.range(0, 40_000)
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      index -> client.getDatabase().getShard("row-" + index),
                      Collectors.counting()));
      assertThat(keyCounts.values()).hasSize(40).allMatch(count -> count > 850 && count < 1150);
      assertThat(client.getDatabase().getStream(10)).isEqualTo("db/10");
    }
  }

  @Test
  void sendsNoRequestToAServerOfAnEarlierRelease() throws Exception {
    try (StandinClient client = new StandinClient(directory)) {
      CompletableFuture<WriteResult> write = client.getDatabase().put(0, "a", new byte[1]);
      try (FrameSocket connection = acceptConnection()) {
        assertThat(Handshake.decode(connection.readFrame()).requestsProofs()).isTrue();
        connection.sendFrames(
            List.of(
                Reply.finishFrame(
                    Reply.startSuccess(0).writeLong(LOG_POSITION).writeBoolean(true),
                    HybridTimestamp.ZERO)));

        assertThatThrownBy(connection::readFrame).isInstanceOf(IOException.class);
        assertThatThrownBy(write::join).hasMessageContaining("upgrade all standbys and stand-ins");
      }
    }
  }

  @Test
  void resendsUnansweredWritesWithSameIdentityAndAttachesObservedToken() throws Exception {
    HybridTimestamp clock = new HybridTimestamp(4, 5, 6);
    try (StandinClient client = new StandinClient(directory)) {
      CompletableFuture<WriteResult> first = client.getDatabase().put(0, "a", new byte[1]);
      CompletableFuture<WriteResult> second = client.getDatabase().put(0, "b", new byte[1]);
      Handshake handshake;
      CompletableFuture<WriteResult> third;
      try (FrameSocket connection = acceptConnection()) {
        handshake = answerHandshake(connection);
        answerOpenStream(connection, Reply::startSuccess);
        assertThat(readRequest(connection).sequence()).isEqualTo(2);
        assertThat(readRequest(connection).sequence()).isEqualTo(3);
        connection.sendFrames(
            List.of(Reply.finishFrame(Reply.startSuccess(2).writeLong(99).writeLong(0), clock)));
        assertThat(first.join()).isEqualTo(new WriteResult("db/0", 99));
        // Before the connection ends, so that the next handshake counts it as sent.
        third = client.getDatabase().delete(0, "c");
      }
      try (FrameSocket connection = acceptConnection()) {
        Handshake repeated = answerHandshake(connection);
        assertThat(repeated.connectionId()).isNotIn(0L, handshake.connectionId());
        assertThat(repeated)
            .isEqualTo(
                new Handshake(
                    handshake.clusterId(),
                    handshake.timeline(),
                    handshake.sessionId(),
                    4,
                    LOG_POSITION,
                    repeated.connectionId()));
        assertThat(readRequest(connection).sequence()).isEqualTo(3);
        Request request = readRequest(connection);
        assertThat(request.firstPendingSequence()).isEqualTo(3);
        assertThat(request.token()).isEqualTo(clock);
        assertThat(List.of(second, third)).noneMatch(Future::isDone);
      }
    }
  }

  @Test
  void refusesRequestsBeyondPendingLimitAndFailsPendingOnClose() {
    List<CompletableFuture<?>> results = new ArrayList<>();
    try (StandinClient client = new StandinClient(directory)) {
      for (int index = 0; index <= Limits.MAX_PENDING_REQUESTS; index++) {
        results.add(client.getDatabase().get(0, "k"));
      }
    }
    assertThatThrownBy(results.get(Limits.MAX_PENDING_REQUESTS)::join)
        .hasMessageContaining("wait for replies");
    assertThatThrownBy(results.get(Limits.MAX_PENDING_REQUESTS - 1)::join)
        .hasMessageContaining("closed");
  }

  @Test
  void pendingProofCheckDoesNotCountTowardsThePendingLimit() throws IOException {
    try (StandinClient client = createClientWithProof(Duration.ofMinutes(1));
        FrameSocket connection = acceptConnection()) {
      answerHandshake(connection);
      assertThat(readRequest(connection).stream()).isEqualTo(ProofFrame.CHECK_STREAM);

      assertThat(
              IntStream.range(0, Limits.MAX_PENDING_REQUESTS)
                  .mapToObj(index -> client.getDatabase().get(0, "k"))
                  .filter(Future::isDone)
                  .count())
          .isZero();
    }
  }

  @Test
  void proofChecksOfAnIdleClientDoNotShortenTheOutageTimeoutOfAWrite() throws Exception {
    Duration outageTimeout = Duration.ofSeconds(1);
    try (StandinClient client = createClientWithProof(outageTimeout)) {
      acceptConnection().close();
      server.close();
      Thread.sleep(outageTimeout.toMillis() / 2);

      long startNanos = System.nanoTime();
      assertThatThrownBy(client.getDatabase().put(0, "k", new byte[1])::join)
          .hasMessageContaining("unreachable");

      // A slow machine only lengthens this.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(outageTimeout);
    }
  }

  @Test
  void writeFailsIfTheServerEndsAfterEachHandshake() throws Exception {
    try (StandinClient client = new StandinClient(directory, Duration.ofMillis(200))) {
      CompletableFuture<?> write = client.getDatabase().put(0, "k", new byte[1]);
      server.setSoTimeout(100);

      // The client waits 25 ms after each connection.
      for (int connectionCount = 0; !write.isDone(); ) {
        try (FrameSocket connection = acceptConnection()) {
          assertThat(++connectionCount).as("connections of one write").isLessThan(100);
          answerHandshake(connection);
        } catch (IOException expected) {
          // The client has ended this attempt, or has not started it.
        }
      }

      assertThatThrownBy(write::join).hasMessageContaining("unreachable");
    }
  }

  @Test
  void cancellingGetEndsItsDownload() throws IOException {
    try (StandinClient client = new StandinClient(extendDirectory("objects/0"))) {
      CompletableFuture<?> result = client.getObjectStore().get("key");
      try (FrameSocket connection = acceptConnection()) {
        answerHandshake(connection);
        answerOpenStream(connection, Reply::startSuccess);
        FrameWriter object = Reply.startSuccess(readRequest(connection).sequence());
        object.writeBoolean(true).writeBoolean(true).writeUuid(new UUID(1, 1));
        object.writeLong(2 << 20).writeValue(new byte[32]);
        connection.sendFrames(List.of(Reply.finishFrame(object, HybridTimestamp.ZERO)));
        Socket socket = server.accept();
        // Below the 44 s after which the client replaces a silent connection.
        socket.setSoTimeout(20_000);
        try (FrameSocket download = new FrameSocket(socket)) {
          answerHandshake(download);

          result.cancel(true);

          assertThatCode(socket.getInputStream()::readAllBytes)
              .as("end of the download's connection")
              .doesNotThrowAnyException();
        }
      }
    }
  }

  @Test
  void cancelledDownloadWritesNothingAfterItsLookup() throws Exception {
    CountDownLatch writes = new CountDownLatch(1);
    OutputStream output =
        new OutputStream() {
          @Override
          public void write(int value) {
            writes.countDown();
          }
        };
    try (StandinClient client = new StandinClient(extendDirectory("objects/0"))) {
      CompletableFuture<?> cancelled = client.getObjectStore().download("key", output);
      try (FrameSocket connection = acceptConnection()) {
        answerHandshake(connection);
        answerOpenStream(connection, Reply::startSuccess);
        Request lookup = readRequest(connection);

        cancelled.cancel(true);

        answerWithInlineObject(connection, lookup);
        ByteArrayOutputStream repeatedOutput = new ByteArrayOutputStream();
        CompletableFuture<?> repeated = client.getObjectStore().download("key", repeatedOutput);
        answerWithInlineObject(connection, readRequest(connection));
        repeated.join();
        assertThat(repeatedOutput.size()).isEqualTo(3);
        assertThat(writes.await(200, MILLISECONDS)).as("write after the cancellation").isFalse();
      }
    }
  }

  private static void answerWithInlineObject(FrameSocket connection, Request lookup)
      throws IOException {
    FrameWriter object = Reply.startSuccess(lookup.sequence());
    object.writeBoolean(true).writeBoolean(false).writeValue(new byte[3]);
    connection.sendFrames(List.of(Reply.finishFrame(object, HybridTimestamp.ZERO)));
  }

  @Test
  void proofRefresherContinuesAfterAFailedTick() throws Exception {
    CausalContext context = new CausalContext(directory.getClusterId(), 1);
    CountDownLatch refreshes = new CountDownLatch(2);
    List<ServerSession> failingSessions =
        new AbstractList<>() {
          @Override
          public ServerSession get(int index) {
            refreshes.countDown();
            throw new OutOfMemoryError("injected by the test");
          }

          @Override
          public int size() {
            return 1;
          }
        };

    ProofRefresher refresher = new ProofRefresher(directory, context, failingSessions);
    try (refresher) {
      assertThat(refreshes.await(30, SECONDS)).as("second refresh").isTrue();
    }
  }

  @Test
  void adoptsAddedStreamsWithoutMovingAKey() {
    try (StandinClient oldClient = new StandinClient(directory);
        StandinClient client = new StandinClient(directory)) {
      assertThatThrownBy(() -> client.updateDirectory(extendDirectory("db/40")))
          .hasMessageContaining("name further ones from db/added/40");
      assertThatThrownBy(() -> extendDirectory("db/added/41"))
          .hasMessageContaining("'db/added/40' is missing");
      client.updateDirectory(extendDirectory("db/added/40", "queue/new/0"));
      assertThat(client.getDatabase().getStream(40)).isEqualTo("db/added/40");
      assertThat(client.getQueue().getPartitionCount("new")).isOne();
      assertThat(IntStream.range(0, 1000).mapToObj(index -> "row-" + index))
          .allMatch(
              key -> client.getDatabase().getShard(key) == oldClient.getDatabase().getShard(key));
      assertThatThrownBy(() -> oldClient.getDatabase().getStream(40))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> client.updateDirectory(directory))
          .hasMessageContaining("is no longer at");
    }
  }

  @Test
  void defersWritesInOrderUntilTheStreamIsAdmitted() throws IOException {
    try (StandinClient client = new StandinClient(directory)) {
      client.updateDirectory(extendDirectory("objects/0"));
      List<CompletableFuture<?>> results =
          new ArrayList<>(List.of(client.getObjectStore().delete("0")));
      try (FrameSocket connection = acceptConnection()) {
        answerHandshake(connection);
        for (Code code : List.of(Code.INVALID_REQUEST, Code.NOT_ADMITTED)) {
          answerOpenStream(
              connection,
              sequence -> Reply.startFailure(sequence, new StandinException(code, "not yet")));
          results.add(client.getObjectStore().delete(String.valueOf(results.size())));
        }
        // The second round follows a refusal of the open stream.
        for (int round = 0; round < 2; round++) {
          answerOpenStream(connection, Reply::startSuccess);
          for (String key : List.of("0", "1", "2")) {
            Request request = readRequest(connection);
            assertThat(request.arguments().readKey()).isEqualTo(key);
            FrameWriter refusal =
                Reply.startFailure(
                    request.sequence(), new StandinException(Code.NOT_ADMITTED, "empty disk"));
            connection.sendFrames(List.of(Reply.finishFrame(refusal, HybridTimestamp.ZERO)));
          }
        }
        assertThat(results).noneMatch(Future::isDone);
      }
    }
  }

  /** The client connects by itself, to present the proof. */
  private StandinClient createClientWithProof(Duration outageTimeout) {
    StandinClient client = new StandinClient(directory, outageTimeout);
    client
        .getCausalContext()
        .observeReply(HybridTimestamp.ZERO, new WriteProof("db", 1, 1, 0, 0, 0, 1));
    return client;
  }

  private ServiceDirectory extendDirectory(String... streams) {
    Map<String, InetSocketAddress> extended = new HashMap<>(addresses);
    List.of(streams).forEach(stream -> extended.put(stream, addresses.get("db/0")));
    return new ServiceDirectory(directory.getClusterId(), 1, extended);
  }

  private static void answerOpenStream(
      FrameSocket connection, Function<Long, FrameWriter> replyFactory) throws IOException {
    Request request = readRequest(connection);
    assertThat(request.operation()).isEqualTo(Operation.OPEN_STREAM);
    connection.sendFrames(
        List.of(Reply.finishFrame(replyFactory.apply(request.sequence()), HybridTimestamp.ZERO)));
  }

  /** Skips the frames that declare a write untracked, which follow replies without a proof. */
  private static Request readRequest(FrameSocket connection) throws IOException {
    Request request = Request.decode(connection.readFrame());
    return request.stream().equals(DependencyFrame.STREAM) ? readRequest(connection) : request;
  }

  private FrameSocket acceptConnection() throws IOException {
    Socket socket = server.accept();
    socket.setSoTimeout(30_000);
    return new FrameSocket(socket);
  }

  private static Handshake answerHandshake(FrameSocket connection) throws IOException {
    Handshake handshake = Handshake.decode(connection.readFrame());
    connection.sendFrames(
        List.of(Reply.finishFrame(Handshake.startAcceptance(LOG_POSITION), HybridTimestamp.ZERO)));
    return handshake;
  }
}
