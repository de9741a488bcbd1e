package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.simulation.ModelState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The expected content of one source on one timeline. */
final class ExpectedSource {
  private static final ByteBuffer SNAPSHOT_KEY = ByteBuffer.allocate(0);

  final String name;
  final int timeline;
  final Lineage firstLineage;
  private final List<Lineage.Prefix> snapshots = new ArrayList<>();
  private Lineage lineage;

  ExpectedSource(String name, int timeline, List<Write> restoredWrites) {
    this.name = name;
    this.timeline = timeline;
    firstLineage = new Lineage(restoredWrites, restoredWrites.size());
    lineage = firstLineage;
  }

  Lineage getLineage() {
    return lineage;
  }

  boolean isBroken() {
    return firstLineage.lastEpoch != Long.MAX_VALUE;
  }

  void appendWrite(Write write) {
    write.logIndex = lineage.writes.size();
    lineage.writes.add(write);
  }

  /** Removes the writes that a restarted service lacks. Without a break, nobody has seen them. */
  void truncateWrites(int recoveredCount) {
    if (lineage.lastEpoch != Long.MAX_VALUE) {
      lineage = new Lineage(lineage.writes.subList(0, recoveredCount), 0);
    }
    while (lineage.writes.size() > recoveredCount) {
      Write lost = lineage.writes.removeLast();
      requireTrue(
          !lost.revealed, "rule 3: %s was revealed, but the service did not recover it", lost);
      lost.logIndex = -1;
    }
  }

  /**
   * Returns the state after {@code writeCount} writes, with a key that identifies this snapshot.
   */
  List<ModelState.Element> takeSnapshot(int writeCount) throws IOException {
    snapshots.add(new Lineage.Prefix(lineage, writeCount));
    return computeState(snapshots.getLast(), snapshots.size() - 1);
  }

  /** Returns the index of the snapshot with exactly this content. */
  int findSnapshotIndex(List<ModelState.Element> elements) throws IOException {
    for (int index = snapshots.size() - 1; index >= 0; index--) {
      if (computeState(snapshots.get(index), index).equals(elements)) {
        return index;
      }
    }
    throw new AssertionError("rule 9: a seeded base of " + name + " equals none of its snapshots");
  }

  Lineage.Prefix getSnapshot(int index) {
    return snapshots.get(index);
  }

  /** {@code snapshotIndex} is -1 for a generation that starts empty. */
  static List<ModelState.Element> computeState(Lineage.Prefix prefix, int snapshotIndex)
      throws IOException {
    ModelState state = new ModelState();
    if (snapshotIndex >= 0) {
      state.put(SNAPSHOT_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(0, snapshotIndex));
    }
    for (Write write : prefix.getWrites()) {
      state.acceptRecord(write.streamIndex, write.mutations, 0, write.mutations.length);
    }
    return state.listElements();
  }
}
