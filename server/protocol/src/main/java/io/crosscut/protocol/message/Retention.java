package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The catalog log's committed decisions about expiry.
 *
 * @param version increases with every change
 * @param floorEpoch saved cuts below it have expired, unless they are held or leased; 0 or saved
 * @param policy absent in the files of version 1.0.0; use {@link #getPolicy}
 */
public record Retention(
    long version,
    long floorEpoch,
    List<Long> heldEpochs,
    List<Long> leasedEpochs,
    @Nullable Policy policy) {
  /**
   * The decisions that do not directly select the data to retain.
   *
   * @param periodMs the effective retention; 0 until the first leader has committed one
   * @param provisionalEpoch the held cut that the catalog releases by itself once no unreported
   *     break can flag the cuts from the floor on; 0 if there is none
   * @param acknowledgedEpochs increasing; see {@link CutFlags}
   * @param unreportedBreaks those that the standbys knew from claims at a promotion, and no
   *     topology has
   */
  public record Policy(
      long periodMs,
      long provisionalEpoch,
      List<Long> acknowledgedEpochs,
      List<HistoryBreak> unreportedBreaks) {
    public static final Policy NONE = new Policy(0, 0, List.of(), List.of());
  }

  public static final Retention NONE = new Retention(0, 0, List.of(), List.of());

  /** The floor comes first, because versions can repeat if two catalog members lose their logs. */
  public static final Comparator<Retention> OLDEST_FIRST =
      Comparator.comparingLong(Retention::floorEpoch)
          .thenComparingLong(Retention::version)
          .thenComparingLong(retention -> retention.getPolicy().periodMs());

  public Retention {
    policy = requireNonNullElse(policy, Policy.NONE);
  }

  public Retention(long version, long floorEpoch, List<Long> heldEpochs, List<Long> leasedEpochs) {
    this(version, floorEpoch, heldEpochs, leasedEpochs, Policy.NONE);
  }

  public Policy getPolicy() {
    return requireNonNull(policy);
  }

  public boolean isNewerThan(Retention other) {
    return OLDEST_FIRST.compare(this, other) > 0;
  }

  /**
   * Returns the epochs at which a standby needs a base: the floor, and the restorable cuts below
   * it.
   */
  public NavigableSet<Long> listBaseEpochs() {
    NavigableSet<Long> epochs = new TreeSet<>(heldEpochs);
    epochs.addAll(leasedEpochs);
    epochs.add(floorEpoch);
    return epochs.subSet(0L, false, floorEpoch, true);
  }

  /** Returns those of {@code savedEpochs} that have not expired. */
  public IntervalSet selectRestorable(IntervalSet savedEpochs) {
    IntervalSet restorable = IntervalSet.ofRange(floorEpoch, savedEpochs.getLast());
    for (long epoch : listBaseEpochs()) {
      restorable = restorable.add(epoch);
    }
    return restorable.intersect(savedEpochs);
  }
}
