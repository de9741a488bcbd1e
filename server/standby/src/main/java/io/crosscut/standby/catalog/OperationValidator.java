package io.crosscut.standby.catalog;

import io.crosscut.consensus.GroupMember;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.Durations;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.FinalizePlacement;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.DecisionProtocol.RemoveFollower;
import io.crosscut.protocol.message.DecisionProtocol.ReplacePlacement;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides whether a {@link LogOperation} may be applied to the committed state. */
final class OperationValidator {
  /** Exceeds the holds of the largest schedule, which this limit does not stop. */
  static final int MAX_HOLD_COUNT = 256;

  private static final long MAX_END_MS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  private static final int MAX_LEASE_COUNT = 256;

  /** More than one, because the lease of a killed promotion lasts a minute. */
  private static final int RESERVED_PROMOTION_LEASE_COUNT = 16;

  private static final int MAX_PURPOSE_LENGTH = 256;

  /** Reserves bytes for the other fields of a command. */
  private static final int MAX_OPERATION_BYTES = GroupMember.MAX_COMMAND_BYTES - 128;

  private OperationValidator() {}

  /** Returns the reply to an operation that must not be applied. */
  static Optional<Outcome> findRejection(
      LogOperation operation, CatalogView view, CatalogHost host, long configuredRetentionMs) {
    int byteCount = BinaryCodec.encode(operation, LogOperation.class).length;
    if (byteCount > MAX_OPERATION_BYTES) {
      return createRefusal(
          "the request has " + byteCount + " bytes; the limit is " + MAX_OPERATION_BYTES);
    }
    return switch (operation) {
      case PlaceHold hold -> validateHold(hold, view, host);
      case PutLease lease -> validateLease(lease, view, host);
      case CommitPromotion commit -> validatePromotion(commit.promotion(), view);
      case SetRetention request -> validateRetention(request.periodMs(), configuredRetentionMs);
      case AcknowledgeBreaks request -> requireAnnounced(request.epoch(), view, host);
      case SetArchiveRetention request ->
          request.periodMs() > 0
              ? Optional.empty()
              : validateDetachment(request, view.retention(), host);
      case ReadCatalog _, ReleaseHold _, ReleaseLease _, RemoveFollower _ -> Optional.empty();
      case ReplacePlacement _, FinalizePlacement _, ActivateHost _ -> Optional.empty();
    };
  }

  private static Optional<Outcome> validateHold(
      PlaceHold hold, CatalogView view, CatalogHost host) {
    long epoch = hold.epoch();
    Retention retention = view.retention();
    if (isExpired(epoch, retention)) {
      return refuseExpiredCut(epoch, retention);
    }
    if (hold.label().length() > HoldTerms.MAX_LABEL_LENGTH
        || hold.label().chars().anyMatch(Character::isISOControl)) {
      return createRefusal(
          "the label must be one line of up to " + HoldTerms.MAX_LABEL_LENGTH + " characters");
    }
    if (hold.durationMs() < 0
        || hold.durationMs() > hold.endsAtMs()
        || hold.endsAtMs() > MAX_END_MS) {
      return createRefusal("the end of a hold must be in the future, and before the year 10000");
    }
    Optional<Instant> end =
        retention.getPolicy().findHoldTerms(epoch).flatMap(HoldTerms::findEndTime);
    if (hold.endsAtMs() != 0 && end.isPresent() && hold.endsAtMs() < end.get().toEpochMilli()) {
      return createRefusal(
          "cut "
              + epoch
              + " is already held until "
              + end.get()
              + ", and a hold can only be extended");
    }
    if (retention.listHolds().size() >= MAX_HOLD_COUNT && !retention.listHolds().contains(epoch)) {
      return createRefusal(
          "the limit of "
              + MAX_HOLD_COUNT
              + " holds is reached; remove one with 'crosscut cuts release'");
    }
    return requireAnnounced(epoch, view, host);
  }

  /**
   * The leader may be about to read the edited file. With a higher value, it would undo the change.
   */
  private static Optional<Outcome> validateRetention(long periodMs, long configuredRetentionMs) {
    return periodMs == configuredRetentionMs
        ? Optional.empty()
        : Optional.of(
            new Unavailable(
                "has a configuration with a retention of "
                    + Durations.formatDuration(configuredRetentionMs)
                    + ", so copy the edited file to every standby"));
  }

  static Optional<Outcome> requireAnnounced(long epoch, CatalogView view, CatalogHost host) {
    // The watermark of host has the dropped cuts until it adopts the committed promotion.
    boolean isDropped =
        view.promotions().stream()
            .anyMatch(
                promotion ->
                    promotion.timeline() > host.getWatermark().timeline()
                        && epoch > promotion.finalWatermark().epoch());
    // The other two nodes can announce a cut before the leader learns of it.
    return !isDropped
            && epoch <= host.getAnnouncedEpoch()
            && host.getWatermark().savedEpochs().contains(epoch)
        ? Optional.empty()
        : Optional.of(new Unavailable("does not know cut " + epoch + " as saved"));
  }

