package io.crosscut.standin.store;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that an unwritten batch changes, from which follow the blobs that it leaves without a
 * key.
 */
final class BlobChanges implements MutationVisitor {
  /** Receives one change of a key. */
  @FunctionalInterface
  interface ChangeVisitor {
    /**
     * The key referred to {@code oldBlob} before the record at {@code position}, and to {@code
     * newBlob} after it.
     */
    void visitChange(
        long position, @Nullable BlobReference oldBlob, @Nullable BlobReference newBlob)
        throws IOException;
  }

  /** Finds the blob to which a stored key refers. */
  @FunctionalInterface
  interface BlobLookup {
    @Nullable BlobReference findBlob(byte[] storeKey) throws IOException;
  }

  private record Change(long position, byte[] storeKey, Optional<BlobReference> blob) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BlobChanges.class);

  private final List<Change> changes = new ArrayList<>();
  private int streamIndex;
  private long position;

  void addRecord(long recordPosition, int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    position = recordPosition;
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  /**
   * Removes the changes and visits them in order. Call it before the batch is written to the store
   * of {@code lookup}.
   */
  void drainChanges(BlobLookup lookup, ChangeVisitor visitor) throws IOException {
    Map<ByteBuffer, Optional<BlobReference>> blobsByKey = new HashMap<>();
    for (Change change : changes) {
      Optional<BlobReference> unwritten =
          blobsByKey.put(ByteBuffer.wrap(change.storeKey()), change.blob());
      visitor.visitChange(
          change.position(),
          unwritten == null ? lookup.findBlob(change.storeKey()) : unwritten.orElse(null),
          change.blob().orElse(null));
    }
    changes.clear();
  }

  /**
   * Acts like {@link #findStoredBlob}, but returns null if the value is unreadable. The record that
   * replaces the value is already durable, so a failure would recur in every replay.
   */
  static @Nullable BlobReference findReadableBlob(StateStore store, byte[] storeKey) {
    try {
      return findStoredBlob(store, storeKey);
    } catch (IOException e) {
      LOGGER.warn(
          "replacing an unreadable object; its file in blobs/, if any, is not deleted: {}",
          e.getMessage());
      return null;
    }
  }

  static @Nullable BlobReference findStoredBlob(StateStore store, byte[] storeKey)
      throws IOException {
    byte[] value = store.findRawValue(storeKey);
    return value != null
            && StoredValue.decode(value) instanceof StoredValue.Blob(BlobReference blob)
        ? blob
        : null;
  }

  private void addChange(ByteBuffer key, Optional<BlobReference> blob) {
    byte[] keyBytes = new byte[key.remaining()];
    key.get(keyBytes);
    changes.add(
        new Change(
            position, StoreKeys.createKey(streamIndex, StoreKeys.MAP_ENTRY, keyBytes), blob));
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    delete(key);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    addChange(key, Optional.of(blob));
  }

  @Override
  public void delete(ByteBuffer key) {
    addChange(key, Optional.empty());
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {}

  @Override
  public void trim(long startOffset) {}
}
