package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Topology;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog log's committed decisions about expiry.
 *
 * @param version increases with every change
 * @param floorEpoch saved cuts below it have expired, unless they are held or leased; 0 or saved
 * @param heldEpochs those that the standbys keep, like {@code leasedEpochs}; see {@link #listHolds}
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
   * @param promotion the newest one, so that the stores have it if the log is lost
   * @param recoveryCount increases when two members recover without the third
   * @param holdTerms by increasing epoch; the holds for breaks and those of release 2.0.0 have none
   * @param recoveryIds a random id for each increase of {@code recoveryCount}, in increasing order.
   *     The counts of members that have omitted each other are not ordered
   */
  public record Policy(
      long periodMs,
      long provisionalEpoch,
      List<Long> acknowledgedEpochs,
      List<HistoryBreak> unreportedBreaks,
      @Nullable Promotion promotion,
      int recoveryCount,
      List<HoldTerms> holdTerms,
      @Nullable ArchiveState archive,
      List<Long> recoveryIds) {
    public static final Policy NONE = new Policy(0, 0, List.of(), List.of(), null, 0);

    /** Creates a policy without hold terms and without an archive. */
    public Policy(
        long periodMs,
        long provisionalEpoch,
        List<Long> acknowledgedEpochs,
        List<HistoryBreak> unreportedBreaks,
        @Nullable Promotion promotion,
        int recoveryCount) {
      this(
          periodMs,
          provisionalEpoch,
          acknowledgedEpochs,
          unreportedBreaks,
          promotion,
          recoveryCount,
          List.of(),
          null,
          List.of());
    }

    public Policy withArchive(@Nullable ArchiveState newArchive) {
      return new Policy(
          periodMs,
          provisionalEpoch,
          acknowledgedEpochs,
          unreportedBreaks,
          promotion,
          recoveryCount,
          holdTerms,
          newArchive,
          recoveryIds);
    }

    /**
     * Returns whether {@code other} can have decisions from a recovery that this policy lacks. A
     * node of an earlier release drops {@code recoveryIds}, so an empty list shows nothing.
     */
    boolean hasMissedRecoveryOf(Policy other) {
      return recoveryCount < other.recoveryCount
          || !(recoveryIds.isEmpty() || recoveryIds.containsAll(other.recoveryIds));
    }

    public Optional<HoldTerms> findHoldTerms(long epoch) {
      return holdTerms.stream().filter(terms -> terms.epoch() == epoch).findFirst();
    }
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
   * Returns the newer of this retention and {@code other}. If that has missed a recovery of the
   * older one, it is from a member that was absent, and the result also keeps what was decided in
   * its absence.
   */
  public Retention mergeWith(Retention other) {
    Retention newer = other.isNewerThan(this) ? other : this;
    Retention older = other.isNewerThan(this) ? this : other;
    if (!newer.getPolicy().hasMissedRecoveryOf(older.getPolicy())
        || newer.addDecisions(older, newer.version).equals(newer)) {
      return newer;
    }
    return newer.addDecisions(older, Math.max(version, other.version) + 1);
  }

  /**
   * Returns whether {@code other} must not adopt this higher floor: it is from a member that was
   * absent at a recovery, and a promotion has dropped its cut or may still do so.
   *
   * @param isPromotionPending whether the caller is fenced and lacks the final cut's watermark
   */
  public boolean mayHaveDroppedFloor(Retention other, boolean isPromotionPending) {
    return floorEpoch > other.floorEpoch
        && getPolicy().hasMissedRecoveryOf(other.getPolicy())
        && (isPromotionPending || floorEpoch > findLastValidEpoch(other));
  }

  private Retention addDecisions(Retention other, long newVersion) {
    Policy own = getPolicy();
    return new Retention(
        newVersion,
        floorEpoch,
        uniteEpochs(other, Retention::heldEpochs),
        uniteEpochs(other, Retention::leasedEpochs),
        new Policy(
            Math.max(own.periodMs(), other.getPolicy().periodMs()),
            other.heldEpochs.contains(own.provisionalEpoch())
                    || own.provisionalEpoch() > findLastValidEpoch(other)
                ? other.getPolicy().provisionalEpoch()
                : own.provisionalEpoch(),
            uniteEpochs(other, retention -> retention.getPolicy().acknowledgedEpochs()),
            Stream.concat(
                    own.unreportedBreaks().stream(), other.getPolicy().unreportedBreaks().stream())
                .distinct()
                .toList(),
            selectLaterPromotion(other),
            own.recoveryCount(),
            uniteHoldTerms(other),
            uniteArchives(other),
            uniteSorted(own.recoveryIds(), other.getPolicy().recoveryIds())));
  }

  /** Of two promotions of one timeline, prefers that of {@code other}. */
  private @Nullable Promotion selectLaterPromotion(Retention other) {
    Promotion own = getPolicy().promotion();
    Promotion decided = other.getPolicy().promotion();
    return decided == null || (own != null && own.timeline() > decided.timeline()) ? own : decided;
  }

  /** Prefers the archive of {@code other}, which has decided in the absence of this side. */
  private @Nullable ArchiveState uniteArchives(Retention other) {
    ArchiveState own = getPolicy().archive();
    ArchiveState decided = other.getPolicy().archive();
    if (own == null || decided == null || own.archiveId() != decided.archiveId()) {
      return decided == null ? own : decided;
    }
    return (own.content().indexNumber() > decided.content().indexNumber()
                && own.content().timeline() >= decided.content().timeline()
            ? own
            : decided)
        .withPeriod(Math.max(own.periodMs(), decided.periodMs()))
        .withProtectedCuts(
            uniteSorted(own.heldEpochs(), decided.heldEpochs()),
            uniteSorted(own.leasedEpochs(), decided.leasedEpochs()));
  }

  private static List<Long> uniteSorted(List<Long> first, List<Long> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }

  /** Of the terms that both sides have for a hold, keeps those that end later. */
  private List<HoldTerms> uniteHoldTerms(Retention other) {
    List<HoldTerms> united = new ArrayList<>();
    for (long epoch : uniteEpochs(other, Retention::listHolds)) {
      Stream.of(this, other)
          .filter(side -> side.listHolds().contains(epoch))
          .map(side -> side.getPolicy().findHoldTerms(epoch))
          .max(
              Comparator.comparing(
                  terms -> terms.flatMap(HoldTerms::findEndTime).orElse(Instant.MAX)))
          .orElseThrow()
          .ifPresent(united::add);
    }
    return united;
  }

  /** Returns the held cuts in increasing order, also those that only the archive keeps. */
  public List<Long> listHolds() {
    ArchiveState archive = getPolicy().archive();
    return archive == null ? heldEpochs : uniteSorted(heldEpochs, archive.heldEpochs());
  }

  /** Acts like {@link #listHolds} for the leased cuts. */
  public List<Long> listLeases() {
    ArchiveState archive = getPolicy().archive();
    return archive == null ? leasedEpochs : uniteSorted(leasedEpochs, archive.leasedEpochs());
  }

  /** Returns the epochs whose cuts have expired neither on the standbys nor in the archive. */
  public IntervalSet listRetainedEpochs() {
    ArchiveState archive = getPolicy().archive();
    IntervalSet epochs =
        IntervalSet.ofRange(
            archive == null ? floorEpoch : Math.min(floorEpoch, archive.floorEpoch()),
            Topology.MAX_EPOCH);
    for (long epoch : uniteSorted(listHolds(), listLeases())) {
      epochs = epochs.add(epoch);
    }
    return epochs;
  }

  /** Returns the cuts that the archive has, and that have not expired there. */
  public IntervalSet listArchivedCuts() {
    ArchiveState archive = getPolicy().archive();
    return archive == null
        ? IntervalSet.EMPTY
        : archive.content().epochs().intersect(listRetainedEpochs());
  }

  /** See {@link ArchiveContent#stubs}. */
  public List<SequenceId> listStubs() {
    ArchiveState archive = getPolicy().archive();
    return archive == null ? List.of() : archive.content().stubs();
  }

  /** Returns whether the standbys keep cut {@code epoch}, provided that it is saved. */
  public boolean isOnStandbys(long epoch) {
    return epoch >= floorEpoch || listBaseEpochs().contains(epoch);
  }

  /** Returns the final cut of a promotion that only {@code other} has, or else no limit. */
  private long findLastValidEpoch(Retention other) {
    Promotion own = getPolicy().promotion();
    Promotion later = other.getPolicy().promotion();
    return later == null || (own != null && own.timeline() >= later.timeline())
        ? Long.MAX_VALUE
        : later.finalWatermark().epoch();
  }

  /** Omits the epochs of cuts that a promotion known only to the other side has dropped. */
  private List<Long> uniteEpochs(Retention other, Function<Retention, List<Long>> field) {
    return Stream.concat(
            field.apply(this).stream().filter(epoch -> epoch <= findLastValidEpoch(other)),
            field.apply(other).stream().filter(epoch -> epoch <= other.findLastValidEpoch(this)))
        .distinct()
        .sorted()
        .toList();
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

  /**
   * Returns the cuts that an operator has acknowledged, in increasing order. Only {@code topology}
   * has those from before a replacement of all standbys.
   */
  public List<Long> listAcknowledgedEpochs(Topology topology) {
    Promotion promotion = getPolicy().promotion();
    List<Long> committed =
        promotion == null
            ? topology.listAcknowledgedEpochs(0, 0)
            : topology.listAcknowledgedEpochs(
                promotion.timeline(), promotion.finalWatermark().epoch());
    return Stream.concat(getPolicy().acknowledgedEpochs().stream(), committed.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the newest of {@link #listAcknowledgedEpochs}, or 0. */
  public long findAcknowledgedEpoch(Topology topology) {
    return listAcknowledgedEpochs(topology).stream().reduce(0L, Math::max);
  }
}
