package io.crosscut.standby.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/**
 * Three {@link CatalogService}s on {@link FakeStandby}s, and a primary that ends ten epochs a
 * second. It checks rule 14 for every retention that a member applies.
 */
final class SimulatedCatalog {
  static final List<String> NAMES = SimulatedClusters.STANDBYS;
  static final IntervalSet GAPS = IntervalSet.ofRange(31, 50);
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A command's process. */
  final class Operator {
    final SimulatedProcess process;
    private DecisionSession session;

    Operator() {
      process =
          simulation
              .getHost("operator")
              .startProcess(
                  "operator", platform -> session = new DecisionSession(platform, config));
      simulation.runUntil("the operator starts", () -> session != null, TIMEOUT);
    }

    <T> CompletableFuture<T> startCall(Function<DecisionSession, CompletableFuture<T>> call) {
      return CompletableFuture.completedFuture(session)
          .thenComposeAsync(call, process.getPlatform().loop());
    }

    <T> T runCall(Function<DecisionSession, CompletableFuture<T>> call) {
      return awaitResult(startCall(call));
    }
  }

  final Simulation simulation;
  final Map<String, FakeStandby> standbys = new TreeMap<>();

  /** The version that a standby announces at its next start, if it is not the current one. */
  final Map<String, NodeVersion> versionsByName = new TreeMap<>();

  boolean primaryRunning = true;
  boolean repairEnabled = true;
  private ClusterConfig config;
  private final NavigableMap<Long, Long> announcedAtNanosByEpoch = new TreeMap<>(Map.of(0L, 0L));
  private final Map<Long, Retention> retentionsByVersion = new HashMap<>();
  private Retention newestRetention = Retention.NONE;

  SimulatedCatalog(long seed, Duration retention) {
    simulation = new Simulation(seed);
    simulation.getNetwork().setSerializationEnabled(true);
    config = createConfig(retention);
    NAMES.forEach(name -> standbys.put(name, new FakeStandby(this::checkRetention)));
    NAMES.forEach(this::startStandby);
    exchangeState();
  }

  private static ClusterConfig createConfig(Duration retention) {
    ObjectNode tree = ConfigTrees.toTree(SimulatedClusters.createConfig(1, 1, 100));
    return ConfigTrees.fromTree(tree.put("retention_s", retention.toSeconds()));
  }

  void restartWithRetention(Duration retention) {
    config = createConfig(retention);
    standbys.values().forEach(standby -> standby.process.kill());
    NAMES.forEach(this::startStandby);
  }

  Operator startOperator() {
    return new Operator();
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    simulation.runUntil("the call completes", result::isDone, TIMEOUT.multipliedBy(5));
    return result.join();
  }

  Retention getRetention() {
    return newestRetention;
  }

  long getAnnouncedEpoch() {
    return announcedAtNanosByEpoch.lastKey();
  }

  void runUntilFloorReaches(long epoch, Duration timeout) {
    simulation.runUntil(
        "the floor reaches " + epoch, () -> newestRetention.floorEpoch() >= epoch, timeout);
  }

  String chooseName() {
    return NAMES.get(simulation.getRandom().nextInt(NAMES.size()));
  }

  /** Starts the standby unless it is running. */
  void startStandby(String name) {
    FakeStandby standby = standbys.get(name);
    if (standby.process != null && standby.process.isRunning()) {
      return;
    }
    standby.sealRequested = false;
    Hello hello =
        new Hello(
            versionsByName.getOrDefault(name, NodeVersion.CURRENT),
            config.clusterId(),
            config.getTimeline(),
            Role.STANDBY,
            name);
    standby.process =
        simulation
            .getHost(name)
            .startProcess(
                name,
                platform -> {
                  CatalogService service =
                      new CatalogService(
                          platform,
                          platform.disk(),
                          config,
                          config.getStandby(name),
                          hello,
                          standby);
                  Acceptor.listen(
                      platform,
                      config.getStandby(name).address(),
                      hello,
                      (peer, connection) -> Optional.of(openSession(service, peer, connection)));
                });
  }

  /** Kills, pauses, partitions or recovers a standby, or steps its wall clock. */
  void injectRandomFault() {
    String name = chooseName();
    SimulatedProcess process = standbys.get(name).process;
    List<String> others = List.of(chooseName(), "operator");
    switch (simulation.getRandom().nextInt(10)) {
      case 0 -> process.kill();
      case 1 -> process.getHost().losePower();
      case 2 -> process.pause();
      case 3 -> simulation.getNetwork().partition(List.of(name), NAMES);
      case 4 -> simulation.getNetwork().partitionOneWay(others, List.of(name));
      case 5 -> simulation.getNetwork().resetConnections(List.of(name), others);
      case 6 ->
          process
              .getHost()
              .getClock()
              .stepWallClock(Duration.ofDays(simulation.getRandom().nextInt(-400, 400)));
      default -> removeFaults();
    }
  }

  void removeFaults() {
    simulation.getNetwork().healAll();
    NAMES.forEach(this::startStandby);
    standbys.values().forEach(standby -> standby.process.resume());
  }

  private static Acceptor.Session openSession(
      CatalogService service, Hello peer, Connection connection) {
    return new Acceptor.Session() {
      private Optional<Acceptor.Session> peerSession = Optional.empty();

      @Override
      public void onMessage(Message message) {
        if (message instanceof DecisionRequest request) {
          service.executeRequest(request, connection, _ -> {});
        } else {
          peerSession = peerSession.or(() -> service.openPeerSession(peer.name(), connection));
          peerSession.orElseThrow().onMessage(message);
        }
      }

      @Override
      public void onClose() {
        peerSession.ifPresent(Acceptor.Session::onClose);
      }
    };
  }

  /** One random step of shipping, saving and repair, so that the watermarks usually differ. */
  private void exchangeState() {
    simulation.schedule(MILLISECONDS.toNanos(20), this::exchangeState);
    FakeStandby standby = standbys.get(chooseName());
    FakeStandby peer = standbys.get(chooseName());
    if (!standby.isActive() || !peer.isActive()) {
      return;
    }
    if (primaryRunning && standby.getTimeline() == 1) {
      standby.storedEpoch = simulation.getNowNanos() / config.getEpochInterval().toNanos();
    }
    if (!standby.equals(peer)) {
      standby.acceptPeerState(peer, GAPS);
      standby.storedEpoch = Math.max(standby.storedEpoch, repairEnabled ? peer.storedEpoch : 0);
      if (standby.getAnnouncedEpoch() > getAnnouncedEpoch()) {
        announcedAtNanosByEpoch.put(standby.getAnnouncedEpoch(), simulation.getNowNanos());
      }
    }
  }

  private void checkRetention(Retention retention) {
    assertThat(retentionsByVersion.computeIfAbsent(retention.version(), _ -> retention))
        .isEqualTo(retention);
    if (retention.version() <= newestRetention.version()) {
      return;
    }
    long floorEpoch = retention.floorEpoch();
    assertThat(floorEpoch).isBetween(newestRetention.floorEpoch(), getAnnouncedEpoch());
    assertThat(GAPS.contains(floorEpoch)).as("floor %d is in a gap", floorEpoch).isFalse();
    if (floorEpoch > 0) {
      assertThat(
              simulation.getNowNanos()
                  - announcedAtNanosByEpoch.ceilingEntry(floorEpoch).getValue())
          .as("the age of floor %d in nanoseconds", floorEpoch)
          .isGreaterThanOrEqualTo(config.getRetention().toNanos());
    }
    newestRetention = retention;
  }
}
