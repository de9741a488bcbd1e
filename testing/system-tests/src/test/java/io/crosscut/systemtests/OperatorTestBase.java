package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinServer;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives each test a cluster of its own, whose configuration it can edit and promote. */
@Timeout(value = 10, unit = MINUTES)
abstract class OperatorTestBase {
  static final String SOURCE = "database-0";
  static final String AGENT = "agent-" + SOURCE;

  @TempDir Path directory;
  Workspace workspace;

  /** The present production. */
  LocalCluster cluster;

  private final List<CrosscutProcess> processes = new ArrayList<>();

  /**
   * Writes the configuration of a database and {@code topics} without a link emulator, and starts
   * no node.
   */
  void createCluster(Map<String, Integer> topics, int epochIntervalMs) throws IOException {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                topics,
                0,
                new HostCounts(1, topics.size(), 0),
                null,
                ClusterPlan.createDefault().link(),
                epochIntervalMs),
            true);
    editConfig(
        tree ->
            tree.putNull("link")
                .get("standby")
                .forEach(table -> table.asObject().putNull("link_address")));
  }

  void startCluster() throws Exception {
    createCluster(Map.of(), 100);
    startStoppedNodes();
  }

  /** Starts no spare, and waits until the backup is ready. */
  void startStoppedNodes() throws Exception {
    ClusterReadiness.startAndAwait(cluster, listNodesWithoutSpares());
  }

  List<LocalNode> listNodesWithoutSpares() {
    return cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
  }

  List<LocalNode> listNodesNamed(String... names) {
    return listNodesWithoutSpares().stream()
        .filter(node -> List.of(names).contains(node.name()))
        .toList();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    try (Workspace _ = workspace) {
      for (CrosscutProcess process : processes) {
        process.getHandle().destroyForcibly();
        process.getHandle().onExit().join();
      }
    }
  }

  /** Rewrites the configuration file, and opens {@link #cluster} again with its nodes. */
  void editConfig(Consumer<ObjectNode> editor) throws IOException {
    ObjectNode tree = ConfigTrees.toTree(cluster.getConfig());
    editor.accept(tree);
    ConfigFiles.write(new SystemDisk(), cluster.getConfigFile(), ConfigTrees.fromTree(tree));
    cluster = workspace.openRestoredCluster(cluster.getDirectory());
  }

  /**
   * Kills the primary region, promotes {@code outputName}, and returns the final cut. Starts no
   * node.
   */
  long failOver(String outputName, String... options) throws Exception {
    cluster.killNodes(cluster.listNodes().stream().filter(LocalNode::isInPrimaryRegion).toList());
    Path outputDirectory = directory.resolve(outputName);
    JsonNode report =
        runCommand(
                Stream.concat(
                        Stream.of("promote", "--no-start", "--output=" + outputDirectory),
                        Stream.of(options))
                    .toArray())
            .parseJson();
    cluster = workspace.openRestoredCluster(outputDirectory);
    return report.required("epoch").asLong();
  }

  /** Returns the token of the write. */
  String writeRow(String key, byte[] value) {
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      client.getDatabase().put(key, value).join();
      return client.getCausalContext().exportToken();
    }
  }

  void writeAndSaveRow(String key) {
    runCommand("wait", "--timeout=3m", "--token=" + writeRow(key, new byte[1])).requireSuccess();
  }

  /** Starts and stops {@link #SOURCE} in this process, and throws its refusal. */
  void openDatabase() throws IOException {
    StandinServer.start(cluster.getConfig(), SOURCE, new SystemClock(), new SystemDisk()).close();
  }

  Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(
        Stream.concat(
            Stream.of(arguments), Stream.of("--json", "--config", cluster.getConfigFile())));
  }

  /** Starts a process that ends with the test. */
  CrosscutProcess startProcess(Object... arguments) throws IOException {
    processes.add(new CrosscutProcess(directory, arguments));
    return processes.getLast();
  }
}
