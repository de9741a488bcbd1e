package io.crosscut.admin;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which saved writes production lacks after a sequence of rewinds.
 *
 * @param rewinds in the order of their promotions
 */
public record RewindHistory(List<Rewind> rewinds) {
  /**
   * Returns the rewinds from which production descends, oldest first. A rewind to a cut of an
   * earlier timeline undoes those that followed that cut.
   */
  public List<Rewind> listEffectiveRewinds() {
    List<Rewind> effective = new ArrayList<>();
    for (Rewind rewind : rewinds.reversed()) {
      if (effective.isEmpty() || rewind.finalEpoch() < effective.getLast().epoch()) {
        effective.add(rewind);
      }
    }
    return effective.reversed();
  }

  /** Returns the epochs whose writes production has before {@code next}, and lacks afterwards. */
  public IntervalSet listEpochsDroppedBy(Rewind next) {
    return new RewindHistory(Stream.concat(rewinds.stream(), Stream.of(next)).toList())
        .listDroppedEpochs()
        .subtract(listDroppedEpochs());
  }

  private IntervalSet listDroppedEpochs() {
    return listEffectiveRewinds().stream()
        .map(rewind -> IntervalSet.ofRange(rewind.epoch() + 1, rewind.finalEpoch()))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }
}
