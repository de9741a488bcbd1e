package io.crosscut.standin.store;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.standin.log.Checkpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * The logical state of a server's streams. Any thread may read, and each scan sees one snapshot. No
 * call may overlap with {@link #close}.
 */
public final class StateStore implements Closeable {
  /** Receives a key with its value, and returns whether the scan continues. */
  @FunctionalInterface
  public interface KeyVisitor {
    boolean visitKey(ByteBuffer key, StoredValue value) throws IOException;
  }

  /** Receives an entry of a sequence, and returns whether the scan continues. */
  @FunctionalInterface
  public interface EntryVisitor {
    boolean visitEntry(long offset, ByteBuffer key, ByteBuffer value) throws IOException;
  }

  interface RawVisitor {
    boolean visitPair(byte[] key, byte[] value) throws IOException;
  }

  /** The streams' keys at one moment. Close it once, and before the store. */
  public final class Snapshot implements Closeable {
    private final org.rocksdb.Snapshot handle = getHandle().getSnapshot();

    private Snapshot() {}

    /** Returns the timestamp of the last record that it shows, which this process has applied. */
    public HybridTimestamp readLastTimestamp() throws IOException {
      try (ReadOptions options = new ReadOptions().setSnapshot(handle)) {
        byte[] checkpoint = getHandle().get(options, LogApplier.POSITION_KEY);
        return HybridTimestamp.readFrom(ByteBuffer.wrap(checkpoint).position(Long.BYTES));
      } catch (RocksDBException e) {
        throw createReadError(e);
      }
    }

    /** See {@link StateStore#findValue}. */
    public @Nullable StoredValue findValue(int streamIndex, byte[] key) throws IOException {
      try (ReadOptions options = new ReadOptions().setSnapshot(handle)) {
        byte[] value =
            getHandle().get(options, StoreKeys.createKey(streamIndex, StoreKeys.MAP_ENTRY, key));
        return value == null ? null : StoredValue.decode(value);
      } catch (RocksDBException e) {
        throw createReadError(e);
      }
    }

    /** See {@link StateStore#scanKeys(int, byte[], KeyVisitor)}. */
    public void scanKeys(int streamIndex, byte[] startKey, KeyVisitor visitor) throws IOException {
      StateStore.this.scanKeys(handle, streamIndex, startKey, visitor);
    }

    @Override
    public void close() {
      getHandle().releaseSnapshot(handle);
    }
  }

  private final RocksDatabase database;
  private final TrimmedRanges trimmedRanges = new TrimmedRanges();
  private final StateWriter writer;
  private @Nullable DamagedStoreCompactor compactor;

  StateStore(RocksDatabase database) {
    this.database = database;
    writer = createWriter();
  }

  StateWriter createWriter() {
    return new StateWriter(database, trimmedRanges);
  }

  TrimmedRanges getTrimmedRanges() {
    return trimmedRanges;
  }

  /** Opens the store of a data directory that the caller has locked. */
  public static StateStore open(Path dataDirectory, boolean createsIfAbsent) throws IOException {
    boolean isDamaged = DamagedStoreCompactor.isDamaged(dataDirectory);
    StateStore store =
        new StateStore(
            RocksDatabase.open(
                dataDirectory,
                createsIfAbsent,
                isDamaged ? DamagedStoreCompactor::editOptions : _ -> {}));
    if (isDamaged) {
      store.compactor = new DamagedStoreCompactor(dataDirectory, store.getHandle());
    }
    return CompletionMarker.requireMarker(dataDirectory, store);
  }

  /** Runs the {@link DamagedStoreCompactor}. One thread calls it, concurrently with commits. */
  public void compactIfDamaged() throws IOException {
    if (compactor != null) {
      StateWriter.runAction(compactor::compactTables);
    }
  }

  /** Opens the last flush of a locked data directory, without writing to it. */
  public static StateStore openReadOnly(Path dataDirectory) throws IOException {
    return CompletionMarker.requireMarker(
        dataDirectory, new StateStore(RocksDatabase.openReadOnly(dataDirectory)));
  }

  public static boolean hasStore(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(RocksDatabase.DIRECTORY_NAME).resolve("CURRENT"));
  }

  public Snapshot openSnapshot() {
    return new Snapshot();
  }

  public StateWriter getWriter() {
    return writer;
  }

  public @Nullable StoredValue findValue(int streamIndex, byte[] key) throws IOException {
    byte[] value = findRawValue(StoreKeys.createKey(streamIndex, StoreKeys.MAP_ENTRY, key));
    return value == null ? null : StoredValue.decode(value);
  }

  /** Visits a stream's keys from {@code startKey} in unsigned byte order. */
  public void scanKeys(int streamIndex, byte[] startKey, KeyVisitor visitor) throws IOException {
    scanKeys(null, streamIndex, startKey, visitor);
  }

  private void scanKeys(
      org.rocksdb.@Nullable Snapshot snapshot, int streamIndex, byte[] startKey, KeyVisitor visitor)
      throws IOException {
    scanRange(
        snapshot,
        streamIndex,
        StoreKeys.MAP_ENTRY,
        startKey,
        false,
        (key, value) -> visitor.visitKey(wrapSuffix(key), StoredValue.decode(value)));
  }

  /** Visits a stream's sequence from {@code startOffset}. */
  public void scanEntries(int streamIndex, long startOffset, EntryVisitor visitor)
      throws IOException {
    scanRange(
        streamIndex,
        StoreKeys.SEQUENCE_ENTRY,
        StoreKeys.encodeLongs(startOffset),
        false,
        (key, value) -> decodeEntry(key, value, visitor));
  }

  private static boolean decodeEntry(byte[] key, byte[] value, EntryVisitor visitor)
      throws IOException {
    int keyLength = ByteBuffer.wrap(value).getInt();
    int valueOffset = Integer.BYTES + keyLength;
    return visitor.visitEntry(
        wrapSuffix(key).getLong(),
        ByteBuffer.wrap(value, Integer.BYTES, keyLength),
        ByteBuffer.wrap(value, valueOffset, value.length - valueOffset));
  }

  /** Visits a whole stream: its keys in order, its last trim if any, and its sequence in order. */
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    for (byte kind = StoreKeys.MAP_ENTRY; kind <= StoreKeys.SEQUENCE_ENTRY; kind++) {
      scanRange(
          streamIndex,
          kind,
          new byte[0],
          false,
          (key, value) -> {
            decodeMutation(key, value, visitor);
            return true;
          });
    }
  }

  /** Passes the mutation that creates one stored pair of a stream to {@code visitor}. */
  static void decodeMutation(byte[] key, byte[] value, MutationVisitor visitor) throws IOException {
    switch (key[StoreKeys.PREFIX_BYTES - 1]) {
      case StoreKeys.MAP_ENTRY -> {
        switch (StoredValue.decode(value)) {
          case StoredValue.Inline(ByteBuffer content) -> visitor.put(wrapSuffix(key), content);
          case StoredValue.Blob(BlobReference blob) -> visitor.putBlob(wrapSuffix(key), blob);
        }
      }
      case StoreKeys.START_OFFSET -> visitor.trim(StoreKeys.decodeLong(value));
      default ->
          decodeEntry(
              key,
              value,
              (offset, entryKey, entryValue) -> {
                visitor.append(offset, entryKey, entryValue);
                return true;
              });
    }
  }

  public long readStartOffset(int streamIndex) throws IOException {
    return readLong(StoreKeys.createKey(streamIndex, StoreKeys.START_OFFSET));
  }

  /** Returns the offset of the next append, even if every entry was trimmed. */
  public long readEndOffset(int streamIndex) throws IOException {
    AtomicLong endOffset = new AtomicLong(readStartOffset(streamIndex));
    scanRange(
        streamIndex,
        StoreKeys.SEQUENCE_ENTRY,
        StoreKeys.encodeLongs(endOffset.get()),
        true,
        (key, _) -> {
          endOffset.set(wrapSuffix(key).getLong() + 1);
          return false;
        });
    return endOffset.get();
  }

  /** Returns the position from which the log must be replayed. */
  public Checkpoint readCheckpoint() throws IOException {
    byte[] value = findRawValue(StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.CHECKPOINT));
    if (value == null) {
      return Checkpoint.START;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    return new Checkpoint(input.getLong(), HybridTimestamp.readFrom(input));
  }

  /**
   * Returns the end of the applied records, which is at or after {@link #readCheckpoint}. The
   * stored sessions may lack the results in between.
   */
  public Checkpoint readAppliedCheckpoint() throws IOException {
    Checkpoint checkpoint = readCheckpoint();
    byte[] value = findRawValue(LogApplier.POSITION_KEY);
    if (value == null || StoreKeys.decodeLong(value) <= checkpoint.position()) {
      return checkpoint;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    long position = input.getLong();
    // Earlier releases store no timestamp.
    return new Checkpoint(
        position, input.hasRemaining() ? HybridTimestamp.readFrom(input) : checkpoint.timestamp());
  }

  /** Returns whether any applied record has referred to {@code blobId}. */
  public boolean isBlobCommitted(UUID blobId) throws IOException {
    return findRawValue(StoreKeys.createBlobKey(blobId)) != null;
  }

  RateLimiter getRateLimiter() {
    return database.getRateLimiter();
  }

  RocksDB getHandle() {
    return database.getHandle();
  }

  long readLong(byte[] key) throws IOException {
    return StoreKeys.decodeLong(findRawValue(key));
  }

  byte @Nullable [] findRawValue(byte[] key) throws IOException {
    try {
      return database.getHandle().get(key);
    } catch (RocksDBException e) {
      throw createReadError(e);
    }
  }

  /** Visits the keys of one stream and kind that are at least {@code minSuffix}. */
  void scanRange(
      int streamIndex, byte kind, byte[] minSuffix, boolean isDescending, RawVisitor visitor)
      throws IOException {
    scanRange(null, streamIndex, kind, minSuffix, isDescending, visitor);
  }

  private void scanRange(
      org.rocksdb.@Nullable Snapshot snapshot,
      int streamIndex,
      byte kind,
      byte[] minSuffix,
      boolean isDescending,
      RawVisitor visitor)
      throws IOException {
    try (Slice lowerBound = new Slice(StoreKeys.createKey(streamIndex, kind, minSuffix));
        Slice upperBound = new Slice(StoreKeys.createKey(streamIndex, kind + 1));
        ReadOptions options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound);
        RocksIterator iterator = database.getHandle().newIterator(options)) {
      Runnable seek = isDescending ? iterator::seekToLast : iterator::seekToFirst;
      Runnable step = isDescending ? iterator::prev : iterator::next;
      seek.run();
      while (iterator.isValid() && visitor.visitPair(iterator.key(), iterator.value())) {
        step.run();
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw createReadError(e);
    }
  }

  static ByteBuffer wrapSuffix(byte[] key) {
    return ByteBuffer.wrap(key, StoreKeys.PREFIX_BYTES, key.length - StoreKeys.PREFIX_BYTES);
  }

  static IOException createReadError(RocksDBException cause) {
    return new IOException("cannot read the state store: " + cause.getMessage(), cause);
  }

  /** Closes the store without flushing it. */
  @Override
  public void close() {
    writer.close();
    database.close();
  }
}
