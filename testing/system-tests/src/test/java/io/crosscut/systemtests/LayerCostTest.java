package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.frame.SequenceId;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What standbys on real processes write and keep for receipts and holds. It prints the figures of
 * journal/layers.md. {@code -Dlayers.receiptCount} sets the size.
 */
class LayerCostTest extends ClusterTestBase {
  private static final int RECEIPT_COUNT = Integer.getInteger("layers.receiptCount", 1600);
  private static final int RECEIPT_BYTES = 20_000;
  private static final int HOLD_COUNT = 12;

  private final Random random = new Random(1);
  private final Map<Long, String> digestsByHold = new TreeMap<>();
  private String objectStore;
  private long hotRowBytes;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    ClusterPlan plan = SampleData.PLAN;
    Workload.TopologySpec shortRetention =
        new Workload.TopologySpec(
            null, Map.of(), null, null, null, 0.5, null, null, null, null, null, null, null);
    createCluster(
        temporaryDirectory,
        new ClusterPlan(
            plan.shardCount(),
            plan.topics(),
            plan.objectPartitionCount(),
            plan.hosts(),
            shortRetention,
            plan.link(),
            null));
    startNodesAndConnect(cluster.listNodes());
    objectStore = SampleData.findStandin(cluster.getConfig(), "objects").name();
  }

  @Test
  @Order(1)
  void neverRewritesTheLayerOfAReceipt() throws Exception {
    long startBytes = readWrittenBytes();
    List<SequenceId> earlierLayers = List.of();
    // Each round doubles the state, and so moves the floor.
    for (int count = RECEIPT_COUNT / 16, endIndex = 0; endIndex < RECEIPT_COUNT; count = endIndex) {
      putReceipts(IntStream.range(endIndex, endIndex + count));
      endIndex += count;
      awaitLayersThrough(saveCut());
      List<SequenceId> layers = listLargeLayers(getStandby());
      assertThat(layers).containsAll(earlierLayers).hasSizeGreaterThan(earlierLayers.size());
      earlierLayers = layers;
    }
    double receiptBytes = (double) RECEIPT_COUNT * RECEIPT_BYTES;
    System.out.printf(
        "A standby wrote %.2f times the receipts, beside the hot row%n",
        (readWrittenBytes() - startBytes - hotRowBytes) / receiptBytes);
    assertThat(measureLayerBytes(getStandby()) / receiptBytes).isBetween(1.0, 1.25);
  }

  @Test
  @Order(2)
  void twelveHoldsShareTheirReceipts() throws Exception {
    long epoch = 0;

    for (int index = 0; index < HOLD_COUNT; index++) {
      putReceipts(random.ints(index == 0 ? 0 : RECEIPT_COUNT / 100, 0, RECEIPT_COUNT));
      awaitEarlierWrites();
      epoch = runCommand("cuts", "hold", "latest").parseJson().required("epoch").asLong();
      if (index % (HOLD_COUNT - 1) == 0) {
        digestsByHold.put(epoch, restoreCut(epoch));
      }
    }
    awaitLayersThrough(epoch + 1);

    double ratio = measureLayerBytes(getStandby()) / ((double) RECEIPT_COUNT * RECEIPT_BYTES);
    System.out.printf("Twelve holds and the floor take %.2f times the receipts%n", ratio);
    assertThat(ratio).isLessThan(1.25);
  }

  @Test
  @Order(3)
  void anEmptyStandbyFetchesTheSameLayersAndRestoresTheHolds() throws Exception {
    LocalNode emptied = cluster.listNodes(Role.STANDBY).getLast();
    cluster.killNodes(List.of(emptied));
    new SystemDisk().deleteRecursively(emptied.dataDirectory());
    ClusterReadiness.startAndAwait(cluster, List.of(emptied));
    runCommand("verify").requireSuccess();

    waitUntil(
        "the standbys have the same layers",
        () -> listLargeLayers(emptied).equals(listLargeLayers(getStandby())));
    for (Map.Entry<Long, String> hold : digestsByHold.entrySet()) {
      assertThat(restoreCut(hold.getKey(), "--from", emptied.name())).isEqualTo(hold.getValue());
    }
  }

  private void putReceipts(IntStream indexes) {
    List<CompletableFuture<?>> pending = new ArrayList<>();
    for (int index : indexes.toArray()) {
      pending.add(client.getObjectStore().put("receipt-" + index, generateBytes(RECEIPT_BYTES)));
      if (pending.size() == 64) {
        pending.removeFirst().join();
      }
    }
    pending.forEach(CompletableFuture::join);
  }

  private byte[] generateHotRow() {
    byte[] value = generateBytes(200_000);
    hotRowBytes += value.length;
    return value;
  }

  private byte[] generateBytes(int byteCount) {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    return content;
  }

  private long saveCut() throws Exception {
    awaitEarlierWrites();
    return catalog.getStatus().savedEpoch();
  }

  /** The floor moves only when it frees as much as the bases have, so this overwrites a row. */
  private void awaitLayersThrough(long epoch) throws Exception {
    waitUntil(
        "the floor passes cut " + epoch,
        () -> {
          if (catalog.readRestorableCuts().retention().floorEpoch() >= epoch) {
            return true;
          }
          // Each poll writes a tenth of the receipts' size.
          IntStream.range(0, Math.ceilDiv(RECEIPT_COUNT, 100))
              .mapToObj(_ -> client.getDatabase().put("hot", generateHotRow()))
              .toList()
              .forEach(CompletableFuture::join);
          return false;
        });
    waitUntil(
        "the compaction ends",
        () ->
            listLayers(getStandby()).stream().anyMatch(layer -> layer.baseEpoch() >= epoch)
                && catalog.getStatus().nodes().stream()
                    .noneMatch(node -> Boolean.TRUE.equals(node.compacting())));
  }

  private LocalNode getStandby() {
    return cluster.listNodes(Role.STANDBY).getFirst();
  }

  private List<SequenceId> listLayers(LocalNode standby) throws IOException {
    return new SystemDisk()
        .listNames(standby.dataDirectory().resolve("bases")).stream()
            .sorted()
            .map(SequenceId::parse)
            .filter(layer -> layer.source().equals(objectStore))
            .toList();
  }

  /** Omits the layers with so few receipts that their own overhead pays for a merge. */
  private List<SequenceId> listLargeLayers(LocalNode standby) throws IOException {
    return listLayers(standby).stream()
        .filter(layer -> measureBytes(standby, layer) > 5 * RECEIPT_BYTES)
        .toList();
  }

  private long measureLayerBytes(LocalNode standby) throws IOException {
    return listLayers(standby).stream().mapToLong(layer -> measureBytes(standby, layer)).sum();
  }

  private static long measureBytes(LocalNode standby, SequenceId layer) {
    return Stream.ofNullable(
            standby.dataDirectory().resolve("bases/" + layer + "/log").toFile().listFiles())
        .flatMap(Arrays::stream)
        .mapToLong(File::length)
        .sum();
  }

  /** Returns what the standby's process has sent to the device. */
  private long readWrittenBytes() throws IOException {
    long pid = cluster.findProcess(getStandby()).orElseThrow().pid();
    Properties counters = new Properties();
    counters.load(new StringReader(Files.readString(Path.of("/proc/" + pid + "/io"))));
    return Long.parseLong(counters.getProperty("write_bytes"));
  }

  private String restoreCut(long epoch, Object... options) throws Exception {
    Path outputDirectory = workspace.createRestoreDirectory();
    Object[] arguments =
        Stream.concat(
                Stream.of("restore", "--output", outputDirectory, "--cut", epoch),
                Stream.of(options))
            .toArray();
    String digest = runCommand(arguments).parseJson().required("digest").asString();
    new SystemDisk().deleteRecursively(outputDirectory);
    return digest;
  }

  private CrosscutProcess.Result runCommand(Object... arguments) throws Exception {
    return CrosscutProcess.runInProcess(appendConfig(arguments, "--json"));
  }
}
