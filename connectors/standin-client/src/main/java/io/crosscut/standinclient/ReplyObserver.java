package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Merges the replies of one connection into causal contexts, in the order of their arrival. */
final class ReplyObserver {
  private static final SecureRandom CONNECTION_IDS = new SecureRandom();

  private long connectionId = CONNECTION_IDS.nextLong();

  /** Stays null with a server of release 1.0.0. */
  private @Nullable WriteProof proof;

  /** Keeps a {@link ProofFrame} for the replies that follow it, and returns its source. */
  String observeProof(Reply frame) {
    long previousFingerprint = frame.fields().readLong();
    if (proof != null && proof.fingerprint() != previousFingerprint) {
      // A memory snapshot has answered a request again, and TCP has discarded that reply as a
      // retransmission. The stream now continues with another history.
      connectionId = CONNECTION_IDS.nextLong();
    }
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
