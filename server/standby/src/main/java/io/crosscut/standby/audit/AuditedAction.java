package io.crosscut.standby.audit;

import io.crosscut.protocol.config.Durations;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.CancelSeal;
import io.crosscut.protocol.message.DecisionProtocol.CheckCut;
import io.crosscut.protocol.message.DecisionProtocol.CheckPromotion;
import io.crosscut.protocol.message.DecisionProtocol.CheckRecovered;
import io.crosscut.protocol.message.DecisionProtocol.CheckSeal;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.ElectWithout;
import io.crosscut.protocol.message.DecisionProtocol.Fence;
import io.crosscut.protocol.message.DecisionProtocol.FinalizePlacement;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.DecisionProtocol.RemoveFollower;
import io.crosscut.protocol.message.DecisionProtocol.ReplacePlacement;
import io.crosscut.protocol.message.DecisionProtocol.RequestSeal;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.session.AccessPolicy;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Collectors;

/** The {@code action} and {@code detail} of an audit entry. */
record AuditedAction(String name, String detail) {
  /** Returns empty for reads, leases, and the steps that complete a recorded promotion. */
  static Optional<AuditedAction> describeOperation(Operation operation) {
    return Optional.ofNullable(
        switch (operation) {
          case ReadCatalog _, ElectWithout _, CheckRecovered _, CheckCut _, CheckPromotion _ ->
              null;
          case CheckSeal _, CancelSeal _, FinalizePlacement _, ActivateHost _ -> null;
          case PutLease lease when !AccessPolicy.isCatalogLease(lease.id()) -> null;
          case ReleaseLease lease when !AccessPolicy.isCatalogLease(lease.id()) -> null;
          case PlaceHold hold -> new AuditedAction("hold", describeHold(hold));
          case ReleaseHold release ->
              new AuditedAction(
                  "release",
                  "cut "
                      + release.epoch()
                      + (release.gracePeriodMs() == null ? ", without a grace period" : ""));
          case AcknowledgeBreaks request ->
              new AuditedAction("acknowledge", "breaks and alerts up to cut " + request.epoch());
          case SetRetention request ->
              new AuditedAction("set-retention", Durations.formatDuration(request.periodMs()));
          case SetArchiveRetention request when request.periodMs() == 0 ->
              new AuditedAction("detach-archive", "");
          case SetArchiveRetention request ->
              new AuditedAction(
                  "set-archive-retention", Durations.formatDuration(request.periodMs()));
          case RemoveFollower request -> new AuditedAction("unfollow", request.location());
          case RequestSeal request -> new AuditedAction("seal", "timeline " + request.timeline());
          case Fence fence -> new AuditedAction("fence", "timelines below " + fence.timeline());
          case CommitPromotion commit -> describePromotion(commit.promotion());
          case ReplacePlacement request ->
              new AuditedAction(
                  "replace-hosts",
                  "timeline %d on %s"
                      .formatted(request.timeline(), describeHosts(request.placement())));
          default -> new AuditedAction(operation.getClass().getSimpleName(), operation.toString());
        });
  }

  private static String describeHold(PlaceHold hold) {
    return "cut "
        + hold.epoch()
        + (hold.endsAtMs() == 0 ? "" : " until " + Instant.ofEpochMilli(hold.endsAtMs()))
        + (hold.label().isEmpty() ? "" : ", label: " + hold.label());
  }

  private static AuditedAction describePromotion(Promotion promotion) {
    return new AuditedAction(
        promotion.isRewind() ? "rewind" : "promote",
        "cut %d to timeline %d%s%s%s, in %s"
            .formatted(
                promotion.getEpoch(),
                promotion.timeline(),
                promotion.isRewind() ? ", final cut " + promotion.finalWatermark().epoch() : "",
                promotion.sealed() ? ", planned" : "",
                promotion.dropsLostCuts() ? ", without the lost cuts after it" : "",
                promotion.location()));
  }

  private static String describeHosts(HostPlacement placement) {
    return placement.hosts().stream()
        .map(HostPlacement.HostAssignment::name)
        .collect(Collectors.joining(", "));
  }
}
