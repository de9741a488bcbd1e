package io.crosscut.protocol.message;

import static io.crosscut.protocol.message.CounterLimits.MAX_OPENED_EPOCH;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.platform.Message;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochProtocol.SourceHint;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import io.crosscut.protocol.message.GroupProtocol.CatalogUpdate;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.PartialSet;
import io.crosscut.protocol.message.TopologyProtocol.PatchTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyPatch;
import java.util.List;
import java.util.Map;

/**
 * Checks a received message before any handler sees it. No node sends an inconsistent one, so that
 * closes its connection. The checks that need a node's state are in its sessions.
 */
public final class MessageValidator {
  private MessageValidator() {}

  /** Returns whether the components of {@code message} agree with each other. */
  public static boolean isConsistent(Message message) {
    return switch (message) {
      case TopologyUpdate(Topology topology) -> isValidTopology(topology);
      case PatchTopology(TopologyPatch patch) ->
          patch.epoch() > patch.base().epoch()
              && isValidEpoch(patch.epoch())
              && patch.sources().stream()
                  .allMatch(
                      source ->
                          source.timeline() == patch.base().timeline()
                              && isValidSource(source, patch.epoch()));
      case SourceHint(SourceHistory source) -> isValidSource(source, MAX_OPENED_EPOCH);
      case EpochsOpened(List<EpochRecord> records) ->
          isSorted(records.stream().map(EpochRecord::epoch).toList(), 1, MAX_OPENED_EPOCH);
      case ExtendMarker extension -> isValidToken(extension.required());
      case MarkerProposal proposal -> isValidToken(proposal.dependencies());
      case MarkersClosed(List<ClosedMarker> markers) ->
          markers.stream()
              .allMatch(
                  closed ->
                      closed.generation() <= closed.firstEpoch()
                          && closed.firstEpoch() <= closed.getLastEpoch()
                          && isValidEpoch(closed.getLastEpoch()));
      case StandbyBeacon beacon -> isValidEpoch(beacon.highestEpoch());
      case Frame frame -> isValidHeader(frame);
      case DirectFrame(Frame frame) -> isValidHeader(frame);
      case Acknowledgement acknowledgement -> hasDistinctSets(acknowledgement.inventory());
      case RepairRequest request ->
          isValidStripe(request.stripe()) && hasDistinctSets(request.inventory());
      case RepairReply reply ->
          isValidStripe(reply.stripe())
              && reply.frames().stream().allMatch(MessageValidator::isValidHeader);
      case PeerState state ->
          isValidTimeline(state.timeline())
              && isValidWatermark(state.watermark())
              && isValidRetention(state.retention());
      case GroupProgress progress ->
          isValidEpoch(progress.highestEpoch())
              && areValidEpochs(progress.confirmation().cuts())
              && isValidRetention(progress.retention());
      case CatalogUpdate update ->
          isValidTimeline(update.timeline())
              && isValidWatermark(update.watermark())
              && isValidRetention(update.retention());
      case DecisionRequest(_, CommitPromotion commit, _, _) ->
          isValidPromotion(commit.promotion())
              && haveReportEpochs(requireNonNullElse(commit.unreportedBreaks(), List.of()));
      default -> true;
    };
  }

  private static boolean isValidToken(byte[] bytes) {
    try {
      var _ = DependencyToken.decodeBytes(bytes);
      return true;
    } catch (InvalidDependencyTokenException _) {
      return false;
    }
  }

  private static boolean isValidEpoch(long epoch) {
    return epoch >= 0 && epoch <= MAX_OPENED_EPOCH;
  }

  private static boolean areValidEpochs(IntervalSet epochs) {
    return epochs.findFirstPresent(Long.MIN_VALUE) >= 0 && isValidEpoch(epochs.getLast());
  }

  private static boolean isValidTimeline(int timeline) {
    return timeline >= 0 && timeline <= SequenceId.MAX_TIMELINE;
  }

  private static boolean isValidStripe(int stripe) {
    return stripe >= 0 && stripe < RepairRequest.STRIPE_COUNT;
  }

  private static boolean isValidHeader(Frame frame) {
    return frame.index() >= 0
        && isValidEpoch(frame.set().getEpoch())
        && isValidEpoch(frame.sequence().generation())
        && isValidEpoch(frame.sequence().baseEpoch());
  }

  private static boolean hasDistinctSets(Inventory inventory) {
    return inventory.partialSets().stream().map(PartialSet::set).distinct().count()
        == inventory.partialSets().size();
  }

  private static boolean isValidWatermark(Watermark watermark) {
    return isValidTimeline(watermark.timeline())
        && areValidEpochs(watermark.savedEpochs())
        && isValidEpoch(watermark.finalBelowEpoch());
  }

  private static boolean isValidPromotion(Promotion promotion) {
    return isValidTimeline(promotion.timeline()) && isValidWatermark(promotion.finalWatermark());
  }

  private static boolean isValidRetention(Retention retention) {
    Promotion promotion = retention.getPolicy().promotion();
    return isValidEpoch(retention.floorEpoch())
        && retention.version() >= 0
        && retention.version() <= MAX_OPENED_EPOCH
        && haveReportEpochs(retention.getPolicy().unreportedBreaks())
        && (promotion == null || isValidPromotion(promotion));
  }

  private static boolean haveReportEpochs(List<HistoryBreak> breaks) {
    return breaks.stream().allMatch(HistoryBreak::isFromCopy);
  }

  private static boolean isValidTopology(Topology topology) {
    List<SourceHistory> sources = topology.sources();
    if (sources.isEmpty()) {
      return topology.equals(Topology.NONE);
    }
    return isValidEpoch(topology.epoch())
        && sources.getLast().timeline() == topology.timeline()
        && isSorted(
            sources.stream().map(source -> (long) source.timeline()).toList(),
            1,
            SequenceId.MAX_TIMELINE)
        && sources.stream().allMatch(source -> isValidSource(source, Math.max(1, topology.epoch())))
        && sources.stream()
                .map(source -> Map.entry(source.timeline(), source.getName()))
                .distinct()
                .count()
            == sources.size();
  }

  private static boolean isValidSource(SourceHistory source, long topologyEpoch) {
    List<Long> generations = source.generations().stream().map(Generation::firstEpoch).toList();
    return !generations.isEmpty()
        && isSorted(generations, 1, topologyEpoch)
        && source.streamFirstEpochs().size() == source.definition().streams().size()
        && isSorted(source.streamFirstEpochs(), 1, topologyEpoch)
        && isSorted(
            source.placement().assignments().stream()
                .map(Placement.Assignment::firstEpoch)
                .toList(),
            1,
            topologyEpoch);
  }

  private static boolean isSorted(List<Long> values, long minValue, long maxValue) {
    long previous = minValue;
    for (long value : values) {
      if (value < previous) {
        return false;
      }
      previous = value;
    }
    return previous <= maxValue;
  }
}
