package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static io.crosscut.systemtests.TestFiles.flipBit;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Damages a source's files, and then every copy of saved data, in one cluster of real processes.
 */
class DamageTest extends ClusterTestBase {
  private static final int BLOB_BYTES = 3_000_000;
  private static final long DAMAGED_OFFSET = 2_000_000;

  private final Random random = new Random(1);
  private StandinConfig objectStore;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(cluster.listNodes());
    objectStore = SampleData.findStandin(cluster.getConfig(), "objects");
  }

  @AfterAll
  void verifyNoCrash() {
    assertThat(cluster.listCrashedNodes()).isEmpty();
  }

  @Test
  @Order(1)
  void savesNoCutWithADamagedBlobUntilItsFileIsRepaired() throws Exception {
    awaitEarlierWrites();
    cluster.killNodes(listObjectAgents());
    Path blob = uploadBlob("receipts/flipped");
    flipBit(blob, DAMAGED_OFFSET);
    cluster.startNodes(listObjectAgents());

    awaitBlockingReason("object 'receipts/flipped' in objects/");
    assertThat(
            runCommand(
                    "wait", "--timeout", "1s", "--token", client.getCausalContext().exportToken())
                .exitCode())
        .isEqualTo(1);
    runRestore("latest").requireSuccess();

    flipBit(blob, DAMAGED_OFFSET);
    awaitEarlierWrites();
    runRestore("latest").requireSuccess();
    assertThat(getLastGeneration().startsEmpty()).isTrue();
  }

  @Test
  @Order(2)
  void reseedsWhenEveryDamagedObjectIsOverwrittenOrDeleted() throws Exception {
    Path flipped = uploadBlob("receipts/overwritten");
    Path missing = uploadBlob("receipts/deleted");
    awaitEarlierWrites();
    flipBit(flipped, DAMAGED_OFFSET);
    Files.delete(missing);
    runCommand("reseed", "--source", objectStore.name()).requireSuccess();

    awaitBlockingReason("object 'receipts/overwritten'");
    awaitBlockingReason("object 'receipts/deleted'");
    client.getObjectStore().put("receipts/overwritten", new byte[1]).join();
    client.getObjectStore().delete("receipts/deleted").join();

    waitUntil(
        "the source is seeded again",
        () -> getLastGeneration().cause() == Generation.Cause.DAMAGED_DATA);
    awaitEarlierWrites();
    assertThat(runRestore("latest").parseJson().required("breaks")).isEmpty();
  }

  @Test
  @Order(3)
  void namesADamagedStateStoreWithoutStopping() throws Exception {
    List<Path> tables;
    try (Stream<Path> files = Files.walk(objectStore.dataDirectory().resolve("state"))) {
      tables = files.filter(file -> file.toString().endsWith(".sst")).toList();
    }
    assertThat(tables).isNotEmpty();
    for (Path table : tables) {
      flipBit(table, 10);
    }
    runCommand("reseed", "--source", objectStore.name()).requireSuccess();
    awaitBlockingReason("the state store is damaged");

    for (Path table : tables) {
      flipBit(table, 10);
    }
    runCommand("reseed", "--source", objectStore.name()).requireSuccess();
    client.getDatabase().put("after the repair", new byte[1]).join();
    awaitEarlierWrites();
  }

  @Test
  @Order(4)
  void offersOnlyIntactCutsAfterEveryCopyIsDamaged() throws Exception {
    destroyNewestCutAndKillAgents();

    // Nothing has read the damaged frames yet.
    Result promotion =
        runCommand("promote", "--no-start", "--output", workspace.createRestoreDirectory());
    assertThat(promotion.exitCode()).isNotZero();
    assertThat(catalog.getStatus().promotion()).isNull();
    assertThat(runCommand("verify").exitCode()).isEqualTo(1);

    JsonNode listing = runCommand("cuts", "list").parseJson();
    long intactEpoch = listing.required("newest_epoch").asLong();
    assertThat(intactEpoch).isLessThan(catalog.getStatus().savedEpoch());
    assertThat(listing.required("lost").get(0).required("first").asLong())
        .isEqualTo(intactEpoch + 1);
    assertThat(catalog.getStatus().restorable().lastEpoch()).isEqualTo(intactEpoch);
    assertThat(catalog.getStatus().ageMs()).isNull();
    assertThat(promotion.errorOutput()).contains("--cut " + intactEpoch);
    assertThat(runRestore("latest").errorOutput())
        .contains("no intact copy", "--cut " + intactEpoch);
    runRestore(intactEpoch).requireSuccess();

    cluster.startNodes(cluster.listNodes(Role.AGENT));
    waitUntil("a fresh cut is saved", () -> catalog.getStatus().state().isFresh());
    runRestore("latest").requireSuccess();
  }

  /** Valid block checksums over wrong content make the agent ship what release 1.0.0 shipped. */
  @Test
  @Order(5)
  void findsAnObjectThatWasShippedWithWrongContent() throws Exception {
    cluster.killNodes(listObjectAgents());
    Path blob = uploadBlob("receipts/wrong");
    byte[] intactFile = Files.readAllBytes(blob);
    try (BlobFiles.Writer writer =
        new BlobFiles(new SystemDisk(), objectStore.dataDirectory())
            .openWriter(UUID.fromString(blob.getFileName().toString()))) {
      writer.writeChunk(0, ByteBuffer.wrap(generateBytes(BLOB_BYTES)));
      writer.syncBlob();
    }
    cluster.startNodes(listObjectAgents());
    awaitEarlierWrites();
    Files.write(blob, intactFile);
    Generation poisoned = getLastGeneration();

    assertThat(runCommand("verify").output()).contains("object 'receipts/wrong'");

    waitUntil("the source is seeded again", () -> !getLastGeneration().equals(poisoned));
    CrosscutProcess.awaitSavedCut(catalog, getLastGeneration().firstEpoch());
    runRestore("latest").requireSuccess();
  }

  @Test
  @Order(6)
  void promotesTheNewestIntactCutIfTheLossIsAccepted() throws Exception {
    client.getDatabase().put("kept", new byte[1]).join();
    awaitEarlierWrites();
    Path output = workspace.createRestoreDirectory();
    assertThat(runPromote(output, catalog.getStatus().savedEpoch() - 1).errorOutput())
        .contains("is not lost");
    Path warmDirectory = output.resolveSibling("warm");
    byte[] value = saveRowToDestroy();
    createWarmCopy(warmDirectory);
    destroyValueAndKillAgents(value);
    assertThat(runCommand("verify").exitCode()).isEqualTo(1);
    long intactEpoch = catalog.getStatus().restorable().lastEpoch();

    assertThat(runCommand("promote", "--no-start", "--output", output).errorOutput())
        .contains("--accept-loss-after " + intactEpoch);
    assertThat(runPromote(output, intactEpoch - 1).errorOutput())
        .contains("the newest intact cut is " + intactEpoch);
    assertThat(catalog.getStatus().promotion()).isNull();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(runPromote(output, intactEpoch).parseJson().required("epoch").asLong())
          .isEqualTo(intactEpoch);
    }
    assertThat(catalog.getStatus().savedEpoch()).isEqualTo(intactEpoch);
    assertThat(runCommand("wait", "--token", client.getCausalContext().exportToken()).exitCode())
        .isEqualTo(3);
    assertThat(CrosscutProcess.runDump(output.getParent(), output)).contains("\"kept\"");

    assertWarmCopyIsRefused(
        warmDirectory, "promote", "--no-start", "--from-timeline=2", "--accept-timeline-loss");
    assertWarmCopyIsRefused(warmDirectory, "follow");
  }

  private void assertWarmCopyIsRefused(Path warmDirectory, String... arguments) {
    Result result =
        runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--output=" + warmDirectory)).toArray());
    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.errorOutput()).contains("last copy of its writes");
  }

  private void createWarmCopy(Path warmDirectory) throws Exception {
    CrosscutProcess follower =
        new CrosscutProcess(
            warmDirectory.getParent(),
            "follow",
            "--config",
            cluster.getConfigFile(),
            "--output",
            warmDirectory);
    try {
      waitUntil("the follower reports a cut", () -> follower.readOutput().contains("At cut"));
    } finally {
      follower.getHandle().destroyForcibly();
      follower.getHandle().onExit().join();
    }
  }

  private Result runPromote(Path output, long intactEpoch) {
    return runCommand(
        "promote", "--no-start", "--output", output, "--accept-loss-after", intactEpoch);
  }

  private void destroyNewestCutAndKillAgents() throws Exception {
    destroyValueAndKillAgents(saveRowToDestroy());
  }

  private byte[] saveRowToDestroy() throws Exception {
    // Longer than a block, because direct I/O writes the last block of the log again.
    byte[] value = generateBytes(20_000);
    client.getDatabase().put("destroyed", value).join();
    awaitEarlierWrites();
    return value;
  }

  private void destroyValueAndKillAgents(byte[] value) throws Exception {
    cluster.killNodes(cluster.listNodes(Role.AGENT));
    for (LocalNode standby : cluster.listNodes(Role.STANDBY)) {
      waitUntil(standby.name() + " has the row", () -> damageValue(standby, value));
    }
  }

  private List<LocalNode> listObjectAgents() {
    String name = cluster.getConfig().findAgentOf(objectStore.name()).orElseThrow().name();
    return cluster.listNodes().stream().filter(node -> node.name().equals(name)).toList();
  }

  private Path uploadBlob(String key) throws IOException {
    List<Path> earlier = listFiles(objectStore.dataDirectory().resolve("blobs"));
    byte[] content = generateBytes(BLOB_BYTES);
    client.getObjectStore().upload(key, () -> new ByteArrayInputStream(content)).join();
    List<Path> added = new ArrayList<>(listFiles(objectStore.dataDirectory().resolve("blobs")));
    added.removeAll(earlier);
    return added.getFirst();
  }

  /** Returns whether the log of {@code standby} has {@code value}, which does not compress. */
  static boolean damageValue(LocalNode standby, byte[] value) throws IOException {
    boolean found = false;
    for (Path segment : listFiles(standby.dataDirectory().resolve("log"))) {
      int offset =
          Files.readString(segment, ISO_8859_1).indexOf(new String(value, 100, 100, ISO_8859_1));
      if (offset >= 0) {
        flipBit(segment, offset);
        found = true;
      }
    }
    return found;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return bytes;
  }

  private void awaitBlockingReason(String text) throws Exception {
    waitUntil(
        "status says: " + text,
        () ->
            catalog.getStatus().blockingStreams().stream()
                .anyMatch(stream -> stream.reason().contains(text)));
  }

  private Generation getLastGeneration() throws IOException {
    return getHistory(objectStore).generations().getLast();
  }

  private Result runRestore(Object cut) throws IOException {
    return runCommand("restore", "--output", workspace.createRestoreDirectory(), "--cut", cut);
  }

  private Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments, "--json"));
  }
}
