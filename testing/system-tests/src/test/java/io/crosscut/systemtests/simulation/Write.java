package io.crosscut.systemtests.simulation;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import java.util.Arrays;
import java.util.List;

/** One record as the clients know it. */
final class Write {
  static final long NEVER = Long.MAX_VALUE;

  final String source;
  final int streamIndex;
  final byte[] mutations;

  /**
   * The newest write of each lineage that the client had seen when it issued this one, and the
   * newest before each unnoticed rollback.
   */
  final List<Write> dependencies;

  /** The index in the source's history; -1 while the write is not part of it. */
  int logIndex = -1;

  Lineage lineage;

  /** The preceding write of the log to which this one was appended; null for the first. */
  Write predecessor;

  long position;

  long acknowledgedAtNanos = NEVER;
  boolean revealed;

  /** A rollback that no backup node can notice has removed it from its lineage. */
  boolean isRolledBack;

  /**
   * A rollback with memory has lowered {@code committed_position} below it. A marker can then omit
   * it, even if the next start recovers it.
   */
  boolean wasUnpublished;

  /** No standby was able to check its proof, so a cut counts as untracked instead. */
  boolean isCountedAsUntracked;

  /**
   * The input of {@link TokenChecker}. No expected result is derived from a timestamp or an epoch.
   */
  HybridTimestamp replyClock;

  WriteProof replyProof;

  /** The proofs that the request carries. */
  List<WriteProof> proofs = List.of();

  /** The client had a proof that {@link #proofs} lacks. */
  boolean omitsProofs;

  /** Identifies the key with which the service has verified {@link #proofs}; 0 without one. */
  long serviceKeyId;

  /** The client exits after the reply, so it presents no proof to the source. */
  boolean isLastRequest;

  /** What the client's context exported after the reply; null if that has not arrived. */
  String clientToken;

  /** Whether that context had a reply of a clone, or of a service that had lost writes. */
  boolean clientObservedBreak;

  Write(String source, int streamIndex, byte[] mutations, List<Write> dependencies) {
    this.source = source;
    this.streamIndex = streamIndex;
    this.mutations = mutations;
    this.dependencies = dependencies;
  }

  boolean hasContent(int otherStreamIndex, byte[] bytes, int offset, int length) {
    return streamIndex == otherStreamIndex
        && Arrays.equals(mutations, 0, mutations.length, bytes, offset, offset + length);
  }

  @Override
  public String toString() {
    return "record " + logIndex + " of " + source;
  }
}
