package io.crosscut.systemtests.fuzz;

import static io.crosscut.systemtests.fuzz.Fuzzer.fuzzDecoder;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinServer;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import io.crosscut.systemtests.fuzz.Fuzzer.Sample;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends mutated requests to a stand-in in this process, which must keep serving and restart. */
class StandinFuzzTest {
  private final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
  @TempDir Path directory;
  private ClusterConfig config;
  private long sessionId;

  @AfterEach
  void removeExceptionHandler() {
    Thread.setDefaultUncaughtExceptionHandler(null);
  }

  @Test
  void fuzzHandshakesAndReplies() {
    fuzzDecoder(
        "stand-in handshakes",
        20,
        IllegalArgumentException.class,
        random ->
            new Sample(
                copyBody(new RecordGenerator(random).createValue(Handshake.class).encode()),
                input -> Handshake.decode(new FrameReader(input))));
    fuzzDecoder(
        "stand-in replies",
        100,
        IllegalArgumentException.class,
        random -> {
          StandinException failure =
              new StandinException(
                  new RecordGenerator(random).createValue(StandinException.Code.class), "cause");
          return new Sample(
              copyBody(Reply.startFailure(1, failure).toFrame()),
              input -> Reply.decode(new FrameReader(input)));
        });
  }

  @ParameterizedTest
  @CsvSource({
    "database, db/0, WRITE_ROWS",
    "queue, queue/topic/0, PUBLISH",
    "objects, objects/0, PUT_OBJECT"
  })
  void fuzzServer(String service, String stream, Operation write) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, exception) -> uncaughtExceptions.add(exception));
    try (PortReservation ports = new PortReservation()) {
      String text =
          """
          cluster_id = "%s"
          control_directory = "control"
          standin = [{ name = "server", service = "%s", address = "%s", data_directory = "data", streams = ["%s"] }]
          """
              .formatted(new UUID(1, 1), service, ports.allocateAddress(), stream);
      config = ConfigFiles.read(Files.writeString(directory.resolve(ConfigFiles.FILE_NAME), text));
      try (StandinServer _ = startServer()) {
        fuzzDecoder(
            service + " requests",
            20,
            EOFException.class,
            random -> {
              assertWriteSucceeds(write, stream);
              Operation operation = new RecordGenerator(random).createValue(Operation.class);
              return new Sample(
                  encodeRequest(operation, stream, random.nextInt(4)), this::sendMutatedRequest);
            });
      }
      try (StandinServer _ = startServer()) {
        assertWriteSucceeds(write, stream);
      }
    }
  }

  private StandinServer startServer() throws IOException {
    return StandinServer.start(config, "server", new SystemClock(), new SystemDisk());
  }

  private void assertWriteSucceeds(Operation write, String stream) throws IOException {
    assertThat(sendRequest(encodeRequest(write, stream, Integer.MIN_VALUE), 60_000).failure())
        .isNull();
    assertThat(uncaughtExceptions).isEmpty();
  }

  private void sendMutatedRequest(byte[] body) throws IOException {
    try {
      StandinException failure = sendRequest(body, 10).failure();
      assertThat(String.valueOf(failure))
          .doesNotContain("java.lang.", "java.nio.Buffer", "java.util.");
    } catch (SocketTimeoutException _) {
      // A valid request can wait for a message or for a locked row.
    }
  }

  /** Uses a new session, so that no write is answered as the retry of an earlier one. */
  private Reply sendRequest(byte[] body, int timeoutMs) throws IOException {
    Address address = config.getSource("server", StandinConfig.class).address();
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoLinger(true, 0);
      exchangeFrames(
          socket, copyBody(new Handshake(config.clusterId(), 1, ++sessionId).encode()), 60_000);
      return exchangeFrames(socket, body, timeoutMs);
    }
  }

  private static Reply exchangeFrames(Socket socket, byte[] body, int timeoutMs)
      throws IOException {
    byte[] frame = new byte[Integer.BYTES + body.length];
    ByteBuffer.wrap(frame).putInt(body.length).put(body);
    socket.getOutputStream().write(frame);
    socket.setSoTimeout(timeoutMs);
    return Reply.decode(FrameReader.readFrame(new DataInputStream(socket.getInputStream())));
  }

  private static byte[] encodeRequest(Operation operation, String stream, int keyIndex) {
    FrameWriter frame = Request.startFrame(operation, HybridTimestamp.ZERO, stream);
    String key = "key" + keyIndex;
    UUID id = new UUID(0, keyIndex);
    byte[] value = {1, 2, 3};
    FrameWriter request =
        switch (operation) {
          case WRITE_ROWS ->
              frame
                  .writeBoolean(true)
                  .writeKey(key)
                  .writeBoolean(true)
                  .writeValue(value)
                  .writeBoolean(false);
          case PREPARE ->
              frame
                  .writeUuid(id)
                  .writeInt(0)
                  .writeBoolean(true)
                  .writeKey("new" + key)
                  .writeValue(value)
                  .writeBoolean(false);
          case DECIDE, RESOLVE ->
              frame.writeUuid(id).writeBoolean(true).writeList(List.of(0), frame::writeInt);
          case SCAN_ROWS, LIST_OBJECTS -> frame.writeKey(key).writeInt(10);
          case PUBLISH, PUT_OBJECT -> frame.writeKey(key).writeValue(value);
          case CONSUME -> frame.writeLong(0).writeInt(10).writeInt(0);
          case COMMIT_OFFSET -> frame.writeKey(key).writeLong(0);
          case READ_BLOB -> frame.writeUuid(id).writeLong(0).writeInt(10);
          case WRITE_CHUNK -> frame.writeUuid(id).writeValue(value);
          case COMMIT_UPLOAD -> frame.writeKey(key).writeUuid(id);
          case DELETE_DECISION, FENCE_PREPARE, FINISH_UPLOAD -> frame.writeUuid(id);
          case OPEN_STREAM -> frame.writeInt(1);
          default -> frame.writeKey(key);
        };
    ByteBuffer encoded = request.toFrame();
    Request.setSequences(encoded, 1, 0);
    return copyBody(encoded);
  }

  private static byte[] copyBody(ByteBuffer frame) {
    byte[] body = new byte[frame.limit() - Integer.BYTES];
    frame.get(Integer.BYTES, body);
    return body;
  }
}
