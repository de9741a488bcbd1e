package io.crosscut.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemFileTest {
  @Test
  void fileRefusesWritesAndSyncsAfterAFailedSync(@TempDir Path directory) throws Exception {
    // A FIFO can be opened like a file, and fails every fdatasync.
    Path path = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    try (DiskFile file = new SystemDisk().openForWriting(path)) {
      assertThatThrownBy(file::sync).isInstanceOf(IOException.class);

      assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0))
          .hasMessageContaining("an earlier sync");
      assertThatThrownBy(file::sync).hasMessageContaining("an earlier sync");
    }
  }
}
