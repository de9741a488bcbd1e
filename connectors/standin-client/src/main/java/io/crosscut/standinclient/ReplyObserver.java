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

  private final long connectionId = CONNECTION_IDS.nextLong();

  /** Stays null with a server of release 1.0.0. */
  private @Nullable WriteProof proof;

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
