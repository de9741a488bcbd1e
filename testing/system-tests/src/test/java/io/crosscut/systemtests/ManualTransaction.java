package io.crosscut.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A two-phase commit whose steps the test sends one by one. Shard 0 decides, and shard N inserts
 * the row {@code NAME/N}.
 */
final class ManualTransaction {
  private final ServiceDirectory directory;
  private final String name;
  private final UUID id = UUID.randomUUID();
  private HybridTimestamp token = HybridTimestamp.ZERO;

  ManualTransaction(ClusterConfig config, String name) {
    directory = ServiceDirectories.fromConfig(config);
    this.name = name;
  }

  /** Returns the first epoch whose cut has all steps so far. */
  long getEpoch() {
    return token.epoch();
  }

  void prepareShards(int... shards) throws IOException {
    for (int shard : shards) {
      sendStep(
          Operation.PREPARE,
          shard,
          arguments ->
              arguments
                  .writeInt(0)
                  .writeList(
                      List.of(name + "/" + shard),
                      key -> arguments.writeKey(key).writeValue(key.getBytes(UTF_8))));
    }
  }

  void decideCommit(Integer... otherShards) throws IOException {
    sendStep(
        Operation.DECIDE,
        0,
        arguments ->
            arguments.writeBoolean(true).writeList(List.of(otherShards), arguments::writeInt));
  }

  void resolveShard(int shard, boolean isCommitted) throws IOException {
    sendStep(Operation.RESOLVE, shard, arguments -> arguments.writeBoolean(isCommitted));
  }

  private void sendStep(Operation operation, int shard, Consumer<FrameWriter> argumentWriter)
      throws IOException {
    String stream = directory.getShardStreams().get(shard);
    FrameWriter request = Request.startFrame(operation, token, stream).writeUuid(id);
    argumentWriter.accept(request);
    ByteBuffer frame = request.toFrame();
    Request.setSequences(frame, 1, 0);
    Handshake handshake =
        new Handshake(directory.getClusterId(), directory.getTimeline(), new Random().nextLong());
    InetSocketAddress address = directory.getAddress(stream);
    try (FrameSocket socket =
        new FrameSocket(new Socket(address.getHostString(), address.getPort()))) {
      for (ByteBuffer message : List.of(handshake.encode(), frame)) {
        socket.sendFrames(List.of(message));
        Reply reply = Reply.decode(socket.readFrame());
        assertThat(reply.failure()).isNull();
        token = HybridTimestamp.max(token, reply.clock());
      }
    }
  }
}
