package io.crosscut.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * The writes that a context has seen. A proof is removed only for one that implies it; otherwise
 * the set becomes incomplete. See journal/write-proofs.md.
 */
final class ProofSet {
  /** Exceeds what a token holds, because services can still replace the surplus. */
  static final int MAX_PROOF_COUNT = 2 * CausalToken.MAX_PROOF_COUNT;

  /** A source with fewer proofs may exceed {@link #MAX_PROOF_COUNT}, which others have used up. */
  private static final int RESERVED_COUNT_PER_SOURCE = 128;

  /** Bounds the reserves, because an imported token can name any source. */
  private static final int MAX_COUNT_WITH_RESERVES = 4 * MAX_PROOF_COUNT;

  private final Map<String, List<WriteProof>> proofsBySource = new TreeMap<>();
  private boolean isComplete = true;
  private int proofCount;

  /** Counts the added proofs. Any thread may read it. */
  private final AtomicLong version = new AtomicLong();

  long getVersion() {
    return version.get();
  }

  boolean isComplete() {
    return isComplete;
  }

  int getProofCount() {
    return proofCount;
  }

  List<WriteProof> listProofs() {
    List<WriteProof> proofs = new ArrayList<>(proofCount);
    proofsBySource.values().forEach(proofs::addAll);
    return proofs;
  }

  /** An incomplete set keeps its proofs, which are still evidence of lost writes. */
  void markIncomplete() {
    isComplete = false;
  }

  /** Returns false if the set is full, and so does not imply {@code added}. */
  boolean addProof(WriteProof added) {
    List<WriteProof> proofs = proofsBySource.getOrDefault(added.source(), List.of());
    for (WriteProof proof : proofs) {
      if (proof.implies(added)) {
        return true;
      }
    }
    removeProofs(added.source(), added::implies);
    if (proofCount
        >= (proofs.size() < RESERVED_COUNT_PER_SOURCE
            ? MAX_COUNT_WITH_RESERVES
            : MAX_PROOF_COUNT)) {
      markIncomplete();
      return false;
    }
    proofsBySource.computeIfAbsent(added.source(), source -> new ArrayList<>()).add(added);
    proofCount++;
    version.incrementAndGet();
    return true;
  }

  void removeProofs(String source, Predicate<WriteProof> condition) {
    List<WriteProof> proofs = proofsBySource.get(source);
    if (proofs != null) {
      proofCount -= proofs.size();
      proofs.removeIf(condition);
      proofCount += proofs.size();
    }
  }
}
