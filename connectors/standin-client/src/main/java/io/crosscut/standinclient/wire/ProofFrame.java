package io.crosscut.standinclient.wire;

import io.crosscut.client.WriteProof;

/**
 * The end of a server's log, which covers the data of every reply until the next such frame. It has
 * the form of a reply to {@link #SEQUENCE}, and is sent only if the {@link Handshake} asks for it.
 */
public final class ProofFrame {
  public static final long SEQUENCE = -1;

  /**
   * {@link Operation#OPEN_STREAM} of this stream checks proofs. The arguments are a list of proofs,
   * and the reply has for each whether the log contains it.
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
