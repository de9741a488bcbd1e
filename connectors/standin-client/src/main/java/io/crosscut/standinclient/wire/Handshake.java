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
 * @param requestsProofs the client reads {@link ProofFrame}s and {@link StreamChecksum}s
 * @param marksUntrackedWrites the client's {@link DependencyFrame}s name each dependency, or say
 *     that one is missing. Otherwise every write of the connection is untracked (rule 22)
 * @param connectionId the {@code connectionId} of this connection's proofs, or 0 if the MAC is not
 *     to cover it
 */
public record Handshake(
    UUID clusterId,
    int timeline,
    long sessionId,
    long lastSentSequence,
    long sentAfterPosition,
    boolean requestsProofs,
    boolean marksUntrackedWrites,
    long connectionId) {
  private static final int MAGIC_AND_VERSION = 0x58534901;

  /** Release 2.0.0 sends 1, and its clients accept any value but 0. Earlier servers send none. */
  private static final int SERVER_VERSION = 2;

  /**
   * Creates a handshake that requests proofs and marks untracked writes, unless {@code
   * connectionId} is 0.
   */
  public Handshake(
      UUID clusterId,
      int timeline,
      long sessionId,
      long lastSentSequence,
      long sentAfterPosition,
      long connectionId) {
    this(
        clusterId,
        timeline,
        sessionId,
        lastSentSequence,
        sentAfterPosition,
        connectionId != 0,
        connectionId != 0,
        connectionId);
  }

  /** Creates a handshake after which the server sends only replies. */
  public Handshake(
      UUID clusterId, int timeline, long sessionId, long lastSentSequence, long sentAfterPosition) {
    this(
        clusterId, timeline, sessionId, lastSentSequence, sentAfterPosition, /* connectionId= */ 0);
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
        .writeLong(connectionId)
        .toFrame();
  }

  /** Starts the answer of a server that accepts a handshake. */
  public static FrameWriter startAcceptance(long logPosition) {
    return Reply.startSuccess(0).writeLong(logPosition).writeByte(SERVER_VERSION);
  }

  /**
   * Sends this handshake, and returns the position of the server's log.
   *
   * @throws StandinException if the server refuses it, or is of an earlier release
   */
  public long performOn(FrameSocket socket) throws IOException {
    socket.sendFrames(List.of(encode()));
    Reply reply = Reply.decode(socket.readFrame());
    StandinException refusal = reply.failure();
    if (refusal != null) {
      throw refusal;
    }
    long position = reply.fields().readLong();
    if (!reply.fields().hasRemaining() || reply.fields().readByte() < SERVER_VERSION) {
      throw new StandinException(
          StandinException.Code.INVALID_REQUEST,
          "the stand-in runs an earlier release than this client library; upgrade all standbys and"
              + " stand-ins, or use the client library of their release");
    }
    return position;
  }

  public static Handshake decode(FrameReader frame) {
    if (frame.readInt() != MAGIC_AND_VERSION) {
      throw new IllegalArgumentException(
          "the client does not use version 1 of the stand-in protocol");
    }
    UUID clusterId = frame.readUuid();
    int timeline = frame.readInt();
    long sessionId = frame.readLong();
    long lastSentSequence = frame.readLong();
    long sentAfterPosition = frame.readLong();
    if (!frame.hasRemaining()) {
      throw new IllegalArgumentException(
          "the client library is of release 1.0.0, whose writes name no dependency; upgrade it to"
              + " 2.0.0 or later");
    }
    return new Handshake(
        clusterId,
        timeline,
        sessionId,
        lastSentSequence,
        sentAfterPosition,
        frame.readBoolean(),
        frame.hasRemaining() && frame.readBoolean(),
        frame.hasRemaining() ? frame.readLong() : 0);
  }
}
