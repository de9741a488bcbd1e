package io.crosscut.standin.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

final class StateWriterTest {
  @TempDir Path directory;
  private StateStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = StateStore.open(directory, true);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  /** No queue appends below its start offset. Here such an entry shows where a range begins. */
  @Test
  void trimDeletesOnlyFromThePreviousTrim() throws IOException {
    appendEntries(0, 30);
    applyTrim(0, 10);
    appendEntries(9, 10);

    applyTrim(0, 28);

    assertThat(listOffsets()).containsExactly(9L, 28L, 29L);
  }

  @Test
  void replayLeavesNoTrimmedEntry() throws IOException {
    for (int run = 0; run < 4; run++) {
      if (run == 2) {
        store.getWriter().flushStore();
        closeStore();
        openStore();
      }
      appendEntries(0, 15);
      applyTrim(0, 10);
      appendEntries(15, 30);
      applyTrim(0, 28);

      assertThat(listOffsets()).containsExactly(28L, 29L);
    }
  }

  /** With overlapping ranges, this many trims need over 10 GB. */
  @Test
  void replaysAnHourOfTrims() throws IOException {
    appendEntries(0, 2002);
    for (long startOffset = 1; startOffset <= 2000; startOffset++) {
      for (int streamIndex = 0; streamIndex < 64; streamIndex++) {
        applyTrim(streamIndex, startOffset);
      }
    }
    store.getWriter().flushStore();

    assertThat(listOffsets()).containsExactly(2000L, 2001L);
  }

  @Test
  void slowsWritesBeforeItStopsThem() throws IOException, RocksDBException {
    store.getHandle().pauseBackgroundWork();
    try (FlushOptions options =
        new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      for (long offset = 0; offset < 3; offset++) {
        appendEntries(offset, offset + 1);
        store.getHandle().flush(options);
      }

      assertThat(store.getHandle().getLongProperty("rocksdb.actual-delayed-write-rate"))
          .isBetween(1L, 256L << 20);
    } finally {
      store.getHandle().continueBackgroundWork();
    }
  }

  private void appendEntries(long firstOffset, long endOffset) throws IOException {
    for (long offset = firstOffset; offset < endOffset; offset++) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record).append(offset, ByteBuffer.allocate(1), ByteBuffer.allocate(1));
      applyRecord(0, record);
    }
  }

  private void applyTrim(int streamIndex, long startOffset) throws IOException {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).trim(startOffset);
    applyRecord(streamIndex, record);
  }

  private void applyRecord(int streamIndex, ByteWriter record) throws IOException {

    store.getWriter().applyRecord(streamIndex, record.getArray(), 0, record.getSize());
    store.getWriter().writeBatch();
  }

  private List<Long> listOffsets() throws IOException {
    List<Long> offsets = new ArrayList<>();
    store.scanEntries(0, 0, (offset, _, _) -> offsets.add(offset));
    return offsets;
  }
}
