package io.crosscut.standinclient.wire;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Takes the place of a {@link Handshake}, and asks a server for its {@link ServiceDirectory}. The
 * connection ends after the reply, which has the directory only if its timeline is after {@code
 * knownTimeline}.
 */
public record DirectoryQuery(UUID clusterId, int knownTimeline) {
  private static final long MAGIC_AND_VERSION = 0x5853_4451_0000_0001L;

  /** Returns the query in {@code frame}, or empty without consuming another kind of frame. */
  public static Optional<DirectoryQuery> tryDecode(FrameReader frame) {
    if (frame.peekLong() != MAGIC_AND_VERSION) {
      return Optional.empty();
    }
    frame.readLong();
    return Optional.of(new DirectoryQuery(frame.readUuid(), frame.readInt()));
  }

  /** Throws {@link IllegalArgumentException} if {@code directory} is of another cluster. */
  public ByteBuffer encodeReply(ServiceDirectory directory) {
    if (!directory.getClusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "the server belongs to cluster " + directory.getClusterId() + ", not " + clusterId);
    }
    FrameWriter reply = Reply.startSuccess(0).writeInt(directory.getTimeline());
    if (directory.getTimeline() > knownTimeline) {
      reply.writeList(
          directory.getStreams(),
          stream -> {
            InetSocketAddress address = directory.getAddress(stream);
            reply.writeKey(stream).writeKey(address.getHostString()).writeInt(address.getPort());
          });
    }
    return Reply.finishFrame(reply, HybridTimestamp.ZERO);
  }

  /**
   * Sends this query, and returns the server's directory if that is newer.
   *
   * @throws StandinException if the server refuses it
   */
  public Optional<ServiceDirectory> performOn(FrameSocket socket) throws IOException {
    socket.sendFrames(
        List.of(
            new FrameWriter()
                .writeLong(MAGIC_AND_VERSION)
                .writeUuid(clusterId)
                .writeInt(knownTimeline)
                .toFrame()));
    Reply reply = Reply.decode(socket.readFrame());
    StandinException refusal = reply.failure();
    if (refusal != null) {
      throw refusal;
    }
    FrameReader fields = reply.fields();
    int timeline = fields.readInt();
    if (timeline <= knownTimeline) {
      return Optional.empty();
    }
    Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
    fields
        .readList(
            () ->
                Map.entry(
                    fields.readKey(),
                    InetSocketAddress.createUnresolved(fields.readKey(), fields.readInt())))
        .forEach(entry -> addressesByStream.put(entry.getKey(), entry.getValue()));
    return Optional.of(new ServiceDirectory(clusterId, timeline, addressesByStream));
  }
}
