package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.consensus.GroupConfig;
import io.crosscut.consensus.GroupMember;
import io.crosscut.consensus.MemberStatus;
import io.crosscut.core.codec.Cbor;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.net.Acceptor;
import io.crosscut.core.platform.Address;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.DecisionProtocol;
import io.crosscut.core.protocol.DecisionProtocol.CancelSeal;
import io.crosscut.core.protocol.DecisionProtocol.CheckCut;
import io.crosscut.core.protocol.DecisionProtocol.CheckPromotion;
import io.crosscut.core.protocol.DecisionProtocol.Confirmed;
import io.crosscut.core.protocol.DecisionProtocol.DecisionReply;
import io.crosscut.core.protocol.DecisionProtocol.DecisionRequest;
import io.crosscut.core.protocol.DecisionProtocol.Fence;
import io.crosscut.core.protocol.DecisionProtocol.LogOperation;
import io.crosscut.core.protocol.DecisionProtocol.Operation;
import io.crosscut.core.protocol.DecisionProtocol.Outcome;
import io.crosscut.core.protocol.DecisionProtocol.Promotion;
import io.crosscut.core.protocol.DecisionProtocol.RequestSeal;
import io.crosscut.core.protocol.DecisionProtocol.Unavailable;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby's member of the catalog log, which decides expiry (rule 14) and promotion (rule 16).
 * Everything runs on the event loop, and saving never waits for it.
 */
public final class CatalogService {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);
  private static final String DIRECTORY_NAME = "catalog";
  private static final int SNAPSHOT_INTERVAL = 1024;
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A heartbeat every 100 ms, and an election after 700 ms without one. */
  private static final int TIMER_SCALE = 4;

  private final CatalogHost host;
  private final FenceController fenceController;
  private final CatalogProposer proposer;
  private final GroupMember<CatalogState> member;
  private CatalogState appliedState = CatalogState.INITIAL;
  private boolean recovering = true;

  /** Recovers the log under the node's data directory, which the caller has locked. */
  public CatalogService(
      Platform platform, ClusterConfig config, StandbyConfig self, Hello hello, CatalogHost host)
      throws IOException {
    this.host = host;
    Map<String, Address> peers =
        config.standbys().stream()
            .filter(standby -> !standby.name().equals(self.name()))
            .collect(Collectors.toMap(StandbyConfig::name, StandbyConfig::address));
    fenceController = new FenceController(platform, host);
    proposer =
        new CatalogProposer(platform.clock(), config.getRetention(), host, this::proposeCommand);
    member =
        new GroupMember<>(
            platform,
            new GroupConfig(
                hello,
                peers,
                self.dataDirectory().resolve(DIRECTORY_NAME),
                SNAPSHOT_INTERVAL,
                TIMER_SCALE),
            new CatalogStateMachine(),
            this::applyState);
    platform
        .loop()
        .scheduleRepeatedly(
            POLL_INTERVAL_NANOS,
            () -> {
              proposer.proposeNextCommand();
              fenceController.removeUnusedSeal();
            });
  }

  /** Returns whether this member has yet to catch up with its peers after its start. */
  public boolean isRecovering() {
    return recovering;
  }

  /** Applies an edited configuration. */
  public void updateConfig(ClusterConfig config) {
    proposer.setRetention(config.getRetention());
  }

  /** Returns the handler for the Raft messages of {@code peerName}, another standby. */
  public Acceptor.Session openPeerSession(String peerName, Connection connection) {
    return member.openSession(peerName, connection).orElseThrow();
  }

  /** Performs an operator's request, and replies on {@code connection}. */
  public void handleOperatorMessage(DecisionProtocol message, Connection connection) {
    if (!(message instanceof DecisionRequest(long id, Operation operation))) {
      connection.close();
      return;
    }
    Consumer<Outcome> callback = outcome -> connection.send(new DecisionReply(id, outcome));
    switch (operation) {
      case LogOperation logOperation -> proposer.submitOperation(logOperation, callback);
      case Fence fence -> fenceController.fenceTimeline(fence, callback);
      case RequestSeal request -> callback.accept(fenceController.requestSeal(request));
      case CancelSeal(long requesterId) -> {
        fenceController.cancelSeal(requesterId);
        callback.accept(new Confirmed());
      }
      case CheckCut(long epoch) ->
          callback.accept(
              host.holdsCut(epoch)
                  ? new Confirmed()
                  : new Unavailable("does not hold cut " + epoch));
      case CheckPromotion(int timeline) ->
          callback.accept(
              host.getWatermark().timeline() >= timeline
                  ? new Confirmed()
                  : new Unavailable("has not persisted the promotion to timeline " + timeline));
    }
  }

  private void proposeCommand(CatalogCommand command, int term) {
    member.propose(term, Cbor.encode(command));
  }

  private void applyState(MemberStatus status, CatalogState state) {
    if (!state.retention().equals(appliedState.retention())) {
      host.applyRetention(state.retention());
    }
    if (state.promotions().size() > appliedState.promotions().size()) {
      Promotion promotion = state.promotions().getLast();
      host.adoptWatermark(
          promotion.finalWatermark().moveToTimeline(promotion.timeline()),
          () ->
              LOGGER.info(
                  "timeline {} continues cut {} in {}",
                  promotion.timeline(),
                  promotion.finalWatermark().epoch(),
                  promotion.location()));
    }
    appliedState = state;
    recovering = status.state() == MemberStatus.State.RECOVERING;
    proposer.acceptChange(status, state);
  }
}
