package io.crosscut.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectReaderTest {
  @ParameterizedTest
  @CsvSource({"100, 0", "8192, 0", "2300001, 0", "2300001, 100000"})
  void readsAnyRangeAndFindsTheEnd(int fileBytes, int readAheadBytes, @TempDir Path directory)
      throws IOException {
    RandomGenerator random = new SplittableRandom(fileBytes);
    byte[] content = new byte[fileBytes];
    random.nextBytes(content);
    try (DiskFile file =
        new SystemDisk().openForReading(Files.write(directory.resolve("file"), content))) {
      file.bypassReadCache(readAheadBytes);
      int offset = 0;
      for (int count = 0; count < 300; count++) {
        offset = offset == fileBytes || random.nextBoolean() ? random.nextInt(fileBytes) : offset;
        int length = Math.min(fileBytes - offset, 1 + random.nextInt(1 << random.nextInt(22)));
        ByteBuffer actual = ByteBuffer.allocate(length);
        file.read(actual, offset);
        assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(content, offset, length));
        offset += length;
      }
      assertThatThrownBy(() -> file.read(ByteBuffer.allocate(2), fileBytes - 1))
          .isInstanceOf(EOFException.class);
    }
  }
}
