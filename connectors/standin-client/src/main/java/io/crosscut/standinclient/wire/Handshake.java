package io.crosscut.standinclient.wire;

import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * The first frame of a connection. The server answers with a reply of sequence 0, and from then on
 * ignores the earlier connections of the session.
 *
 * @param sessionId a random value that, with a sequence number, identifies a request
 * @param lastSentSequence the requests up to it may have been sent on an earlier connection
 * @param sentAfterPosition a position that the server's log had reached before any unanswered one
 *     of those writes was sent
 * @param requestsProofs the client reads {@link ProofFrame}s and {@link StreamChecksum}s. Release
 *     1.0.0 neither sends nor reads this field
 * @param marksUntrackedWrites the client's {@link DependencyFrame}s name each dependency, or say
 *     that one is missing. Otherwise every write of the connection is untracked (rule 22)
 */
public record Handshake(
    UUID clusterId,
    int timeline,
    long sessionId,
    long lastSentSequence,
    long sentAfterPosition,
    boolean requestsProofs,
    boolean marksUntrackedWrites) {
  private static final int MAGIC_AND_VERSION = 0x58534901;

  /** Creates a handshake that marks untracked writes if it {@code requestsProofs}. */
  public Handshake(
      UUID clusterId,
      int timeline,
      long sessionId,
      long lastSentSequence,
      long sentAfterPosition,
      boolean requestsProofs) {
    this(
        clusterId,
        timeline,
        sessionId,
        lastSentSequence,
        sentAfterPosition,
        requestsProofs,
        requestsProofs);
  }

  /** Creates a handshake after which the server sends only replies. */
  public Handshake(
      UUID clusterId, int timeline, long sessionId, long lastSentSequence, long sentAfterPosition) {
    this(clusterId, timeline, sessionId, lastSentSequence, sentAfterPosition, false);
  }

  /** Creates the handshake of a session's first connection. */
  public Handshake(UUID clusterId, int timeline, long sessionId) {
    this(clusterId, timeline, sessionId, 0, 0);
  }

  public ByteBuffer encode() {
    return new FrameWriter()
        .writeInt(MAGIC_AND_VERSION)
        .writeUuid(clusterId)
        .writeInt(timeline)
        .writeLong(sessionId)
        .writeLong(lastSentSequence)
        .writeLong(sentAfterPosition)
        .writeBoolean(requestsProofs)
        .writeBoolean(marksUntrackedWrites)
        .toFrame();
  }

  /**
   * A server's answer to a handshake.
   *
   * @param checksImports the server supports {@link ImportCheck} and {@link DependencyFrame}
   */
  public record Acceptance(long logPosition, boolean checksImports) {}

  /** Sends this handshake, or throws the {@link StandinException} of a server that refuses it. */
  public Acceptance performOn(FrameSocket socket) throws IOException {
    socket.sendFrames(List.of(encode()));
    Reply reply = Reply.decode(socket.readFrame());
    StandinException refusal = reply.failure();
    if (refusal != null) {
      throw refusal;
    }
    long position = reply.fields().readLong();
    return new Acceptance(position, reply.fields().hasRemaining() && reply.fields().readBoolean());
  }

  public static Handshake decode(FrameReader frame) {
    if (frame.readInt() != MAGIC_AND_VERSION) {
      throw new IllegalArgumentException(
          "the client does not use version 1 of the stand-in protocol");
    }
    return new Handshake(
        frame.readUuid(),
        frame.readInt(),
        frame.readLong(),
        frame.readLong(),
        frame.readLong(),
        frame.hasRemaining() && frame.readBoolean(),
        frame.hasRemaining() && frame.readBoolean());
  }
}
