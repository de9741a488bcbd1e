package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A service overwrites a shipped blob that is larger than the free space of its disk. */
final class SnapshotSpaceTest {
  private static final int BLOB_BYTES = 100 * (int) SimulatedStandin.BACKLOG_LIMIT_BYTES;

  private static final long SNAPSHOT_ID = 7;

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

  @Test
  void overwrittenBlobOfAPersistedSnapshotIsFreed() throws IOException {
    persistSnapshotAndRestartAgent();

    assertOverwrittenBlobIsFreed();
  }

  @Test
  void persistedSnapshotKeepsItsBlobWhileSpaceSuffices() throws IOException {
    standin.host.getDisk().setCapacityBytes(10L * BLOB_BYTES);
    persistSnapshotAndRestartAgent();

    standin.writeAndTrim(3);
    standin.releaseHistory();

    assertThat(standin.listLiveBlobIds()).doesNotContain(blobId);
    assertThat(standin.listStoredBlobIds()).contains(blobId);
  }

  @Test
  void persistedSnapshotThatExceedsTheFreeSpaceIsDeleted() throws IOException {
    persistSnapshotAndRestartAgent();
    Path table =
        standin
            .directory
            .resolve("snapshots")
            .resolve(listSnapshotFiles().getFirst())
            .resolve("1.sst");
    AtomicFiles.replace(
        standin.host.getDisk().openDirectly(), table, ByteBuffer.allocate(BLOB_BYTES / 3));

    standin.flushAndTrim(true);

    assertThat(listSnapshotFiles()).isEmpty();
  }

  @Test
  void serviceWithoutAnAgentDeletesAPersistedSnapshot() throws IOException {
    persistSnapshotAndRestartAgent();

    standin.flushAndTrim(false);

    assertThat(listSnapshotFiles()).isEmpty();
  }

  @Test
  void anotherSnapshotDeletesAPersistedOne() throws IOException {
    persistSnapshotAndRestartAgent();
    assertThat(standin.source.reopenSnapshot(SNAPSHOT_ID + 1)).isNull();
    assertThat(listSnapshotFiles()).isEmpty();

    persistSnapshotAndRestartAgent();
    standin.source.openSnapshot().close();
    assertThat(listSnapshotFiles()).isEmpty();
  }

  @Test
  void persistedSnapshotWithAnUnknownVersionIsDeleted() throws IOException {
    persistSnapshotAndRestartAgent();
    damagePersistedVersion();

    assertOverwrittenBlobIsFreed();
    assertThat(listSnapshotFiles()).isEmpty();
  }

  @Test
  void openSnapshotWithAnUnknownVersionKeepsItsBlob() throws IOException {
    standin.host.getDisk().setCapacityBytes(10L * BLOB_BYTES);
    try (SourceSnapshot snapshot = standin.source.openSnapshot()) {
      snapshot.persistSnapshot(SNAPSHOT_ID, 1);
      damagePersistedVersion();

      standin.writeAndTrim(3);
      standin.releaseHistory();

      assertThat(standin.listLiveBlobIds()).doesNotContain(blobId);
      assertThat(standin.listStoredBlobIds()).contains(blobId);
    }
  }

  /** Flips two bits of the version in the file {@code persisted}. */
  private void damagePersistedVersion() throws IOException {
    Path path =
        standin
            .directory
            .resolve("snapshots")
            .resolve(listSnapshotFiles().getFirst())
            .resolve("persisted");
    try (DiskFile file = standin.host.getDisk().openDirectly().openForWriting(path)) {
      file.write(ByteBuffer.wrap(new byte[] {1 ^ 0b110}), FileFormat.HEADER_BYTES - 1);
    }
  }

  private void persistSnapshotAndRestartAgent() throws IOException {
    standin.source.openSnapshot().persistSnapshot(SNAPSHOT_ID, 1);
    standin.restartAgent();
    standin.flushAndTrim(true);
    assertThat(listSnapshotFiles()).isNotEmpty();
  }

  private List<String> listSnapshotFiles() throws IOException {
    return standin.host.getDisk().openDirectly().listNames(standin.directory.resolve("snapshots"));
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
