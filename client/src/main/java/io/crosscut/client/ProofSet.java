package io.crosscut.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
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
  private final BiPredicate<WriteProof, WriteProof> implication;
  private final Runnable additionListener;
  private boolean isComplete = true;
  private int proofCount;

  /** {@code implication} tells whether its first argument implies its second. */
  ProofSet(BiPredicate<WriteProof, WriteProof> implication, Runnable additionListener) {
    this.implication = implication;
    this.additionListener = additionListener;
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

  boolean impliesProof(WriteProof other) {
    for (WriteProof proof : proofsBySource.getOrDefault(other.source(), List.of())) {
      if (implication.test(proof, other)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the set is full, and so does not imply {@code added}. */
  boolean addProof(WriteProof added) {
    if (impliesProof(added)) {
      return true;
    }
    List<WriteProof> proofs = proofsBySource.getOrDefault(added.source(), List.of());
    removeProofs(added.source(), known -> implication.test(added, known));
    if (proofCount
        >= (proofs.size() < RESERVED_COUNT_PER_SOURCE
            ? MAX_COUNT_WITH_RESERVES
            : MAX_PROOF_COUNT)) {
      markIncomplete();
      return false;
    }
    proofsBySource.computeIfAbsent(added.source(), source -> new ArrayList<>()).add(added);
    proofCount++;
    additionListener.run();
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
