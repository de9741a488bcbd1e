package io.crosscut.systemtests.simulation;

import io.crosscut.core.frame.BlobExtent;
import io.crosscut.core.source.BlobReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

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

  Prefix getContent() {
    return new Prefix(this, writes.size());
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

    boolean endsAt(long position) {
      List<Write> writes = lineage.writes;
      return (count == lineage.restoredCount || writes.get(count - 1).position <= position)
          && (count == writes.size() || writes.get(count).position > position);
    }

    /** Returns when the oldest later write was acknowledged, or {@link Write#NEVER}. */
    long findOldestMissingAcknowledgementNanos() {
      for (int index = count; index < lineage.writes.size(); index++) {
        // The service acknowledges in log order.
        if (lineage.writes.get(index).acknowledgedAtNanos != Write.NEVER) {
          return lineage.writes.get(index).acknowledgedAtNanos;
        }
      }
      return lineage.successor == null
          ? Write.NEVER
          : new Prefix(lineage.successor, lineage.successor.inheritedCount)
              .findOldestMissingAcknowledgementNanos();
    }
  }
}
