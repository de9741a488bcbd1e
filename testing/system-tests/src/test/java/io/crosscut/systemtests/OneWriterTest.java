package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.TestFiles.copyDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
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
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Swapped agents, a second agent, a clone and a memory snapshot, on real processes (rule 18). */
class OneWriterTest extends ClusterTestBase {
  private final SampleData data = new SampleData();
  private final List<CrosscutProcess> processes = new ArrayList<>();
  private final PortReservation ports = new PortReservation();
  private ClusterConfig config;
  private StandinConfig database;
  private AgentConfig agent;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(cluster.listNodes());
    config = cluster.getConfig();
    database = SampleData.findStandin(config, "database");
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
  void releasePorts() throws IOException {
    ports.close();
  }

  @Test
  @Order(1)
  void refusesAgentsWithSwappedSourcesAlsoAfterAReseed() throws Exception {
    String queue = SampleData.findStandin(config, "queue").name();
    String queueAgent = config.findAgentOf(queue).orElseThrow().name();
    Path swapped =
        writeConfig(
            "swapped",
            tree -> {
              findTable(tree, "agent", agent.name()).put("source", queue);
              findTable(tree, "agent", queueAgent).put("source", database.name());
            });
    List<LocalNode> agents = listNodesNamed(agent.name(), queueAgent);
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
    assertThat(getHistory(database).generations()).hasSize(1);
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
    assertThat(getHistory(database).generations()).hasSize(1);
  }

  @Test
  @Order(3)
  void backsUpNothingOfACloneAndFlagsItsWrites() throws Exception {
    List<LocalNode> host = listNodesNamed(database.name(), agent.name());
    cluster.killNodes(host);
    Path clone = directory.resolve("clone");
    copyDirectory(database.dataDirectory(), clone.resolve("service"));
    copyDirectory(agent.dataDirectory(), clone.resolve("agent"));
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
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(database.name()));
    CrosscutProcess service = startNode("standin", database.name(), file);
    waitUntil(
        "the clone has started",
        () -> Files.exists(clone.resolve("control")) || !service.getHandle().isAlive());
    assertThat(service.getHandle().isAlive()).as(service.readErrorOutput()).isTrue();
    cluster.startNodes(listNodesNamed(agent.name()));
    startNode("agent", agent.name(), file);
    waitUntil(
        "status names the clone", () -> listRefusedCopies().toString().contains(clone.toString()));
    data.writeRound(client, 3);
    assertThat(restoreAndVerify().required("breaks")).isEmpty();

    try (StandinClient cloneClient =
        new StandinClient(ServiceDirectories.fromConfig(ConfigFiles.read(file)))) {
      cloneClient.getDatabase().put("only in the clone", new byte[1]).join();
    }
    waitUntil("the writer raises an alert", () -> !getHistory(database).alerts().isEmpty());
    data.writeRow(client, "after the clone's write");

    JsonNode report = restoreAndVerify();
    assertThat(report.required("breaks")).isEmpty();
    assertThat(report.required("alerts").toString()).contains(clone.toString());
    assertThat(catalog.getStatus().restorable().alerts()).hasSize(1);
    assertThat(getHistory(database).generations()).hasSize(1);
  }

  @Test
  @Order(4)
  void snapshotWithTheControlBlockIsABreak() throws Exception {
    List<LocalNode> host = listNodesNamed(database.name(), agent.name());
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
      copyDirectory(path, directory.resolve("snapshot-" + paths.indexOf(path)));
    }
    ClusterReadiness.startAndAwait(cluster, host);
    data.writeRow(client, "lost");
    awaitEarlierWrites();
    cluster.killNodes(host);
    for (Path path : paths) {
      new SystemDisk().deleteRecursively(path);
      copyDirectory(directory.resolve("snapshot-" + paths.indexOf(path)), path);
    }
    cluster.startNodes(host);

    waitUntil(
        "the source has diverged or is reseeded",
        () ->
            getHistory(database).isCurrentGenerationBroken()
                || getHistory(database).generations().size() > 1);
    assertThat(getHistory(database).generations()).hasSize(1);
    assertThat(catalog.getStatus().state()).isEqualTo(ClusterStatus.State.DIVERGED);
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

  /** Restores a cut with all writes so far, and compares its services with the original's. */
  private JsonNode restoreAndVerify() throws Exception {
    awaitEarlierWrites();
    Path outputDirectory = workspace.createRestoreDirectory();
    JsonNode result =
        runCommand(
                "restore",
                "--output",
                outputDirectory,
                "--cut",
                "latest",
                "--accept-flagged",
                "--json")
            .parseJson();
    verifyRestoredServices(outputDirectory, data);
    return result;
  }

  private Result runCommand(Object... arguments) throws Exception {
    return CrosscutProcess.runCommand(directory, appendConfig(arguments).toArray());
  }
}
