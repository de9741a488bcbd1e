package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.AtomicFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final Path FILE = Path.of("/data/file");

  @Test
  void keepsSyncedBytesAndLosesOrTearsTheRest() throws IOException {
    Set<Long> sizes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedHost host = new Simulation(seed).getHost("host");
      Disk disk = createFile(host);
      disk.openForWriting(FILE).write(ByteBuffer.allocate(1000), 4);
      host.losePower();
      assertThat(readValue(disk)).isEqualTo(1);
      sizes.add(disk.openForReading(FILE).getSize());
    }
    assertThat(sizes).contains(4L, 1004L).hasSizeGreaterThan(2);
  }

  @Test
  void replacesAtomicallyWhenPowerFailsAtAnyOperation() throws IOException {
    Set<Integer> values = new HashSet<>();
    for (int seed = 0; seed < 120; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedHost host = simulation.getHost("host");
      Disk disk = createFile(host);
      host.losePowerAfterDiskOperations(seed % 6);
      SimulatedProcess process =
          host.startProcess("writer", platform -> writeValue(platform.disk(), 2));
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(process.isRunning()).isFalse();
      values.add(readValue(disk));
    }
    assertThat(values).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void killReleasesLocksAndKeepsCachedWrites() throws IOException {
    SimulatedHost host = new Simulation(1).getHost("host");
    Disk disk = createFile(host);
    SimulatedProcess process = host.startProcess("writer", _ -> {});
    assertThat(process.getPlatform().disk().tryLock(FILE)).isPresent();
    process.getPlatform().disk().openForWriting(FILE).write(ByteBuffer.allocate(4).putInt(0, 2), 0);
    assertThat(disk.tryLock(FILE)).isEmpty();
    process.kill();
    assertThat(disk.tryLock(FILE)).isPresent();
    assertThat(readValue(disk)).isEqualTo(2);
  }

  @Test
  void rollsBackWipesAndFillsUp() throws IOException {
    SimulatedHost host = new Simulation(1).getHost("host");
    Disk disk = createFile(host);
    SimulatedDisk.Snapshot snapshot = host.getDisk().takeSnapshot();
    writeValue(disk, 2);
    host.rollBackDisk(snapshot);
    assertThat(readValue(disk)).isEqualTo(1);
    host.getDisk().setCapacityBytes(6);
    assertThatThrownBy(() -> writeValue(disk, 3)).hasMessageContaining("No space");
    host.wipeDisk();
    assertThat(disk.exists(FILE)).isFalse();
  }

  @Test
  void holeOfASparseFileTakesNoSpaceUntilItIsWritten() throws IOException {
    SimulatedHost host = new Simulation(1).getHost("sparse");
    host.getDisk().setCapacityBytes(20_000);
    try (DiskFile file = createFile(host).openForWriting(FILE)) {
      file.write(ByteBuffer.allocate(8), 1 << 20);
      assertThat(host.getDisk().getUsedBytes()).isEqualTo(4096 + 8);

      assertThatThrownBy(() -> file.write(ByteBuffer.allocate(20_000), 4096))
          .hasMessageContaining("No space");
    }
  }

  private static Disk createFile(SimulatedHost host) throws IOException {
    Disk disk = host.getDisk().openDirectly();
    disk.createDirectories(FILE.getParent());
    writeValue(disk, 1);
    return disk;
  }

  private static void writeValue(Disk disk, int value) throws IOException {
    AtomicFiles.replace(disk, FILE, ByteBuffer.allocate(4).putInt(0, value));
  }

  private static int readValue(Disk disk) throws IOException {
    ByteBuffer value = ByteBuffer.allocate(4);
    disk.openForReading(FILE).read(value, 0);
    return value.getInt(0);
  }
}
