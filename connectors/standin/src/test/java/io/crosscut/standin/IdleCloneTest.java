package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.ResourceStack;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.QueueMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The backup flags every record of a clone, so an idle one must write none. */
@Timeout(120)
final class IdleCloneTest {
  private static final Duration RETENTION = Duration.ofMillis(100);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);
  private static final UUID TRANSACTION_ID = new UUID(1, 1);

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private TestCluster original;
  private TestCluster clone;
  private StandinSource cloneSource;
  private Marker copiedTail;

  @BeforeEach
  void createClusters() throws IOException {
    original = resources.add(new TestCluster(directory.resolve("original")));
    original.updateConfig(TestCluster.limitBacklog(original.config, 1 << 30));
    clone = resources.add(new TestCluster(directory.resolve("clone"), RETENTION.toMillis() / 1e3));
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void queueDefersItsTrimUntilTheFirstReadWhichSeesNoExpiredMessage() throws Exception {
    startQueueClone();
    awaitMaintenance(RETENTION);
    assertThat(cloneSource.readTail()).as("tail of the idle clone").isEqualTo(copiedTail);

    MessageBatch batch =
        clone.createClient().getQueue().consume(TOPIC, 0, 0, 1, Duration.ZERO).join();

    assertThat(batch.messages()).isEmpty();
    assertThat(batch.startOffset()).isEqualTo(1);
    assertThat(cloneSource.readTail()).as("tail after a visible trim").isNotEqualTo(copiedTail);
  }

  @Test
  void pollContinuesToWaitAfterADeferredTrim() throws Exception {
    startQueueClone();
    awaitMaintenance(RETENTION);
    QueueClient queue = clone.createClient().getQueue();

    CompletableFuture<MessageBatch> poll = queue.consume(TOPIC, 0, 0, 1, Duration.ofSeconds(20));
    waitUntil(() -> !cloneSource.readTail().equals(copiedTail));
    awaitMaintenance(Duration.ZERO);
    // The seal keeps the new message from expiring before the poll has read it.
    clone.disk.beforeLogSync = () -> cloneSource.setSealed(true);
    queue.publish(TOPIC, 0, "second", new byte[1]).join();

    assertThat(poll.join().messages()).map(QueueMessage::offset).containsExactly(1L);
  }

  @Test
  void queueWithoutClientsTrimsOnceItsAgentConfirmsTheHistory() throws Exception {
    startQueueClone();

    cloneSource.confirmHistory();

    waitUntil(() -> !cloneSource.readTail().equals(copiedTail));
  }

  @Test
  void databaseDefersItsRecoveryUntilTheFirstRequest() throws Exception {
    prepareRow("db-0", 0);
    copyServer("db-0");
    startClone("db-0");
    awaitMaintenance(RECOVERY_TIMEOUT.plusMillis(500));
    assertThat(cloneSource.readTail()).as("tail of the idle clone").isEqualTo(copiedTail);

    assertThat(clone.createClient().getDatabase().get(0, "key").join()).isEmpty();

    assertThat(cloneSource.readTail()).as("tail after a visible abort").isNotEqualTo(copiedTail);
  }

  @Test
  void abortOnACloneOfTheDecisionShardDoesNotReachProduction() throws Exception {
    prepareRow("db-0", 0);
    copyServer("db-0");
    prepareRow("db-1", 2);
    // With a new control block, db-1 starts no recovery of its own.
    original.stopServer("db-1");
    original.updateConfig(
        TestCluster.limitBacklog(
            TestCluster.createConfig(
                original.config.clusterId(),
                directory.resolve("new-control"),
                original.config.listSources(StandinConfig.class)),
            1 << 30));
    original.startServers("db-1");
    StandinSource participant = original.openSource("db-1");
    Marker preparedTail = participant.readTail();
    startClone("db-0");

    assertThat(clone.createClient().getDatabase().get(0, "key").join()).isEmpty();
    awaitMaintenance(Duration.ZERO);

    assertThat(participant.readTail()).isEqualTo(preparedTail);
  }

  @Test
  void cloneThatIsIdleAfterARequestWritesNoRecord() throws Exception {
    startQueueClone();
    cloneSource.setSealed(true);
    clone.createClient().getQueue().fetchOffset(TOPIC, 0, "group").join();
    cloneSource.setSealed(false);

    awaitMaintenance(RETENTION);

    assertThat(cloneSource.readTail())
        .as("tail of the clone after its last request")
        .isEqualTo(copiedTail);
  }

  /** A clone of a running server's memory starts in this state. */
  @Test
  void queueThatHasTakenWritesTrimsOnlyWhileItsCutsAreSaved() throws Exception {
    startQueueClone();
    cloneSource.confirmHistory();
    saveCut(1);
    clone.createClient().getQueue().publish(TOPIC, 0, "second", new byte[1]).join();
    awaitMaintenance(RETENTION);
    Marker idleTail = cloneSource.readTail();

    saveCut(2);
    awaitMaintenance(Duration.ZERO);

    assertThat(cloneSource.readTail()).as("tail after the deferred trim").isNotEqualTo(idleTail);
  }

  @Test
  void readOfAnUnlockedRowStartsNoRecovery() throws Exception {
    prepareRow("db-0", 0);
    copyServer("db-0");
    startClone("db-0");

    clone.createClient().getDatabase().get(0, "other").join();
    awaitMaintenance(RECOVERY_TIMEOUT.plusMillis(500));

    assertThat(cloneSource.readTail()).as("tail of the clone after a read").isEqualTo(copiedTail);
  }

  private void saveCut(long epoch) {
    cloneSource.retainUnsavedFrom(new Marker(epoch, copiedTail.positions()));
  }

  private void startQueueClone() throws IOException {
    original.startServers("queue").admitStreams("queue", 2, 1);
    original.createClient().getQueue().publish(TOPIC, 0, "first", new byte[1]).join();
    copyServer("queue");
    startClone("queue");
  }

  private void prepareRow(String name, int shard) throws IOException {
    original.startServers(name).admitStreams(name, 2, 1);
    // Unlike RawClient, this client waits for the admission.
    original.createClient().getDatabase().get(shard, "key").join();
    original.connectRawClient(name, 1).prepareRow(1, TRANSACTION_ID, shard, "key");
  }

  /** Stops and copies {@code name}. The clone's configuration names production's other servers. */
  private void copyServer(String name) throws IOException {
    original.stopServer(name);
    copiedTail = original.openSource(name).readTail();
    Path sourceDirectory = original.getDirectory(name);
    Files.createDirectories(clone.getDirectory(name).getParent());
    try (Stream<Path> paths = Files.walk(sourceDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, clone.getDirectory(name).resolve(sourceDirectory.relativize(path)));
      }
    }
    List<StandinConfig> standins =
        TestCluster.NAMES.stream()
            .map(
                other ->
                    (other.equals(name) ? clone : original)
                        .config.getSource(other, StandinConfig.class))
            .toList();
    clone.updateConfig(
        TestCluster.limitBacklog(
            TestCluster.createConfig(
                original.config.clusterId(), clone.config.getControlDirectory(), standins),
            1 << 30));
  }

  private void startClone(String name) throws IOException {
    cloneSource = clone.startServers(name).openSource(name);
  }

  /**
   * Waits for two complete maintenance calls of the clone that are at least {@code delay} apart.
   */
  private void awaitMaintenance(Duration delay) throws Exception {
    awaitHeartbeat();
    awaitHeartbeat();
    Thread.sleep(delay);
    awaitHeartbeat();
    awaitHeartbeat();
  }

  private void awaitHeartbeat() throws Exception {
    long startNanos = clone.clock.getMonotonicNanos();
    waitUntil(
        () -> clone.clock.getMonotonicNanos() - startNanos > cloneSource.getHeartbeatAgeNanos());
  }
}
