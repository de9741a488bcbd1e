package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.agent.election.AgentProcess;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.session.StripeSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The three standbys as one destination: what two of them have, and where the next frame goes. */
public final class ReplicaGroup {
  /** A connection and the node that it leads to. */
  record Route(StandbyLink link, Dialer dialer) {}

  /** The lowest round trip of this and the previous period counts as that of an empty queue. */
  private static final long BASE_PERIOD_NANOS = MINUTES.toNanos(2);

  private final List<StandbyLink> links;
  private final StripeSelector<Route> routeSelector;
  private long previousBaseNanos = Long.MAX_VALUE;
  private long currentBaseNanos = Long.MAX_VALUE;
  private long basePeriodNanos;

  ReplicaGroup(List<StandbyLink> links) {
    this.links = links;
    List<Route> routes = new ArrayList<>();
    for (int index = 0; index < links.getFirst().getDataDialers().size(); index++) {
      for (StandbyLink link : links) {
        routes.add(new Route(link, link.getDataDialers().get(index)));
      }
    }
    routeSelector = new StripeSelector<>(routes, Route::dialer);
  }

  static ReplicaGroup connect(
      Platform platform, List<StandbyConfig> standbys, Hello hello, AgentProcess process) {
    return new ReplicaGroup(
        standbys.stream()
            .map(
                standby ->
                    new StandbyLink(
                        platform,
                        Endpoint.ofStandby(standby.name(), standby.getAddressFromPrimary()),
                        hello,
                        process))
            .toList());
  }

  public void close() {
    links.forEach(StandbyLink::close);
  }

  /** See {@link StandbyLink#setSequence}. */
  void setSequence(SequenceId expected) {
    links.forEach(link -> link.setSequence(expected));
  }

  public void broadcastMessage(Message message) {
    links.forEach(link -> link.sendControlMessage(message));
  }

  /** Returns the latest acknowledgement of each connected node. */
  public List<Acknowledgement> listAcknowledgements() {
    return links.stream().flatMap(link -> link.getAcknowledgement().stream()).toList();
  }

  /**
   * See {@link StripeSelector#warmUpConnections}. A spare calls it too. Padding must not delay a
   * backlog.
   */
  public void warmUpConnections() {
    if (listAcknowledgements().stream().anyMatch(ack -> ack.backloggedCount() == 0)) {
      routeSelector.warmUpConnections();
    }
  }

  /** Returns whether two nodes have acknowledged, and have caught up with their peers (rule 11). */
  public boolean hasRecoveredQuorum() {
    return listAcknowledgements().stream().filter(ack -> !ack.recovering()).count() >= QUORUM;
  }

  /**
   * Returns whether the acknowledgements suffice to detect a rollback of the source (rule 12):
   * either all nodes have sent one, or two recovered nodes have, and their newest marker covers
   * every saved cut from {@code firstEpoch} on. Otherwise an old source disk could match all their
   * markers.
   */
  public boolean canDetectRollback(long firstEpoch) {
    List<Acknowledgement> acknowledgements = listAcknowledgements();
    long savedEpoch =
        acknowledgements.stream().mapToLong(Acknowledgement::savedEpoch).reduce(0, Math::max);
    return acknowledgements.size() == links.size()
        || (hasRecoveredQuorum()
            && (savedEpoch < firstEpoch
                || acknowledgements.stream()
                    .anyMatch(ack -> ack.newestMarker().epoch() >= savedEpoch)));
  }

  public List<StandbyLink> getLinks() {
    return links;
  }

  /**
   * Updates the unresponsive times and the round trips, {@code elapsedNanos} after the last call.
   */
  void runTimers(long elapsedNanos) {
    if (links.stream().anyMatch(link -> link.hasAcknowledgedWithin(2 * elapsedNanos))) {
      links.forEach(link -> link.addUnresponsiveTime(elapsedNanos));
    }
    updateRoundTrips(elapsedNanos);
  }

  /** The part of {@link #runTimers} for a process that sends no frames. */
  public void updateRoundTrips(long elapsedNanos) {
    links.forEach(StandbyLink::refreshRoundTrip);
    long roundTripNanos = findRoundTripNanos();
    if (roundTripNanos > 0) {
      basePeriodNanos += elapsedNanos;
      if (basePeriodNanos > BASE_PERIOD_NANOS) {
        basePeriodNanos = 0;
        previousBaseNanos = currentBaseNanos;
        currentBaseNanos = roundTripNanos;
      }
      currentBaseNanos = Math.min(currentBaseNanos, roundTripNanos);
    }
  }

