package io.crosscut.standby.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.DiskFile;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferredDeletionDiskTest {
  private static final long STEP_BYTES = DeferredDeletionDisk.STEP_BYTES;

  private Path directory;
  private Path segment;
  private DeferredDeletionDisk disk;

  @BeforeEach
  void createSegment(@TempDir Path dataDirectory) throws IOException {
    directory = dataDirectory;
    disk = new DeferredDeletionDisk(new SystemDisk(), new StoreLayout(directory));
    disk.setDeferring(true);
    segment = Files.createDirectory(directory.resolve("log")).resolve("0".repeat(19) + ".log");
    try (DiskFile file = disk.openForWriting(segment)) {
      file.write(ByteBuffer.allocate(1), STEP_BYTES);
    }
  }

  @Test
  void removesTheNameAtOnceAndTheBytesInSteps() throws IOException {
    disk.deleteRecursively(directory.resolve("log"));
    assertThat(directory.resolve("log")).doesNotExist();
    assertThat(disk.takeDeferredBytes()).isEqualTo(STEP_BYTES + 1);

    assertThat(disk.freeBytes(STEP_BYTES)).isEqualTo(STEP_BYTES);
    assertThat(directory.resolve("scratch/expired/1")).hasSize(1);

    assertThat(disk.freeBytes(STEP_BYTES)).isEqualTo(1);
    assertThat(directory.resolve("scratch/expired")).isEmptyDirectory();
  }

  @Test
  void leavesAHardLinkedCopyIntact() throws IOException {
    Path copy = Files.createLink(directory.resolve("copy"), segment);

    disk.delete(segment);

    assertThat(segment).doesNotExist();
    assertThat(disk.takeDeferredBytes()).isZero();
    assertThat(copy).hasSize(STEP_BYTES + 1);
  }
}
