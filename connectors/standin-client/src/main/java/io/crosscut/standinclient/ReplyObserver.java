package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.StreamChecksum;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Merges the replies of one connection into causal contexts, in the order of their arrival. */
final class ReplyObserver {
  private static final SecureRandom CONNECTION_IDS = new SecureRandom();

  private final long connectionId = CONNECTION_IDS.nextLong(1, Long.MAX_VALUE);
  private final StreamChecksum checksum = new StreamChecksum();

  /** Null until the first {@link ProofFrame}. */
  private @Nullable WriteProof proof;

  long getConnectionId() {
    return connectionId;
  }

  /**
   * Decodes the connection's next frame.
   *
   * @throws IllegalArgumentException unless the sender of the earlier frames has sent it
   */
  Reply decodeFrame(FrameReader frame) {
    Reply reply = Reply.decode(frame);
    if (proof != null || reply.sequence() == ProofFrame.SEQUENCE) {
      checksum.verifyFrame(frame);
    }
    return reply;
  }

  /** Keeps a {@link ProofFrame} for the replies that follow it, and returns its source. */
  String observeProof(Reply frame) {
    proof = ProofFrame.readProof(frame.fields(), connectionId);
    return proof.source();
  }

  void observeReply(Reply reply, CausalContext context) {
    if (proof == null) {
      context.observeTimestamp(reply.clock());
    } else {
      context.observeReply(reply.clock(), proof);
    }
  }
}