  int countCopies(long epoch, FrameSetId set, int index) {
    int count = 0;
    for (StandbyLink link : links) {
      count += link.hasFrame(epoch, set, index) ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the epoch up to which two nodes have every delta; empty if fewer than two have
   * acknowledged.
   */
  public OptionalLong findReplicatedEpoch() {
    return findQuorumValue(ack -> ack.inventory().getCompleteThrough());
  }

  /** Returns the epoch up to which any one node has every delta. */
  public long findNewestCompleteEpoch() {
    return links.stream()
        .mapToLong(link -> link.getInventory().getCompleteThrough())
        .max()
        .orElseThrow();
  }

  /** Returns the newest cut that is in the watermarks of two nodes, or 0. */
  public long findAnnouncedEpoch() {
    return findQuorumValue(Acknowledgement::savedEpoch).orElse(0);
  }

  /** Returns the greatest value that two nodes reach; empty if fewer than two have acknowledged. */
  public OptionalLong findQuorumValue(ToLongFunction<Acknowledgement> valueOfNode) {
    return findQuorumValue(listAcknowledgements().stream().mapToLong(valueOfNode));
  }

  private static OptionalLong findQuorumValue(LongStream valuesOfNodes) {
    long[] values = valuesOfNodes.sorted().toArray();
    return values.length < QUORUM
        ? OptionalLong.empty()
        : OptionalLong.of(values[values.length - QUORUM]);
  }

  /**
   * Returns whether two working nodes keep up with their disks. Otherwise further frames would only
   * be dropped, and their retransmission and repair would add to the overload.
   */
  public boolean hasUncongestedQuorum() {
    return streamCurrentAcknowledgements().filter(ack -> !ack.diskCongested()).count() >= QUORUM;
  }

  /** Returns the most agents that any node sees competing for it, and at least 1. */
  int countBackloggedAgents() {
    return listAcknowledgements().stream()
        .mapToInt(Acknowledgement::backloggedCount)
        .reduce(1, Math::max);
  }

  /** Returns the oldest epoch that another agent is sending, by the best informed working node. */
  long findOldestSendingEpoch() {
    return streamCurrentAcknowledgements()
        .mapToLong(Acknowledgement::oldestSendingEpoch)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether another source is so far behind this one's oldest missing delta that this
   * source's writer may send only with background priority.
   */
  public boolean hasOlderBacklog(Duration epochInterval) {
    long missingEpoch = findReplicatedEpoch().orElse(0) + 1;
    return missingEpoch - Shipper.countPriorityLeadEpochs(epochInterval) > findOldestSendingEpoch();
  }

  /** Returns the time since any node has reported a new frame of the source. */
  public long findFrameAgeNanos() {
    return links.stream().mapToLong(StandbyLink::getFrameAgeNanos).min().orElseThrow();
  }

  /** Returns the shortest current round trip to a working node, or 0 if none is known. */
  public long findRoundTripNanos() {
    return links.stream()
        .filter(StandbyLink::isResponsive)
        .mapToLong(StandbyLink::getRoundTripNanos)
        .filter(nanos -> nanos > 0)
        .min()
        .orElse(0);
  }

  /** Returns the round trip of the link without a queue, or 0 if none is known. */
  long getBaseRoundTripNanos() {
    return currentBaseNanos == Long.MAX_VALUE ? 0 : Math.min(previousBaseNanos, currentBaseNanos);
  }

  /** Returns the time for which this process's own messages queue on the link. */
  public long findOwnQueueingNanos() {
    return findRoundTripNanos() - getBaseRoundTripNanos();
  }

  /** Returns the time for which this agent's frames, or the oldest epoch's, queue on the link. */
  long findLinkQueueingNanos() {
    return Math.max(
        findOwnQueueingNanos(), findCurrentQuorumValue(Acknowledgement::linkQueueingNanos));
  }

  /** Returns the time for which frames queue on the link and between the nodes. */
  long findQueueingNanos() {
    // Forwarding has a delay of its own, and the standbys' disks and event loops add jitter to it.
    return findLinkQueueingNanos()
        + Math.max(0, findForwardingQueueingNanos() - 5 * WindowLimit.EMPTY_QUEUE_NANOS);
  }

  /** Returns the delay of forwarding, unless direct frames bypass it. */
  long findForwardingQueueingNanos() {
    return needsDirectFrames() ? 0 : findCurrentQuorumValue(Acknowledgement::forwardingDelayNanos);
  }

  /** Returns the time from the arrival of a frame at {@code link} until two nodes store it. */
  long findReplicationDelayNanos(StandbyLink link) {
    return link.getAcknowledgement().map(Acknowledgement::forwardingDelayNanos).orElse(0L)
        + findCurrentQuorumValue(Acknowledgement::writeDelayNanos);
  }

  /** Returns the time that any agent's frame needs from its arrival until two nodes store it. */
  public long findStorageDelayNanos() {
    return findCurrentQuorumValue(ack -> ack.forwardingDelayNanos() + ack.writeDelayNanos());
  }

  boolean hasFailedNode() {
    return links.stream().anyMatch(link -> link.hasFailed(0));
  }

  /**
   * Returns whether a failure permits second copies (rule 7), and the link has capacity for them.
   */
  boolean needsDirectFrames() {
    return streamCurrentAcknowledgements().filter(Acknowledgement::requestsDirectFrames).count()
            >= QUORUM
        && hasSpareCapacity();
  }

  boolean hasSpareCapacity() {
    return findLinkQueueingNanos() <= WindowLimit.EMPTY_QUEUE_NANOS;
  }

  /** Returns whether the other two nodes are a faster route for new frames than {@code link}. */
  boolean isLeftOut(StandbyLink link) {
    List<StandbyLink> preferred = listPreferredLinks();
    return !preferred.contains(link) && !preferred.isEmpty();
  }

  /**
   * Returns an idle connection to a preferred node that {@code isMissingFrame}. A frame that no
   * node has waits while their disks are congested. A retransmission avoids {@code previousLink} if
   * another node remains.
   */
  Optional<Route> selectRoute(
      int frameBytes, Predicate<StandbyLink> isMissingFrame, @Nullable StandbyLink previousLink) {
    List<StandbyLink> candidates = listPreferredLinks();
    if (!candidates.removeIf(isMissingFrame.negate())) {
      candidates.removeIf(link -> link.getAcknowledgement().orElseThrow().diskCongested());
    }
    if (candidates.size() > 1) {
      candidates.remove(previousLink);
    }
    return routeSelector.selectStripe(frameBytes, route -> candidates.contains(route.link()));
  }

  /** Returns the nodes that take frames. If all three do, a slow one is left out. */
  private List<StandbyLink> listPreferredLinks() {
    List<StandbyLink> usable = new ArrayList<>(links);
    usable.removeIf(
        link ->
            !link.isResponsive()
                || !link.isWritable()
                || link.getDataDialers().stream().noneMatch(Dialer::isConnected));
    if (usable.size() > QUORUM) {
      findSlowLink().ifPresent(usable::remove);
    }
    return usable;
  }

  /**
   * Returns a node with a congested disk, or else the one that two standbys name, or else the last
   * one with an overtaken frame. That evidence is too weak while all capacity is needed.
   */
  private Optional<StandbyLink> findSlowLink() {
    return links.stream()
        .filter(link -> link.getAcknowledgement().orElseThrow().diskCongested())
        .findFirst()
        .or(() -> links.stream().filter(this::isNamedSlow).findFirst())
        .or(
            () ->
                links.stream()
                    .filter(
                        link ->
                            link.getSuspicionNanos() > 0
                                && findQueueingNanos() <= WindowLimit.EMPTY_QUEUE_NANOS)
                    .max(Comparator.comparingLong(StandbyLink::getSuspicionNanos)));
  }

  private boolean isNamedSlow(StandbyLink link) {
    return streamCurrentAcknowledgements()
            .filter(ack -> ack.slowNode().equals(link.getName()))
            .count()
        >= QUORUM;
  }

  /** Returns the greatest value that two responsive nodes reach, or else 0. */
  private long findCurrentQuorumValue(ToLongFunction<Acknowledgement> valueOfNode) {
    return findQuorumValue(streamCurrentAcknowledgements().mapToLong(valueOfNode)).orElse(0);
  }

  private Stream<Acknowledgement> streamCurrentAcknowledgements() {
    return links.stream()
        .filter(StandbyLink::isResponsive)
        .flatMap(link -> link.getAcknowledgement().stream());
  }
}
