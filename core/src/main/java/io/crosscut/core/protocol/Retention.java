package io.crosscut.core.protocol;

import io.crosscut.core.frame.IntervalSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The catalog log's committed decisions about expiry.
 *
 * @param version increases with every change
 * @param floorEpoch saved cuts below it have expired, unless they are held or leased; 0 or saved
 */
public record Retention(
    long version, long floorEpoch, List<Long> heldEpochs, List<Long> leasedEpochs) {
  public static final Retention NONE = new Retention(0, 0, List.of(), List.of());

  /** The floor comes first, because versions can repeat if two catalog members lose their logs. */
  public static final Comparator<Retention> OLDEST_FIRST =
      Comparator.comparingLong(Retention::floorEpoch).thenComparingLong(Retention::version);

  public boolean isNewerThan(Retention other) {
    return OLDEST_FIRST.compare(this, other) > 0;
  }

  /** Returns the epochs at which a standby needs a base: the floor, and the kept cuts below it. */
  public NavigableSet<Long> listBaseEpochs() {
    NavigableSet<Long> epochs = new TreeSet<>(heldEpochs);
    epochs.addAll(leasedEpochs);
    epochs.add(floorEpoch);
    return epochs.subSet(0L, false, floorEpoch, true);
  }

  /** Returns those of {@code savedEpochs} that have not expired. */
  public IntervalSet selectRestorable(IntervalSet savedEpochs) {
    IntervalSet kept = IntervalSet.ofRange(floorEpoch, savedEpochs.getLast());
    for (long epoch : listBaseEpochs()) {
      kept = kept.add(epoch);
    }
    return kept.intersect(savedEpochs);
  }
}
