package io.crosscut.standinclient.wire;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import java.nio.ByteBuffer;
import java.util.List;

/** A request with proofs on which all later writes of its connection depend. It has no reply. */
public final class DependencyFrame {
  /** The request is an {@link Operation#OPEN_STREAM} of this name. */
  public static final String STREAM = "/dependencies";

  private static final long SEQUENCE = -3;

  private DependencyFrame() {}

  public static ByteBuffer encodeRequest(List<WriteProof> proofs) {
    return encodeRequest(proofs, /* isUntracked= */ false);
  }

  /**
   * Encodes the request.
   *
   * @param isUntracked the connection's next write also has a dependency that no proof names
   */
  public static ByteBuffer encodeRequest(List<WriteProof> proofs, boolean isUntracked) {
    FrameWriter writer = Request.startFrame(Operation.OPEN_STREAM, HybridTimestamp.ZERO, STREAM);
    writer.writeList(
        proofs, proof -> ProofFrame.writeProof(writer.writeLong(proof.connectionId()), proof));
    writer.writeBoolean(isUntracked);
    ByteBuffer frame = writer.toFrame();
    Request.setSequences(frame, SEQUENCE, 0);
    return frame;
  }

  public static List<WriteProof> readProofs(FrameReader arguments) {
    return arguments.readList(() -> ProofFrame.readProof(arguments, arguments.readLong()));
  }

  /** Reads {@code isUntracked}, which follows the proofs. Release 2.0.0 omits it. */
  public static boolean readUntrackedMark(FrameReader arguments) {
    return arguments.hasRemaining() && arguments.readBoolean();
  }
}
