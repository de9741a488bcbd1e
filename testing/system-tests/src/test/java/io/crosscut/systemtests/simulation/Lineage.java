package io.crosscut.systemtests.simulation;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.protocol.frame.BlobExtent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The writes of one unbroken log, in order. A disk loss or a promotion branches off a new one. */
final class Lineage {
  final List<Write> writes;
  private final int inheritedCount;

  /** The leading writes that a restore supplied, and that the log therefore lacks. */
  final int restoredCount;

  /** The last marker that was journaled before the disk was lost. */
  long lastEpoch = Long.MAX_VALUE;

  /** The number of disk losses that precede this lineage on its timeline. */
  final int breakCount;

  /** The log that the service has written since it lost this one; otherwise null. */
  Lineage successor;

  Lineage(List<Write> inheritedWrites, int restoredCount, int breakCount) {
    this.breakCount = breakCount;
    writes = new ArrayList<>(inheritedWrites);
    inheritedCount = writes.size();
    this.restoredCount = restoredCount;
  }

  boolean hasOwnWrites() {
    return writes.size() > inheritedCount;
  }

  Prefix getContent() {
    return new Prefix(this, writes.size());
  }

  /**
   * Returns the first acknowledged write from {@code firstIndex} on. A service acknowledges in log
   * order.
   */
  private Optional<Write> findAcknowledgedWrite(int firstIndex) {
    return writes.subList(Math.min(firstIndex, writes.size()), writes.size()).stream()
        .filter(write -> write.acknowledgedAtNanos != Write.NEVER)
        .findFirst();
  }

  /** The first {@code count} writes of a lineage. */
  record Prefix(Lineage lineage, int count) {
    List<Write> getWrites() {
      return lineage.writes.subList(0, count);
    }

    List<BlobReference> listBlobs() throws IOException {
      List<BlobReference> blobs = new ArrayList<>();
      for (Write write : getWrites()) {
        BlobExtent.findReferences(write.mutations, 0, write.mutations.length, blobs::add);
      }
      return blobs;
    }

    boolean contains(Write write) {
      return write.logIndex >= 0
          && write.logIndex < count
          && lineage.writes.get(write.logIndex).equals(write);
    }

    /** Returns whether a later write of the lineage ends at or before {@code position}. */
    boolean endsBefore(long position) {
      return count < lineage.writes.size() && lineage.writes.get(count).position <= position;
    }

    boolean endsAt(long position) {
      List<Write> writes = lineage.writes;
      return (count == lineage.restoredCount || writes.get(count - 1).position <= position)
          && (count == writes.size() || writes.get(count).position > position);
    }

    /**
     * Returns the oldest acknowledged write that {@code other} has added, and this prefix lacks.
     */
    Optional<Write> findOldestMissingWrite(Lineage other) {
      // Every old disk dates from the first lineage.
      return other.findAcknowledgedWrite(
          other.equals(lineage)
              ? count
              : other.breakCount == 0 ? lineage.inheritedCount : other.inheritedCount);
    }

    /** Returns when the oldest later write was acknowledged, or {@link Write#NEVER}. */
    long findOldestMissingAcknowledgementNanos() {
      Optional<Write> missing = lineage.findAcknowledgedWrite(count);
      if (missing.isPresent()) {
        return missing.get().acknowledgedAtNanos;
      }
      return lineage.successor == null
          ? Write.NEVER
          : new Prefix(lineage.successor, lineage.successor.inheritedCount)
              .findOldestMissingAcknowledgementNanos();
    }
  }
}
