package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.encodeText;
import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rule 1 at the sources. */
@Timeout(60)
final class AdmissionTest {
  private static final String FIRST_STREAM = "queue/payments/0";

  @TempDir Path directory;
  private TestCluster cluster;
  private long sessionCount;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void newDirectoryWaitsForAdmissionOnlyOnce() throws Exception {
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1 << 30));
    cluster.startServers("queue");
    assertThat(publishMessage(FIRST_STREAM).failure().getCode())
        .isEqualTo(StandinException.Code.NOT_ADMITTED);
    cluster.admitStreams("queue", 2, 7);
    waitUntil(() -> publishMessage(FIRST_STREAM).failure() == null);

    cluster.stopServer("queue");
    Files.move(cluster.config.getControlDirectory(), directory.resolve("earlier-boot"));
    cluster.startServers("queue");
    Reply reply = publishMessage(FIRST_STREAM);
    assertThat(reply.failure()).isNull();
    assertThat(reply.clock().epoch()).isEqualTo(7);
  }

  @Test
  void runningServerGainsStreamsAndAnAgent() throws Exception {
    cluster.startServers("queue");
    appendStream("queue", "queue/refunds/0");
    waitUntil(() -> publishMessage("queue/refunds/0").failure() == null);

    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1 << 30));
    appendStream("queue", "queue/audits/0");
    StandinSource source = cluster.openSource("queue");
    source.admitStreams(3, 1);
    Marker previous = source.placeMarker(1, null);
    assertThat(previous.positions()).hasSize(3);
    // The poll outlasts several checks for admitted streams.
    cluster
        .createClient()
        .getQueue()
        .consume(TestCluster.TOPIC, 0, 0, 1, Duration.ofMillis(200))
        .join();
    assertThat(publishMessage("queue/audits/0").failure().getCode())
        .isEqualTo(StandinException.Code.NOT_ADMITTED);
    assertThat(publishMessage(FIRST_STREAM).clock().epoch()).isEqualTo(2);

    source.followTopology(TestCluster.createCommittedSource(cluster.config, "queue", 4, 3));
    source.admitStreams(4, 3);
    waitUntil(() -> publishMessage("queue/audits/0").failure() == null);
    Marker second = source.placeMarker(2, previous);
    Marker third = source.placeMarker(3, second);
    assertThat(third.positions()).hasSize(4);
    assertThat(new StateCopy().applyDelta(source, previous, second).values.keySet())
        .singleElement()
        .asString()
        .startsWith("0/");
    assertThat(new StateCopy().applyDelta(source, second, third).values.keySet())
        .singleElement()
        .asString()
        .startsWith("3/");
  }

  @Test
  void transferToAddedShardIsRecovered() throws Exception {
    cluster.startServers("db-0", "db-1");
    appendStream("db-1", "db/added/4");
    RawClient first = cluster.connectRawClient("db-0", 1);
    RawClient second = cluster.connectRawClient("db-1", 1);
    waitUntil(
        () ->
            second
                    .sendRequest(
                        1, Operation.GET_ROW, "db/added/4", arguments -> arguments.writeKey("key"))
                    .failure()
                == null);
    UUID id = UUID.randomUUID();
    first.prepareRow(2, id, 0, "key");
    second.prepareRow(2, id, 4, "key");
    assertThat(first.decideCommit(3, id, 4)).isTrue();

    assertThat(cluster.createClient().getDatabase().get(4, "key").join())
        .contains(encodeText("key"));
    // Only the decision's server deletes it, after it has reached the added shard.
    AtomicLong sequence = new AtomicLong(3);
    waitUntil(() -> !first.decideCommit(sequence.incrementAndGet(), id, 4));
  }

  @Test
  void editThatReordersStreamsIsRefused() throws IOException {
    cluster.startServers("queue");
    ClusterConfig edited =
        cluster.replaceStreams(
            "queue", cluster.config.getSource("queue", StandinConfig.class).streams().reversed());
    assertThatThrownBy(() -> cluster.updateConfig(edited))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("in this order");
    assertThat(publishMessage(FIRST_STREAM).failure()).isNull();
  }

  @Test
  void streamThatIsServedAfterAFaultAtAnyStepStartsInItsFirstEpoch() throws IOException {
    Set<Integer> streamCounts = new HashSet<>();
    SimulatedStandin.interruptAtEachStep(
        prepared -> prepared.source.confirmHistory(),
        interrupted -> {
          for (int streamCount = 1; streamCount <= 2; streamCount++) {
            interrupted.source.admitStreams(streamCount, 10L * streamCount);
            interrupted.log.serveStreams(2, true);
          }
        },
        recovered -> {
          int streamCount = recovered.log.getServedStreamCount();
          assertThat(recovered.log.readClock().epoch()).isGreaterThanOrEqualTo(10L * streamCount);
          recovered.rebootHost();
          assertThat(recovered.log.getServedStreamCount()).isEqualTo(streamCount);
          streamCounts.add(streamCount);
        });
    assertThat(streamCounts).containsOnly(0, 1, 2);
  }

  @Test
  void streamStartsInItsFirstEpochWhereverTheServiceInterruptsAdmission() throws IOException {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      SimulatedStandin standin = new SimulatedStandin(1);
      standin.source.confirmHistory();
      standin.controlBlocks.scheduleAction(accessCount, () -> standin.log.serveStreams(2, true));
      standin.source.admitStreams(1, 10);
      lateCount += standin.controlBlocks.runRemainingAction() ? 1 : 0;
      standin.rebootHost();
      assertThat(standin.log.readClock().epoch())
          .isGreaterThanOrEqualTo(10L * standin.log.getServedStreamCount());
    }
  }

  @Test
  void emptyDirectoryServesNoStreamUntilItsHistoryIsConfirmed() throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    standin.source.admitStreams(2, 1);
    standin.log.serveStreams(2, true);
    assertThat(standin.log.getServedStreamCount()).isZero();
    standin.source.confirmHistory();
    standin.log.serveStreams(2, true);
    assertThat(standin.log.getServedStreamCount()).isEqualTo(2);
    standin.writeBlob();

    // The control block still has the admission and the confirmation of the lost directory.
    standin.host.getDisk().openDirectly().deleteRecursively(standin.directory);
    standin.restartService();
    assertThatThrownBy(standin.source::confirmHistory).isInstanceOf(SourceDivergedException.class);
    standin.log.serveStreams(2, true);
    assertThat(standin.log.getServedStreamCount()).isZero();

    standin.source.openSnapshot().close();
    standin.source.confirmHistory();
    standin.log.serveStreams(2, true);
    assertThat(standin.log.getServedStreamCount()).isEqualTo(2);
  }

  private void appendStream(String name, String stream) {
    List<String> streams =
        new ArrayList<>(cluster.config.getSource(name, StandinConfig.class).streams());
    streams.add(stream);
    cluster.updateConfig(cluster.replaceStreams(name, streams));
  }

  private Reply publishMessage(String stream) throws IOException {
    try (RawClient client = new RawClient(cluster.config, "queue", ++sessionCount)) {
      return client.sendRequest(
          1,
          Operation.PUBLISH,
          stream,
          arguments -> arguments.writeKey("key").writeValue(new byte[1]));
    }
  }
}
