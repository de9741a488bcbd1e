package io.crosscut.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BitFlipperTest {
  @Test
  void flipsExactlyTheRequestedNumberOfBits(@TempDir Path directory) throws IOException {
    Files.createFile(directory.resolve("empty"));
    Path first = Files.write(directory.resolve("first"), new byte[10]);
    Path second =
        Files.write(
            Files.createDirectory(directory.resolve("log")).resolve("second"), new byte[10]);

    assertThat(BitFlipper.flipBits(directory, 100, new SplittableRandom(1))).isEqualTo(100);
    assertThat(
            BitSet.valueOf(Files.readAllBytes(first)).cardinality()
                + BitSet.valueOf(Files.readAllBytes(second)).cardinality())
        .isEqualTo(100);
    assertThat(directory.resolve("empty")).isEmptyFile();
  }
}
