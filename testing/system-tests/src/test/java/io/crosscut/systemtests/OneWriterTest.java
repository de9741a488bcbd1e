package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Swapped agents, a second agent, a clone and a memory snapshot, on real processes (rule 18). */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = MINUTES)
class OneWriterTest {
  private final SampleData data = new SampleData();
  private final List<CrosscutProcess> processes = new ArrayList<>();
  private final PortReservation ports = new PortReservation();
  private Path directory;
  private Workspace workspace;
  private LocalCluster cluster;
  private ClusterConfig config;
  private StandinClient client;
  private CatalogClient catalog;
  private StandinConfig database;
  private AgentConfig agent;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(SampleData.PLAN, true);
    ClusterReadiness.startAndAwait(cluster);
    config = cluster.getConfig();
    client = new StandinClient(ServiceDirectories.fromConfig(config));
    catalog = new CatalogClient(config);
    database = findStandin("database");
    agent = config.findAgentOf(database.name()).orElseThrow();
    data.writeRound(client, 0);
    awaitEarlierWrites();
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.getHandle().destroyForcibly());
    processes.forEach(process -> process.getHandle().onExit().join());
    processes.clear();
  }

  @AfterAll
  void stopCluster() throws IOException {
    client.close();
    catalog.close();
    workspace.close();
    ports.close();
  }

  @Test
  @Order(1)
  void refusesAgentsWithSwappedSourcesAlsoAfterAReseed() throws Exception {
    String queue = findStandin("queue").name();
    String queueAgent = config.findAgentOf(queue).orElseThrow().name();
    Path swapped =
        writeConfig(
            "swapped",
            tree -> {
              findTable(tree, "agent", agent.name()).put("source", queue);
              findTable(tree, "agent", queueAgent).put("source", database.name());
            });
    List<LocalNode> agents = listNodes(agent.name(), queueAgent);
    cluster.killNodes(agents);
    startNode("agent", agent.name(), swapped);
    startNode("agent", queueAgent, swapped);
    waitUntil(
        "status names both agents",
        () -> {
          String reasons = catalog.getStatus().blockingStreams().toString();
          return Stream.of(database.name(), queue)
              .allMatch(source -> reasons.contains("the topology assigns it '" + source + "'"));
        });
    runCommand("reseed", "--source", queue).requireSuccess();
    data.writeRound(client, 1);
    stopProcesses();
    ClusterReadiness.startAndAwait(cluster, agents);

    assertThat(restoreAndVerify().required("breaks")).isEmpty();
    assertThat(getHistory().generations()).hasSize(1);
  }

  @Test
  @Order(2)
  void refusesASecondAgentWithAnotherDirectory() throws Exception {
    Path second = directory.resolve("second-agent");
    startNode(
        "agent", agent.name(), writeConfig("second", tree -> moveNode(tree, "agent", second)));
    waitUntil("status names the second agent", () -> !listRefusedCopies().isEmpty());
    data.writeRound(client, 2);

    assertThat(runCommand("status").output()).contains(second.toString());
    assertThat(restoreAndVerify().required("breaks")).isEmpty();
    assertThat(getHistory().generations()).hasSize(1);
  }

  @Test
  @Order(3)
  void backsUpNothingOfACloneAndFlagsItsWrites() throws Exception {
    List<LocalNode> host = listNodes(database.name(), agent.name());
    cluster.killNodes(host);
    Path clone = directory.resolve("clone");
    copyTree(database.dataDirectory(), clone.resolve("service"));
    copyTree(agent.dataDirectory(), clone.resolve("agent"));
    String address = allocateAddress();
    Path file =
        writeConfig(
            "clone",
            tree -> {
              tree.put("control_directory", clone.resolve("control").toString());
              moveNode(tree, "agent", clone.resolve("agent"));
              moveNode(tree, "standin", clone.resolve("service")).put("address", address);
            });
    // Both agents start together, with the same markers.
    ClusterReadiness.startAndAwait(cluster, listNodes(database.name()));
    CrosscutProcess service = startNode("standin", database.name(), file);
    waitUntil(
        "the clone has started",
        () -> Files.exists(clone.resolve("control")) || !service.getHandle().isAlive());
    assertThat(service.getHandle().isAlive()).as(service.readErrorOutput()).isTrue();
    cluster.startNodes(listNodes(agent.name()));
    startNode("agent", agent.name(), file);
    waitUntil(
        "status names the clone", () -> listRefusedCopies().toString().contains(clone.toString()));
    data.writeRound(client, 3);
    assertThat(restoreAndVerify().required("breaks")).isEmpty();

    try (StandinClient cloneClient =
        new StandinClient(ServiceDirectories.fromConfig(ConfigFiles.read(file)))) {
      cloneClient.getDatabase().put("only in the clone", new byte[1]).join();
    }
    waitUntil("the cuts are flagged", () -> !getHistory().breaks().isEmpty());
    data.writeRow(client, "after the clone's write");

    assertThat(restoreAndVerify().required("breaks").toString()).contains(clone.toString());
    assertThat(getHistory().generations()).hasSize(1);
  }

  @Test
  @Order(4)
  void snapshotWithTheControlBlockIsABreak() throws Exception {
    List<LocalNode> host = listNodes(database.name(), agent.name());
    List<Path> paths =
        List.of(
            database.dataDirectory(),
            agent.dataDirectory(),
            config
                .getControlDirectory()
                .resolve(
                    ControlBlockDirectory.getBlockName(
                        config, database.name(), new SystemClock())));
    cluster.killNodes(host);
    for (Path path : paths) {
      copyTree(path, directory.resolve("snapshot-" + paths.indexOf(path)));
    }
    ClusterReadiness.startAndAwait(cluster, host);
    data.writeRow(client, "lost");
    awaitEarlierWrites();
    cluster.killNodes(host);
    for (Path path : paths) {
      new SystemDisk().deleteRecursively(path);
      copyTree(directory.resolve("snapshot-" + paths.indexOf(path)), path);
    }
    cluster.startNodes(host);

    waitUntil(
        "the source has diverged or is reseeded",
        () -> getHistory().isCurrentGenerationBroken() || getHistory().generations().size() > 1);
    assertThat(getHistory().generations()).hasSize(1);
    assertThat(catalog.getStatus().state()).isEqualTo(ClusterStatus.State.DIVERGED);
  }

  private StandinConfig findStandin(String service) {
    return config.listSources(StandinConfig.class).stream()
        .filter(standin -> standin.service().equals(service))
        .findFirst()
        .orElseThrow();
  }

  private List<LocalNode> listNodes(String... names) {
    return cluster.listNodes().stream()
        .filter(node -> List.of(names).contains(node.name()))
        .toList();
  }

  private SourceHistory getHistory() throws IOException {
    return catalog.getTopology().findSource(1, database.name()).orElseThrow();
  }

  private List<RefusedCopy> listRefusedCopies() throws IOException {
    return catalog.getStatus().sources().stream()
        .flatMap(source -> source.refusedCopies().stream())
        .toList();
  }

  private Path writeConfig(String name, Consumer<ObjectNode> editor) throws IOException {
    ObjectNode tree = ConfigTrees.toTree(config);
    editor.accept(tree);
    Path file = cluster.getConfigFile().resolveSibling(name + ".toml");
    ConfigFiles.write(new SystemDisk(), file, ConfigTrees.fromTree(tree));
    return file;
  }

  /** Gives the database's node of {@code table} another directory, and another HTTP address. */
  private ObjectNode moveNode(ObjectNode tree, String table, Path dataDirectory) {
    ObjectNode node =
        findTable(tree, table, table.equals("agent") ? agent.name() : database.name());
    node.put("http_address", allocateAddress());
    // An agent also takes the next port.
    var _ = allocateAddress();
    return node.put("data_directory", dataDirectory.toString());
  }

  private String allocateAddress() {
    try {
      return ports.allocateAddress().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectNode findTable(ObjectNode tree, String table, String name) {
    return (ObjectNode)
        tree.get(table)
            .valueStream()
            .filter(node -> node.get("name").asString().equals(name))
            .findFirst()
            .orElseThrow();
  }

  private CrosscutProcess startNode(String command, String name, Path configFile)
      throws IOException {
    processes.add(new CrosscutProcess(directory, command, "--config", configFile, "--name", name));
    return processes.getLast();
  }

  private static void copyTree(Path source, Path target) throws IOException {
    Files.createDirectories(target.getParent());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)), REPLACE_EXISTING);
      }
    }
  }

  private void awaitEarlierWrites() throws Exception {
    CrosscutProcess.awaitSavedCut(catalog, client.getCausalContext().getTimestamp().epoch());
  }

  /** Restores a cut with all writes so far, and compares its services with the original's. */
  private JsonNode restoreAndVerify() throws Exception {
    awaitEarlierWrites();
    Path outputDirectory = workspace.createRestoreDirectory();
    JsonNode result =
        runCommand("restore", "--output", outputDirectory, "--cut", "latest", "--json").parseJson();
    LocalCluster restored = workspace.openRestoredCluster(outputDirectory);
    ClusterReadiness.startAndAwait(restored);
    try (StandinClient restoredClient =
        new StandinClient(ServiceDirectories.fromConfig(restored.getConfig()))) {
      data.verifyServices(restoredClient);
    }
    workspace.discardCluster(restored);
    return result;
  }

  private Result runCommand(Object... arguments) throws Exception {
    return CrosscutProcess.runCommand(
        directory,
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.getConfigFile()))
            .toArray());
  }
}
