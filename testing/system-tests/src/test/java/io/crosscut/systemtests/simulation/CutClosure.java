package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.client.WriteProof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Which lost writes the new writes of one cut depend on, according to the true history. A write is
 * lost if the log that the cut continues will never have it: only a clone has it, or it is on the
 * other side of a rollback.
 */
final class CutClosure {
  /**
   * {@code dependent} is in the cut, and {@code lost}, a write of {@code source}, is not.
   *
   * @param isProven the request of {@code dependent} has a proof that names exactly {@code lost}
   * @param isTracked the backup has received all that it needs to find the loss (rule 20)
   */
  record MissingWrite(
      Write dependent, ExpectedSource source, Write lost, boolean isProven, boolean isTracked) {
    @Override
    public String toString() {
      return dependent + " depends on the lost " + lost;
    }
  }

  final long epoch;
  final List<MissingWrite> missingWrites = new ArrayList<>();

  /** The sources whose new history starts in this cut, after the loss of a disk. */
  final List<ExpectedSource> reseededSources = new ArrayList<>();

  /** A write has a dependency that its service was not able to log (rule 22). */
  boolean hasUntrackedWrite;

  /** A proof lacks its MAC or names a position in a base, or the cut starts with a seeded base. */
  boolean mayHaveUncheckedProof;

  private final ExpectedBackup expected;
  private final Map<ExpectedSource, Lineage.Prefix> content;

  CutClosure(ExpectedBackup expected, long epoch, Map<ExpectedSource, Lineage.Prefix> content) {
    this.expected = expected;
    this.epoch = epoch;
    this.content = content;
    mayHaveUncheckedProof = expected.startsSeededGeneration(epoch);
  }

  /** Adds a write of {@code timeline} that the preceding cut lacks, and checks P2 for it. */
  void addWrite(int timeline, Write write) {
    boolean isTracked = !write.omitsProofs;
    for (WriteProof proof : write.proofs) {
      ExpectedSource source = expected.getSource(timeline, proof.source());
      Write proven = source.findProvenWrite(proof);
      boolean isAuthentic = proven != null && write.serviceHadKey && proof.mac() != 0;
      isTracked &= isAuthentic || proven == null;
      mayHaveUncheckedProof |= isAuthentic ? isCompacted(proven) : proof.fingerprint() != 0;
      if (proven != null && isLost(source, proven)) {
        missingWrites.add(
            new MissingWrite(write, source, proven, /* isProven= */ true, isAuthentic));
      }
    }
    hasUntrackedWrite |= !isTracked;
    for (Write dependency : write.dependencies) {
      ExpectedSource source = expected.getSource(timeline, dependency.source);
      if (!content.get(source).contains(dependency)) {
        requireTrue(
            isLost(source, dependency),
            "P2: cut %d has %s, but lacks its dependency %s",
            epoch,
            write,
            dependency);
        missingWrites.add(
            new MissingWrite(write, source, dependency, /* isProven= */ false, isTracked));
      }
    }
  }

  /**
   * Returns whether a standby may have deleted the fingerprint at the position of {@code write}.
   */
  private boolean isCompacted(Write write) {
    return expected.isPositionInCut(
        write.source, write.position, expected.getRetention().floorEpoch());
  }

  boolean isLost(ExpectedSource source, Write write) {
    return !content.get(source).lineage().getContent().contains(write);
  }
}
