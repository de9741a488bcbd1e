package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log of standby 0 loses unsaved frames that its checkpoint lists (rule 9). */
final class ErasedCheckpointedDataScenarioTest extends PaymentScenario {
  private static final int ROW_BYTES = 300_000;
  private static final Path SEGMENT =
      SimulatedClusters.getDataDirectory("standby-0").resolve("log/0000000000000000000.log");

  /** The checker fails the run if a cut is saved before standby 0 has fetched them again. */
  @Test
  void standbyClaimsNoCutWithErasedFrames() throws IOException {
    startWithoutClients();
    system.getNode("standby-2").getProcess().kill();
    // The epoch stays open, so the standbys store frames that no manifest names yet.
    simulation.getNetwork().partition(region.coordinatorHosts, List.of(databaseHost.getName()));
    simulation.runFor(FAULT_DURATION);
    SimulatedNode victim = system.getNode("standby-0");
    long intactBytes = readSegmentSize(victim.host.getDisk());
    for (int index = 0; index < 3; index++) {
      writeRecord(database, region.getService(database.name), HybridTimestamp.ZERO, ROW_BYTES);
    }
    simulation.runFor(FAULT_DURATION);
    assertThat(readSegmentSize(victim.host.getDisk())).isGreaterThan(intactBytes + ROW_BYTES);
    // A start writes a checkpoint at the end of the log.
    simulation.getNetwork().partition(List.of("standby-0"), system.listHosts());
    victim.getProcess().kill();
    victim.startIfStopped();
    simulation.runFor(FAULT_DURATION);
    victim.getProcess().kill();
    writeZerosFrom(victim.host.getDisk(), intactBytes);
    system.checker.recordDiskLoss("standby-0");

    simulation.getNetwork().healAll();
    victim.startIfStopped();

    assertThat(tryAwaitNewCut()).as("a cut with the rows is announced").isTrue();
  }

  private static long readSegmentSize(SimulatedDisk disk) throws IOException {
    try (DiskFile file = disk.openDurableView().openForReading(SEGMENT)) {
      return file.getSize();
    }
  }

  private static void writeZerosFrom(SimulatedDisk disk, long offset) throws IOException {
    // Marks the disk as damaged for the checker.
    disk.flipDurableBit(SEGMENT, offset);
    try (DiskFile file = disk.openDirectly().openForWriting(SEGMENT)) {
      file.write(ByteBuffer.allocate((int) (file.getSize() - offset)), offset);
      file.sync();
    }
  }
}
