package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.consensus.GroupConfig;
import io.crosscut.consensus.GroupMember;
import io.crosscut.consensus.MemberStatus;
import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.writer.WriterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the three nodes that commit epochs and the topology through Raft, and announce them. */
public final class Coordinator implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int SNAPSHOT_INTERVAL = 2048;

  private final Platform platform;
  private final ClusterConfig config;
  private final Closeable directoryLock;
  private final AgentSubscriptions agents;
  private final WriterRegistry writers;
  private final BackupBinding binding;
  private final TimelineSizeCheck sizeCheck;
  private final StandbyLinks standbys;
  private final GroupMember<CoordinatorState> member;
  private final OperatorSessions operators;
  private final TopologyAudit audit;
  private MemberStatus status = MemberStatus.INITIAL;
  private CoordinatorState state = CoordinatorState.INITIAL;
  private @Nullable EpochOpener opener;
  private @Nullable CutCloser closer;

  private Coordinator(Platform platform, ClusterConfig config, CoordinatorConfig node, Hello self)
      throws IOException {
    this.platform = platform;
    this.config = config;
    directoryLock =
        DataDirectory.lock(platform.disk(), node.dataDirectory(), config.getIdentity(node));
    agents =
        new AgentSubscriptions(
            platform.loop(), platform.clock(), config.getTimeline(), new AgentListener());
    writers = new WriterRegistry(platform, node.dataDirectory(), new WriterRegistry.Witness() {});
    operators = new OperatorSessions(this::submitChange);
    binding = new BackupBinding(platform.disk(), node.dataDirectory(), config.getTimeline());
    sizeCheck = new TimelineSizeCheck(config);
    AuditLog auditLog = new AuditLog(platform, platform.disk(), node.dataDirectory(), node.name());
    audit = new TopologyAudit(auditLog);
    standbys = new StandbyLinks(platform, config, self, agents, binding, auditLog);
    Map<String, Address> peers =
        config.coordinators().stream()
            .filter(peer -> !peer.equals(node))
            .collect(Collectors.toMap(CoordinatorConfig::name, CoordinatorConfig::address));
    member =
        new GroupMember<>(
            platform,
            new GroupConfig(self, peers, node.dataDirectory().resolve("raft"), SNAPSHOT_INTERVAL),
            new EpochStateMachine(),
            this::handleChange);
  }

  /** Starts the coordinator named {@code name}. It runs until the platform's event loop stops. */
  public static Coordinator start(Platform platform, ClusterConfig config, String name)
      throws IOException {
    CoordinatorConfig node = config.getCoordinator(name);
    Hello self = Hello.create(config, Role.COORDINATOR, name);
    Coordinator coordinator = new Coordinator(platform, config, node, self);
    Acceptor.listen(
        platform,
        node.address(),
        self,
        (peer, connection) -> {
          Acceptor.requireTimeline(peer, self.timeline());
          return coordinator.openSession(peer, connection);
        });
    platform.loop().scheduleRepeatedly(REPORT_INTERVAL_NANOS, coordinator::sendReport);
    return coordinator;
  }

  /** Returns what this coordinator tells the standbys about itself. Call it on the event loop. */
  public CoordinatorReport createReport() {
    return new CoordinatorReport(
        status.state().name().toLowerCase(Locale.ROOT),
        status.term(),
        state.getLastEpoch(),
        opener == null ? List.of() : opener.getAwaitedStandbys(),
        binding
            .findObstacle()
            .or(this::findSizeObstacle)
            .or(() -> Optional.ofNullable(closer).flatMap(CutCloser::findObstacle))
            .orElse(null),
        closer == null ? List.of() : closer.listAwaitedSources(),
        opener == null ? state.history().getExtraIntervalCount() : opener.getExtraIntervalCount());
  }

  private void sendReport() {
    binding.setPersistent(findSizeObstacle().isEmpty());
    standbys.sendReport(createReport());
  }

  private Optional<String> findSizeObstacle() {
    return sizeCheck.findObstacle(state.topology().getNewest(standbys.getReportedTopology()));
  }

  /** Releases the data directory. The platform's event loop must have stopped. */
  @Override
  public void close() throws IOException {
    try (directoryLock) {
      member.close();
    }
  }

  private Optional<Acceptor.Session> openSession(Hello peer, Connection connection) {
    return switch (peer.role()) {
      case COORDINATOR -> member.openSession(peer.name(), connection);
      case AGENT ->
          Optional.of(
              writers
                  .openMember(peer.removeAgentSuffix(), connection)
                  .wrapSession(agents.openSession(peer.name(), connection)));
      case OPERATOR ->
          Optional.of(audit.wrapSession(connection, operators.openSession(connection)));
      default -> Optional.empty();
    };
  }

  private void handleChange(MemberStatus newStatus, CoordinatorState newState) {
    state = newState;
    agents.publishState(state, member.isLogVerified());
    publishTopology();
    Topology leaderTopology =
        newStatus.isLeader() && state.topology().timeline() == config.getTimeline()
            ? state.topology()
            : Topology.NONE;
    audit.acceptTopology(leaderTopology);
    operators.publishTopology(leaderTopology, state.getLastEpoch());
    if (!newStatus.equals(status)) {
      changeStatus(newStatus);
    } else if (opener != null) {
      opener.recordCommit(state);
      advanceClosure();
    }
  }

  private void advanceClosure() {
    if (closer != null && opener != null && opener.hasCurrentLog()) {
      closer.advanceClosure(state);
    }
  }

  /** Standbys get only a topology that an agent has stored, which no later incarnation can lose. */
  private void publishTopology() {
    if (state.topology().equals(agents.getReportedTopology())) {
      standbys.publishTopology(state.topology());
    }
  }

  private void submitChange(TopologyChange change, Connection requester) {
    if (opener != null) {
      opener.submitChange(change, requester);
    }
  }

  private void changeStatus(MemberStatus newStatus) {
    if (newStatus.state() != status.state()) {
      LOGGER.info(
          "{} in term {} at epoch {}", newStatus.state(), newStatus.term(), state.getLastEpoch());
    }
    status = newStatus;
    agents.setLeader(newStatus.isLeader());
    if (opener != null) {
      opener.stop();
      opener = null;
      requireNonNull(closer).stop();
      closer = null;
    }
    if (newStatus.isLeader()) {
      Consumer<byte[]> proposer = command -> member.propose(newStatus.term(), command);
      closer = new CutCloser(platform, newStatus.term(), agents, proposer);
      opener = new EpochOpener(platform, config, agents, standbys, closer, proposer);
      opener.start(state, newStatus.electedAfterRestart());
    }
  }

  private final class AgentListener implements AgentSubscriptions.Listener {
    @Override
    public void onTopologyReported() {
      publishTopology();
    }

    @Override
    public void onChangeRequest(TopologyChange change, Connection connection) {
      submitChange(change, connection);
    }

    @Override
    public void onClosureMessage() {
      advanceClosure();
    }

    @Override
    public void onEpochQuery(long epoch, Connection connection) {
      if (opener != null) {
        opener.submitQuery(epoch, connection);
      }
    }
  }
}
