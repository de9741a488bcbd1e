package io.crosscut.standinclient.wire;

import io.crosscut.client.LogRun;
import io.crosscut.client.WriteProof;
import java.util.List;

/**
 * The end of a server's log, which covers the data of every reply until the next such frame. It has
 * the form of a reply to {@link #SEQUENCE}, and is sent only if the {@link Handshake} asks for it.
 *
 * @param runs the newest runs of the log in a connection's first frame; empty in the others
 */
public record ProofFrame(WriteProof proof, List<LogRun> runs) {
  public static final long SEQUENCE = -1;

  /** Starts the frame, which {@link Reply#finishFrame} completes. The clock has the epoch. */
  public FrameWriter startFrame() {
    FrameWriter frame =
        Reply.startSuccess(SEQUENCE)
            .writeKey(proof.source())
            .writeLong(proof.runId())
            .writeLong(proof.position())
            .writeLong(proof.fingerprint());
    return frame.writeList(runs, run -> frame.writeLong(run.runId()).writeLong(run.endPosition()));
  }

  /**
   * The client chooses {@code connectionId}, because a copy of a server would repeat its choice.
   */
  public static ProofFrame decode(Reply frame, long connectionId) {
    FrameReader fields = frame.fields();
    return new ProofFrame(
        new WriteProof(
            fields.readKey(),
            fields.readLong(),
            fields.readLong(),
            fields.readLong(),
            frame.clock().epoch(),
            connectionId),
        fields.readList(() -> new LogRun(fields.readLong(), fields.readLong())));
  }
}
