package io.crosscut.standin.store;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.codec.BinaryCodec;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state store's copy of the {@link EpochKey}, which is lost only with the service's data. One
 * thread at a time uses it.
 */
public final class StoredEpochKey {
  private static final byte[] STORE_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.EPOCH_KEY);

  private final StateStore store;
  private @Nullable EpochKey durableKey;

  public StoredEpochKey(StateStore store) throws IOException {
    this.store = store;
    byte[] value = store.findRawValue(STORE_KEY);
    durableKey = value == null ? null : BinaryCodec.decode(value, EpochKey.class);
  }

  public Optional<EpochKey> findKey() {
    return Optional.ofNullable(durableKey);
  }

  /** Stores {@code key} unless it is null or unchanged. Blocks for a flush of the store. */
  public void storeKey(@Nullable EpochKey key) throws IOException {
    if (key != null && !key.equals(durableKey)) {
      try (StateWriter writer = store.createWriter()) {
        writer.putRawValue(STORE_KEY, BinaryCodec.encode(key, EpochKey.class));
        writer.writeBatch();
      }
      new TrimmableStore(store).flushState();
      durableKey = key;
    }
  }
}
