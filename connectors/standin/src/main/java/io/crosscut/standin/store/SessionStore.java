package io.crosscut.standin.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions' deduplication records, in two generations. Each write of a record goes to the newer
 * one. When that is full, the older one is deleted. The thread of the {@link StateWriter} uses it,
 * and writes the batch.
 */
public final class SessionStore {
  /** A record is kept until at least this many other sessions have written. */
  public static final int GENERATION_SIZE = 1 << 16;

  private static final byte[] GENERATION_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.SESSION_GENERATION);

  private final StateStore store;
  private long generation = 1;
  private long sessionCount;
  private long startPosition;
  private long expiredPosition;

  public SessionStore(StateStore store) throws IOException {
    this.store = store;
    byte[] stored = store.findRawValue(GENERATION_KEY);
    if (stored != null) {
      ByteBuffer fields = ByteBuffer.wrap(stored);
      generation = fields.getLong();
      sessionCount = fields.getLong();
      startPosition = fields.getLong();
      expiredPosition = fields.getLong();
    }
  }

  /** Returns a log position after every write whose result was in a deleted record. */
  public long getExpiredPosition() {
    return expiredPosition;
  }

  /** Records that results of writes up to {@code position} may be absent. */
  public void raiseExpiredPosition(long position) throws IOException {
    expiredPosition = Math.max(expiredPosition, position);
    putGeneration();
  }

  /** Deletes all records. Call it in the batch of the checkpoint at {@code position}. */
  public void deleteSessions(long position) throws IOException {
    store
        .getWriter()
        .deleteRawRange(
            StoreKeys.createSessionKey(generation - 1, 0),
            StoreKeys.createSessionKey(generation + 1, 0));
    sessionCount = 0;
    raiseExpiredPosition(position);
  }

  public byte @Nullable [] findSession(long sessionId) throws IOException {
    byte[] newer = store.findRawValue(StoreKeys.createSessionKey(generation, sessionId));
    return newer != null
        ? newer
        : store.findRawValue(StoreKeys.createSessionKey(generation - 1, sessionId));
  }

  /** Returns the record's generation. Passing that as {@code previousGeneration} saves a read. */
  public long putSession(long sessionId, byte[] encodedSession, long previousGeneration)
      throws IOException {
    byte[] key = StoreKeys.createSessionKey(generation, sessionId);
    if (previousGeneration != generation && !hasReadableValue(key)) {
      sessionCount++;
      putGeneration();
    }
    store.getWriter().putRawValue(key, encodedSession);
    return generation;
  }

  /**
   * Call it in the batch of the checkpoint at {@code position}, so that no replay precedes a
   * deletion.
   */
  public void rotateIfFull(long position) throws IOException {
    if (sessionCount >= GENERATION_SIZE) {
      store
          .getWriter()
          .deleteRawRange(
              StoreKeys.createSessionKey(generation - 1, 0),
              StoreKeys.createSessionKey(generation, 0));
      generation++;
      sessionCount = 0;
      expiredPosition = Math.max(expiredPosition, startPosition);
      startPosition = position;
      putGeneration();
    }
  }

  private boolean hasReadableValue(byte[] key) {
    try {
      return store.findRawValue(key) != null;
    } catch (IOException _) {
      return false;
    }
  }

  private void putGeneration() throws IOException {
    store
        .getWriter()
        .putLongs(GENERATION_KEY, generation, sessionCount, startPosition, expiredPosition);
  }
}
