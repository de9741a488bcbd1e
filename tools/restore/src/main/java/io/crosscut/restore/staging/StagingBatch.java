package io.crosscut.restore.staging;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.restore.BlobVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The changes of some records to a {@link StagingStore}. A stored value is an encoded mutation. */
final class StagingBatch implements SourceWriter.Batch, MutationVisitor {
  private final StagingStore store;
  private final ByteWriter encoded = new ByteWriter();
  private final MutationWriter encoder = new MutationWriter(encoded);
  private final Map<ByteBuffer, Optional<byte[]>> mapChanges = new HashMap<>();
  private final List<Map.Entry<byte[], byte[]>> appends = new ArrayList<>();
  private final Map<Integer, Long> startOffsetsByStream = new HashMap<>();
  private final List<UUID> replacedBlobIds = new ArrayList<>();
  private int streamIndex;

  StagingBatch(StagingStore store) {
    this.store = store;
  }

  @Override
  public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    this.streamIndex = streamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    encoder.put(key, value);
    changeKey(key, Optional.of(takeEncoded()));
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    encoder.putBlob(key, blob);
    changeKey(key, Optional.of(takeEncoded()));
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    changeKey(key, Optional.empty());
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    encoder.append(offset, key, value);
    appends.add(Map.entry(StagingKeys.createSequenceKey(streamIndex, offset), takeEncoded()));
  }

  @Override
  public void trim(long startOffset) {
    if (startOffset > 0) {
      startOffsetsByStream.put(streamIndex, startOffset);
    }
  }

  @Override
  public void commitRecords(byte[] progress) throws IOException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Map.Entry<ByteBuffer, Optional<byte[]>> change : mapChanges.entrySet()) {
        byte[] key = change.getKey().array();
        collectReplacedBlob(store.readValue(key));
        if (change.getValue().isPresent()) {
          batch.put(key, change.getValue().get());
        } else {
          batch.delete(key);
        }
      }
      for (Map.Entry<byte[], byte[]> append : appends) {
        batch.put(append.getKey(), append.getValue());
      }
      for (Map.Entry<Integer, Long> trim : startOffsetsByStream.entrySet()) {
        batch.deleteRange(
            StagingKeys.createSequenceKey(trim.getKey(), 0),
            StagingKeys.createSequenceKey(trim.getKey(), trim.getValue()));
        encoder.trim(trim.getValue());
        batch.put(StagingKeys.createPrefix(trim.getKey(), StagingKeys.TRIM_KIND), takeEncoded());
      }
      batch.put(StagingKeys.createProgressKey(), progress);
      store.writeBatch(batch, replacedBlobIds);
    } catch (RocksDBException e) {
      throw store.convertFailure(e);
    }
  }

  @Override
  public void close() {}

  private void changeKey(ByteBuffer key, Optional<byte[]> mutation) throws IOException {
    Optional<byte[]> replaced =
        mapChanges.put(ByteBuffer.wrap(StagingKeys.createMapKey(streamIndex, key)), mutation);
    if (replaced != null) {
      collectReplacedBlob(replaced.orElse(null));
    }
  }

  private void collectReplacedBlob(byte @Nullable [] mutation) throws IOException {
    if (mutation != null) {
      BlobVisitor visitor = (_, blob) -> replacedBlobIds.add(blob.id());
      MutationReader.visitMutations(mutation, 0, mutation.length, visitor);
    }
  }

  private byte[] takeEncoded() {
    byte[] mutation = Arrays.copyOf(encoded.getArray(), encoded.getSize());
    encoded.clear();
    return mutation;
  }
}
