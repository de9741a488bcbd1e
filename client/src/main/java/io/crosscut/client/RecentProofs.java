package io.crosscut.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The greatest imported proof of each connection, for those that no token of a process names.
 * Beyond the limit it removes the least recently imported connection. That is a dropped dependency,
 * unless a service has logged the proof with a write. Thread-safe.
 */
final class RecentProofs {
  private record HistoryKey(String source, int runId, long connectionId, boolean isSigned) {}

  private record VersionedProof(WriteProof proof, long version) {}

  private final DependencyVersions versions;
  private final LongSupplier loggedVersion;

  /** Guarded by this. */
  private final Map<HistoryKey, VersionedProof> proofs = new LinkedHashMap<>();

  RecentProofs(DependencyVersions versions, LongSupplier loggedVersion) {
    this.versions = versions;
    this.loggedVersion = loggedVersion;
  }

  synchronized void addProof(WriteProof added) {
    HistoryKey key =
        new HistoryKey(added.source(), added.getRunId(), added.connectionId(), added.mac() != 0);
    VersionedProof known = proofs.remove(key);
    if (known != null && known.proof().implies(added)) {
      proofs.put(key, known);
      return;
    }
    proofs.put(key, new VersionedProof(added, versions.incrementVersion()));
    if (proofs.size() > ProofSet.MAX_PROOF_COUNT) {
      Map.Entry<HistoryKey, VersionedProof> oldest = proofs.entrySet().iterator().next();
      if (oldest.getValue().version() > loggedVersion.getAsLong()) {
        versions.recordDrop();
      }
      proofs.remove(oldest.getKey());
    }
  }

  synchronized void removeProofs(Set<WriteProof> removed) {
    proofs.values().removeIf(entry -> removed.contains(entry.proof()));
  }

  /** Passes each proof with a version above {@code version} to {@code visitor}. */
  synchronized void visitProofsAfter(long version, Consumer<WriteProof> visitor) {
    for (VersionedProof entry : proofs.values()) {
      if (entry.version() > version) {
        visitor.accept(entry.proof());
      }
    }
  }
}
