package io.crosscut.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectAppenderTest {
  @Test
  void failedConstructorClosesItsChannel(@TempDir Path directory) throws IOException {
    Path file = Files.write(directory.resolve("log"), new byte[1]).toRealPath();
    assumeThatCode(() -> FileChannel.open(file, DirectIo.OPTION).close())
        .as("support for O_DIRECT")
        .doesNotThrowAnyException();
    FileChannel unreadableChannel = FileChannel.open(file);
    unreadableChannel.close();

    // Repeated, because a garbage collection closes a leaked channel.
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThatThrownBy(() -> new DirectAppender(file, unreadableChannel, 4096))
          .isInstanceOf(IOException.class);

      assertThat(countDescriptors(file)).as("descriptors after a failed constructor").isZero();
    }
  }

  private static int countDescriptors(Path file) throws IOException {
    int descriptorCount = 0;
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          descriptorCount += Files.readSymbolicLink(descriptor).equals(file) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Another thread has closed descriptor.
        }
      }
    }
    return descriptorCount;
  }
}
