package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static io.crosscut.standin.TestCluster.assertFailsWith;
import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The database is in epoch 50, the queue in epoch 1, and the object store has no key. */
@Timeout(60)
final class EpochAuthenticationTest {
  private static final EpochKey KEY = new EpochKey(11, 12, 10);
  private static final long DATABASE_EPOCH = 50;

  @TempDir Path directory;
  private TestCluster cluster;
  private StandinClient client;

  @BeforeEach
  void installKeys() throws Exception {
    cluster = new TestCluster(directory).startServers();
    for (String name : List.of("db-0", "queue")) {
      StandinSource source = cluster.openSource(name);
      waitUntil(() -> source.installEpochKey(KEY));
    }
    cluster.admitStreams("db-0", 2, DATABASE_EPOCH);
    client = cluster.createClient();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, DATABASE_EPOCH + 1, 1_000_000_000, Long.MAX_VALUE})
  void forgedEpochIsRefusedAndTheClientRecovers(long epoch) throws IOException {
    HybridTimestamp honest = readDatabaseClock();
    importTimestamp(new HybridTimestamp(epoch, honest.physicalMicros(), honest.logicalCounter()));

    assertFailsWith(publishMessage(), Code.INVALID_REQUEST);
    assertThat(getQueueEpoch()).isOne();

    publishMessage().join();
    assertThat(getQueueEpoch()).as("follows all that the token hid").isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void forgedImportFailsEveryWriteOfItsScopeAndNoOther() {
    StandinClient forger = client.createScope();
    forger.getCausalContext().importOrdering(createForgedToken());

    for (int attempt = 0; attempt < 3; attempt++) {
      publishMessage(client.createScope()).join();
      publishMessage().join();
      assertFailsWith(publishMessage(forger), Code.INVALID_REQUEST);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serviceWithoutAnEnforcedKeyApprovesNoImport(boolean hasUnenforcedKey) throws Exception {
    if (hasUnenforcedKey) {
      installObjectStoreKey(KEY.enforceFrom(Long.MAX_VALUE));
    }
    client.createScope().getCausalContext().importOrdering(createForgedToken());

    client.getObjectStore().get("key").join();

    assertThat(publishMessage(client.createScope())).succeedsWithin(Duration.ofSeconds(30));
    client.getObjectStore().put("key", new byte[1]).join();
    assertThat(cluster.openSource("objects").getHighestEpoch()).isOne();
  }

  @Test
  void importsFromBeforeTheKeyAreVerifiedAtTheNextWrite() throws Exception {
    importIntoNewScope(readDatabaseClock());
    client.createScope().getCausalContext().importOrdering(createForgedToken());
    client.getObjectStore().get("key").join();
    installObjectStoreKey(KEY);

    client.getObjectStore().put("key", new byte[1]).join();

    assertThat(cluster.openSource("objects").getHighestEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serviceWithoutTheKeyOrdersWritesAfterAnImport(boolean isVerifiedElsewhere)
      throws IOException {
    importIntoNewScope(readDatabaseClock());
    client.getObjectStore().get("key").join();
    if (isVerifiedElsewhere) {
      publishMessage().join();
    }

    client.createScope().getObjectStore().put("key", new byte[1]).join();
    publishMessage().join();

    assertThat(cluster.openSource("objects").getHighestEpoch()).isEqualTo(DATABASE_EPOCH);
    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void writeOfAScopeCarriesItsImport() throws IOException {
    StandinClient scope = client.createScope();
    scope
        .getCausalContext()
        .importOrdering(
            new CausalToken(cluster.config.clusterId(), 1, readDatabaseClock()).encode());

    publishMessage(scope).join();

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authenticImportOfAScopeOrdersOtherScopesDespiteForgedImports(boolean isConnected)
      throws IOException {
    if (isConnected) {
      publishMessage().join();
    }
    importIntoNewScope(readDatabaseClock());
    importIntoNewScope(new HybridTimestamp(DATABASE_EPOCH, Long.MAX_VALUE, 0));
    for (int index = 0; index < 2_000; index++) {
      importIntoNewScope(new HybridTimestamp(1_000 + index, 0, 0));
    }
    StandinClient publisher = client.createScope();

    publishMessage(publisher).join();

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
    assertThat(publisher.getCausalContext().getTimestamp().epoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void forgedMacOfAnOpenedEpochDoesNotLeaveItsScope() {
    importIntoNewScope(new HybridTimestamp(DATABASE_EPOCH, Long.MAX_VALUE, 0));
    client.getDatabase().put(0, "key", new byte[1]).join();

    assertThat(publishMessage()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void processKeepsARefusedImportUntilEverySourceAnswers() throws Exception {
    cluster.stopServer("db-0");
    client.getCausalContext().importToken(createForgedToken());
    assertFailsWith(publishMessage(), Code.INVALID_REQUEST);
    assertFailsWith(publishMessage(), Code.INVALID_REQUEST);

    cluster.startServers("db-0");
    waitUntil(() -> publishMessage().handle((_, failure) -> failure == null).join());

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void processWhoseDirectoryLacksASourceKeepsARefusedImport() {
    ClusterConfig queueOnly =
        cluster.config.withSources(List.of(cluster.config.getSource("queue", StandinConfig.class)));
    try (StandinClient partial = new StandinClient(ServiceDirectories.fromConfig(queueOnly))) {
      partial.getCausalContext().importToken(createForgedToken());

      assertFailsWith(publishMessage(partial), Code.INVALID_REQUEST);
      assertFailsWith(publishMessage(partial), Code.INVALID_REQUEST);
    }
  }

  @Test
  void serviceThatLosesBothKeyFilesWithoutAnAgentKeepsItsKey() throws IOException {
    cluster.stopServer("db-0");
    Files.delete(cluster.getDirectory("db-0").resolve("epoch-key"));
    Files.delete(cluster.getDirectory("db-0").resolve("epoch-key.copy"));
    cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
    cluster.startServers("db-0");

    assertThat(cluster.openSource("db-0").findEpochKey()).contains(KEY);
    StandinClient forger = client.createScope();
    forger.getCausalContext().importToken(createForgedToken());
    assertFailsWith(forger.getDatabase().put(0, "key", new byte[1]), Code.INVALID_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serviceWithoutTheKeyRepeatsTheMacAfterARestart(boolean replaysLog) throws IOException {
    StandinClient writer = cluster.createClient();
    writer.getDatabase().get(0, "key").join();
    writer.getObjectStore().put("first", new byte[1]).join();
    writer.getObjectStore().put("second", new byte[1]).join();
    cluster.stopServer("objects");
    if (replaysLog) {
      cluster.disk.deleteRecursively(cluster.getDirectory("objects").resolve("state"));
    }
    cluster.startServers("objects");
    client.getObjectStore().get("second").join();

    publishMessage().join();

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void earlyTokenIsAcceptedEvenIfAForgedOneHidIt() throws IOException {
    importTimestamp(readDatabaseClock());
    importTimestamp(new HybridTimestamp(DATABASE_EPOCH, Long.MAX_VALUE, 0));
    assertFailsWith(publishMessage(), Code.INVALID_REQUEST);

    publishMessage().join();

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void epochFromBeforeTheEnforcementNeedsNoMac() throws IOException {
    importTimestamp(new HybridTimestamp(KEY.firstEnforcedEpoch() - 1, 0, 0));

    publishMessage().join();

    assertThat(getQueueEpoch()).isEqualTo(KEY.firstEnforcedEpoch() - 1);
  }

  @Test
  void serviceWithoutTheKeyRepeatsTheMac() throws IOException {
    StandinClient writer = cluster.createClient();
    writer.getDatabase().get(0, "key").join();
    writer.getObjectStore().put("key", new byte[1]).join();
    client.getObjectStore().get("key").join();

    publishMessage().join();

    assertThat(getQueueEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  @Test
  void keySurvivesARebootWithoutAnAgent() throws IOException {
    HybridTimestamp early = readDatabaseClock();
    rebootQueue();

    importTimestamp(new HybridTimestamp(1_000_000_000, 0, 0));
    assertFailsWith(publishMessage(), Code.INVALID_REQUEST);
    importTimestamp(early);
    publishMessage().join();
  }

  /** The second loss shows that the first restart has rebuilt the deleted file. */
  @Test
  void serviceThatLosesAKeyFileWithoutAnAgentKeepsItsKey() throws Exception {
    for (String fileName : List.of("epoch-key", "epoch-key.copy")) {
      Path file = cluster.getDirectory("db-0").resolve(fileName);
      cluster.stopServer("db-0");
      Files.delete(file);
      cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
      cluster.startServers("db-0");

      StandinClient forger = cluster.createClient();
      forger
          .getCausalContext()
          .importToken(
              new CausalToken(
                      cluster.config.clusterId(), 1, new HybridTimestamp(1_000_000_000, 0, 0))
                  .encode());
      assertFailsWith(forger.getDatabase().put(0, "key", new byte[1]), Code.INVALID_REQUEST);
      importTimestamp(readDatabaseClock());
      publishMessage().join();
      waitUntil(() -> Files.exists(file));
    }
  }

  @Test
  void runningServiceRebuildsADeletedKeyFile() throws Exception {
    Path file = cluster.getDirectory("queue").resolve("epoch-key");

    Files.delete(file);

    waitUntil(() -> Files.exists(file));
  }

  @Test
  void keyIsNotSilentlyInstalledInAReplacedBlock() throws IOException {
    StandinSource source = cluster.openSource("objects");
    cluster.stopServer("objects");
    cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
    cluster.startServers("objects");

    assertThatThrownBy(() -> source.installEpochKey(KEY))
        .isInstanceOf(SourceReplacedException.class);
  }

  @Test
  void damagedKeyFileStopsNoWriteAndIsRebuilt() throws Exception {
    Path file = cluster.getDirectory("queue").resolve("epoch-key");
    byte[] intact = Files.readAllBytes(file);
    for (byte[] damaged : List.of(new byte[0], new byte[intact.length])) {
      Files.write(file, damaged);
      rebootQueue();
      publishMessage().join();

      StandinSource source = cluster.openSource("queue");
      waitUntil(() -> source.installEpochKey(KEY));
      assertThat(file).hasBinaryContent(intact);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {(1L << 61) - 1, Long.MAX_VALUE / 2, Long.MAX_VALUE})
  void forgedPhysicalTimeStopsNoWriteAndEndsWithItsEpoch(long physicalMicros) throws IOException {
    importTimestamp(new HybridTimestamp(1, physicalMicros, Integer.MAX_VALUE));
    publishMessage().join();

    client = cluster.createClient();
    publishMessage().join();
    publishMessage().join();
    client.getDatabase().put(0, "key", new byte[1]).join();
    publishMessage().join();
    assertThat(client.getCausalContext().getTimestamp().physicalMicros()).isLessThan(1L << 60);
  }

  private void installObjectStoreKey(EpochKey key) throws Exception {
    StandinSource source = cluster.openSource("objects");
    waitUntil(() -> source.installEpochKey(key));
  }

  private void rebootQueue() throws IOException {
    cluster.stopServer("queue");
    cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
    cluster.startServers("queue");
  }

  private HybridTimestamp readDatabaseClock() {
    StandinClient reader = cluster.createClient();
    reader.getDatabase().get(0, "key").join();
    return reader.getCausalContext().getTimestamp();
  }

  private void importIntoNewScope(HybridTimestamp timestamp) {
    client
        .createScope()
        .getCausalContext()
        .importOrdering(new CausalToken(cluster.config.clusterId(), 1, timestamp).encode());
  }

  private void importTimestamp(HybridTimestamp timestamp) {
    client
        .getCausalContext()
        .importToken(new CausalToken(cluster.config.clusterId(), 1, timestamp).encode());
  }

  private CompletableFuture<?> publishMessage() {
    return publishMessage(client);
  }

  private static CompletableFuture<?> publishMessage(StandinClient publisher) {
    return publisher.getQueue().publish(TOPIC, 0, "key", new byte[1]);
  }

  private String createForgedToken() {
    return new CausalToken(cluster.config.clusterId(), 1, new HybridTimestamp(1_000_000_000, 0, 0))
        .encode();
  }

  private long getQueueEpoch() throws IOException {
    return cluster.openSource("queue").getHighestEpoch();
  }
}
