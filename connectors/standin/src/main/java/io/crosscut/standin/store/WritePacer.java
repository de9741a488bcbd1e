package io.crosscut.standin.store;

import java.io.Closeable;
import java.io.IOException;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

/**
 * Spreads RocksDB's flushes and compactions over time, because at full speed they delay every fsync
 * on their disk. The rate rises with their backlog; see journal/standin-state-store.md.
 */
public final class WritePacer implements Closeable {
  private static final long BASE_BYTES_PER_S = 48 << 20;
  private static final int MAX_DOUBLING_COUNT = 10;
  private static final int EXCESS_FILES_PER_DOUBLING = 6;

  /** Above the speed of any disk. */
  static final long MAX_BYTES_PER_S = BASE_BYTES_PER_S << MAX_DOUBLING_COUNT;

  private final RocksDB database;
  private final RateLimiter limiter;

  public WritePacer(StateStore store) {
    database = store.getHandle();
    limiter = store.getRateLimiter();
  }

  /** Adapts the rate. One thread calls it, concurrently with commits. */
  public void updateRate() throws IOException {
    StateWriter.runAction(
        () -> {
          long waitingMemtableCount =
              Math.max(0, database.getLongProperty("rocksdb.num-immutable-mem-table") - 1);
          long excessFileCount =
              Math.max(
                  0,
                  Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"))
                      - RocksDatabase.COMPACTION_FILE_COUNT);
          limiter.setBytesPerSecond(
              BASE_BYTES_PER_S
                  << Math.min(
                      MAX_DOUBLING_COUNT,
                      2 * waitingMemtableCount + excessFileCount / EXCESS_FILES_PER_DOUBLING));
        });
  }

  /** Removes the limit. */
  @Override
  public void close() {
    limiter.setBytesPerSecond(MAX_BYTES_PER_S);
  }
}
