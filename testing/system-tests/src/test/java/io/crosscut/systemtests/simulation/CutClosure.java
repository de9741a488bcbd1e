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

  /** A request lacked a proof or a MAC, or its service had no key (rule 22). */
  boolean hasUntrackedWrite;

  private final ExpectedBackup expected;
  private final Map<ExpectedSource, Lineage.Prefix> content;

  CutClosure(ExpectedBackup expected, long epoch, Map<ExpectedSource, Lineage.Prefix> content) {
    this.expected = expected;
    this.epoch = epoch;
    this.content = content;
  }

  /** Adds a write of {@code timeline} that the preceding cut lacks, and checks P2 for it. */
  void addWrite(int timeline, Write write) {
    hasUntrackedWrite |= !write.isTracked();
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
            new MissingWrite(write, source, dependency, /* isProven= */ false, write.isTracked()));
      }
    }
    for (WriteProof proof : write.proofs) {
      ExpectedSource source = expected.getSource(timeline, proof.source());
      Write proven = source.findProvenWrite(proof);
      if (proven != null && isLost(source, proven)) {
        boolean isTracked = write.serviceHadKey && proof.mac() != 0;
        missingWrites.add(new MissingWrite(write, source, proven, /* isProven= */ true, isTracked));
      }
    }
  }

  /** Returns whether the cut has {@code write} of {@code source}. */
  boolean containsWrite(ExpectedSource source, Write write) {
    return content.get(source).contains(write);
  }

  private boolean isLost(ExpectedSource source, Write write) {
    return !content.get(source).lineage().getContent().contains(write);
  }
}
