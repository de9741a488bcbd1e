package io.crosscut.standinclient.wire;

import io.crosscut.client.LogRun;
import io.crosscut.client.WriteProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a server's log, which covers the data of every reply until the next such frame. It has
 * the form of a reply to {@link #SEQUENCE}, and is sent only if the {@link Handshake} asks for it.
 *
 * @param runs the newest runs of the log in a connection's first frame; empty in the others
 * @param signedProof the signed form of {@code proof}; null while the server has no key
 */
public record ProofFrame(WriteProof proof, List<LogRun> runs, @Nullable SignedProof signedProof) {
  public static final long SEQUENCE = -1;

  /** Starts the frame, which {@link Reply#finishFrame} completes. The clock has the epoch. */
  public FrameWriter startFrame() {
    FrameWriter frame =
        Reply.startSuccess(SEQUENCE)
            .writeKey(proof.source())
            .writeLong(proof.runId())
            .writeLong(proof.position())
            .writeLong(proof.fingerprint());
    frame.writeList(runs, run -> frame.writeLong(run.runId()).writeLong(run.endPosition()));
    frame.writeBoolean(signedProof != null);
    if (signedProof != null) {
      signedProof.writeSignature(frame);
    }
    return frame;
  }

  /**
   * The client chooses {@code connectionId}, because a copy of a server would repeat its choice.
   */
  public static ProofFrame decode(Reply frame, long connectionId) {
    FrameReader fields = frame.fields();
    WriteProof proof =
        new WriteProof(
            fields.readKey(),
            fields.readLong(),
            fields.readLong(),
            fields.readLong(),
            frame.clock().epoch(),
            connectionId);
    return new ProofFrame(
        proof,
        fields.readList(() -> new LogRun(fields.readLong(), fields.readLong())),
        fields.readBoolean()
            ? SignedProof.readSignature(
                proof.runId(), proof.position(), proof.fingerprint(), fields)
            : null);
  }
}
