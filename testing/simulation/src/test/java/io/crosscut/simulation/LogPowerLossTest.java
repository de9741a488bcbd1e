package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.Platform;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.platform.storage.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dcrosscut.seeds=N} sets the number of runs for each mode. */
class LogPowerLossTest {
  enum Mode {
    REUSED,
    PREALLOCATED,
    DIRECT
  }

  private static final int SEED_COUNT = Integer.getInteger("crosscut.seeds", 500);
  private static final int SEGMENT_HEADER_BYTES = 16;
  private static final Path DIRECTORY = Path.of("/log");
  private static final int SEGMENT_BYTES = 10_000;

  @Test
  void logWithReusedSegmentsKeepsEverySyncedEntryAndInventsNone() throws IOException {
    int runsWithSpareCount = 0;
    for (int seed = 0; seed < 400; seed++) {
      InterruptedLog log = new InterruptedLog(seed, Mode.REUSED, 50 + seed, 1);
      runsWithSpareCount +=
          log.disk.listNames(DIRECTORY).stream().anyMatch(name -> name.endsWith(".spare")) ? 1 : 0;
      log.assertRecoversSyncedEntries();
    }
    assertThat(runsWithSpareCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void tornAndReorderedWritesAreNotTakenForDamage(Mode mode) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new InterruptedLog(seed, mode, 50 + seed % 100, 4).assertRecoversSyncedEntries();
    }
  }

  @ParameterizedTest
  @EnumSource
  void flippedBitAfterAPowerLossIsNotTakenForATornTail(Mode mode) throws IOException {
    int reportCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      InterruptedLog log = new InterruptedLog(seed, mode, 50 + seed % 100, 4);
      log.flipBitNearSyncedEnd();
      try {
        log.assertRecoversSyncedEntries();
      } catch (DamagedLogException _) {
        reportCount++;
      }
    }
    assertThat(reportCount).isGreaterThan(SEED_COUNT / 2);
  }

  @ParameterizedTest
  @EnumSource
  void overwrittenBytesBeforeTheLastSyncedBatchAreNotTakenForATornTail(Mode mode)
      throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      InterruptedLog log = new InterruptedLog(seed, mode, 50 + seed % 100, 4);

      if (log.tryEraseEndOfPreviousBatch()) {
        assertThatThrownBy(log::assertRecoversSyncedEntries, "seed %d", seed)
            .isInstanceOf(DamagedLogException.class);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PREALLOCATED", "DIRECT"})
  void tornWritesOfALogThatReusesNoSegmentAreNotSkippedAsDamage(Mode mode) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Disk disk = new InterruptedLog(seed, mode, 50 + seed % 100, 4).disk;
      List<DamagedLogException> damage = new ArrayList<>();

      RecordLog.openSkippingDamage(disk, DIRECTORY, SEGMENT_BYTES, 0, _ -> {}, damage::add).close();

      assertThat(damage).as("seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void entriesThatAreRecoveredAfterFailedSyncsSurviveAPowerLoss(Mode mode) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      InterruptedLog log = new InterruptedLog(seed);
      log.failSync(mode, 10 + seed % 30);
      // The first recovery fails too, at any of its syncs.
      log.failSync(mode, seed % 5);
      log.failSync(mode, 5 + seed % 3);
      log.host.losePower();
      log.assertRecoversSyncedEntries();
    }
  }

  /** A log whose writer has lost power inside a disk operation, or has failed to sync. */
  private static final class InterruptedLog {
    final Disk disk;
    private final long seed;
    private final Simulation simulation;
    private final SimulatedHost host;
    private final Map<Long, byte[]> bodiesByPosition = new HashMap<>();
    private long syncedPosition;
    private long previousSyncedPosition;

    InterruptedLog(long seed) {
      this.seed = seed;
      simulation = new Simulation(seed);
      host = simulation.getHost("host");
      disk = host.getDisk().openDirectly();
    }

    InterruptedLog(long seed, Mode mode, int operationCount, int maxBatchSize) {
      this(seed);
      host.losePowerAfterDiskOperations(operationCount);
      runWriter(mode, maxBatchSize);
    }

    void failSync(Mode mode, int syncCount) {
      simulation.setFailureHandler(
          (_, cause) -> assertThat(cause).hasMessage(SimulatedDisk.SYNC_FAILURE_MESSAGE));
      host.getDisk().failSyncAfter(syncCount);
      runWriter(mode, 4);
    }

    private void runWriter(Mode mode, int maxBatchSize) {
      host.startProcess("writer", platform -> appendEntries(platform, mode, maxBatchSize));
      simulation.runFor(Duration.ofMinutes(1));
    }

    private void appendEntries(Platform platform, Mode mode, int maxBatchSize) throws IOException {
      RecordLog log = new RecordLog(platform.disk(), DIRECTORY, SEGMENT_BYTES, 0, _ -> {});
      syncedPosition = log.getEndPosition();
      switch (mode) {
        case REUSED -> log.reuseSegments();
        case PREALLOCATED -> log.preallocate();
        case DIRECT -> log.bypassCache();
      }
      while (true) {
        for (int count = platform.random().nextInt(maxBatchSize); count >= 0; count--) {
          byte[] body = new byte[platform.random().nextInt(1, 6000)];
          platform.random().nextBytes(body);
          bodiesByPosition.put(log.append(body), body);
        }
        log.sync();
        previousSyncedPosition = syncedPosition;
        syncedPosition = log.getEndPosition();
        log.trimBefore(log.getEndPosition() - 1);
      }
    }

    /** Flips a bit of the last synced entry, or of one shortly before it in the same segment. */
    void flipBitNearSyncedEnd() throws IOException {
      String name = findLastSyncedSegment();
      long byteCount = Math.min(syncedPosition - parseBasePosition(name), 16L << seed % 10);
      long position = syncedPosition - 1 - new SplittableRandom(seed).nextLong(byteCount);
      host.getDisk()
          .flipDurableBit(
              DIRECTORY.resolve(name), SEGMENT_HEADER_BYTES + position - parseBasePosition(name));
    }

    /** Returns false if that batch is in an earlier segment. */
    boolean tryEraseEndOfPreviousBatch() throws IOException {
      String name = findLastSyncedSegment();
      int byteCount = (int) Math.min(previousSyncedPosition - parseBasePosition(name), 600);
      if (byteCount <= 0) {
        return false;
      }
      try (DiskFile file = disk.openForWriting(DIRECTORY.resolve(name))) {
        file.write(
            ByteBuffer.allocate(byteCount),
            SEGMENT_HEADER_BYTES + previousSyncedPosition - parseBasePosition(name) - byteCount);
      }
      return true;
    }

    private String findLastSyncedSegment() throws IOException {
      return disk.listNames(DIRECTORY).stream()
          .filter(file -> file.endsWith(".log") && parseBasePosition(file) < syncedPosition)
          .toList()
          .getLast();
    }

    private static long parseBasePosition(String name) {
      return Long.parseLong(name.substring(0, name.indexOf('.')));
    }

    void assertRecoversSyncedEntries() throws IOException {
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
            .isGreaterThanOrEqualTo(syncedPosition);
      }
    }
  }
}
