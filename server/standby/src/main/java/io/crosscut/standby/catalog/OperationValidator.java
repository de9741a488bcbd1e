package io.crosscut.standby.catalog;

import io.crosscut.consensus.GroupMember;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.Durations;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.Retention;
import java.util.Optional;

/** Decides whether a {@link LogOperation} may be applied to the committed state. */
final class OperationValidator {
  /** Each hold below the floor costs every standby a base of all live data. */
  static final int MAX_HOLD_COUNT = 256;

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
      case PlaceHold hold -> validateHold(hold.epoch(), view, host);
      case PutLease lease -> validateLease(lease, view, host);
      case CommitPromotion commit -> validatePromotion(commit.promotion(), view);
      case SetRetention request -> validateRetention(request.periodMs(), configuredRetentionMs);
      case AcknowledgeBreaks request -> requireAnnounced(request.epoch(), view, host);
      case ReadCatalog _, ReleaseHold _, ReleaseLease _ -> Optional.empty();
    };
  }

  private static Optional<Outcome> validateHold(long epoch, CatalogView view, CatalogHost host) {
    Retention retention = view.retention();
    if (isExpired(epoch, retention)) {
      return refuseExpiredCut(epoch, retention);
    }
    if (retention.heldEpochs().size() >= MAX_HOLD_COUNT
        && !retention.heldEpochs().contains(epoch)) {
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

  private static Optional<Outcome> requireAnnounced(
      long epoch, CatalogView view, CatalogHost host) {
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
    return epoch < retention.floorEpoch() && !retention.listBaseEpochs().contains(epoch);
  }

  private static Optional<Outcome> refuseExpiredCut(long epoch, Retention retention) {
    return createRefusal(
        "cut " + epoch + " has expired; choose a cut from " + retention.floorEpoch() + " on");
  }

  private static Optional<Outcome> createRefusal(String reason) {
    return Optional.of(new Refused(reason));
  }
}
