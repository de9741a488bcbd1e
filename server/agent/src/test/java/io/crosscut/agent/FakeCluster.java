package io.crosscut.agent;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.agent.election.HostIdentity;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.BaseState;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one real agent against a scripted coordinator and three scripted standbys. They store no
 * frame, and commit a change only when the test says so.
 */
public final class FakeCluster {
  public static final ClusterConfig CONFIG = SimulatedClusters.createConfig(2, 1, 100);
  public static final AgentConfig AGENT = CONFIG.agents().getFirst();

  public final FakeSource source = new FakeSource();

  /** The changes that the agent has requested since the last commit. */
  public final SequencedSet<TopologyChange> changes = new LinkedHashSet<>();

  /** The standbys that send acknowledgements and votes. */
  public final Set<String> respondingStandbys = new HashSet<>(STANDBYS);

  Topology topology = Topology.fromConfig(CONFIG);
  public boolean grantsVotes = true;

  /** The standbys tell the agent that it has run concurrently with a writer. */
  public boolean seenByWriter;

  public NewestMarker markerAtGrant = NewestMarker.NONE;
  public NewestMarker newestMarker = NewestMarker.NONE;
  public boolean hasBase = true;
  public boolean diskCongested;
  public boolean requestsReseed;
  public boolean recovering;
  public BaseState baseState = BaseState.USABLE;
  public long sealRequestId;

  /** The standbys have not received the topologies after this epoch. */
  long maxStandbyTopologyEpoch = Long.MAX_VALUE;

  /** What the agent gets instead of {@link #source}, if it is set. */
  @Nullable Source decoratedSource;

  final ClusterConfig config;
  private final Simulation simulation = new Simulation(1);
  private final List<EpochRecord> records = new ArrayList<>();
  private final List<Connection> subscriptions = new ArrayList<>();
  private SimulatedProcess agentProcess;
  private Agent agent;

  public FakeCluster() {
    this(1);
  }

  /** The caller must give {@link #topology} the sources of {@code timeline}. */
  FakeCluster(int timeline) {
    config =
        new ClusterConfig(
            CONFIG.clusterId(),
            timeline,
            CONFIG.epochIntervalMs(),
            CONFIG.maxClockErrorMs(),
            CONFIG.retentionS(),
            CONFIG.controlDirectory(),
            CONFIG.coordinators(),
            CONFIG.standbys(),
            CONFIG.sources(),
            CONFIG.agents(),
            CONFIG.link(),
            CONFIG.tls());
    listen(CONFIG.coordinators().getFirst(), Role.COORDINATOR, this::handleCoordinatorMessage);
    for (StandbyConfig standby : CONFIG.standbys()) {
      listen(
          standby,
          Role.STANDBY,
          (connection, message) -> {
            if (respondingStandbys.contains(standby.name())) {
              handleStandbyMessage(connection, message);
            }
          });
    }
  }

  /** Starts the agent, or restarts it on the same directory. */
  public void startAgent() {
    if (agentProcess != null) {
      agentProcess.kill();
    }
    agentProcess =
        simulation
            .getHost(AGENT.source())
            .startProcess(
                AGENT.name(),
                platform ->
                    agent =
                        Agent.start(
                            platform,
                            config,
                            AGENT.name(),
                            new HostIdentity("host", List.of()),
                            requireNonNullElse(decoratedSource, source)));
    runFor(Duration.ofSeconds(1));
  }

  /** Starts a second process on the agent's directory. */
  Agent startSpare(Source spareSource) {
    List<Agent> spares = new ArrayList<>();
    var _ =
        simulation
            .getHost(AGENT.source())
            .startProcess(
                AGENT.name() + "-spare",
                platform ->
                    spares.add(
                        Agent.start(
                            platform,
                            config,
                            AGENT.name(),
                            new HostIdentity("host", List.of()),
                            spareSource)));
    runFor(Duration.ofMillis(500));
    return spares.getFirst();
  }

  void killAgent() {
    agentProcess.kill();
  }

  Disk openAgentDisk() {
    return simulation.getHost(AGENT.source()).getDisk().openDirectly();
  }

  public AgentReport getReport() {
    return agent.createReport();
  }

  public SourceHistory getHistory() {
    return topology.findSource(config.getTimeline(), AGENT.source()).orElseThrow();
  }

  public long getOpenEpoch() {
    return records.size();
  }

  /** Opens an epoch from which {@code change} applies. */
  public void commitChange(TopologyChange change) {
    topology = topology.applyChange(change, config.getTimeline(), getOpenEpoch() + 1);
    subscriptions.forEach(connection -> connection.send(new TopologyUpdate(topology)));
    changes.clear();
    openEpochs(1);
    changes.clear();
    runFor(Duration.ofMillis(500));
  }

  public void openEpochs(int count) {
    for (int index = 0; index < count; index++) {
      records.add(new EpochRecord(getOpenEpoch() + 1, 0, topology.epoch(), List.of()));
      subscriptions.forEach(
          connection -> connection.send(new EpochsOpened(List.of(records.getLast()))));
      runFor(Duration.ofMillis(100));
    }
  }

  long getNowNanos() {
    return simulation.getNowNanos();
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  private void listen(NodeConfig node, Role role, BiConsumer<Connection, Message> handler) {
    Address address =
        node instanceof StandbyConfig standby
            ? standby.address()
            : ((CoordinatorConfig) node).address();
    simulation
        .getHost(node.name())
        .startProcess(
            node.name(),
            platform ->
                Acceptor.listen(
                    platform,
                    address,
                    Hello.create(config, role, node.name()),
                    (_, connection) ->
                        Optional.of(message -> handler.accept(connection, message))));
  }

  private void handleCoordinatorMessage(Connection connection, Message message) {
    if (message instanceof ChangeTopology(TopologyChange change)) {
      changes.add(change);
    } else if (message instanceof SubscribeEpochs) {
      subscriptions.add(connection);
      connection.send(new TopologyUpdate(topology));
      connection.send(new EpochsOpened(List.copyOf(records)));
    }
  }

  private void handleStandbyMessage(Connection connection, Message message) {
    if (message instanceof WriterClaim claim) {
      connection.send(
          new WriterVote(
              claim.round(),
              grantsVotes ? 1 : 0,
              markerAtGrant,
              null,
              List.of(),
              seenByWriter,
              List.of(),
              null,
              0));
    }
    if (message instanceof WriterClaim || message instanceof AgentReport) {
      connection.send(
          new Acknowledgement(
              getHistory().getCurrentSequence(),
              Inventory.EMPTY,
              newestMarker,
              hasBase,
              newestMarker.savedEpoch(),
              Long.MAX_VALUE,
              1,
              diskCongested,
              false,
              1 << 20,
              requestsReseed,
              baseState,
              sealRequestId,
              recovering,
              Math.min(topology.epoch(), maxStandbyTopologyEpoch),
              List.of(),
              "",
              0,
              0,
              0));
    }
  }
}
