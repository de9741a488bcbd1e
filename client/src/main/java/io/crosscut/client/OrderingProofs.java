package io.crosscut.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The greatest proof of each connection in the tokens that a process has imported only for their
 * order. Beyond the limit it drops the least recently imported connection. Thread-safe.
 */
final class OrderingProofs {
  private record ConnectionKey(String source, long connectionId) {}

  /** Guarded by this. */
  private final Map<ConnectionKey, WriteProof> proofs = new LinkedHashMap<>();

  private final AtomicLong version = new AtomicLong();

  /** Returns the number of added proofs that no earlier one implied. */
  long getVersion() {
    return version.get();
  }

  synchronized void addProof(WriteProof added) {
    ConnectionKey key = new ConnectionKey(added.source(), added.connectionId());
    WriteProof known = proofs.remove(key);
    if (known != null && known.implies(added)) {
      proofs.put(key, known);
      return;
    }
    proofs.put(key, added);
    if (proofs.size() > ProofSet.MAX_PROOF_COUNT) {
      proofs.remove(proofs.keySet().iterator().next());
    }
    version.incrementAndGet();
  }

  synchronized List<WriteProof> listProofs() {
    return List.copyOf(proofs.values());
  }
}
