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

  /**
   * A proof lacks its MAC or names a position in a base or a lost write, which a waiver of a later
   * one can cover, or the cut starts with a seeded base.
   */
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
      boolean isAuthentic = proven != null && source.isSignedWithKey(proof, write.serviceKeyId);
      isTracked &= isAuthentic || proven == null;
      mayHaveUncheckedProof |= isAuthentic ? isCompacted(source, proven) : proof.fingerprint() != 0;
      if (proven != null && isLost(source, proven)) {
        mayHaveUncheckedProof = true;
        missingWrites.add(
            new MissingWrite(
                write,
                source,
                proven,
                /* isProven= */ true,
                isAuthentic && !isCountedInstead(source, proven)));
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
            new MissingWrite(
                write,
                source,
                dependency,
                /* isProven= */ false,
                isTracked && !isCountedInstead(source, dependency)));
      }
    }
  }

  /**
   * Returns whether a standby may have deleted the fingerprint at the position of {@code write}.
   */
  private boolean isCompacted(ExpectedSource source, Write write) {
    return expected.isPositionCompacted(source, write.position, epoch);
  }

  /**
   * Only a fingerprint shows the loss of a write within a run. If a base has replaced it, or the
   * proof, the cut may count as untracked instead of being flagged.
   */
  private boolean isCountedInstead(ExpectedSource source, Write lost) {
    if (source.hasForkedRun
        && (isCompacted(source, lost) || expected.startsSeededGeneration(epoch))
        && expected.getWatermark().untrackedCuts().contains(epoch)) {
      // A service logs each proof once, so later writes with it need no count of their own.
      for (Write write = lost; write != null && write.isRolledBack; write = write.predecessor) {
        write.isCountedAsUntracked = true;
      }
    }
    return lost.isCountedAsUntracked;
  }

  boolean isLost(ExpectedSource source, Write write) {
    Lineage.Prefix prefix = content.get(source);
    return !(write.wasUnpublished ? prefix : prefix.lineage().getContent()).contains(write);
  }
}
