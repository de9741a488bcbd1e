package io.crosscut.standby.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.StandbyFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReserveDiskTest {
  private static final int RESERVE_BYTES = 16_000;

  private final StandbyFixture node = new StandbyFixture();
  private final SimulatedDisk device =
      node.simulation.getHost(StandbyFixture.SELF.name()).getDisk();
  private int exhaustionCount;

  @Test
  void spendsTheReserveThenWaitsForSpaceAndRefillsIt() throws IOException {
    ReserveDisk disk =
        new ReserveDisk(
            node.platform.disk(),
            node.layout,
            new ReserveDisk.Options(
                RESERVE_BYTES,
                _ -> {
                  exhaustionCount++;
                  device.setCapacityBytes(Long.MAX_VALUE);
                }));
    disk.startRefills(node.platform.loop(), () -> 0);
    node.finishWrites();
    long initialBytes = device.getUsedBytes();
    device.setCapacityBytes(initialBytes);

    try (DiskFile file = disk.openForWriting(node.layout.dataDirectory().resolve("metadata"))) {
      file.write(ByteBuffer.allocate(RESERVE_BYTES - 1), 0);
      assertThat(exhaustionCount).isZero();
      assertThat(disk.getFreeBytes(node.layout.dataDirectory())).isZero();

      file.write(ByteBuffer.allocate(2), RESERVE_BYTES - 1);
      assertThat(exhaustionCount).isOne();
    }

    node.simulation.runFor(Duration.ofSeconds(1));
    assertThat(device.getUsedBytes()).isEqualTo(initialBytes + RESERVE_BYTES + 1);
  }
}
