package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.backlog.ObsoleteBlob;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.TrimmableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TrimmableStoreTest {
  @TempDir Path directory;

  @Test
  void durablePositionIgnoresUnflushedCheckpoints() throws IOException {
    try (StateStore store = StateStore.open(directory, true)) {
      TrimmableStore state = new TrimmableStore(store);
      for (long position = 1; position <= 3; position++) {
        state.flushState();
        store.getWriter().putCheckpoint(new Checkpoint(position, HybridTimestamp.ZERO));
        store.getWriter().writeBatch();
        assertThat(state.readDurablePosition()).isEqualTo(position - 1);
      }
    }
    try (StateStore store = StateStore.open(directory, false)) {
      assertThat(store.readCheckpoint().position()).isEqualTo(2);
    }
  }

  @Test
  void blobsThatAreReplacedWithinAndAcrossBlocksAreListedOnceDespiteReplay() throws IOException {
    try (StateStore store = StateStore.open(directory, true)) {
      for (int run = 0; run < 2; run++) {
        LogApplier applier = new LogApplier(store, true);
        applier.visitRecord(createPut(1));
        applier.visitRecord(createPut(2));
        applier.finishBlock(10);
        applier.visitRecord(createPut(11));
        applier.finishBlock(20);
      }
      TrimmableStore state = new TrimmableStore(store);
      List<ObsoleteBlob> blobs = new ArrayList<>();
      state.scanObsoleteBlobs(0, 20, blobs::add);

      assertThat(blobs)
          .containsExactly(
              new ObsoleteBlob(new UUID(0, 1), 1, 2, state.readObsoleteBytes(10)),
              new ObsoleteBlob(new UUID(0, 2), 2, 11, state.readObsoleteBytes(10)));
      assertThat(state.readObsoleteBytes(10)).isGreaterThanOrEqualTo(ModelState.BLOB_BYTES);
      assertThat(state.readObsoleteBytes(0)).isEqualTo(2 * state.readObsoleteBytes(10));
      assertThat(state.readObsoleteBytes(20)).isZero();
    }
  }

  private static LogRecord createPut(long position) {
    ByteWriter put = ModelState.encodePut("key", new UUID(0, position));
    return new LogRecord(
        0,
        position,
        HybridTimestamp.ZERO,
        RequestIdentity.NONE,
        0,
        put.getArray(),
        0,
        put.getSize());
  }
}
