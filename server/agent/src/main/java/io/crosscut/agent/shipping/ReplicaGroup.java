package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The three standbys as one destination: what two of them have, and where the next frame goes. */
public final class ReplicaGroup {
  /** A connection and the node that it leads to. */
  record Route(StandbyLink link, Dialer dialer) {}

  private static final long RECENT_ACKNOWLEDGEMENT_NANOS = MILLISECONDS.toNanos(40);
  private static final long UNRESPONSIVE_THRESHOLD_NANOS = MILLISECONDS.toNanos(80);

  /** Smaller delays are explained by the intervals of acknowledgements and timers. */
  private static final long SLOW_NODE_MARGIN_NANOS = MILLISECONDS.toNanos(60);

  /**
   * On a saturated link every node is often overtaken, and leaving one out would idle its
   * connections.
   */
  private static final long BACKLOG_SLOW_NODE_MARGIN_NANOS = MILLISECONDS.toNanos(400);

  /** Exceeds the round trip, so that a node still has frames to forward when sending resumes. */
  private static final long MAX_FORWARDING_DELAY_NANOS = MILLISECONDS.toNanos(150);

  private static final long MIN_SPARE_CAPACITY_NANOS = MILLISECONDS.toNanos(200);

  private final List<StandbyLink> links;
  private final StripeSelector<Route> routeSelector;
  private boolean hasLongBacklog;
  private long spareCapacityNanos;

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
   * Updates each node's unresponsive time and recent delay, {@code elapsedNanos} after the last
   * call.
   */
  void updateUnresponsiveTimes(long elapsedNanos) {
    if (links.stream().anyMatch(link -> link.hasAcknowledgedWithin(RECENT_ACKNOWLEDGEMENT_NANOS))) {
      links.forEach(link -> link.addUnresponsiveTime(elapsedNanos));
    }
    long bestRoundTripNanos = findRoundTripNanos();
    links.forEach(link -> link.updateRecentDelay(elapsedNanos, bestRoundTripNanos));
  }

  static boolean isUnresponsive(StandbyLink link) {
    return link.isUnresponsiveFor(UNRESPONSIVE_THRESHOLD_NANOS);
  }

