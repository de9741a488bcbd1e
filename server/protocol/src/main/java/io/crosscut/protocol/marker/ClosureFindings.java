package io.crosscut.protocol.marker;

import io.crosscut.connector.source.Proof;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.codec.Hashes;
import java.util.ArrayList;
import java.util.List;

/**
 * Why one source's share of a cut is not known to be closed.
 *
 * @param untrackedWriteCount its writes without a complete token, and their dependencies on streams
 *     that no source has (rule 22)
 * @param missingDependencyCount the dependencies on this source that its service lacks (rule 28)
 * @param firstMissingDependency describes one of those; empty if there is none
 * @param missingDependencyHashes identify the first of those
 */
public record ClosureFindings(
    long untrackedWriteCount,
    long missingDependencyCount,
    String firstMissingDependency,
    List<Long> missingDependencyHashes) {
  public static final ClosureFindings NONE = new ClosureFindings(0, 0, "", List.of());

  /** A break waives at most 64 proofs. */
  private static final int MAX_HASH_COUNT = 32;

  public ClosureFindings addUntrackedWrites(long count) {
    return new ClosureFindings(
        untrackedWriteCount + count,
        missingDependencyCount,
        firstMissingDependency,
        missingDependencyHashes);
  }

  public ClosureFindings addMissingDependency(ExternalDependency dependency, String description) {
    List<Long> hashes = new ArrayList<>(missingDependencyHashes);
    if (hashes.size() < MAX_HASH_COUNT) {
      byte[] bytes = DependencyToken.createToken(List.of(dependency)).encodeBytes();
      hashes.add(Hashes.computeHash(bytes, 0, bytes.length));
    }
    return new ClosureFindings(
        untrackedWriteCount,
        missingDependencyCount + 1,
        missingDependencyCount == 0 ? description : firstMissingDependency,
        List.copyOf(hashes));
  }

  /**
   * Returns proofs that no marker reaches, for the missing dependencies of cut {@code epoch}. The
   * same dependency has the same fingerprint in each cut, so an acknowledgement waives exactly
   * those that it has seen. Dependencies without a hash get a fingerprint that no other cut has.
   */
  public List<Proof> listMissingProofs(long epoch) {
    List<Long> fingerprints = new ArrayList<>(missingDependencyHashes);
    if (missingDependencyCount > fingerprints.size()) {
      fingerprints.add(epoch << Integer.SIZE);
    }
    return fingerprints.stream()
        .map(fingerprint -> new Proof(Long.MAX_VALUE, fingerprint, epoch, epoch - 1, 0))
        .toList();
  }
}
