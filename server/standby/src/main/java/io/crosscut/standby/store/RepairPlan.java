package io.crosscut.standby.store;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.LongStream;

/** Where the frames for a repair request are. */
public record RepairPlan(
    RepairRequest request,
    IntervalSet storedEpochs,
    NavigableMap<Long, List<Long>> partialPositions) {
  /** Returns the requested epochs of which this node has any frame, oldest first. */
  public LongStream listEpochs() {
    IntervalSet present = request.inventory().completeEpochs();
    return LongStream.iterate(
            present.findFirstAbsent(1),
            epoch -> epoch <= request.throughEpoch() && epoch != Long.MAX_VALUE,
            epoch -> present.findFirstAbsent(findNextEpoch(epoch)))
        .filter(request::coversEpoch);
  }

  /** Returns the first epoch after {@code epoch} of which this node has any frame. */
  private long findNextEpoch(long epoch) {
    return Math.min(
        storedEpochs.findFirstPresent(epoch + 1),
        requireNonNullElse(partialPositions.higherKey(epoch), Long.MAX_VALUE));
  }
}
