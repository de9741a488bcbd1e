package io.crosscut.standinclient.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standinclient.StandinException;
import java.nio.ByteBuffer;
import java.util.List;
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
   * The sequence of a reply without fields, which shows that a server is working on a request that
   * takes long. Clients that request proofs get it.
   */
  public static final long HEARTBEAT_SEQUENCE = -4;

  /**
   * The refusal of a write whose {@code token} is forged.
   *
   * @param sources the names of all sources of the cluster
   */
  public record TokenRefusal(HybridTimestamp token, List<String> sources) {}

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

  /** Starts a failure with the fields of a {@link TokenRefusal}. */
  public static FrameWriter startTokenRefusal(Request request, List<String> sources) {
    FrameWriter writer =
        startFailure(
            request.sequence(),
            new StandinException(
                StandinException.Code.INVALID_REQUEST,
                "the causal token is forged: no service has issued its epoch "
                    + request.token().epoch()
                    + "; repeat the work in a new scope without that token. If the process's own"
                    + " context has imported it, writes fail until the client has reached every"
                    + " source"));
    writer.writeTimestamp(request.token()).writeList(sources, writer::writeKey);
    return writer;
  }

  /** Returns the fields of {@link #startTokenRefusal}, or null for another reply. Call it once. */
  public @Nullable TokenRefusal readTokenRefusal() {
    return failure != null && fields.hasRemaining()
        ? new TokenRefusal(fields.readTimestamp(), fields.readList(fields::readKey))
        : null;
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
