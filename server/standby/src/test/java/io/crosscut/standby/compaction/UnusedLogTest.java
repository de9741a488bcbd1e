package io.crosscut.standby.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log of one large segment, whose sequence continues after all of its frames have expired. */
class UnusedLogTest {
  private static final SequenceId SEQUENCE = new SequenceId("db-0", 1, 1, 0);
  private static final Map<SequenceId, Long> LAST_EXPIRED_EPOCHS = Map.of(SEQUENCE, 30L);
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int CHUNK_COUNT = 8;

  @TempDir Path directory;
  private FrameStore store;

  @BeforeEach
  void fillStore() throws IOException {
    openStore();
    byte[] chunk = new byte[CHUNK_BYTES];
    new SplittableRandom(1).nextBytes(chunk);
    for (int index = 0; index < CHUNK_COUNT; index++) {
      store.appendFrame(
          Frames.encode(SEQUENCE, FrameSetId.forBlob(new UUID(1, 2)), index, chunk, CHUNK_BYTES));
    }
    store.commit();
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void deletesTheActiveSegmentWhenAllOfItsFramesExpire() throws IOException {
    store.expireDeltas(LAST_EXPIRED_EPOCHS).performWrite();

    assertThat(store.createSnapshot().byteCount()).isLessThan(CHUNK_BYTES);
  }

  /** Version 1.0.0 leaves a durable expiry without its deletion, and so does a crash. */
  @Test
  void deletesASegmentThatAnEarlierExpiryHasRetained() throws IOException {
    var _ = store.expireDeltas(LAST_EXPIRED_EPOCHS);
    store.writeCheckpoint();
    store.close();
    openStore();
    assertThat(hasUnusedLog()).isTrue();

    store.expireDeltas(Map.of()).performWrite();

    assertThat(store.createSnapshot().byteCount()).isLessThan(CHUNK_BYTES);
    assertThat(hasUnusedLog()).isFalse();
  }

  @Test
  void retainsTheChunksOfAnIncompleteUpload() {
    assertThat(hasUnusedLog()).isFalse();
  }

  private void openStore() throws IOException {
    store = new FrameStore(new SystemDisk(), directory, DiskBudget.MAX_SEGMENT_BYTES);
  }

  private boolean hasUnusedLog() {
    return new ExpiryRules(
            new DurableState(store.createSnapshot(), Map.of(), ClusterConfig.CATALOG_GROUP))
        .hasUnusedLog();
  }
}
