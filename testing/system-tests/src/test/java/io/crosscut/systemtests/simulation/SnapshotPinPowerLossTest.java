package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.backlog.PersistedSnapshot;
import io.crosscut.standin.backlog.SnapshotPin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotPinPowerLossTest {
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final long SNAPSHOT_ID = 7;

  /** A power loss keeps any subset of the deletions that were not synced. */
  @Test
  void closedPinIsNotReopenedWithoutItsFiles() throws IOException {
    for (int seed = 1; seed <= 100; seed++) {
      SimulatedHost host = new Simulation(seed).getHost("host");
      Disk disk = host.getDisk().openDirectly();
      Path stateFile;
      try (SnapshotPin pin = SnapshotPin.create(disk, DATA_DIRECTORY, host.getClock())) {
        stateFile = pin.createDirectory().resolve("state");
        AtomicFiles.replace(disk, stateFile, ByteBuffer.allocate(1));
        pin.writePersistedSnapshot(new PersistedSnapshot(SNAPSHOT_ID, 0, 0, 1, List.of()));
      }

      host.losePower();

      disk = host.getDisk().openDirectly();
      if (SnapshotPin.reopenPin(disk, DATA_DIRECTORY, SNAPSHOT_ID).isPresent()) {
        assertThat(disk.exists(stateFile)).as("the state file of seed %d exists", seed).isTrue();
      }
    }
  }
}
