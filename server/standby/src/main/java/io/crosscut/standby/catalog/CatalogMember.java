package io.crosscut.standby.catalog;

import io.crosscut.consensus.GroupConfig;
import io.crosscut.consensus.GroupMember;
import io.crosscut.consensus.MemberStatus;
import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog node's member of the log that decides expiry (rule 14) and promotion (rule 16). Saving
 * never waits for it.
 */
final class CatalogMember {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogMember.class);
  private static final String DIRECTORY_NAME = "catalog";
  private static final int SNAPSHOT_INTERVAL = 1024;

  /** A heartbeat every 100 ms, and an election after 700 ms without one. */
  private static final int TIMER_SCALE = 4;

  private final CatalogHost host;
  private final CatalogProposer proposer;
  private final GroupMember<CatalogState> member;
  private CatalogState appliedState = CatalogState.INITIAL;
  private boolean recovering = true;

  CatalogMember(
      Platform platform, ClusterConfig config, StandbyConfig self, Hello hello, CatalogHost host)
      throws IOException {
    this.host = host;
    Map<String, Address> peers =
        config.listPeers(self).stream()
            .collect(Collectors.toMap(StandbyConfig::name, StandbyConfig::address));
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
                TIMER_SCALE,
                /* requiresContinuity= */ true),
            new CatalogStateMachine(),
            this::applyState);
  }

  CatalogProposer getProposer() {
    return proposer;
  }

  List<Promotion> getPromotions() {
    return appliedState.promotions();
  }

  long getGroupId() {
    return member.getGroupId();
  }

  void acceptAbsence(String peerName) {
    member.acceptAbsence(peerName);
  }

  boolean isRecovering() {
    return recovering;
  }

  Optional<Acceptor.Session> openPeerSession(String peerName, Connection connection) {
    return member.openSession(peerName, connection);
  }

  private void proposeCommand(CatalogCommand command, int term) {
    member.propose(term, BinaryCodec.encode(command, CatalogCommand.class));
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
