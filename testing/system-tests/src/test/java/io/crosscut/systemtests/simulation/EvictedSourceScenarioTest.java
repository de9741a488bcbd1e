package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source's live data exceeds {@code disk_limit_bytes}, so its older layers are evicted. */
final class EvictedSourceScenarioTest extends Scenario {
  private static final long DISK_LIMIT_BYTES = 3_000_000;
  private static final int VALUE_BYTES = 20_000;
  private static final int VALUES_PER_LIMIT = (int) (DISK_LIMIT_BYTES / VALUE_BYTES);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

  private SimulatedArchive archive;
  private int writeCount;

  @BeforeEach
  void writeBeyondDiskLimit(@TempDir Path directory) throws IOException {
    simulation.getNetwork().setSerializationEnabled(false);
    archive = new SimulatedArchive(simulation, directory, Duration.ofHours(1), 0);
    system =
        new SimulatedSystem(
            simulation,
            SystemParameters.createBuilder()
                .withClientCount(0)
                .withRetentionS(1.0)
                .withDiskLimitBytes(DISK_LIMIT_BYTES)
                .build(),
            ClusterLayout.ONE_GROUP);
    archive.attachArchivers(system);
    operator = new OperatorActions(system);
    system.runUntilReplicated(2, TIMEOUT);
    insertValues(VALUES_PER_LIMIT * 3 / 2);
    awaitFreshCut();
    assertThat(system.checker.expected.stubs).as("stubs of evicted layers").isNotEmpty();
  }

  @AfterEach
  void stopArchivers() {
    archive.abandonTasks();
  }

  @Test
  @KnownBug(ids = "KB501", failure = "loss window after the archive outage")
  void resumesAfterAnArchiveOutage() {
    fillStandbysDuringArchiveOutage();

    assertThat(getLossWindow())
        .as("loss window after the archive outage")
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void resumesAfterAnArchiveOutageIfTheLimitIsRaisedAboveTheLiveData() {
    fillStandbysDuringArchiveOutage();

    long liveBytes = (long) writeCount * VALUE_BYTES;
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, 2 * liveBytes));

    awaitFreshCut();
  }

  /** Returns {@code TIMEOUT} after the end of the outage and of the writes. */
  private void fillStandbysDuringArchiveOutage() {
    archive.store.isDown = true;
    insertValues(VALUES_PER_LIMIT * 3 / 2);
    assertThat(system.getLatestReading().reports())
        .isNotEmpty()
        .allMatch(report -> report.storage().full());
    archive.store.isDown = false;
    simulation.runFor(TIMEOUT);
  }

  private void insertValues(int valueCount) {
    ExpectedSource source = getSource(0);
    for (int count = 0; count < valueCount; count++) {
      ByteBuffer key = ByteBuffer.allocate(Integer.BYTES).putInt(0, writeCount);
      byte[] value = new byte[VALUE_BYTES];
      new Random(writeCount++).nextBytes(value);
      Write write =
          BlobDamageFaults.createWrite(source, writer -> writer.put(key, ByteBuffer.wrap(value)));
      system.getPrimary().getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
      simulation.runFor(WRITE_INTERVAL);
    }
  }
}
