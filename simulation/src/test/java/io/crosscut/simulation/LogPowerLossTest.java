package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.core.platform.Disk;
import io.crosscut.core.storage.RecordLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LogPowerLossTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final int SEGMENT_BYTES = 10_000;

  @Test
  void logWithReusedSegmentsKeepsEverySyncedEntryAndInventsNone() throws IOException {
    int runsWithSpareCount = 0;
    for (int seed = 0; seed < 400; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedHost host = simulation.getHost("host");
      Map<Long, byte[]> bodiesByPosition = new HashMap<>();
      AtomicLong syncedPosition = new AtomicLong();
      host.losePowerAfterDiskOperations(50 + seed);
      host.startProcess(
          "writer",
          platform -> {
            RecordLog log = new RecordLog(platform.disk(), DIRECTORY, SEGMENT_BYTES, 0, _ -> {});
            log.reuseSegments();
            while (true) {
              byte[] body = new byte[platform.random().nextInt(1, 6000)];
              platform.random().nextBytes(body);
              bodiesByPosition.put(log.append(body), body);
              log.sync();
              syncedPosition.set(log.getEndPosition());
              log.trimBefore(log.getEndPosition() - 1);
            }
          });
      simulation.runFor(Duration.ofMinutes(1));

      Disk disk = host.getDisk().openDirectly();
      runsWithSpareCount +=
          disk.listNames(DIRECTORY).stream().anyMatch(name -> name.endsWith(".spare")) ? 1 : 0;
      try (RecordLog log =
          new RecordLog(
              disk,
              DIRECTORY,
              SEGMENT_BYTES,
              0,
              entry ->
                  assertThat(entry.body()).isEqualTo(bodiesByPosition.get(entry.position())))) {
        assertThat(log.getEndPosition())
            .as("seed %d", seed)
            .isPositive()
            .isGreaterThanOrEqualTo(syncedPosition.get());
      }
    }
    assertThat(runsWithSpareCount).isGreaterThan(100);
  }
}