  boolean hasUnresponsiveNode() {
    return links.stream().anyMatch(ReplicaGroup::isUnresponsive);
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
  OptionalLong findReplicatedEpoch() {
    return findQuorumValue(ack -> ack.inventory().getCompleteThrough());
  }

  /** Returns the newest cut that is in the watermarks of two nodes, or 0. */
  long findAnnouncedEpoch() {
    return findQuorumValue(Acknowledgement::savedEpoch).orElse(0);
  }

  /** Returns the greatest value that two nodes reach; empty if fewer than two have acknowledged. */
  public OptionalLong findQuorumValue(ToLongFunction<Acknowledgement> valueOfNode) {
    long[] values = listAcknowledgements().stream().mapToLong(valueOfNode).sorted().toArray();
    return values.length < QUORUM
        ? OptionalLong.empty()
        : OptionalLong.of(values[values.length - QUORUM]);
  }

  /**
   * Returns whether two working nodes keep up with their disks. Otherwise further frames would only
   * be dropped, and their retransmission and repair would add to the overload.
   */
  public boolean hasUncongestedQuorum() {
    return links.stream()
            .filter(link -> !isUnresponsive(link))
            .flatMap(link -> link.getAcknowledgement().stream())
            .filter(ack -> !ack.diskCongested())
            .count()
        >= QUORUM;
  }

  /** Returns the most agents that any node sees competing for it, and at least 1. */
  int countBackloggedAgents() {
    return listAcknowledgements().stream()
        .mapToInt(Acknowledgement::backloggedCount)
        .reduce(1, Math::max);
  }

  /** Returns the oldest epoch that another agent is sending, by the best informed working node. */
  long findOldestSendingEpoch() {
    return links.stream()
        .filter(link -> !isUnresponsive(link))
        .flatMap(link -> link.getAcknowledgement().stream())
        .mapToLong(Acknowledgement::oldestSendingEpoch)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the shortest current round trip to a working node, or 0 if none is known. */
  public long findRoundTripNanos() {
    return links.stream()
        .filter(link -> !isUnresponsive(link))
        .mapToLong(StandbyLink::getRoundTripNanos)
        .filter(nanos -> nanos > 0)
        .min()
        .orElse(0);
  }

  /** Adds the longest forwarding queue to the round trip, because either can be the bottleneck. */
  public long findLoadedRoundTripNanos() {
    long roundTripNanos = findRoundTripNanos();
    long forwardingNanos =
        links.stream().mapToLong(StandbyLink::getForwardingDelayNanos).max().orElseThrow();
    return roundTripNanos > 0 && forwardingNanos >= SLOW_NODE_MARGIN_NANOS
        ? roundTripNanos + forwardingNanos
        : roundTripNanos;
  }

  /**
   * Returns an idle connection to a node that {@code isMissingFrame}. The slowest node is left out,
   * so that the other two get every frame without it. A frame that no node has waits while the
   * remaining nodes are behind with forwarding or storing. A retransmission avoids {@code
   * previousLink} if another node remains.
   */
  Optional<Route> selectRoute(
      int frameBytes, Predicate<StandbyLink> isMissingFrame, @Nullable StandbyLink previousLink) {
    List<StandbyLink> candidates = new ArrayList<>(links);
    candidates.removeIf(
        link ->
            isUnresponsive(link)
                || !link.isWritable()
                || link.getDataDialers().stream().noneMatch(Dialer::isConnected));
    Optional<StandbyLink> slowLink = candidates.size() > QUORUM ? findSlowLink() : Optional.empty();
    boolean stored = candidates.removeIf(isMissingFrame.negate());
    if (candidates.size() > 1) {
      slowLink.ifPresent(candidates::remove);
    }
    if (!stored) {
      candidates.removeIf(
          link ->
              (link.getForwardingDelayNanos() > MAX_FORWARDING_DELAY_NANOS
                      && !needsDirectFrames(link))
                  || link.getAcknowledgement().orElseThrow().diskCongested());
    }
    if (candidates.size() > 1) {
      candidates.remove(previousLink);
    }
    return routeSelector.selectStripe(frameBytes, route -> candidates.contains(route.link()));
  }

  /**
   * Returns an idle connection to each working node but {@code first}; none if one of those nodes
   * has none.
   */
  List<Dialer> selectOtherConnections(int frameBytes, StandbyLink first) {
    List<Dialer> dialers = new ArrayList<>();
    for (StandbyLink link : links) {
      if (!link.equals(first) && !isUnresponsive(link)) {
        Optional<Dialer> selected = link.selectDataConnection(frameBytes);
        if (selected.isEmpty() || !link.isWritable()) {
          return List.of();
        }
        dialers.add(selected.get());
      }
    }
    return dialers;
  }

  /** Records the load of the link, {@code elapsedNanos} after the last call. */
  void updateLinkLoad(long elapsedNanos, boolean queueing, boolean longBacklog) {
    hasLongBacklog = longBacklog;
    spareCapacityNanos = queueing || longBacklog ? 0 : spareCapacityNanos + elapsedNanos;
  }

  /** Returns whether {@code link} requests direct frames, and the link has capacity for them. */
  boolean needsDirectFrames(StandbyLink link) {
    return link.requestsDirectFrames() && spareCapacityNanos >= MIN_SPARE_CAPACITY_NANOS;
  }

  /**
   * Returns the slow receiver that is furthest behind, because cuts then need both other nodes.
   * Without one, returns a failed node, or else the first slow one of the two slowest. A slow
   * connection delays both of its nodes, and all agents must leave out the same one. See
   * journal/direct-frames.md.
   */
  private Optional<StandbyLink> findSlowLink() {
    long marginNanos = hasLongBacklog ? BACKLOG_SLOW_NODE_MARGIN_NANOS : SLOW_NODE_MARGIN_NANOS;
    List<StandbyLink> slowReceivers =
        links.stream().filter(link -> link.getReceivingDelayNanos() > marginNanos).toList();
    if (!slowReceivers.isEmpty()) {
      return slowReceivers.stream()
          .min(Comparator.comparingLong(link -> link.getInventory().getCompleteThrough()));
    }
    Comparator<StandbyLink> byDelay = Comparator.comparingLong(StandbyLink::getRecentDelayNanos);
    StandbyLink fastest = Collections.min(links, byDelay);
    StandbyLink slowest = Collections.max(links, byDelay);
    return slowest.hasFailedRecently()
        ? Optional.of(slowest)
        : links.stream()
            .filter(link -> !link.equals(fastest) && link.getRecentDelayNanos() > marginNanos)
            .findFirst();
  }
}
