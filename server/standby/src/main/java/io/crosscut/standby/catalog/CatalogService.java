package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.CancelSeal;
import io.crosscut.protocol.message.DecisionProtocol.CheckCut;
import io.crosscut.protocol.message.DecisionProtocol.CheckPromotion;
import io.crosscut.protocol.message.DecisionProtocol.CheckRecovered;
import io.crosscut.protocol.message.DecisionProtocol.CheckSeal;
import io.crosscut.protocol.message.DecisionProtocol.Confirmed;
import io.crosscut.protocol.message.DecisionProtocol.DecisionReply;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.ElectWithout;
import io.crosscut.protocol.message.DecisionProtocol.Fence;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.RequestSeal;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Performs operators' decisions on the event loop. Every standby can be fenced; only catalog nodes
 * have the log.
 */
public final class CatalogService {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final Unavailable RECOVERING =
      new Unavailable(
          "is recovering, and needs both peers after a reboot or with an empty, old or damaged disk"
              + " (if one cannot be started, run 'crosscut recover --without NAME', or use"
              + " 'crosscut restore')");

  private final CatalogHost host;
  private final FenceController fenceController;
  private final Optional<CatalogMember> member;
  private final LeaseForwarder leaseForwarder;
  private final ArchiveTracker archive;

  /**
   * Recovers the log under the node's data directory, which the caller has locked. A full {@code
   * plainDisk} does not end the process.
   */
  public CatalogService(
      Platform platform,
      Disk plainDisk,
      ClusterConfig config,
      StandbyConfig self,
      Hello hello,
      CatalogHost host)
      throws IOException {
    this.host = host;
    archive = new ArchiveTracker(platform.random());
    fenceController = new FenceController(platform, plainDisk, self.dataDirectory(), host);
    leaseForwarder = new LeaseForwarder(platform, config.listPeers(self), hello);
    member =
        self.getGroup() == ClusterConfig.CATALOG_GROUP
            ? Optional.of(new CatalogMember(platform, config, self, hello, host, archive))
            : Optional.empty();
    platform
        .loop()
        .scheduleRepeatedly(
            POLL_INTERVAL_NANOS,
            () -> {
              member.ifPresent(log -> log.getProposer().proposeNextCommand());
              fenceController.removeUnusedSeal();
            });
  }

  /** Returns whether this node's log has yet to catch up with its peers after its start. */
  public boolean isRecovering() {
    return member.filter(CatalogMember::isRecovering).isPresent();
  }

  public ArchiveTracker getArchiveTracker() {
    return archive;
  }

  public boolean isLeader() {
    return member.filter(CatalogMember::isLeader).isPresent();
  }

  /** Returns the newest promotion that this node has applied from the log. */
  public Optional<Promotion> findLatestPromotion() {
    return listPromotions().reversed().stream().findFirst();
  }

  /** Returns the promotions that this node's log has applied, oldest first. */
  public List<Promotion> listPromotions() {
    return member.map(CatalogMember::getPromotions).orElse(List.of());
  }

  /**
   * Returns the ended timelines whose sources must stay sealed, by this node's own log and fence.
   */
  public List<Integer> listSealedTimelines() {
    return Stream.concat(
            member.stream()
                .flatMap(log -> log.getPromotions().stream())
                .filter(Promotion::sealed)
                .map(promotion -> promotion.timeline() - 1),
            fenceController.findSealedTimeline().stream())
        .distinct()
        .toList();
  }

  /** See {@link FollowerRegistry#epochsByLocation}. */
  public Map<String, Long> getFollowerEpochs() {
    return member.map(CatalogMember::getFollowerEpochs).orElse(Map.of());
  }

  /** See {@link FenceController#hasWithdrawnSeal}. */
  public boolean hasWithdrawnSeal() {
    return fenceController.hasWithdrawnSeal();
  }

  /** Returns the group id of this node's log, or 0 if it has none. */
  public long getLogGroupId() {
    return member.map(CatalogMember::getGroupId).orElse(0L);
  }

  /** Lets this node's log recover without {@code peerName}. */
  public void acceptAbsence(String peerName) {
    member.ifPresent(log -> log.acceptAbsence(peerName));
  }

  /** Applies an edited configuration. */
  public void updateConfig(ClusterConfig config) {
    member.ifPresent(log -> log.getProposer().updateConfig(config));
  }

  /**
   * Returns the handler for the Raft messages of {@code peerName}, if both nodes keep the catalog.
   */
  public Optional<Acceptor.Session> openPeerSession(String peerName, Connection connection) {
    return member.flatMap(log -> log.openPeerSession(peerName, connection));
  }

  /**
   * Performs an operator's request, or a lease operation that a peer forwards, and replies on
   * {@code connection}. {@code listener} receives the outcome first.
   */
  public void executeRequest(
      DecisionRequest request, Connection connection, Consumer<Outcome> listener) {
    Operation operation = request.operation();
    Consumer<Outcome> callback =
        listener.andThen(outcome -> connection.send(new DecisionReply(request.id(), outcome)));
    switch (operation) {
      case LogOperation _
          when request.needsForwarding()
              && operation.isLeaseOperation()
              && !host.isRecovering()
              && member.filter(log -> !log.isLeader()).isPresent() ->
          leaseForwarder.forwardOperation(operation, callback);
      case LogOperation _ when isRecovering() -> callback.accept(RECOVERING);
      case LogOperation logOperation ->
          member.ifPresentOrElse(
              log -> log.getProposer().submitOperation(logOperation, callback),
              () -> callback.accept(new Unavailable("is not in the catalog's group")));
      // A request that was queued while this node was down must not hide its absence from
      // DroppedCutGuard.
      case Fence _ when member.isEmpty() && host.isRecovering() -> callback.accept(RECOVERING);
      case Fence fence -> fenceController.fenceTimeline(fence, callback);
      case RequestSeal seal -> callback.accept(fenceController.requestSeal(seal));
      case CheckSeal(int timeline) -> callback.accept(fenceController.checkSeal(timeline));
      case CancelSeal(long requesterId) -> {
        fenceController.cancelSeal(requesterId);
        callback.accept(new Confirmed());
      }
      case CheckRecovered _ -> callback.accept(host.isRecovering() ? RECOVERING : new Confirmed());
      case ElectWithout(String excludedNode) -> {
        member.ifPresent(log -> log.excludePeer(excludedNode));
        callback.accept(new Confirmed());
      }
      case CheckCut(long epoch) ->
          callback.accept(
              host.storesCut(epoch)
                  ? new Confirmed()
                  : new Unavailable("does not store cut " + epoch));
      case CheckPromotion(int timeline) ->
          callback.accept(
              host.getWatermark().timeline() >= timeline
                  ? new Confirmed()
                  : new Unavailable("has not persisted the promotion to timeline " + timeline));
    }
  }
}
