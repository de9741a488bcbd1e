package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A blocking client without retries. */
final class RawClient implements Closeable {
  private final FrameSocket socket;
  private final List<String> shardStreams;

  RawClient(ClusterConfig config, String name, long sessionId) throws IOException {
    shardStreams = ServiceDirectories.fromConfig(config).getShardStreams();
    Address address = config.getSource(name, StandinConfig.class).address();
    socket = new FrameSocket(new Socket(address.host(), address.port()));
    new Handshake(config.clusterId(), config.getTimeline(), sessionId).performOn(socket);
  }

  /** Sends a request that acknowledges no earlier reply. */
  Reply sendRequest(
      long sequence, Operation operation, String stream, Consumer<FrameWriter> argumentWriter)
      throws IOException {
    writeRequest(sequence, operation, stream, argumentWriter);
    return Reply.decode(socket.readFrame());
  }

  void writeRequest(
      long sequence, Operation operation, String stream, Consumer<FrameWriter> argumentWriter)
      throws IOException {
    FrameWriter writer = Request.startFrame(operation, HybridTimestamp.ZERO, stream);
    argumentWriter.accept(writer);
    ByteBuffer frame = writer.toFrame();
    Request.setSequences(frame, sequence, 0);
    socket.sendFrames(List.of(frame));
  }

  /** Prepares the insertion of {@code key}, with shard 0 as the decision shard. */
  void prepareRow(long sequence, UUID id, int shard, String key) throws IOException {
    Reply reply =
        sendRequest(
            sequence,
            Operation.PREPARE,
            shardStreams.get(shard),
            arguments ->
                arguments
                    .writeUuid(id)
                    .writeInt(0)
                    .writeBoolean(true)
                    .writeKey(key)
                    .writeValue(key.getBytes(UTF_8))
                    .writeBoolean(false));
    assertThat(reply.failure()).isNull();
  }

  /** Asks shard 0 to commit, and returns whether it did. */
  boolean decideCommit(long sequence, UUID id, int otherShard) throws IOException {
    FrameReader fields =
        sendRequest(
                sequence,
                Operation.DECIDE,
                "db/0",
                arguments ->
                    arguments
                        .writeUuid(id)
                        .writeBoolean(true)
                        .writeList(List.of(otherShard), arguments::writeInt))
            .fields();
    fields.readLong();
    return fields.readLong() == 1;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
