package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.workload.Workload;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.restore.directory.HostCopy;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state that outgrows the standbys' disks, so that they leave its layers to the archive. */
final class LayerEvictionTest extends ClusterTestBase {
  private static final long LIMIT_BYTES = 24_000_000;
  private static final int RECEIPT_BYTES = 20_000;
  private static final int RECEIPTS_PER_BATCH = 50;
  private static final int BATCH_COUNT = 60;

  private final Random random = new Random(1);
  private final Map<Long, String> digestsByEpoch = new TreeMap<>();
  private ArchiveConfig archive;
  private int receiptCount;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    ClusterPlan plan = SampleData.PLAN;
    Workload.TopologySpec smallDisks =
        new Workload.TopologySpec(
            null,
            Map.of(),
            null,
            null,
            null,
            1.0,
            null,
            (double) LIMIT_BYTES,
            null,
            null,
            null,
            null,
            true);
    createCluster(
        temporaryDirectory,
        new ClusterPlan(
            plan.shardCount(),
            plan.topics(),
            plan.objectPartitionCount(),
            plan.hosts(),
            smallDisks,
            plan.link(),
            null));
    archive = cluster.getConfig().archive();
    startNodesAndConnect(cluster.listNodes());
  }

  @Test
  @Order(1)
  void savesAStateOfOverTwiceTheDiskLimitAndArchivesItOnce() throws Exception {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      saveReceipts();
      if (batch == 1 || batch == BATCH_COUNT / 2) {
        long epoch = runCommand("cuts", "hold", "latest").parseJson().required("epoch").asLong();
        digestsByEpoch.put(epoch, restoreCut(epoch));
      }
      if (batch == BATCH_COUNT / 3) {
        LocalNode standby = cluster.listNodes(Role.STANDBY).getFirst();
        cluster.killNodes(List.of(standby));
        ClusterReadiness.startAndAwait(cluster, List.of(standby));
      }
    }
    long epoch = runCommand("cuts", "hold", "latest").parseJson().required("epoch").asLong();
    digestsByEpoch.put(epoch, restoreCut(epoch));
    waitUntil(
        "the archive has the cut",
        () -> catalog.readWatermark().getRetention().listArchivedCuts().contains(epoch));

    for (LocalNode standby : cluster.listNodes(Role.STANDBY)) {
      waitUntil("the standby has a stub", () -> hasStub(standby));
    }
    for (Map.Entry<Long, String> cut : digestsByEpoch.entrySet()) {
      assertThat(restoreCut(cut.getKey())).isEqualTo(cut.getValue());
      assertThat(restoreFromArchive(cut.getKey())).isEqualTo(cut.getValue());
    }
    assertThat(
            runCommand("verify").parseJson().at("/archive/checked_bytes").asDouble()
                / (receiptCount * RECEIPT_BYTES))
        .isBetween(1.0, 1.25);
  }

  @Test
  @Order(2)
  void anEmptyStandbyFetchesOnlyTheStubAndServesADrill() throws Exception {
    LocalNode emptied = cluster.listNodes(Role.STANDBY).getLast();
    cluster.killNodes(List.of(emptied));
    new SystemDisk().deleteRecursively(emptied.dataDirectory());
    ClusterReadiness.startAndAwait(cluster, List.of(emptied));
    runCommand("verify", "--standbys-only").requireSuccess();

    long epoch = runCommand("cuts", "hold", "latest").parseJson().required("epoch").asLong();
    String digest = digestsByEpoch.get(Collections.max(digestsByEpoch.keySet()));
    assertThat(hasStub(emptied)).isTrue();
    assertThat(restoreCut(epoch, "--from", emptied.name())).isEqualTo(digest);
    CrosscutProcess.runCommand(
            directory,
            appendConfig(
                    new Object[] {
                      "drill", "--cut", epoch, "--expect-digest", digest, "--max-age=10min"
                    })
                .toArray())
        .requireSuccess();
  }

  @Test
  @Order(3)
  void refusesToDetachOrOmitTheArchive() throws Exception {
    Path configFile = cluster.getConfigFile().resolveSibling("without-archive.toml");
    ConfigFiles.write(new SystemDisk(), configFile, cluster.getConfig().withHistory(null, null));

    Result detachment =
        CrosscutProcess.runInProcess(Stream.of("archive", "detach", "--config", configFile));
    Result restore =
        CrosscutProcess.runInProcess(
            Stream.of(
                "restore",
                "--cut=latest",
                "--config",
                configFile,
                "--output",
                directory.resolve("refused")));

    assertThat(detachment.exitCode()).isEqualTo(2);
    assertThat(detachment.errorOutput()).contains("only the archive has the older layers of");
    assertThat(restore.exitCode()).isEqualTo(1);
    assertThat(restore.errorOutput()).contains("add its [archive] table");
  }

  @Test
  @Order(4)
  void dryRunsFailWithoutTheArchiveKey() throws Exception {
    Path configFile = cluster.getConfigFile().resolveSibling("without-key.toml");
    ClusterConfig config =
        cluster
            .getConfig()
            .withHistory(
                null,
                ArchiveConfig.forDirectory(archive.directory(), directory.resolve("absent.key")));
    ConfigFiles.write(new SystemDisk(), configFile, config);
    Path outputDirectory = directory.resolve("unused");

    // A dry run takes no lease, so this one stops the floor.
    try (DecisionClient decisions = new DecisionClient(cluster.getConfig());
        Lease _ = decisions.acquireLease(catalog.getStatus().savedEpoch(), "test")) {
      for (List<String> command : List.of(List.of("restore", "--cut=latest"), List.of("promote"))) {
        List<Object> arguments =
            Stream.<Object>concat(
                    command.stream(), Stream.of("--dry-run", "--output", outputDirectory))
                .toList();
        Result refusal =
            CrosscutProcess.runInProcess(
                Stream.concat(arguments.stream(), Stream.of("--config", configFile)));
        assertThat(refusal.exitCode()).isEqualTo(2);
        assertThat(refusal.errorOutput()).contains("absent.key is not a readable file");
        runCommand(arguments.toArray()).requireSuccess();
      }
    }
    HostConfig host =
        new HostConfig(
            "failover", null, config.standbys().getFirst().address(), outputDirectory, Map.of());
    Set<String> sourceNames =
        config.sources().stream().map(SourceConfig::name).collect(Collectors.toSet());
    try (CatalogClient keyless = new CatalogClient(config);
        DeltaClient deltas = new DeltaClient(keyless);
        HostCopy copy = new HostCopy(config, host, keyless, deltas)) {
      assertThatThrownBy(() -> copy.requireEvictedLayers(sourceNames))
          .hasMessageContaining("absent.key is not a readable file");
      copy.requireEvictedLayers(Set.of());
    }
  }

  @Test
  @Order(5)
  void aWarmCopyIsPromotedWithoutTheArchive() throws Exception {
    Path copyDirectory = directory.resolve("copy");
    CrosscutProcess follower =
        new CrosscutProcess(
            directory,
            appendConfig(new Object[] {"follow", "--output", copyDirectory}, "--json").toArray());
    try {
      waitUntil("the follower reports a cut", () -> follower.readOutput().contains("epoch"));
      Files.move(archive.keyFile(), directory.resolve("moved-key"));
      saveReceipts();

      runCommand("promote", "--no-start", "--output", copyDirectory).requireSuccess();
    } finally {
      follower.getHandle().destroyForcibly();
    }

    assertThat(
            CrosscutProcess.runDump(directory, copyDirectory)
                .lines()
                .filter(line -> line.contains("receipt-")))
        .hasSize(receiptCount);
  }

  private void saveReceipts() throws Exception {
    IntStream.range(0, RECEIPTS_PER_BATCH)
        .mapToObj(
            _ -> {
              byte[] content = new byte[RECEIPT_BYTES];
              random.nextBytes(content);
              return client.getObjectStore().put("receipt-" + receiptCount++, content);
            })
        .toList()
        .forEach(CompletableFuture::join);
    awaitEarlierWrites();
  }

  private static boolean hasStub(LocalNode standby) throws IOException {
    return new SystemDisk()
        .listNames(standby.dataDirectory().resolve("bases")).stream()
            .map(SequenceId::parse)
            .anyMatch(SequenceId::isStub);
  }

  private String restoreCut(long epoch, Object... options) throws IOException {
    return runRestore(appendConfig(new Object[] {"--cut", epoch}, options));
  }

  private String restoreFromArchive(long epoch) throws IOException {
    return runRestore(
        Stream.of(
            "--cut", epoch, "--archive", archive.directory(), "--archive-key", archive.keyFile()));
  }

  private String runRestore(Stream<?> options) throws IOException {
    Path outputDirectory = workspace.createRestoreDirectory();
    Result result =
        CrosscutProcess.runInProcess(
            Stream.concat(Stream.of("restore", "--json", "--output", outputDirectory), options));
    new SystemDisk().deleteRecursively(outputDirectory);
    return result.parseJson().required("digest").asString();
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments, "--json"));
  }
}
