package io.crosscut.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestLogTest {
  @TempDir Path directory;

  /** With 8 keys in a table, nearly every partition is partitioned again. */
  @ParameterizedTest
  @ValueSource(ints = {8, DigestLog.DEFAULT_MAX_TABLE_KEYS})
  void digestOfTheHistoryEqualsThatOfTheFinalState(int maxTableKeys) throws IOException {
    Random random = new Random(maxTableKeys);
    Map<ByteBuffer, ByteBuffer> state = new HashMap<>();
    try (DigestLog log = new DigestLog(directory.resolve("digest.tmp"), 2, maxTableKeys)) {
      log.startFromEmptyState();
      MutationHasher hasher = new MutationHasher(log).selectStream(1);
      for (int index = 0; index < 300_000; index++) {
        ByteBuffer key = UTF_8.encode("key-" + random.nextInt(random.nextBoolean() ? 2 : 5000));
        ByteBuffer value = UTF_8.encode("value-" + index);
        if (random.nextInt(4) == 0) {
          hasher.delete(key);
          state.remove(key);
        } else {
          hasher.put(key, value);
          state.put(key, value);
        }
      }
      assertThat(log.computeDigests())
          .containsExactly(computeDigest(Map.of()), computeDigest(state));
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void swappedValuesChangeTheDigest() throws IOException {
    ByteBuffer first = UTF_8.encode("first");
    ByteBuffer second = UTF_8.encode("second");
    assertThat(computeDigest(Map.of(first, first, second, second)))
        .isNotEqualTo(computeDigest(Map.of(first, second, second, first)));
  }

  private static StreamDigest computeDigest(Map<ByteBuffer, ByteBuffer> state) throws IOException {
    return StreamDigest.fromScan(
        visitor -> {
          for (Map.Entry<ByteBuffer, ByteBuffer> entry : state.entrySet()) {
            visitor.put(entry.getKey(), entry.getValue());
          }
        });
  }
}
