package io.crosscut.standby.store;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;

/**
 * The durable content of one sequence.
 *
 * @param inventory counts expired deltas as complete, because nobody needs to send them
 * @param foldedMarker of a compacted base, the marker at which it ends
 * @param brokenEpochs the deltas that do not continue their predecessor's hash chains
 * @param corruptEpochs the complete deltas with a blob that fails the SHA-256 in its record
 * @param partCount the length of a base, once its last part is known; otherwise 0
 */
public record SequenceSnapshot(
    Inventory inventory,
    NewestMarker newestMarker,
    NewestMarker foldedMarker,
    long expiredThrough,
    IntervalSet brokenEpochs,
    IntervalSet corruptEpochs,
    long partCount) {
  /** Returns the snapshot of a sequence of which nothing is stored. */
  public static SequenceSnapshot createEmpty(SequenceId sequence) {
    return new DeltaAssembler(sequence).createSnapshot();
  }

  public IntervalSet getStoredEpochs() {
    return inventory.completeEpochs().subtract(IntervalSet.ofRange(1, expiredThrough));
  }

  public boolean isStored(long epoch) {
    return epoch > expiredThrough && inventory.completeEpochs().contains(epoch);
  }

  public boolean isCompleteBase() {
    return partCount > 0 && findChainEnd(0) >= partCount;
  }

  /** Returns how far stored deltas with unbroken chains lead from the state at {@code epoch}. */
  public long findChainEnd(long epoch) {
    return epoch < expiredThrough
        ? epoch
        : Math.min(
                inventory.completeEpochs().findFirstAbsent(epoch + 1),
                Math.min(
                    brokenEpochs.findFirstPresent(epoch + 1),
                    corruptEpochs.findFirstPresent(epoch + 1)))
            - 1;
  }

  /**
   * Returns the first of the stored deltas with unbroken chains that lead to {@code epoch}, or
   * {@code epoch + 1} if that delta is not stored.
   */
  public long findChainStart(long epoch) {
    return getStoredEpochs().subtract(brokenEpochs).listRanges().stream()
        .filter(range -> range.first() <= epoch && epoch <= range.last())
        .mapToLong(IntervalSet.Range::first)
        .findFirst()
        .orElse(epoch + 1);
  }
}
