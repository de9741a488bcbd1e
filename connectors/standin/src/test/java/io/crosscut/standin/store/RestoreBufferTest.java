package io.crosscut.standin.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class RestoreBufferTest {
  private static final int BATCH_COUNT = 24;
  private static final int DELETES_PER_BATCH = 400_000;

  /** Idle epochs fill the pool with small batches, each of which a large record then grows. */
  @Test
  void closedBatchesReleaseGrownBuffers(@TempDir Path directory) throws IOException {
    ByteWriter record = new ByteWriter();
    for (int index = 0; index < DELETES_PER_BATCH; index++) {
      new MutationWriter(record).delete(UTF_8.encode(Integer.toString(index, 36)));
    }
    try (RestoredStore store =
        new RestoredStore(
            new SystemDisk(), directory, /* hasBlobs= */ false, /* isBulkLoad= */ true)) {
      for (SourceWriter.Batch batch :
          Stream.generate(store::createBatch).limit(BATCH_COUNT).toList()) {
        batch.close();
      }
      long initialBytes = measureLiveHeapBytes();

      for (int index = 0; index < BATCH_COUNT; index++) {
        try (SourceWriter.Batch batch = store.createBatch()) {
          batch.acceptRecord(0, record.getArray(), 0, record.getSize());
        }
      }

      assertThat(measureLiveHeapBytes() - initialBytes)
          .as("heap bytes of closed batches")
          .isLessThan(64 << 20);
    }
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
