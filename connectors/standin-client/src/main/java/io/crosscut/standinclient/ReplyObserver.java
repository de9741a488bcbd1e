package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.SignedProof;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Merges the replies of one connection into causal contexts, in the order of their arrival. */
final class ReplyObserver {
  private static final SecureRandom CONNECTION_IDS = new SecureRandom();

  private final long connectionId = CONNECTION_IDS.nextLong();
  private final RecentProofs recentProofs;

  /** Stays null with a server of release 1.0.0. */
  private @Nullable WriteProof proof;

  ReplyObserver(RecentProofs recentProofs) {
    this.recentProofs = recentProofs;
  }

  /** Merges a {@link ProofFrame} into the context of the whole client. */
  void observeProof(Reply frame, CausalContext context) {
    ProofFrame decoded = ProofFrame.decode(frame, connectionId);
    proof = decoded.proof();
    SignedProof signedProof = decoded.signedProof();
    if (signedProof != null) {
      recentProofs.recordProof(connectionId, signedProof);
    }
    if (!decoded.runs().isEmpty()) {
      context.observeRuns(proof.source(), decoded.runs());
    }
    observeReply(frame, context);
  }

  void observeReply(Reply reply, CausalContext context) {
    if (proof == null) {
      context.observeTimestamp(reply.clock());
    } else {
      context.observeReply(reply.clock(), proof);
    }
  }
}
