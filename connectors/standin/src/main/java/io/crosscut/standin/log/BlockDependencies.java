package io.crosscut.standin.log;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.DependencySet;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** The dependencies that a {@link CommitLog} has yet to write. For the commit thread. */
final class BlockDependencies {
  /** Omits the MAC, which differs for each connection. */
  private record LogState(String source, long position, long fingerprint, long epoch) {}

  private record ConnectionKey(String source, long connectionId) {}

  private static final int MAX_WRITTEN_COUNT = 4096;

  private final DependencySet nextDependencies = new DependencySet();
  private final DependencySet attachedDependencies = new DependencySet();

  /** A cut with a later block also has these, and many clients send the proof of one commit. */
  private final SequencedSet<LogState> writtenStates = new LinkedHashSet<>();

  /** The position of each connection whose last written proof was the first of its state. */
  private final SequencedMap<ConnectionKey, Long> listedPositions = new LinkedHashMap<>();

  private long greatestEpoch;

  /** The untracked records of the open block. */
  private int untrackedCount;

  /** Adds dependencies of the next record. */
  void addDependencies(Dependencies added) {
    nextDependencies.addDependencies(added);
    for (Dependency dependency : added.listed()) {
      greatestEpoch = Math.max(greatestEpoch, dependency.proof().epoch());
    }
  }

  /** Gives the next record an unknown dependency of at most {@code epoch}. */
  void markUntracked(long epoch) {
    nextDependencies.markIncomplete();
    greatestEpoch = Math.max(greatestEpoch, epoch);
  }

  long getGreatestEpoch() {
    return greatestEpoch;
  }

  /** Call it when a record has been added to the open block. */
  void attachToRecord() {
    Dependencies next = nextDependencies.takeDependencies();
    attachedDependencies.addDependencies(next);
    untrackedCount += next.isComplete() ? 0 : 1;
  }

  /** Ends {@code block} with the dependencies of its records. */
  void writeDependencies(ByteWriter block) {
    Dependencies attached = attachedDependencies.takeDependencies();
    if (!attached.isComplete()) {
      // untrackedCount is 0 if only the block's set has overflowed.
      LogBlock.writeUntrackedCount(block, Math.max(1, untrackedCount));
      untrackedCount = 0;
    }
    for (Dependency dependency : attached.listed()) {
      if (recordDependency(dependency)) {
        LogBlock.writeDependency(block, dependency);
      }
    }
  }

  /**
   * Returns whether to write {@code dependency}: its state is new, or it lets the agent omit the
   * earlier state of its connection from the delta.
   */
  private boolean recordDependency(Dependency dependency) {
    Proof proof = dependency.proof();
    ConnectionKey connection = new ConnectionKey(dependency.source(), dependency.connectionId());
    if (writtenStates.add(
        new LogState(dependency.source(), proof.position(), proof.fingerprint(), proof.epoch()))) {
      listedPositions.putLast(connection, proof.position());
      if (writtenStates.size() > MAX_WRITTEN_COUNT) {
        writtenStates.removeFirst();
      }
      if (listedPositions.size() > MAX_WRITTEN_COUNT) {
        listedPositions.pollFirstEntry();
      }
      return true;
    }
    Long listedPosition = listedPositions.get(connection);
    return listedPosition != null
        && listedPosition < proof.position()
        && listedPositions.remove(connection, listedPosition);
  }
}
