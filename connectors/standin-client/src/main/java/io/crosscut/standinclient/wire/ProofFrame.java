package io.crosscut.standinclient.wire;

import io.crosscut.client.WriteProof;
import java.util.List;

/**
 * The end of a server's log, which covers the data of every reply until the next such frame. It has
 * the form of a reply to {@link #SEQUENCE}, and is sent only if the {@link Handshake} asks for it.
 */
public final class ProofFrame {
  public static final long SEQUENCE = -1;

  /**
   * {@link Operation#OPEN_STREAM} of this stream checks proofs. The arguments are from {@link
   * #writeCheckedProofs}, and the reply has for each proof whether the log contains it.
   */
  public static final String CHECK_STREAM = "";

  private ProofFrame() {}

  /** Starts the frame, which {@link Reply#finishFrame} completes. */
  public static FrameWriter startFrame(WriteProof proof) {
    return writeProof(Reply.startSuccess(SEQUENCE), proof);
  }

  /** Omits the connection id. The client chooses it, because a server's copy would repeat one. */
  public static FrameWriter writeProof(FrameWriter frame, WriteProof proof) {
    return frame
        .writeKey(proof.source())
        .writeLong(proof.position())
        .writeLong(proof.fingerprint())
        .writeLong(proof.epoch())
        .writeLong(proof.savedEpoch())
        .writeLong(proof.mac());
  }

  public static void writeCheckedProofs(FrameWriter frame, List<WriteProof> proofs) {
    frame.writeList(proofs, proof -> writeProof(frame, proof));
    proofs.forEach(proof -> frame.writeLong(proof.connectionId()));
  }

  /** Release 2.0.0 omits the connection ids, which follow the list. */
  public static List<WriteProof> readCheckedProofs(FrameReader frame) {
    List<WriteProof> proofs = frame.readList(() -> readProof(frame, 0));
    return frame.hasRemaining()
        ? proofs.stream().map(proof -> proof.withConnection(frame.readLong(), proof.mac())).toList()
        : proofs;
  }

  public static WriteProof readProof(FrameReader frame, long connectionId) {
    return new WriteProof(
        frame.readKey(),
        frame.readLong(),
        frame.readLong(),
        frame.readLong(),
        frame.readLong(),
        frame.readLong(),
        connectionId);
  }
}
