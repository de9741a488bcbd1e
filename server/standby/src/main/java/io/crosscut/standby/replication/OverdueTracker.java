package io.crosscut.standby.replication;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.ingest.StoreWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Finds the deltas of one sequence that forwarding should have delivered: some node had their
 * manifests longer ago than forwarding takes, and the frames that were queued here then are stored.
 */
final class OverdueTracker {
  private record Observation(long newestEpoch, long atNanos) {}

  private final StoreWriter writer;
  private final SequenceId sequence;
  private final Deque<Observation> observations = new ArrayDeque<>();
  private long arrivedEpoch;
  private long overdueEpoch;
  private boolean awaitingWrites;

  OverdueTracker(StoreWriter writer, SequenceId sequence) {
    this.writer = writer;
    this.sequence = sequence;
  }

  /**
   * Records that a node has the manifest of {@code newestEpoch}, and returns the epoch up to which
   * an incomplete delta is overdue. {@code overdueNanos} must be positive.
   */
  long updateOverdueEpoch(long newestEpoch, long nowNanos, long overdueNanos) {
    observations.addLast(new Observation(newestEpoch, nowNanos));
    while (nowNanos - observations.getFirst().atNanos() >= overdueNanos) {
      arrivedEpoch = observations.removeFirst().newestEpoch();
    }
    overdueEpoch = Math.min(overdueEpoch, arrivedEpoch);
    long completeThrough = writer.getDurableState().getCompleteThrough(sequence);
    if (Math.max(completeThrough, overdueEpoch) < arrivedEpoch && !awaitingWrites) {
      advanceAfterQueuedWrites(arrivedEpoch);
    }
    return overdueEpoch;
  }

  /**
   * Frames that have arrived may still wait for the disk, and fetching them again would add to its
   * load.
   */
  private void advanceAfterQueuedWrites(long epoch) {
    awaitingWrites = true;
    writer.storeFrames(
        sequence,
        List.of(),
        () -> {
          awaitingWrites = false;
          overdueEpoch = epoch;
        });
  }
}
