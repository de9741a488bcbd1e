package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Changes a cluster of real processes while one client writes to every stream that it knows. */
@Timeout(value = 10, unit = MINUTES)
class TopologyChangeTest {
  private static final String TOPIC = "settlement";
  private static final List<String> ADDED_STREAMS =
      List.of("db/added/1", "db/added/2", "objects/added/1", "queue/settlement/added/1");
  private static final ClusterPlan PLAN =
      new ClusterPlan(
          1,
          Map.of(TOPIC, 1),
          1,
          new HostCounts(1, 1, 1),
          null,
          ClusterPlan.createDefault().link(),
          null);

  /** A write whose reply had the clock {@code epoch}, so that cut {@code epoch} must contain it. */
  private record AcknowledgedWrite(String stream, String key, long epoch) {}

  private final Queue<AcknowledgedWrite> writes = new ConcurrentLinkedQueue<>();
  private final List<CrosscutProcess> addedProcesses = new ArrayList<>();
  private final PortReservation ports = new PortReservation();
  private volatile boolean loadStopped;
  @TempDir Path directory;
  private Workspace workspace;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster = workspace.createCluster(PLAN, true);
    ClusterReadiness.startAndAwait(cluster);
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (CrosscutProcess process : addedProcesses) {
      process.getHandle().destroyForcibly();
      process.getHandle().onExit().join();
    }
    try (ports) {
      workspace.close();
    }
  }

  @Test
  void movesASourceAddsStreamsReplacesNodesAndReseedsUnderLoad() throws Exception {
    CrosscutProcess watch = startProcess("status", "--watch", "--interval", "100ms", "--json");
    long moveEpoch;
    long topologyEpoch;
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(() -> writeUntilStopped(client), Thread.ofPlatform()::start);
      moveEpoch = moveSourceToAddedGroup();
      client.updateDirectory(ServiceDirectories.fromConfig(editConfig(this::addStreams)));
      CertificateAuthority.issueMissing(ConfigFiles.read(cluster.getConfigFile()));
      startProcess("standin", "--name", "added-host");
      startProcess("agent", "--name", "added-agent");
      JsonNode applied = runCommand("topology", "apply", "--json").parseJson();
      assertThat(applied.path("added_streams").valueStream().map(JsonNode::asString))
          .containsExactlyInAnyOrderElementsOf(ADDED_STREAMS);
      topologyEpoch = applied.path("topology_epoch").asLong();
      assertThat(runCommand("topology", "apply").requireSuccess().output()).contains("already has");

      replaceNodes(watch);
      long reseedEpoch =
          runCommand("reseed", "--source", "added-host", "--json")
              .parseJson()
              .path("topology_epoch")
              .asLong();
      waitUntil(
          "the agent starts a generation",
          () ->
              runCommand("topology", "show")
                  .requireSuccess()
                  .output()
                  .contains("operator request"));
      loadStopped = true;
      load.join();
      assertThat(List.copyOf(writes).getLast().epoch).isGreaterThan(reseedEpoch);
    }
    long finalEpoch = List.copyOf(writes).getLast().epoch;
    waitUntil(
        "the last write is saved",
        () -> readStatus(watch).path("saved_epoch").asLong() >= finalEpoch);

    assertThat(writes).extracting(AcknowledgedWrite::stream).containsAll(ADDED_STREAMS);
    long firstAddedEpoch =
        writes.stream()
            .filter(write -> ADDED_STREAMS.contains(write.stream))
            .findFirst()
            .orElseThrow()
            .epoch;
    assertThat(firstAddedEpoch).isGreaterThanOrEqualTo(topologyEpoch);
    for (long epoch : List.of(moveEpoch - 1, topologyEpoch - 1, firstAddedEpoch, finalEpoch)) {
      assertCutIsAPrefixOfTheWrites(epoch);
    }
  }

  /** Returns the first cut that the added group saves. */
  private long moveSourceToAddedGroup() throws Exception {
    String source = cluster.getConfig().listSources(StandinConfig.class).getFirst().name();
    cluster.startNodes(cluster.addGroup());
    cluster.setGroup(source, 2);
    runCommand("topology", "apply").requireSuccess();
    try (CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      Callable<Placement> placement =
          () -> catalog.getTopology().findSource(1, source).orElseThrow().placement();
      waitUntil(
          "the added group has saved a cut",
          () -> placement.call().getGroupAt(catalog.readWatermark().watermark().epoch()) == 2);
      assertThat(catalog.readWatermark().watermark().savedEpochs().listRanges()).hasSize(1);
      return placement.call().assignments().getLast().firstEpoch();
    }
  }

  private void addStreams(ObjectNode config) {
    for (JsonNode standin : config.path("standin")) {
      String prefix = ServiceDirectory.getPrefix(standin.at("/streams/0").asString());
      standin.withArray("/streams").add(ServiceDirectory.formatAddedStream(prefix, 1));
    }
    ObjectNode host =
        config
            .withArray("/standin")
            .addObject()
            .put("name", "added-host")
            .put("service", "database");
    host.putArray("streams").add("db/added/2");
    moveToNewHost(host);
    config
        .withArray("/agent")
        .addObject()
        .put("name", "added-agent")
        .put("source", "added-host")
        .put("data_directory", directory.resolve("added-agent").toString());
  }

  /** The old instances keep running. At the end, no cut is saved without both new ones. */
  private void replaceNodes(CrosscutProcess watch) throws Exception {
    editConfig(
        config -> {
          moveToNewHost(config.withObject("/standby/0"));
          moveToNewHost(config.withObject("/coordinator/0"));
        });
    waitUntil(
        "both old instances are ignored",
        () ->
            readStatus(watch)
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("state").asString().equals("unreachable"))
                .map(node -> node.path("name").asString())
                .toList()
                .equals(List.of("standby-0", "coordinator-0")));
    startProcess("standby", "--name", "standby-0");
    startProcess("coordinator", "--name", "coordinator-0");
    waitUntil(
        "both new instances have caught up",
        () -> readStatus(watch).path("state").asString().equals("healthy"));
    cluster.killNodes(
        cluster.listNodes().stream()
            .filter(node -> Set.of("standby-1", "coordinator-1").contains(node.name()))
            .toList());
  }

  private void moveToNewHost(ObjectNode node) {
    try {
      for (String key : List.of("address", "http_address", "wait_address")) {
        if (key.equals("address") || node.hasNonNull(key)) {
          node.put(key, ports.allocateAddress().toString());
        }
      }
      node.put("data_directory", directory.resolve(node.path("name").asString()).toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClusterConfig editConfig(Consumer<ObjectNode> edit) throws IOException {
    ObjectNode tree = ConfigTrees.toTree(ConfigFiles.read(cluster.getConfigFile()));
    edit.accept(tree);
    ClusterConfig edited = ConfigTrees.fromTree(tree);
    ConfigFiles.write(new SystemDisk(), cluster.getConfigFile(), edited);
    return edited;
  }

  /** Each write depends on all earlier ones. */
  private void writeUntilStopped(StandinClient client) {
    byte[] value = new byte[100];
    for (int index = 0; !loadStopped; index++) {
      String key = "key-" + index;
      Consumer<String> recorder =
          stream ->
              writes.add(
                  new AcknowledgedWrite(
                      stream, key, client.getCausalContext().getTimestamp().epoch()));
      ObjectStoreClient objects = client.getObjectStore();
      recorder.accept(objects.put(index % objects.getPartitionCount(), key, value).join().stream());
      DatabaseClient database = client.getDatabase();
      recorder.accept(database.put(index % database.getShardCount(), key, value).join().stream());
      QueueClient queue = client.getQueue();
      recorder.accept(
          queue.publish(TOPIC, index % queue.getPartitionCount(TOPIC), key, value).join().stream());
    }
  }

  private void assertCutIsAPrefixOfTheWrites(long epoch) throws Exception {
    Path outputDirectory = directory.resolve("cut-" + epoch);
    runCommand("restore", "--cut", epoch, "--output", outputDirectory).requireSuccess();
    Set<String> restored =
        CrosscutProcess.runDump(directory, outputDirectory)
            .lines()
            .map(Json.MAPPER::readTree)
            .map(line -> line.path("stream").asString() + " " + line.path("key").asString())
            .collect(Collectors.toSet());
    assertThat(restored)
        .hasSizeGreaterThanOrEqualTo(
            (int) writes.stream().filter(write -> write.epoch <= epoch).count())
        .isEqualTo(
            writes.stream()
                .limit(restored.size())
                .map(write -> write.stream + " " + write.key)
                .collect(Collectors.toSet()));
  }

  /** Returns the last complete line of {@code status --watch}, which has run since the start. */
  private static JsonNode readStatus(CrosscutProcess watch) throws IOException {
    String output = watch.readOutput();
    return Json.MAPPER.readTree(
        output
            .substring(0, output.lastIndexOf('\n') + 1)
            .lines()
            .reduce("{}", (_, later) -> later));
  }

  private Result runCommand(Object... arguments) throws Exception {
    return startProcess(arguments).awaitResult();
  }

  private CrosscutProcess startProcess(Object... arguments) throws IOException {
    addedProcesses.add(
        new CrosscutProcess(
            directory,
            Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.getConfigFile()))
                .toArray()));
    return addedProcesses.getLast();
  }
}
