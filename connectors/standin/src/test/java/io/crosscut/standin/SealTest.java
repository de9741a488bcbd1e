package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class SealTest {
  @TempDir Path directory;

  @Test
  void serverRefusesWritesAndExpiresNothingWhileSealed() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 0.1).startServers("queue")) {
      QueueClient queue = cluster.createClient().getQueue();
      StandinSource source = cluster.openSource("queue");
      cluster.disk.beforeLogSync = () -> source.setSealed(true);
      queue.publish(TestCluster.TOPIC, 0, "last", new byte[1]).join();
      cluster.disk.beforeLogSync = () -> {};
      Marker marker = source.placeMarker(1, null);
      assertThat(source.isSealedAt(marker)).isTrue();

      cluster.stopServer("queue");
      assertThat(source.isSealedAt(marker)).isTrue();
      cluster.startServers("queue");
      assertFailsWith(
          queue.publish(TestCluster.TOPIC, 0, "refused", new byte[1]),
          StandinException.Code.SEALED);
      // The poll outlasts the retention.
      MessageBatch batch = queue.consume(TestCluster.TOPIC, 0, 1, 1, Duration.ofMillis(700)).join();
      assertThat(batch.startOffset()).isZero();
      assertThat(source.isSealedAt(marker)).isTrue();

      source.setSealed(false);
      assertThat(source.isSealedAt(marker)).isFalse();
      assertThat(queue.publish(TestCluster.TOPIC, 0, "next", new byte[1]).join().offset())
          .isEqualTo(1);
    }
  }

  @Test
  void noWriteFollowsSealedMarkerWhereverSealingInterruptsIt() throws IOException {
    Set<List<Boolean>> outcomes = new HashSet<>();
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      SimulatedStandin standin = new SimulatedStandin(1);
      AtomicBoolean wasSealed = new AtomicBoolean();
      standin.controlBlocks.scheduleAction(accessCount, () -> wasSealed.set(sealSource(standin)));
      boolean wasAcknowledged = standin.writeBlob();
      lateCount += standin.controlBlocks.runRemainingAction() ? 1 : 0;

      if (wasSealed.get()) {
        assertLogEndsAtMarker(standin);
      }
      assertThat(sealSource(standin)).isTrue();
      outcomes.add(List.of(wasSealed.get(), wasAcknowledged));
    }
    assertThat(outcomes).hasSize(4);
  }

  @Test
  void noWriteFollowsSealedMarkerWhereverItInterruptsSealing() throws IOException {
    for (int accessCount = 0, lateCount = 0; lateCount == 0; accessCount++) {
      SimulatedStandin standin = new SimulatedStandin(1);
      Marker marker = standin.placeMarker();
      standin.controlBlocks.scheduleAction(accessCount, standin::writeBlob);
      standin.source.setSealed(true);
      boolean wasSealed = standin.source.isSealedAt(marker);
      lateCount += standin.controlBlocks.runRemainingAction() ? 1 : 0;
      assertThat(wasSealed).isEqualTo(standin.acknowledgedBlobId == null);
    }
  }

  @Test
  void unpublishedRecordOfKilledServiceDelaysTheSealUntilRestart() throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    ByteBuffer record = ModelState.encodePut("key", new UUID(1, 1)).asByteBuffer();
    standin.log.appendRecord(0, HybridTimestamp.ZERO, RequestIdentity.NONE, 0, record);
    standin.log.syncRecords();
    standin.serviceProcess.kill();
    assertThat(sealSource(standin)).isFalse();

    standin.restartService();
    assertThat(standin.source.isSealedAt(standin.retainedMarker)).isFalse();
    assertThat(sealSource(standin)).isTrue();
  }

  @Test
  void sealThatIsReportedAfterAFaultAtAnyStepSurvivesAReboot() throws IOException {
    Set<Boolean> outcomes = new HashSet<>();
    SimulatedStandin.interruptAtEachStep(
        SimulatedStandin::writeBlob,
        interrupted -> {
          interrupted.source.setSealed(true);
          interrupted.source.setSealed(false);
          interrupted.writeBlob();
          interrupted.source.setSealed(true);
        },
        recovered -> {
          boolean wasSealed = recovered.source.isSealedAt(recovered.placeMarker());
          if (!wasSealed) {
            recovered.source.setSealed(false);
          }
          recovered.rebootHost();
          assertThat(recovered.writeBlob()).isNotEqualTo(wasSealed);
          outcomes.add(wasSealed);
        });
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void sealingAndUnsealingAreDurableOnReturn() throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    for (int round = 0; round < 10; round++) {
      boolean isSealed = round % 2 == 0;
      standin.source.setSealed(isSealed);
      standin.rebootHost();
      assertThat(standin.writeBlob()).isNotEqualTo(isSealed);
    }
  }

  private static boolean sealSource(SimulatedStandin standin) throws IOException {
    standin.source.setSealed(true);
    standin.retainedMarker = standin.placeMarker();
    return standin.source.isSealedAt(standin.retainedMarker);
  }

  private static void assertLogEndsAtMarker(SimulatedStandin standin) {
    assertThat(standin.log.getCheckpoint().position())
        .isEqualTo(LogPosition.fromMarker(standin.retainedMarker).offset());
  }
}