  /** Only a cut that the floor can pass must be known as saved, because it then needs a base. */
  private static Optional<Outcome> validateLease(
      PutLease lease, CatalogView view, CatalogHost host) {
    Retention retention = view.retention();
    Long floorLimit = lease.floorLimit();
    if (lease.purpose().length() > MAX_PURPOSE_LENGTH) {
      return createRefusal(
          "the lease's purpose has "
              + lease.purpose().length()
              + " characters; the limit is "
              + MAX_PURPOSE_LENGTH);
    }
    if (isExpired(lease.cutEpoch(), retention)) {
      return refuseExpiredCut(lease.cutEpoch(), retention);
    }
    // LeaseFloorLimit can let the floor pass the limit of an existing lease.
    if (floorLimit != null
        && floorLimit < retention.floorEpoch()
        && view.findLease(lease.id()).isEmpty()) {
      return refuseExpiredCut(floorLimit, retention);
    }
    boolean isLikeHold = floorLimit != null && floorLimit == PutLease.NO_FLOOR_LIMIT;
    if (floorLimit != null
        && !isLikeHold
        && floorLimit > Math.max(lease.cutEpoch(), retention.floorEpoch())) {
      return createRefusal("floorLimit " + floorLimit + " exceeds cutEpoch " + lease.cutEpoch());
    }
    long ownedLeaseCount =
        view.leases().stream().filter(grant -> !CatalogStateMachine.isGraceLease(grant)).count();
    int reservedCount =
        lease.purpose().equals(PutLease.PROMOTION_PURPOSE) ? RESERVED_PROMOTION_LEASE_COUNT : 0;
    if (ownedLeaseCount >= MAX_LEASE_COUNT + reservedCount
        && view.findLease(lease.id()).isEmpty()) {
      return createRefusal(
          "the limit of "
              + MAX_LEASE_COUNT
              + " leases is reached; wait until a restore or follow ends");
    }
    return isLikeHold ? requireAnnounced(lease.cutEpoch(), view, host) : Optional.empty();
  }

  private static Optional<Outcome> validatePromotion(Promotion promotion, CatalogView view) {
    int timeline = promotion.timeline();
    if (view.findPromotion(timeline).isPresent()) {
      // The command would change nothing, and is the only one that can fill the log with its size.
      return Optional.of(view);
    }
    if (promotion.isRewind() && !view.retention().isOnStandbys(promotion.getEpoch())) {
      return createRefusal(
          "cut %d has expired on the standbys, which already refuse the former production; promote a cut from %d on"
              .formatted(promotion.getEpoch(), view.retention().floorEpoch()));
    }
    boolean hasStarted =
        promotion.finalWatermark().timeline() >= timeline
            || view.promotions().stream().anyMatch(other -> other.timeline() > timeline);
    return hasStarted
        ? createRefusal(
            "the standbys are already beyond timeline "
                + (timeline - 1)
                + "; use the configuration of the services that they back up")
        : Optional.empty();
  }

  private static boolean isExpired(long epoch, Retention retention) {
    return !retention.isOnStandbys(epoch) && !retention.listArchivedCuts().contains(epoch);
  }

  private static Optional<Outcome> refuseExpiredCut(long epoch, Retention retention) {
    return createRefusal(
        "cut "
            + epoch
            + " has expired; choose a cut from "
            + Math.min(retention.floorEpoch(), retention.listArchivedCuts().findFirstPresent(0))
            + " on");
  }

  /** Refuses to detach the archive while a cut that the standbys keep may need its layers. */
  private static Optional<Outcome> validateDetachment(
      SetArchiveRetention request, Retention retention, CatalogHost host) {
    List<String> currentSources = new ArrayList<>();
    IntervalSet evictedEpochs = IntervalSet.EMPTY;
    for (SequenceId stub : retention.listStubs()) {
      IntervalSet epochs = host.getTopology().getEpochsOf(stub.getDeltas());
      evictedEpochs = evictedEpochs.unite(epochs);
      if (epochs.getLast() >= host.getAnnouncedEpoch()) {
        currentSources.add(stub.source());
      }
    }
    if (!currentSources.isEmpty()) {
      return createRefusal(
          "only the archive has the older layers of "
              + String.join(", ", currentSources)
              + "; run 'crosscut reseed' for each, and wait for a new cut");
    }
    IntervalSet cuts =
        retention.selectRestorable(host.getWatermark().savedEpochs()).intersect(evictedEpochs);
    return cuts.isEmpty() || request.abandonsEvictedCuts()
        ? Optional.empty()
        : createRefusal(
            "cuts "
                + cuts
                + " are retained or held, and only the archive has their older layers; keep"
                + " [archive] until the standbys no longer keep them, or pass"
                + " --abandon-evicted-cuts");
  }

  private static Optional<Outcome> createRefusal(String reason) {
    return Optional.of(new Refused(reason));
  }
}
