package io.crosscut.standinclient.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standinclient.StandinException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A decoded reply.
 *
 * @param clock the stream's clock, read after the data
 * @param failure null if the operation succeeded
 * @param fields positioned at the fields that {@link Operation} lists
 */
public record Reply(
    long sequence, HybridTimestamp clock, @Nullable StandinException failure, FrameReader fields) {
  /**
   * Starts the frame of a success. The caller adds the fields; {@link #finishFrame} completes it.
   */
  public static FrameWriter startSuccess(long sequence) {
    return startFrame(sequence).writeBoolean(true);
  }

  public static FrameWriter startFailure(long sequence, StandinException failure) {
    return startFrame(sequence)
        .writeBoolean(false)
        .writeKey(failure.getCode().name())
        .writeValue(String.valueOf(failure.getMessage()).getBytes(UTF_8));
  }

  /** Starts a failure whose one field is the forged token. Version 1.0.0 ignores that field. */
  public static FrameWriter startTokenRefusal(Request request) {
    return startFailure(
            request.sequence(),
            new StandinException(
                StandinException.Code.INVALID_REQUEST,
                "the causal token is forged: no service has issued its epoch "
                    + request.token().epoch()
                    + "; import only unchanged results of exportToken, and repeat the request"))
        .writeTimestamp(request.token());
  }

  /** Returns the token of {@link #startTokenRefusal}, or null for any other reply. Call it once. */
  public @Nullable HybridTimestamp readRefusedToken() {
    return failure != null && fields.hasRemaining() ? fields.readTimestamp() : null;
  }

  /** Sets the clock last, because it must be read after the data. */
  public static ByteBuffer finishFrame(FrameWriter reply, HybridTimestamp clock) {
    ByteBuffer frame = reply.toFrame();
    clock.writeTo(frame.position(Integer.BYTES + Long.BYTES));
    return frame.position(0);
  }

  public static Reply decode(FrameReader frame) {
    long sequence = frame.readLong();
    HybridTimestamp clock = frame.readTimestamp();
    StandinException failure =
        frame.readBoolean()
            ? null
            : new StandinException(
                StandinException.Code.valueOf(frame.readKey()),
                new String(frame.readValue(), UTF_8));
    return new Reply(sequence, clock, failure, frame);
  }

  private static FrameWriter startFrame(long sequence) {
    return new FrameWriter().writeLong(sequence).writeTimestamp(HybridTimestamp.ZERO);
  }
}
