package io.crosscut.standin.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DamagedTableTest {
  @Test
  @KnownBug(
      ids = "KB136",
      failure = "write after the compaction of a damaged table.*cannot write the state store")
  void storeTakesWritesAfterACompactionFindsDamage(@TempDir Path directory) throws IOException {
    try (StateStore store = StateStore.open(directory, true)) {
      writeTable(store);
    }
    try (Stream<Path> files = Files.list(directory.resolve(RocksDatabase.DIRECTORY_NAME))) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(table);
      content[10] ^= 1;
      Files.write(table, content);
    }

    try (StateStore store = StateStore.open(directory, false)) {
      writeTable(store);
      assertThat(catchThrowable(store.getHandle()::compactRange)).hasMessageContaining("checksum");

      assertThat(catchThrowable(() -> writeTable(store)))
          .as("failure of a write after the compaction of a damaged table")
          .isNull();
    }
  }

  private static void writeTable(StateStore store) throws IOException {
    store.getWriter().putRawValue(StoreKeys.createKey(0, StoreKeys.MAP_ENTRY), new byte[100]);
    store.getWriter().flushStore();
  }
}
