package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.consensus.GroupConfig;
import io.crosscut.consensus.GroupMember;
import io.crosscut.consensus.MemberStatus;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.standby.store.ContinuityKeys;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

  private static final long EXCLUSION_NANOS = SECONDS.toNanos(5);

  /** See {@link #excludePeer}. */
  private record Exclusion(String peerName, int term, long endsAtNanos) {}

  private final Clock clock;
  private final CatalogHost host;
  private final CatalogProposer proposer;
  private final GroupMember<CatalogState> member;
  private CatalogState appliedState = CatalogState.INITIAL;
  private MemberStatus appliedStatus = MemberStatus.INITIAL;
  private @Nullable Exclusion exclusion;

  CatalogMember(
      Platform platform,
      ClusterConfig config,
      StandbyConfig self,
      Hello hello,
      CatalogHost host,
      ArchiveTracker archive)
      throws IOException {
    this.host = host;
    clock = platform.clock();
    Map<String, Address> peers =
        config.listPeers(self).stream()
            .collect(Collectors.toMap(StandbyConfig::name, StandbyConfig::address));
    proposer =
        new CatalogProposer(
            platform.clock(), platform.random(), config, archive, host, this::proposeCommand);
    member =
        new GroupMember<>(
            platform,
            new GroupConfig(
                hello,
                peers,
                self.dataDirectory().resolve(DIRECTORY_NAME),
                SNAPSHOT_INTERVAL,
                TIMER_SCALE,
                ContinuityKeys.getCatalogKey(config.clusterId(), self)),
            new CatalogStateMachine(),
            this::applyState);
  }

  CatalogProposer getProposer() {
    return proposer;
  }

  Map<String, Long> getFollowerEpochs() {
    return appliedState.getFollowers().epochsByLocation();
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

  boolean isLeader() {
    return appliedStatus.isLeader();
  }

  boolean isRecovering() {
    return appliedStatus.state() == MemberStatus.State.RECOVERING;
  }

  Optional<Acceptor.Session> openPeerSession(String peerName, Connection connection) {
    return member
        .openSession(peerName, connection)
        .map(
            session ->
                new Acceptor.Session() {
                  @Override
                  public void onMessage(Message message) {
                    if (!isExcluded(peerName)) {
                      session.onMessage(message);
                    }
                  }

                  @Override
                  public void onClose() {
                    session.onClose();
                  }
                });
  }

  /**
   * Drops the messages of {@code peerName} for a limited time, if this member is a follower. To
   * Raft that is a partition, which cannot affect committed commands.
   */
  void excludePeer(String peerName) {
    if (appliedStatus.state() == MemberStatus.State.FOLLOWER) {
      exclusion =
          new Exclusion(
              peerName, appliedStatus.term(), clock.getMonotonicNanos() + EXCLUSION_NANOS);
    }
  }

  private boolean isExcluded(String peerName) {
    return exclusion != null
        && exclusion.peerName().equals(peerName)
        && exclusion.term() == appliedStatus.term()
        && clock.getMonotonicNanos() - exclusion.endsAtNanos() < 0;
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
                  promotion.getEpoch(),
                  promotion.location()));
    }
    appliedState = state;
    appliedStatus = status;
    proposer.acceptChange(status, state);
  }
}
