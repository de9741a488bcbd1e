package io.crosscut.protocol.message;

import io.crosscut.protocol.topology.HistoryBreak;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An operator's requests about holds, leases and promotion. Each request gets at most one reply, in
 * any order. Every operation is idempotent.
 */
public sealed interface DecisionProtocol extends ProtocolMessage {
  /** The least time for which a lease outlives its last {@link PutLease}. */
  Duration LEASE_DURATION = Duration.ofSeconds(60);

  /** The grace period of a {@link ReleaseHold}, unless the retention is shorter. */
  Duration MAX_GRACE_PERIOD = Duration.ofHours(1);

  /** The time for which a seal request outlives its last {@link RequestSeal}. */
  Duration SEAL_DURATION = Duration.ofSeconds(3);

  /**
   * An operation with an id that the reply repeats.
   *
   * @param backupId unless it is 0, a node of another backup does not perform the operation
   * @param needsForwarding the sender reaches no other node, so a follower passes a {@linkplain
   *     Operation#isLeaseOperation lease operation} on to the leader
   */
  record DecisionRequest(long id, Operation operation, long backupId, boolean needsForwarding)
      implements DecisionProtocol {
    public DecisionRequest(long id, Operation operation) {
      this(id, operation, 0, false);
    }
  }

  /** The outcome of the request with the same id. */
  record DecisionReply(long id, Outcome outcome) implements DecisionProtocol {}

  /** Keeps cut {@code cutEpoch} restorable, and the expiry floor at or below {@code floorLimit}. */
  record LeaseGrant(long id, long cutEpoch, long floorLimit, String purpose) {}

  /**
   * The start of {@code timeline}.
   *
   * @param finalWatermark the saved cuts of all earlier timelines
   * @param ownerId identifies the only directory whose services may write to {@code timeline}
   * @param location the host and path of that directory, for messages
   * @param sealed whether the sources were sealed, so that the final cut has every acknowledged
   *     write
   * @param dropsLostCuts whether {@code finalWatermark} omits saved cuts of which no reachable
   *     standby had an intact copy
   * @param placement the hosts that serve {@code timeline}; null if one directory does
   * @param rewinds those of this promotion and all earlier ones, in their order
   */
  record Promotion(
      int timeline,
      Watermark finalWatermark,
      UUID ownerId,
      String location,
      boolean sealed,
      boolean dropsLostCuts,
      @Nullable HostPlacement placement,
      List<Rewind> rewinds) {
    /** Data of release 1.0.0 has no {@code rewinds}. */
    public Promotion {
      rewinds = Objects.requireNonNullElse(rewinds, List.of());
    }

    public Promotion(
        int timeline,
        Watermark finalWatermark,
        UUID ownerId,
        String location,
        boolean sealed,
        boolean dropsLostCuts,
        @Nullable HostPlacement placement) {
      this(
          timeline, finalWatermark, ownerId, location, sealed, dropsLostCuts, placement, List.of());
    }

    public Promotion(
        int timeline,
        Watermark finalWatermark,
        UUID ownerId,
        String location,
        boolean sealed,
        boolean dropsLostCuts) {
      this(timeline, finalWatermark, ownerId, location, sealed, dropsLostCuts, null);
    }

    public Promotion(
        int timeline, Watermark finalWatermark, UUID ownerId, String location, boolean sealed) {
      this(timeline, finalWatermark, ownerId, location, sealed, false);
    }

    public Promotion withPlacement(HostPlacement newPlacement) {
      return new Promotion(
          timeline,
          finalWatermark,
          ownerId,
          location,
          sealed,
          dropsLostCuts,
          newPlacement,
          rewinds);
    }

    /** Returns the cut that {@code timeline} continues. */
    public long getEpoch() {
      return isRewind() ? rewinds.getLast().epoch() : finalWatermark.epoch();
    }

    public boolean isRewind() {
      return !rewinds.isEmpty() && rewinds.getLast().timeline() == timeline;
    }
  }

  /**
   * {@code timeline} continues cut {@code epoch}. The later cuts up to {@code finalEpoch} stay
   * saved, but production lacks their writes.
   */
  record Rewind(int timeline, long epoch, long finalEpoch) {}

  /** The content of a request. */
  sealed interface Operation {
    /** Returns whether a standby may send this operation too. */
    default boolean isLeaseOperation() {
      return this instanceof PutLease || this instanceof ReleaseLease;
    }
  }

  /** Passes through the catalog log. Only the leader answers it, with a {@link CatalogView}. */
  sealed interface LogOperation extends Operation {}

  /** A linearizable read. */
  record ReadCatalog() implements LogOperation {}

  /**
   * Exempts a restorable cut from expiry. See {@link HoldTerms} for the other components.
   *
   * @param label if it is empty, an existing hold keeps its label
   */
  record PlaceHold(long epoch, String label, long endsAtMs, long durationMs)
      implements LogOperation {
    /** Creates a hold that lasts until it is released. */
    public PlaceHold(long epoch) {
      this(epoch, "", 0, 0);
    }
  }

  /**
   * Removes a hold unless it was placed after {@link Retention#version} {@code version}, so that a
   * delayed duplicate cannot remove a later hold.
   *
   * @param gracePeriodMs the duration of a lease, with the epoch as its id, that replaces the hold
   *     of a cut beyond the retention; null to expire such a cut at once
   */
  record ReleaseHold(long epoch, long version, @Nullable Long gracePeriodMs)
      implements LogOperation {}

  /** Sets the effective retention. The leader's configuration must have the same value. */
  record SetRetention(long periodMs) implements LogOperation {}

