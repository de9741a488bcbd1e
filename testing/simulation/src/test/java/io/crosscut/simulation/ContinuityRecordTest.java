package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.storage.ContinuityRecord;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record proves only a directory that has everything that was synced (rule 11). */
class ContinuityRecordTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final long RECORDED_COUNTER = 200;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedHost host = simulation.getHost("host");
  private final Platform platform = host.startProcess("node", _ -> {}).getPlatform();
  private final Disk disk = host.getDisk().openDirectly();

  @BeforeEach
  void recordCounter() throws IOException {
    disk.createDirectories(DIRECTORY);
    try (ContinuityRecord record = openRecord(disk, 0)) {
      record.recordCounter(RECORDED_COUNTER);
    }
  }

  @Test
  void restartedProcessKeepsTheProofAndRaisesTheCounter() throws IOException {
    try (ContinuityRecord record = openRecord(disk, RECORDED_COUNTER)) {
      assertThat(record.isDiskCurrent()).isTrue();
      record.recordCounter(RECORDED_COUNTER + 1);
    }

    assertThat(isProven(disk, RECORDED_COUNTER + 1)).isTrue();
    assertThat(isProven(disk, RECORDED_COUNTER)).isFalse();
  }

  @Test
  void recordWithoutItsCompanionProvesNothing() throws IOException {
    Path companion = DIRECTORY.resolve("markers");
    disk.openForWriting(companion).close();
    Platform direct =
        new Platform(
            platform.clock(), platform.loop(), platform.network(), disk, platform.random());
    for (boolean hasCompanion : List.of(true, false)) {
      try (ContinuityRecord record =
          new ContinuityRecord(direct, "node", DIRECTORY, RECORDED_COUNTER, List.of(companion))) {
        assertThat(record.isDiskCurrent()).isEqualTo(hasCompanion);
      }
      disk.delete(companion);
    }
  }

  @Test
  void oldDirectoryStaysUnprovenWhenItsCounterPassesTheRecordedOne() throws IOException {
    assertThat(isProven(disk, RECORDED_COUNTER - 1)).isFalse();

    assertThat(isProven(disk, RECORDED_COUNTER + 1)).isFalse();
  }

  @Test
  void readOnlyRecordProvesNothingEvenOnceItIsWritable() throws IOException {
    Disk otherUsersDisk =
        new ForwardingDisk(disk) {
          @Override
          public DiskFile openForWriting(Path file) throws IOException {
            if (!file.startsWith(DIRECTORY)) {
              throw new AccessDeniedException(file.toString());
            }
            return super.openForWriting(file);
          }
        };

    assertThat(isProven(otherUsersDisk, RECORDED_COUNTER)).isFalse();
    assertThat(isProven(disk, RECORDED_COUNTER)).isFalse();
  }

  @Test
  void deletedRecordIsWrittenAgainAndFollowsTheCounter() throws IOException {
    Path sharedMemory = Path.of("/dev/shm");
    try (ContinuityRecord record = openRecord(disk, RECORDED_COUNTER)) {
      record.recordCounter(RECORDED_COUNTER);
      for (String name : disk.listNames(sharedMemory)) {
        disk.delete(sharedMemory.resolve(name));
      }

      simulation.runFor(Duration.ofSeconds(2));
      assertThat(isProven(disk, RECORDED_COUNTER)).as("proof of an idle node").isTrue();
      record.recordCounter(RECORDED_COUNTER + 1);
    }

    assertThat(isProven(disk, RECORDED_COUNTER + 1)).isTrue();
    assertThat(isProven(disk, RECORDED_COUNTER)).isFalse();
  }

  @Test
  void deletedRecordIsWrittenAgainOnlyAfterItsCompanion() throws IOException {
    Path sharedMemory = Path.of("/dev/shm");
    Path companion = DIRECTORY.resolve("companion");
    Platform direct =
        new Platform(
            platform.clock(), platform.loop(), platform.network(), disk, platform.random());
    try (ContinuityRecord record =
        new ContinuityRecord(direct, "node", DIRECTORY, RECORDED_COUNTER, List.of(companion))) {
      record.recordCounter(RECORDED_COUNTER);
      disk.delete(sharedMemory.resolve(disk.listNames(sharedMemory).getFirst()));

      simulation.runFor(Duration.ofSeconds(3));
      assertThat(disk.listNames(sharedMemory)).isEmpty();
      disk.openForWriting(companion).close();
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(isProven(disk, RECORDED_COUNTER)).isTrue();
  }

  private boolean isProven(Disk view, long storedCounter) throws IOException {
    try (ContinuityRecord record = openRecord(view, storedCounter)) {
      return record.isDiskCurrent();
    }
  }

  private ContinuityRecord openRecord(Disk view, long storedCounter) throws IOException {
    return new ContinuityRecord(
        new Platform(
            platform.clock(), platform.loop(), platform.network(), view, platform.random()),
        "node",
        DIRECTORY,
        storedCounter);
  }
}
