package io.crosscut.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The greatest imported proof of each connection, for those that no token of a process names.
 * Beyond the limit it drops the least recently imported connection. Thread-safe.
 */
final class RecentProofs {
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

  synchronized void removeProofs(Set<WriteProof> removed) {
    proofs.values().removeIf(removed::contains);
  }

  synchronized List<WriteProof> listProofs() {
    return List.copyOf(proofs.values());
  }
}
