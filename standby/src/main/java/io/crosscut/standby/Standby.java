package io.crosscut.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.config.Role;
import io.crosscut.core.config.Topology;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.net.Acceptor;
import io.crosscut.core.net.RefusalException;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.platform.Worker;
import io.crosscut.core.protocol.CatalogProtocol.Answer;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.CatalogProtocol.ReadReport;
import io.crosscut.core.protocol.CatalogProtocol.ReadTopology;
import io.crosscut.core.protocol.CatalogProtocol.Reply;
import io.crosscut.core.protocol.CatalogProtocol.Request;
import io.crosscut.core.protocol.CatalogProtocol.StoredTopology;
import io.crosscut.core.protocol.EpochProtocol.CoordinatorReport;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.ReplicationProtocol.PeerState;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.protocol.ShippingProtocol.AgentReport;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.ShippingProtocol.Inventory;
import io.crosscut.core.storage.DataDirectory;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreReader;
import io.crosscut.standby.store.StoreSnapshot;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby node: connects its parts, and routes each message by the role of its sender. */
public final class Standby {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);
  private static final long PEER_STATE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final ClusterConfig config;
  private final Topology topology;

  /** Referenced, because collecting the lock would release it. */
  @SuppressWarnings("unused")
  private final Closeable directoryLock;

  private final StoreWriter writer;
  private final StoreReader reader;
  private final Worker readerThread;
  private final Repairer repairer;
  private final RecoveryGate gate;
  private final PrimaryRegion primaryRegion;
  private final ReportService reportService;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private StoreSnapshot sharedSnapshot;

  private Standby(Platform platform, ClusterConfig config, StandbyConfig self) throws IOException {
    this.config = config;
    topology = config.getTopology();
    directoryLock =
        DataDirectory.lock(platform.disk(), self.dataDirectory(), config.getIdentity(self));
    FrameStore store = new FrameStore(platform.disk(), self.dataDirectory(), topology);
    reader = store.createReader();
    readerThread = platform.loop().createWorker("store-reader");
    writer =
        new StoreWriter(store, platform.loop().createWorker("store-writer"), this::publishSnapshot);
    sharedSnapshot = writer.getSnapshot();
    repairer = new Repairer(platform, writer);
    gate = new RecoveryGate(platform.loop(), writer, config.standbys().size() - 1);
    primaryRegion = new PrimaryRegion(platform, self.name(), writer);
    reportService = new ReportService(platform, self.name(), writer, gate, primaryRegion);
    Hello hello = Hello.create(config, Role.STANDBY, self.name());
    config.standbys().stream()
        .filter(standby -> !standby.equals(self))
        .forEach(
            standby ->
                peers.put(
                    standby.name(), new Peer(platform, standby, hello, repairer::acceptReply)));
    Acceptor.listen(platform, self.address(), hello, this::openSession);
    platform.loop().scheduleRepeatedly(PEER_STATE_INTERVAL_NANOS, this::shareSnapshot);
  }

  /** Recovers the node's store and starts serving. Call it on the event loop. */
  public static void start(Platform platform, ClusterConfig config, String name)
      throws IOException {
    new Standby(platform, config, config.getStandby(name));
  }

  private void publishSnapshot() {
    StoreSnapshot snapshot = writer.getSnapshot();
    if (snapshot.heldEpoch() != sharedSnapshot.heldEpoch()
        || snapshot.state().watermark().epoch() != sharedSnapshot.state().watermark().epoch()) {
      shareSnapshot();
    }
    reportService.answerSatisfiedWaiters();
  }

  private void shareSnapshot() {
    sharedSnapshot = writer.getSnapshot();
    peers.values().forEach(peer -> peer.sendState(sharedSnapshot));
  }

  private Optional<Acceptor.Session> openSession(Hello remote, Connection connection)
      throws RefusalException {
    if (remote.role() == Role.AGENT || remote.role() == Role.COORDINATOR) {
      Acceptor.requireTimeline(remote, config.getTimeline());
    }
    return switch (remote.role()) {
      case AGENT ->
          config.agents().stream()
              .filter(agent -> agent.name().equals(remote.name()))
              .findFirst()
              .map(agent -> new AgentSession(agent.source(), connection));
      case STANDBY ->
          Optional.ofNullable(peers.get(remote.name()))
              .map(peer -> new PeerSession(peer, connection));
      case COORDINATOR ->
          config.coordinators().stream()
              .filter(coordinator -> coordinator.name().equals(remote.name()))
              .findFirst()
              .map(_ -> new CoordinatorSession(remote.name(), connection));
      case OPERATOR ->
          Optional.of(
              message -> {
                if (message instanceof Request request) {
                  answerRequest(request, connection);
                }
              });
      case STANDIN, LINK -> Optional.empty();
    };
  }

  private void answerRequest(Request request, Connection connection) {
    Consumer<Answer> reply = answer -> connection.send(new Reply(request.id(), answer));
    switch (request.query()) {
      case ReadReport query -> reportService.answerQuery(query, reply);
      case ReadTopology _ -> reply.accept(new StoredTopology(topology));
      case ReadDeltas query -> {
        Inventory inventory = getInventory(query.sequence().source());
        readerThread.submit(() -> reader.readDeltas(query, inventory), reply);
      }
      case ReadFrames query -> {
        Inventory inventory = getInventory(query.sequence().source());
        readerThread.submit(() -> reader.readFrames(query, inventory), reply);
      }
    }
  }

  private Inventory getInventory(String source) {
    return isKnownSource(source)
        ? writer.getSnapshot().getSource(source).inventory()
        : Inventory.EMPTY;
  }

  private boolean isKnownSource(String source) {
    return writer.getSnapshot().sources().containsKey(source);
  }

  private boolean isValidFrame(Frame frame) {
    boolean valid = isKnownSource(frame.source()) && Frames.hasValidChecksum(frame);
    if (!valid) {
      LOGGER.warn(
          "dropping frame {} of {}: it is damaged, or source '{}' is unknown",
          frame.index(),
          frame.set(),
          frame.source());
    }
    return valid;
  }

  private final class AgentSession implements Acceptor.Session {
    private final String source;
    private final Connection connection;

    AgentSession(String source, Connection connection) {
      this.source = source;
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case Frame frame when frame.source().equals(source) && isValidFrame(frame) -> {
          writer.offerFrame(frame);
          peers.values().forEach(peer -> peer.forwardFrame(frame));
        }
        case AgentReport report -> primaryRegion.acceptAgentReport(source, connection, report);
        case Request request
            when request.query() instanceof ReadDeltas query
                && query.sequence().source().equals(source) ->
            answerRequest(request, connection);
        default -> connection.close();
      }
    }

    @Override
    public void onClose() {
      primaryRegion.removeConnection(connection);
    }
  }

  private final class PeerSession implements Acceptor.Session {
    private final Peer peer;
    private final Connection connection;
    private boolean carriesState;

    PeerSession(Peer peer, Connection connection) {
      this.peer = peer;
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case Frame frame when isValidFrame(frame) -> writer.offerFrame(frame);
        case PeerState state -> {
          carriesState = true;
          gate.acceptPeerState(peer.getName(), state);
          repairer.updatePeer(peer, state);
        }
        case RepairRequest request when isKnownSource(request.source()) ->
            writer.planRepair(
                request,
                plan -> readerThread.submit(() -> reader.readRepairFrames(plan), connection::send));
        default -> connection.close();
      }
    }

    @Override
    public void onClose() {
      if (carriesState) {
        writer.removePeer(peer.getName());
      }
    }
  }

  private final class CoordinatorSession implements Acceptor.Session {
    private final String name;
    private final Connection connection;

    CoordinatorSession(String name, Connection connection) {
      this.name = name;
      this.connection = connection;
      primaryRegion.addCoordinator(connection);
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof CoordinatorReport report) {
        primaryRegion.acceptCoordinatorReport(name, report);
      }
    }

    @Override
    public void onClose() {
      primaryRegion.removeConnection(connection);
    }
  }
}
