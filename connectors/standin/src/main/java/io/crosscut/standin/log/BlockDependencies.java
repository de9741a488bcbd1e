package io.crosscut.standin.log;

import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.DependencySet;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.codec.ByteWriter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The dependencies that a {@link CommitLog} has yet to write. For the commit thread. */
final class BlockDependencies {
  private record SourceProof(String source, Proof proof) {}

  private static final int MAX_WRITTEN_COUNT = 1024;

  private final DependencySet nextDependencies = new DependencySet();
  private final DependencySet attachedDependencies = new DependencySet();

  /** A cut with a later block also has these, and many clients send the proof of one commit. */
  private final SequencedSet<SourceProof> writtenProofs = new LinkedHashSet<>();

  private long greatestEpoch;

  /** Adds a dependency of the next record. */
  void addDependency(Dependency dependency) {
    nextDependencies.addDependency(dependency);
    greatestEpoch = Math.max(greatestEpoch, dependency.proof().epoch());
  }

  long getGreatestEpoch() {
    return greatestEpoch;
  }

  /** Call it when a record has been added to the open block. */
  void attachToRecord() {
    nextDependencies.takeDependencies().forEach(attachedDependencies::addDependency);
  }

  /** Ends {@code block} with the dependencies of its records. */
  void writeDependencies(ByteWriter block) {
    for (Dependency dependency : attachedDependencies.takeDependencies()) {
      if (writtenProofs.add(new SourceProof(dependency.source(), dependency.proof()))) {
        LogBlock.writeDependency(block, dependency);
      }
      if (writtenProofs.size() > MAX_WRITTEN_COUNT) {
        writtenProofs.removeFirst();
      }
    }
  }
}
