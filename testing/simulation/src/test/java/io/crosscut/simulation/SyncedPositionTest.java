package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.platform.storage.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power loss, the synced position alone tells damage from a torn write (rule 19). */
class SyncedPositionTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final Path SEGMENT = DIRECTORY.resolve("0000000000000000000.log");
  private static final Path POSITION_FILE = DIRECTORY.resolve("synced");
  private static final int SEGMENT_HEADER_BYTES = 16;
  private static final int BODY_BYTES = 2000;

  private SimulatedHost host = new Simulation(1).getHost("host");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAZeroedOrTruncatedLastEntryAfterAPowerLoss(boolean truncates) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      host = new Simulation(seed).getHost("host");
      appendEntry();
      long offset = SEGMENT_HEADER_BYTES + appendEntry();
      host.losePower();
      try (DiskFile segment = openDisk().openForWriting(SEGMENT)) {
        if (truncates) {
          segment.truncate(offset);
        } else {
          segment.write(ByteBuffer.allocate((int) (segment.getSize() - offset)), offset);
        }
      }

      assertThatThrownBy(this::openLog, "seed %d", seed).isInstanceOf(DamagedLogException.class);
    }
  }

  /** In a reused segment, the stale content of an unwritten sector can differ in one bit. */
  @Test
  void removesAnUnsyncedEntryThatIsOneBitFromValid() throws IOException {
    appendEntry();
    ByteBuffer positionFileContent;
    try (DiskFile file = openDisk().openForReading(POSITION_FILE)) {
      positionFileContent = ByteBuffer.allocate((int) file.getSize());
      file.read(positionFileContent, 0);
    }
    long tornPosition = appendEntry();
    try (DiskFile file = openDisk().openForWriting(POSITION_FILE)) {
      file.write(positionFileContent.flip(), 0);
    }
    host.getDisk().flipDurableBit(SEGMENT, SEGMENT_HEADER_BYTES + tornPosition + 1000);

    try (RecordLog log = openLog()) {
      assertThat(log.getEndPosition()).isEqualTo(tornPosition);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 522})
  void inspectsTheContentIfACopyOfThePositionIsDamaged(int offset) throws IOException {
    long position = appendEntry();
    host.getDisk().flipDurableBit(POSITION_FILE, offset);
    host.getDisk().flipDurableBit(SEGMENT, SEGMENT_HEADER_BYTES + position + 1000);

    assertThatThrownBy(this::openLog).isInstanceOf(DamagedLogException.class);
  }

  private long appendEntry() throws IOException {
    byte[] body = new byte[BODY_BYTES];
    Arrays.fill(body, (byte) 7);
    try (RecordLog log = openLog()) {
      long position = log.append(body);
      log.sync();
      return position;
    }
  }

  private RecordLog openLog() throws IOException {
    return new RecordLog(openDisk(), DIRECTORY, 1 << 20, 0, _ -> {});
  }

  private Disk openDisk() {
    return host.getDisk().openDirectly();
  }
}
