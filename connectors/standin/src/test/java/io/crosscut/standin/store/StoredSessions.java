package io.crosscut.standin.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the deduplication records of all generations. */
public final class StoredSessions {
  private StoredSessions() {}

  public static long countRecords(StateStore store) throws IOException {
    AtomicLong count = new AtomicLong();
    store.scanRange(
        StoreKeys.SERVER_INDEX,
        StoreKeys.SESSION,
        new byte[0],
        false,
        (_, _) -> count.incrementAndGet() > 0);
    return count.get();
  }
}
