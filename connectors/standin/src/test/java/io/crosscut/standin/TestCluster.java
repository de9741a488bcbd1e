package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Two database servers, a queue server and an object server on loopback, without backup. */
final class TestCluster implements Closeable {
  static final String TOPIC = "payments";
  static final List<String> NAMES = List.of("db-0", "db-1", "objects", "queue");

  ClusterConfig config;
  final Clock clock = new SystemClock();
  final FaultyDisk disk = new FaultyDisk();
  private final ResourceStack resources = new ResourceStack();
  private final Map<String, StandinServer> servers = new HashMap<>();

  TestCluster(Path directory) throws IOException {
    this(directory, null);
  }

  TestCluster(Path directory, Double retentionS) throws IOException {
    PortReservation ports = resources.add(new PortReservation());
    List<StandinConfig> standins =
        List.of(
            new StandinConfig(
                "db-0",
                "database",
                ports.allocateAddress(),
                directory.resolve("db-0"),
                List.of("db/0", "db/1"),
                null),
            new StandinConfig(
                "db-1",
                "database",
                ports.allocateAddress(),
                directory.resolve("db-1"),
                List.of("db/3", "db/2"),
                null),
            new StandinConfig(
                "objects",
                "objects",
                ports.allocateAddress(),
                directory.resolve("objects"),
                List.of("objects/0", "objects/1"),
                null),
            new StandinConfig(
                "queue",
                "queue",
                ports.allocateAddress(),
                directory.resolve("queue"),
                List.of("queue/payments/0", "queue/payments/1"),
                retentionS));
    config = createConfig(UUID.randomUUID(), directory.resolve("control"), standins);
  }

  static ClusterConfig createConfig(
      UUID clusterId, Path controlDirectory, List<StandinConfig> standins) {
    return createConfig(clusterId, controlDirectory, standins, List.of());
  }

  static ClusterConfig replaceNodes(
      ClusterConfig config, List<StandinConfig> standins, List<AgentConfig> agents) {
    return createConfig(config.clusterId(), config.getControlDirectory(), standins, agents);
  }

  private static ClusterConfig createConfig(
      UUID clusterId,
      Path controlDirectory,
      List<StandinConfig> standins,
      List<AgentConfig> agents) {
    return new ClusterConfig(
        clusterId,
        null,
        null,
        null,
        null,
        controlDirectory,
        List.of(),
        List.of(),
        standins,
        agents,
        null,
        /* tls= */ null);
  }

  /** Returns {@code config} with a backlog limit and an agent for each stand-in. */
  static ClusterConfig limitBacklog(ClusterConfig config, long backlogLimitBytes) {
    List<StandinConfig> standins = new ArrayList<>();
    List<AgentConfig> agents = new ArrayList<>();
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      standins.add(copyStandin(standin, standin.streams(), backlogLimitBytes));
      String name = "agent-" + standin.name();
      agents.add(
          new AgentConfig(name, standin.name(), standin.dataDirectory().resolveSibling(name)));
    }
    return replaceNodes(config, standins, agents);
  }

  /** Returns the configuration with other streams for stand-in {@code name}. */
  ClusterConfig replaceStreams(String name, List<String> streams) {
    List<StandinConfig> standins = new ArrayList<>(config.listSources(StandinConfig.class));
    StandinConfig standin = config.getSource(name, StandinConfig.class);
    standins.set(
        standins.indexOf(standin), copyStandin(standin, streams, standin.backlogLimitBytes()));
    return replaceNodes(config, standins, config.agents());
  }

  private static StandinConfig copyStandin(
      StandinConfig standin, List<String> streams, Long backlogLimitBytes) {
    return new StandinConfig(
        standin.name(),
        standin.service(),
        standin.address(),
        standin.dataDirectory(),
        streams,
        standin.retentionS(),
        backlogLimitBytes,
        null);
  }

  /** Gives {@code edited} to the running servers and to those that start later. */
  void updateConfig(ClusterConfig edited) {
    servers.values().forEach(server -> server.updateConfig(edited));
    config = edited;
  }

  TestCluster startServers(String... names) throws IOException {
    for (String name : names.length == 0 ? NAMES : List.of(names)) {
      servers.put(name, StandinServer.start(config, name, clock, disk));
    }
    return this;
  }

  StandinServer getServer(String name) {
    return servers.get(name);
  }

  void stopServer(String name) throws IOException {
    servers.remove(name).close();
  }

  void restartServer(String name) throws IOException {
    stopServer(name);
    startServers(name);
  }

  void stopServers() throws IOException {
    for (String name : List.copyOf(servers.keySet())) {
      stopServer(name);
    }
  }

  Path getDirectory(String name) {
    return config.getSource(name, StandinConfig.class).dataDirectory();
  }

  StandinClient createClient() {
    return resources.add(new StandinClient(ServiceDirectories.fromConfig(config)));
  }

  /** Does what an agent does for a new source. */
  void admitStreams(String name, int streamCount, long firstEpoch) throws IOException {
    StandinSource source = openSource(name);
    source.followTopology(createCommittedSource(config, name, streamCount, firstEpoch));
    source.admitStreams(streamCount, firstEpoch);
    source.confirmHistory();
  }

  /**
   * Returns the first {@code streamCount} streams of {@code name} in {@code applied} as committed.
   */
  static CommittedSource createCommittedSource(
      ClusterConfig applied, String name, int streamCount, long firstEpoch) {
    SourceConfig table = applied.getSource(name);
    return new CommittedSource(
        new SourceTopology(name, table.service(), table.streams().subList(0, streamCount)),
        Collections.nCopies(streamCount, firstEpoch),
        applied.sources().stream().map(SourceConfig::toSourceTopology).toList(),
        false);
  }

  /** Returns a source that is ready. */
  StandinSource openSource(String name) throws IOException {
    ClusterConfig openedConfig = config;
    return openSource(() -> openedConfig, name);
  }

  /** Returns a ready source that follows the edits of {@code agentConfig}. */
  StandinSource openSource(Supplier<ClusterConfig> agentConfig, String name) throws IOException {
    StandinSource source =
        resources.add(
            new StandinConnector().createSource(agentConfig, name, clock, new SystemDisk()));
    assertThat(source.isReady()).isTrue();
    return source;
  }

  /** Connects a client that sends single frames, to stop a protocol at a chosen step. */
  RawClient connectRawClient(String name, long sessionId) throws IOException {
    return resources.add(new RawClient(config, name, sessionId));
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  static byte[] createRandomBytes(int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return bytes;
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds left for the condition")
          .isPositive();
      Thread.sleep(10);
    }
  }

  static void assertFailsWith(Future<?> result, StandinException.Code expectedCode) {
    assertThatThrownBy(() -> result.get(30, SECONDS))
        .cause()
        .isInstanceOfSatisfying(
            StandinException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  @Override
  public void close() throws IOException {
    try (resources) {
      stopServers();
    }
  }
}
