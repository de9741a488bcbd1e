package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A service overwrites a shipped blob that is larger than the free space of its disk. */
final class SnapshotSpaceTest {
  private static final int BLOB_BYTES = 100 * (int) SimulatedStandin.BACKLOG_LIMIT_BYTES;

  private SimulatedStandin standin;
  private UUID blobId;

  @BeforeEach
  void writeBlob() throws IOException {
    standin = new SimulatedStandin(1);
    standin.writeBlob(BLOB_BYTES);
    blobId = standin.acknowledgedBlobId;
    standin.releaseHistory();
    SimulatedDisk disk = standin.host.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + BLOB_BYTES / 2);
  }

  @Test
  void overwrittenBlobIsFreed() throws IOException {
    assertOverwrittenBlobIsFreed();
  }

  @Test
  void overwrittenBlobIsFreedWhileASeedingIsStalled() throws IOException {
    try (SourceSnapshot _ = standin.source.openSnapshot()) {
      assertOverwrittenBlobIsFreed();
    }
  }

  private void assertOverwrittenBlobIsFreed() throws IOException {
    standin.writeAndTrim(3);
    for (int minute = 0; minute < 3; minute++) {
      standin.simulation.runFor(Duration.ofMinutes(1));
      standin.flushAndTrim(true);
    }

    assertThat(standin.listLiveBlobIds()).as("live blobs").doesNotContain(blobId);
    assertThat(standin.listStoredBlobIds()).as("blobs on the disk").doesNotContain(blobId);
  }
}
