package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.listProcessesUsing;
import static io.crosscut.systemtests.CrosscutProcess.runCommand;
import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.CatalogClient;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.ConsensusProtocol.ConsensusEnvelope;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Fence;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.EpochProtocol.StandbyBeacon;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cluster that {@code init} describes, as processes. */
class SecurityTest {
  private static final String AGENT = "agent-database-0";
  private static final PortReservation PORTS = new PortReservation();

  @TempDir static Path scratchDirectory;
  private static Path directory;
  private static Path configFile;
  private static ClusterConfig config;
  private static CatalogClient catalog;

  @BeforeAll
  static void startCluster() throws Exception {
    directory = scratchDirectory.resolve("cluster");
    configFile = directory.resolve(ConfigFiles.FILE_NAME);
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "--dir",
                directory,
                "--shards=4",
                "--topic=settlement=4",
                "--object-partitions=2"));
    for (String option : List.of("--database-hosts", "--queue-hosts", "--object-hosts")) {
      arguments.addAll(
          List.of(
              option,
              PORTS.allocateAddress(),
              "--coordinators",
              PORTS.allocateAddress(),
              "--standbys",
              PORTS.allocateAddress()));
    }
    runCommand(scratchDirectory, arguments.toArray()).requireSuccess();
    runCommand(scratchDirectory, "local", "up", "--dir", directory).requireSuccess();
    config = ConfigFiles.read(configFile);
    catalog = new CatalogClient(config);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (PORTS;
        CatalogClient _ = catalog) {
      runCommand(scratchDirectory, "local", "down", "--dir", directory);
    }
  }

  @Test
  void onlyAnOperatorCanReadExpireOrPromote() throws Exception {
    Topology topology = catalog.getTopology();
    SequenceId own = topology.findSourceOfAgent(1, AGENT).orElseThrow().getCurrentSequence();
    SequenceId other = topology.findSource(1, "queue-0").orElseThrow().getCurrentSequence();
    List<Message> operatorRequests =
        List.of(
            new Request(
                1, new ReadFrames(own, own.generation(), FrameSetId.forRecords(1, 1), 0, 1)),
            new Request(1, new ReadDeltas(other, other.generation(), 1)),
            new DecisionRequest(1, new ReleaseHold(1, 0, null)));
    List<Message> forbiddenRequests = new ArrayList<>(operatorRequests);
    forbiddenRequests.add(new DecisionRequest(1, new Fence(2, null)));
    forbiddenRequests.add(new RepairRequest(own, Inventory.EMPTY, Topology.MAX_EPOCH, 0));
    forbiddenRequests.add(new ConsensusEnvelope(new byte[1]));

    try (SystemEventLoop loop = new SystemEventLoop()) {
      for (NodeConfig.StandbyConfig node : config.standbys().subList(0, 2)) {
        Endpoint standby = Endpoint.ofStandby(node.name(), node.address());
        for (Message request : operatorRequests) {
          assertThat(
                  new Requester(loop, Hello.createOperator(config), standby, request).isAnswered())
              .as("%s", request)
              .isTrue();
        }
        for (Hello hello : List.of(createHello(AGENT), createHello("coordinator-0"))) {
          for (Message request : forbiddenRequests) {
            assertThat(new Requester(loop, hello, standby, request).isAnswered())
                .as("%s from %s", request, hello)
                .isFalse();
          }
        }
      }
      for (NodeConfig.CoordinatorConfig node : config.coordinators()) {
        for (Message request :
            List.of(
                new ChangeTopology(new RequestReseed(other.source(), other.generation(), true)),
                new TopologyUpdate(new Topology(2, 1, topology.sources())))) {
          new Requester(
                  loop,
                  createHello(AGENT),
                  Endpoint.ofCoordinator(node.name(), node.address()),
                  request)
              .sent.get(60, SECONDS);
        }
      }
      awaitNewCuts();
    }
    assertThat(catalog.getTopology()).isEqualTo(topology);
  }

  @Test
  void authorityRotatesUnderLoadWithoutRestarts() throws Exception {
    Path oldDirectory = Files.createDirectory(scratchDirectory.resolve("old-tls"));
    List<ProcessHandle> nodes = listProcessesUsing(directory);
    CrosscutProcess load =
        new CrosscutProcess(
            scratchDirectory,
            "load",
            "--allow-production",
            "--config",
            configFile,
            "--workload",
            SmallWorkload.writeFile(scratchDirectory, 8, ""));
    runRotationStep("rotate-authority");
    for (String name : List.of("trust.pem", "operator.admin.pem")) {
      Files.copy(config.getTlsDirectory().resolve(name), oldDirectory.resolve(name));
    }
    runRotationStep("rotate");
    try (CatalogClient oldClient =
        new CatalogClient(config.withTls(new TlsConfig(oldDirectory, null)))) {
      assertThat(oldClient.getStatus().savedEpoch()).isPositive();
      runRotationStep("retire");
      assertThatThrownBy(oldClient::readWatermark).hasMessageContaining("TLS failed");
    }
    load.awaitResult().requireSuccess();
    assertThat(listProcessesUsing(directory)).isSubsetOf(nodes);
    CrosscutProcess.assertRunningOrReplaced(nodes, directory);

    for (Path keyFile : listKeyFiles()) {
      String keyLine = Files.readAllLines(keyFile).get(2);
      for (Path logFile : listFiles(directory.resolve("logs"))) {
        assertThat(Files.readString(logFile)).doesNotContain(keyLine, "PRIVATE KEY");
      }
    }
  }

  @Test
  void keysDataAndControlBlocksArePrivate() throws IOException {
    List<Path> paths = new ArrayList<>(listKeyFiles());
    assertThat(paths).hasSize(11);
    paths.add(config.getControlDirectory());
    config.listNodes().forEach(node -> paths.add(node.dataDirectory()));
    for (Path path : paths) {
      assertPrivate(path);
    }
  }

  @Test
  void restoreWritesNothingOutsideItsOutputDirectory() throws Exception {
    Path parent = scratchDirectory.resolve("restores");
    Path output = parent.resolve("1/2/3/output");
    List<String> keys =
        List.of("../../../escaped", "../../../../escaped", parent + "/escaped", "..");
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config))) {
      for (String key : keys) {
        client.getObjectStore().put(key, new byte[2 << 20]).get(60, SECONDS);
      }
      long epoch = client.getCausalContext().getTimestamp().epoch();
      waitUntil("the objects are saved", () -> readSavedEpoch() >= epoch);
    }
    runCommand(
            scratchDirectory, "restore", "--config", configFile, "--cut=latest", "--output", output)
        .requireSuccess();
    assertThat(CrosscutProcess.runDump(scratchDirectory, output)).contains(keys);
    try (Stream<Path> paths = Files.walk(parent)) {
      assertThat(paths).allMatch(path -> path.startsWith(output) || output.startsWith(path));
    }
    assertPrivate(output);

    byte[] source =
        new String(
                BinaryCodec.encode(
                    new SourceTopology("xx-escaped", "objects", List.of()), SourceTopology.class),
                UTF_8)
            .replace("xx-", "../")
            .getBytes(UTF_8);
    assertThatThrownBy(() -> BinaryCodec.decode(source, SourceTopology.class))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("'../escaped' is invalid");
  }

  private static void assertPrivate(Path path) throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .as("mode of %s", path)
        .endsWith("------");
  }

  private static List<Path> listKeyFiles() throws IOException {
    return listFiles(config.getTlsDirectory()).stream()
        .filter(file -> file.toString().endsWith(".pem") && !file.endsWith("trust.pem"))
        .toList();
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    return new SystemDisk().listNames(parent).stream().map(parent::resolve).toList();
  }

  private static void runRotationStep(String command) throws Exception {
    runCommand(scratchDirectory, "certificates", command, "--config", configFile).requireSuccess();
    awaitNewCuts();
  }

  private static void awaitNewCuts() throws Exception {
    AtomicLong startEpoch = new AtomicLong();
    // Nodes have a second to reread their files, and a backlog of 10 cuts is saved in less.
    long endNanos = System.nanoTime() + SECONDS.toNanos(1);
    waitUntil(
        "10 further cuts are saved",
        () -> {
          long epoch = readSavedEpoch();
          startEpoch.compareAndSet(0, epoch);
          return epoch >= startEpoch.get() + 10 && System.nanoTime() - endNanos >= 0;
        });
  }

  /** Returns 0 while the client replaces connections that used a retired key. */
  private static long readSavedEpoch() {
    try {
      return catalog.getStatus().savedEpoch();
    } catch (IOException _) {
      return 0;
    }
  }

  private static Hello createHello(String nodeName) {
    return Hello.create(config, config.getNode(nodeName).getRole(), nodeName);
  }

  /** Sends one request with the certificate that matches its hello. */
  private static final class Requester implements Dialer.Listener {
    private final CompletableFuture<Void> sent = new CompletableFuture<>();
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private final Message request;
    private Dialer dialer;

    Requester(SystemEventLoop loop, Hello hello, Endpoint peer, Message request) {
      this.request = request;
      Credentials credentials =
          hello.role() == Role.OPERATOR
              ? Credentials.loadOperator(config)
              : Credentials.loadNode(config, hello.name());
      Platform platform = loop.createPlatform(new SystemClock(), new SystemDisk(), credentials);
      loop.execute(() -> dialer = new Dialer(platform, peer, hello, this));
    }

    /** Waits for a message, or for the peer to close the connection without one. */
    boolean isAnswered() throws Exception {
      return answered.get(60, SECONDS);
    }

    @Override
    public void onConnected() {
      dialer.send(request);
      sent.complete(null);
    }

    @Override
    public void onMessage(Message message) {
      // A standby sends these to every coordinator, unasked.
      if (!(message instanceof StandbyBeacon || message instanceof TopologyUpdate)) {
        dialer.close();
        answered.complete(true);
      }
    }

    @Override
    public void onDisconnected() {
      dialer.close();
      answered.complete(false);
    }
  }
}
