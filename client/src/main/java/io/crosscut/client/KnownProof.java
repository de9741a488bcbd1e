package io.crosscut.client;

/**
 * A proof of a {@link ProofSet}, with the last log states that earlier proofs of its connection
 * named. Processes that use the same source see mostly the same commits, so these states imply most
 * proofs that one imports from another. Not thread-safe.
 */
final class KnownProof {
  /** About 100 ms of a busy source's commits. */
  static final int MAX_PREDECESSOR_COUNT = 32;

  private static final long[] NO_PREDECESSORS = {};

  private WriteProof proof;
  private long version;

  /** A ring of pairs of a position and a fingerprint. */
  private long[] predecessors = NO_PREDECESSORS;

  private long predecessorCount;

  KnownProof(WriteProof proof, long version) {
    this.proof = proof;
    this.version = version;
  }

  WriteProof getProof() {
    return proof;
  }

  /** Returns the proof version at which the set gained {@link #getProof}. */
  long getVersion() {
    return version;
  }

  /** Replaces the proof by {@code successor}, a later reply on the same connection. */
  void advanceProof(WriteProof successor, long successorVersion) {
    if (predecessorCount == 0) {
      predecessors = new long[2 * MAX_PREDECESSOR_COUNT];
    }
    int index = 2 * (int) (predecessorCount++ % MAX_PREDECESSOR_COUNT);
    predecessors[index] = proof.position();
    predecessors[index + 1] = proof.fingerprint();
    proof = successor;
    version = successorVersion;
  }

  /** Returns whether an earlier proof of this connection named the log state of {@code other}. */
  boolean hasPredecessor(WriteProof other) {
    if (other.position() >= proof.position()) {
      return false;
    }
    for (int index = 0; index < 2 * Math.min(predecessorCount, MAX_PREDECESSOR_COUNT); index += 2) {
      if (predecessors[index] == other.position()
          && predecessors[index + 1] == other.fingerprint()) {
        return true;
      }
    }
    return false;
  }
}
