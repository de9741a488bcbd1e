package io.crosscut.standin.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemDisk;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that is synced after each small batch, as a follower's is. */
class WarmCopySpaceTest {
  private static final int SYNC_COUNT = 600;
  private static final int VALUE_BYTES = 4096;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;

  @Test
  void freesOverwrittenValues() throws Exception {
    int overwrittenKeyCount = 30;
    applyBatches(overwrittenKeyCount);
    assertThat(listFiles(".*\\.(blob|sst)").stream().mapToLong(File::length).sum())
        .isLessThan((long) SYNC_COUNT * overwrittenKeyCount * VALUE_BYTES / 3);
  }

  @Test
  void leavesNoValueFileForEachSync() throws Exception {
    applyBatches(0);
    assertThat(listFiles(".*\\.blob").size()).isLessThan(SYNC_COUNT / 4);
  }

  /** Each batch also has one value that stays live. */
  private void applyBatches(int overwrittenKeyCount) throws Exception {
    try (RestoredStore store = new RestoredStore(new SystemDisk(), directory, false, false)) {
      for (int round = 0; round < SYNC_COUNT; round++) {
        try (SourceWriter.Batch batch = store.createBatch()) {
          addValue(batch, "new-" + round);
          for (int index = 0; index < overwrittenKeyCount; index++) {
            addValue(batch, "overwritten-" + index);
          }
          batch.commitRecords(new byte[1]);
        }
        store.syncRecords();
        while (store.getStore().getHandle().getLongProperty("rocksdb.num-running-compactions")
            > 0) {
          Thread.sleep(1);
        }
      }
      for (int round = 0; round < SYNC_COUNT; round++) {
        assertThat(store.getStore().findValue(0, ("new-" + round).getBytes(UTF_8)).getSize())
            .isEqualTo(VALUE_BYTES);
      }
    }
  }

  private void addValue(SourceWriter.Batch batch, String key) throws IOException {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(UTF_8.encode(key), ByteBuffer.wrap(value));
    batch.acceptRecord(0, record.getArray(), 0, record.getSize());
  }

  private List<File> listFiles(String namePattern) {
    return List.of(
        directory
            .resolve(RocksDatabase.DIRECTORY_NAME)
            .toFile()
            .listFiles((_, name) -> name.matches(namePattern)));
  }
}
