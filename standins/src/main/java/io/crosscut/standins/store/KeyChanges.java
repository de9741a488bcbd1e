package io.crosscut.standins.store;

import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MutationReader;
import io.crosscut.core.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Finds the blobs that a batch of records leaves without a key. */
final class KeyChanges implements MutationVisitor {
  private record StreamKey(int streamIndex, ByteBuffer key) {}

  /** For each changed key, the blob that it refers to after the batch. */
  private final Map<StreamKey, Optional<UUID>> blobIdsByKey = new HashMap<>();

  private final List<UUID> replacedBlobIds = new ArrayList<>();
  private int streamIndex;

  void addRecord(int recordStreamIndex, byte[] bytes, int offset, int length) throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  /** Call this before the batch is written to {@code store}. */
  List<UUID> listReplacedBlobs(StateStore store) throws IOException {
    List<UUID> blobIds = new ArrayList<>(replacedBlobIds);
    for (StreamKey changed : blobIdsByKey.keySet()) {
      if (store.findValue(changed.streamIndex(), copyBytes(changed.key()))
          instanceof StoredValue.Blob(BlobReference blob)) {
        blobIds.add(blob.id());
      }
    }
    return blobIds;
  }

  private void changeKey(ByteBuffer key, Optional<UUID> blobId) {
    Optional<UUID> previous =
        blobIdsByKey.put(new StreamKey(streamIndex, ByteBuffer.wrap(copyBytes(key))), blobId);
    if (previous != null) {
      previous.ifPresent(replacedBlobIds::add);
    }
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    delete(key);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    changeKey(key, Optional.of(blob.id()));
  }

  @Override
  public void delete(ByteBuffer key) {
    changeKey(key, Optional.empty());
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {}

  @Override
  public void trim(long startOffset) {}
}