  /**
   * Sets the effective retention of the archive, or detaches the archive if {@code periodMs} is 0.
   * The leader's configuration must agree.
   *
   * @param abandonsEvictedCuts detaches even if earlier cuts on the standbys need evicted layers
   */
  record SetArchiveRetention(long periodMs, boolean abandonsEvictedCuts) implements LogOperation {}

  /** Removes the flags of earlier generations' breaks from the cuts after {@code epoch}. */
  record AcknowledgeBreaks(long epoch) implements LogOperation {}

  /**
   * Creates or renews a lease.
   *
   * @param floorLimit null for the present floor
   */
  record PutLease(long id, long cutEpoch, @Nullable Long floorLimit, String purpose)
      implements LogOperation {
    /** The {@code floorLimit} of a lease that keeps its cut like a hold. */
    public static final long NO_FLOOR_LIMIT = Long.MAX_VALUE;

    /** The {@code purpose} for which the catalog reserves leases. */
    public static final String PROMOTION_PURPOSE = "promote";
  }

  /** Removes a lease. */
  record ReleaseLease(long id) implements LogOperation {}

  /** Removes the follower at {@code location} from status, until it renews a lease. */
  record RemoveFollower(String location) implements LogOperation {}

  /**
   * Has no effect if the timeline already has a promotion.
   *
   * @param unreportedBreaks see {@link Retention.Policy}; present only in the logs of earlier
   *     releases
   * @param updatesRetention whether it raises {@link Retention#version}; set by the catalog's
   *     leader, unless that has protocol 3 or lower
   */
  record CommitPromotion(
      Promotion promotion, @Nullable List<HistoryBreak> unreportedBreaks, boolean updatesRetention)
      implements LogOperation {
    /** Creates an operator's request. */
    public CommitPromotion(Promotion promotion) {
      this(promotion, null, false);
    }
  }

  /** Applies {@link HostPlacement#replaceWith}, unless {@code timeline} has ended. */
  record ReplacePlacement(int timeline, HostPlacement placement) implements LogOperation {}

  /** Applies {@link HostPlacement#finalizeNumber}, unless {@code timeline} has ended. */
  record FinalizePlacement(int timeline, int number) implements LogOperation {}

  /** Applies {@link HostPlacement#activateHost}, unless {@code timeline} has ended. */
  record ActivateHost(int timeline, String hostName) implements LogOperation {}

  /**
   * Makes one node refuse the timelines below {@code timeline}. Answered by {@link Fenced}.
   *
   * @param sealIds if not null, requests that cover a sealed cut; the node refuses unless one is
   *     its own, and has lasted until now or until it was fenced
   */
  record Fence(int timeline, @Nullable List<Long> sealIds) implements Operation {}

  /** Answered by {@link Confirmed} if the node has recovered, as its reply to a fence requires. */
  record CheckRecovered() implements Operation {}

  /** Answered by {@link Confirmed} if the node stores the cut. */
  record CheckCut(long epoch) implements Operation {}

  /** Answered by {@link Confirmed} if the node has persisted the promotion to {@code timeline}. */
  record CheckPromotion(int timeline) implements Operation {}

  /**
   * Starts or renews one node's request that the agents of {@code timeline} seal their sources.
   * Answered by {@link SealAcknowledged}, or by {@link Fenced} if that timeline has ended.
   */
  record RequestSeal(int timeline, long requesterId) implements Operation {}

  /**
   * Answered by {@link Confirmed} if every agent still confirms the node's seal request, or {@code
   * timeline} has ended.
   */
  record CheckSeal(int timeline) implements Operation {}

  /** Withdraws a {@link RequestSeal}. Answered by {@link Confirmed}. */
  record CancelSeal(long requesterId) implements Operation {}

  /**
   * Makes a follower of the catalog log ignore the member {@code excludedNode} until the next term
   * or for 5 s. Two followers that do so elect one of themselves. Answered by {@link Confirmed}.
   */
  record ElectWithout(String excludedNode) implements Operation {
    public static final int MIN_PROTOCOL = 4;
  }

  /** The content of a reply. */
  sealed interface Outcome {}

  /** The committed state after a {@link LogOperation}. */
  record CatalogView(Retention retention, List<LeaseGrant> leases, List<Promotion> promotions)
      implements Outcome {
    public Optional<LeaseGrant> findLease(long id) {
      return leases.stream().filter(lease -> lease.id() == id).findFirst();
    }

    public Optional<Promotion> findPromotion(int timeline) {
      return promotions.stream().filter(promotion -> promotion.timeline() == timeline).findFirst();
    }
  }

  /**
   * The node is fenced, and has persisted {@code watermark}.
   *
   * @param sealId the node's acknowledged seal request, if that is known to have lasted until the
   *     fence
   * @param verifiedSealIds the {@link Fence#sealIds} that the node has accepted
   * @param processId changes with each start of the node; 0 before protocol 4
   */
  record Fenced(
      Watermark watermark, @Nullable Long sealId, List<Long> verifiedSealIds, long processId)
      implements Outcome {}

  /**
   * Every agent has seen the node's seal request.
   *
   * @param sealId changes whenever the node's request is interrupted; never 0
   */
  record SealAcknowledged(long sealId) implements Outcome {}

  /** The operation has succeeded. */
  record Confirmed() implements Outcome {}

  /** The operation is invalid. {@code reason} names the cause and the remedy. */
  record Refused(String reason) implements Outcome {}

  /** This node cannot perform the operation now. A repetition may succeed. */
  record Unavailable(String reason) implements Outcome {}
}
