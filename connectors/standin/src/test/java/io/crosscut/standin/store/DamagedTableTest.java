package io.crosscut.standin.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class DamagedTableTest {
  private static final byte[] DAMAGED_KEY = StoreKeys.createKey(1, StoreKeys.MAP_ENTRY);
  private static final byte[] DELETED_KEY = StoreKeys.createKey(2, StoreKeys.MAP_ENTRY);

  @Test
  @KnownBug(
      ids = "KB136",
      failure = "write after the compaction of a damaged table.*cannot write the state store")
  void storeTakesWritesAfterACompactionFindsDamage(@TempDir Path directory) throws IOException {
    assertThat(writeAfterFailedCompaction(directory))
        .as("failure of a write after the compaction of a damaged table")
        .isNull();
  }

  /** RocksDB compacts at 24 tables, and stops writes at 200. */
  @Test
  void reopenedStoreTakesWritesBesideADamagedTable(@TempDir Path directory) throws IOException {
    var _ = writeAfterFailedCompaction(directory);

    try (StateStore store = StateStore.open(directory, false)) {
      store.getWriter().deleteRawRange(DELETED_KEY, StoreKeys.createKey(3, StoreKeys.MAP_ENTRY));
      for (int index = 0; index < 220; index++) {
        store.getWriter().putLongs(StoreKeys.createSequenceKey(0, index), index);
        writeTable(store);
        store.compactIfDamaged();
      }
      for (int index = 0; index < 220; index++) {
        assertThat(store.readLong(StoreKeys.createSequenceKey(0, index))).isEqualTo(index);
      }
      assertThat(store.getHandle().getLiveFilesMetaData()).hasSizeLessThan(30);
      assertThat(catchThrowable(() -> store.findRawValue(DAMAGED_KEY)))
          .hasMessageContaining("checksum");
      assertThat(store.findRawValue(DELETED_KEY)).isNull();
    }
  }

  /** Each flush has one value that stays live. The first merge reveals the garbage. */
  @Test
  void reopenedStoreFreesOverwrittenValues(@TempDir Path directory) throws Exception {
    byte[] value = new byte[4096];
    int earlierFileCount = 15;
    int overwrittenKeyCount = 20;
    int flushCount = 2 * RocksDatabase.COMPACTION_FILE_COUNT - 1;
    var _ = writeAfterFailedCompaction(directory);
    try (StateStore store = StateStore.open(directory, false)) {
      for (int index = 0; index < earlierFileCount; index++) {
        store.getWriter().putRawValue(StoreKeys.createSequenceKey(3, index), value);
        writeTable(store);
      }
    }

    try (StateStore store = StateStore.open(directory, false)) {
      ValueFileCollector collector = new ValueFileCollector(store);
      for (int index = 0; index < flushCount; index++) {
        store
            .getWriter()
            .putRawValue(StoreKeys.createSequenceKey(3, earlierFileCount + index), value);
        for (int keyIndex = 0; keyIndex < overwrittenKeyCount; keyIndex++) {
          store.getWriter().putRawValue(StoreKeys.createSequenceKey(4, keyIndex), value);
        }
        writeTable(store);
        collector.updateOption();
        store.compactIfDamaged();
      }

      assertThat(store.getHandle().getLongProperty("rocksdb.live-blob-file-size"))
          .isLessThan(2L * value.length * (earlierFileCount + flushCount + overwrittenKeyCount));
      for (int index = 0; index < earlierFileCount + flushCount; index++) {
        assertThat(store.findRawValue(StoreKeys.createSequenceKey(3, index))).isEqualTo(value);
      }
    }
  }

  /** Returns the failure of the write, or null. */
  private static Throwable writeAfterFailedCompaction(Path directory) throws IOException {
    try (StateStore store = StateStore.open(directory, true)) {
      store.getWriter().putLongs(DAMAGED_KEY, 1);
      writeTable(store);
    }
    try (Stream<Path> files = Files.list(directory.resolve(RocksDatabase.DIRECTORY_NAME))) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(table);
      content[10] ^= 1;
      Files.write(table, content);
    }

    try (StateStore store = StateStore.open(directory, false)) {
      store.getWriter().putLongs(DELETED_KEY, 1);
      writeTable(store);
      assertThat(catchThrowable(store.getHandle()::compactRange)).hasMessageContaining("checksum");

      return catchThrowable(() -> writeTable(store));
    }
  }

  private static void writeTable(StateStore store) throws IOException {
    store.getWriter().putRawValue(StoreKeys.createKey(0, StoreKeys.MAP_ENTRY), new byte[100]);
    store.getWriter().flushStore();
  }
}
