package io.crosscut.standinclient.wire;

import io.crosscut.client.HybridTimestamp;
import java.nio.ByteBuffer;

/**
 * A decoded request.
 *
 * @param firstPendingSequence the client has the replies of all its writes below this sequence
 * @param token the greatest timestamp that the client has seen
 * @param arguments positioned at the fields that {@link Operation} lists
 */
public record Request(
    long sequence,
    long firstPendingSequence,
    Operation operation,
    HybridTimestamp token,
    String stream,
    FrameReader arguments) {

  /** Fits the header and a typical key. */
  private static final int INITIAL_CAPACITY_BYTES = 96;

  /** Starts a request frame. The caller adds the arguments; {@link #setSequences} completes it. */
  public static FrameWriter startFrame(Operation operation, HybridTimestamp token, String stream) {
    return new FrameWriter(INITIAL_CAPACITY_BYTES)
        .writeLong(0)
        .writeLong(0)
        .writeByte(operation.getCode())
        .writeTimestamp(token)
        .writeKey(stream);
  }

  public static void setSequences(ByteBuffer frame, long sequence, long firstPendingSequence) {
    frame
        .putLong(Integer.BYTES, sequence)
        .putLong(Integer.BYTES + Long.BYTES, firstPendingSequence);
  }

  /** Returns this request with a token of at least {@code minToken}. */
  public Request raiseToken(HybridTimestamp minToken) {
    return token.compareTo(minToken) >= 0
        ? this
        : new Request(sequence, firstPendingSequence, operation, minToken, stream, arguments);
  }

  public static Request decode(FrameReader frame) {
    return new Request(
        frame.readLong(),
        frame.readLong(),
        Operation.fromCode(frame.readByte()),
        frame.readTimestamp(),
        frame.readKey(),
        frame);
  }
}
