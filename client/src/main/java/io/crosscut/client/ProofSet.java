package io.crosscut.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

  private final Map<String, List<KnownProof>> proofsBySource = new LinkedHashMap<>();
  private final BiPredicate<WriteProof, WriteProof> implication;
  private final LongSupplier versionSource;
  private final boolean keepsPredecessors;
  private boolean isComplete = true;
  private int proofCount;

  /**
   * Creates an empty set.
   *
   * @param implication tells whether its first argument implies its second
   * @param versionSource returns the version of each added proof
   * @param keepsPredecessors see {@link KnownProof}; only for replies, whose connection ids are
   *     authentic
   */
  ProofSet(
      BiPredicate<WriteProof, WriteProof> implication,
      LongSupplier versionSource,
      boolean keepsPredecessors) {
    this.implication = implication;
    this.versionSource = versionSource;
    this.keepsPredecessors = keepsPredecessors;
  }

  boolean isComplete() {
    return isComplete;
  }

  int getProofCount() {
    return proofCount;
  }

  /** Passes each proof with a version above {@code version} to {@code visitor}. */
  void visitProofsAfter(long version, Consumer<WriteProof> visitor) {
    for (List<KnownProof> proofs : proofsBySource.values()) {
      for (KnownProof known : proofs) {
        if (known.getVersion() > version) {
          visitor.accept(known.getProof());
        }
      }
    }
  }

  /** An incomplete set keeps its proofs, which are still evidence of lost writes. */
  void markIncomplete() {
    isComplete = false;
  }

  boolean impliesProof(WriteProof other) {
    for (KnownProof known : proofsBySource.getOrDefault(other.source(), List.of())) {
      if (implication.test(known.getProof(), other) || known.hasPredecessor(other)) {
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
    List<KnownProof> proofs = proofsBySource.getOrDefault(added.source(), List.of());
    for (KnownProof known : proofs) {
      if (keepsPredecessors && known.getProof().connectionId() == added.connectionId()) {
        known.advanceProof(added, versionSource.getAsLong());
        removeProofs(
            added.source(), other -> !other.equals(added) && implication.test(added, other));
        return true;
      }
    }
    removeProofs(added.source(), known -> implication.test(added, known));
    if (proofCount
        >= (proofs.size() < RESERVED_COUNT_PER_SOURCE
            ? MAX_COUNT_WITH_RESERVES
            : MAX_PROOF_COUNT)) {
      markIncomplete();
      return false;
    }
    proofsBySource
        .computeIfAbsent(added.source(), source -> new ArrayList<>())
        .add(new KnownProof(added, versionSource.getAsLong()));
    proofCount++;
    return true;
  }

  void removeProofs(String source, Predicate<WriteProof> condition) {
    List<KnownProof> proofs = proofsBySource.get(source);
    if (proofs != null) {
      proofCount -= proofs.size();
      proofs.removeIf(known -> condition.test(known.getProof()));
      proofCount += proofs.size();
    }
  }
}
