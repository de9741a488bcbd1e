package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.SignedProof;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The last proof of each of one client's most recently used connections to one address. A proof is
 * presented in several handshakes, because a server can fail before it has stored it. Thread-safe.
 */
final class RecentProofs {
  private final Map<Long, SignedProof> proofsByConnection = new LinkedHashMap<>();

  synchronized void recordProof(long connectionId, SignedProof proof) {
    proofsByConnection.remove(connectionId);
    proofsByConnection.put(connectionId, proof);
    if (proofsByConnection.size() > Handshake.MAX_PROOF_COUNT) {
      proofsByConnection.remove(proofsByConnection.keySet().iterator().next());
    }
  }

  synchronized List<SignedProof> listProofs() {
    return proofsByConnection.values().stream().distinct().toList();
  }
}
