package io.crosscut.standin.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.restore.SourceWriter.Batch;
import io.crosscut.connector.restore.SourceWriter.BlobWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.SourceProgress;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Writes the state store and the blobs of a data directory for a restore. */
public final class RestoredStore implements SourceWriter, Closeable {
  static final byte[] PROGRESS_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.RESTORE_PROGRESS);

  private final Disk disk;
  private final Path dataDirectory;
  private final StateStore store;
  private final ValueFileCollector collector;
  private final BlobFiles blobs;
  private final boolean hasBlobs;
  private final @Nullable TableLoader tableLoader;
  private final Queue<StateWriter> idleWriters = new ConcurrentLinkedQueue<>();

  /**
   * Opens the store of a data directory that the caller has locked.
   *
   * @param hasBlobs whether the service stores blobs
   * @param isBulkLoad writes faster, but can hide batches from reads until {@link #syncRecords}
   */
  public RestoredStore(Disk disk, Path dataDirectory, boolean hasBlobs, boolean isBulkLoad)
      throws IOException {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.hasBlobs = hasBlobs;
    blobs = new BlobFiles(disk, dataDirectory);
    if (hasBlobs) {
      blobs.createDirectories();
    }
    requireManifest(disk, dataDirectory.resolve(RocksDatabase.DIRECTORY_NAME));
    AtomicReference<Options> bulkOptions = new AtomicReference<>();
    try {
      RocksDatabase database =
          RocksDatabase.open(
              dataDirectory,
              true,
              options -> {
                if (isBulkLoad) {
                  bulkOptions.set(configureBulkLoad(options));
                }
              });
      store = CompletionMarker.requireMarker(dataDirectory, new StateStore(database));
    } catch (IOException e) {
      throw classifyFailure(e);
    }
    collector = new ValueFileCollector(store);
    // Finding the blob that a record replaces needs the preceding batches to be visible.
    tableLoader =
        isBulkLoad && !hasBlobs
            ? new TableLoader(
                disk, dataDirectory.resolve("ingest"), store, requireNonNull(bulkOptions.get()))
            : null;
  }

  /** journal/restore-speed.md has the measurements. */
  private static Options configureBulkLoad(Options options) {
    return options
        .setMaxWriteBufferNumber(6)
        // No client waits for a bulk load, so it runs at full speed until it must stop.
        .setDelayedWriteRate(WritePacer.MAX_BYTES_PER_S)
        .setLevel0FileNumCompactionTrigger(TableLoader.COMPACTION_FILE_COUNT)
        .setMaxBackgroundJobs(24)
        .setMaxSubcompactions(8);
  }

  /** Completes the trims that a crash of a bulk load has interrupted. */
  public void recoverStreams(int streamCount) throws IOException {
    if (tableLoader != null) {
      try {
        tableLoader.repeatTrims(streamCount);
      } catch (IOException e) {
        throw classifyFailure(e);
      }
    }
  }

  /**
   * Returns the cut that a restore of any release has written to {@code store}, if there is one.
   */
  public static Optional<SourceProgress> findRestoredCut(StateStore store) throws IOException {
    byte[] progress = store.findRawValue(PROGRESS_KEY);
    return progress == null
        ? Optional.empty()
        : Optional.of(BinaryCodec.decode(progress, SourceProgress.class));
  }

  public StateStore getStore() {
    return store;
  }

  @Override
  public byte @Nullable [] readProgress() throws IOException {
    byte[] progress = tableLoader == null ? null : tableLoader.getProgress();
    try {
      return progress == null ? store.findRawValue(PROGRESS_KEY) : progress;
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  @Override
  public Batch createBatch() {
    return tableLoader != null
        ? tableLoader.createBatch()
        : new StoreBatch(requireNonNullElseGet(idleWriters.poll(), store::createWriter));
  }

  @Override
  public BlobWriter createBlob(UUID blobId) throws IOException {
    BlobFiles.Writer writer = blobs.openWriter(blobId);
    writer.bypassCache();
    return writer;
  }

  @Override
  public void syncRecords() throws IOException {
    if (tableLoader != null) {
      tableLoader.flushBatches();
    }
    collector.updateOption();
    store.getWriter().flushStore();
  }

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    try {
      store.scanStream(streamIndex, visitor);
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  @Override
  public void verifyRecords() throws IOException {
    try {
      // RocksDB reports an absent value file as an I/O error, and only when a value is read.
      for (String name : store.getHandle().getLiveFiles(false).files) {
        Path file = Path.of(dataDirectory.toString(), RocksDatabase.DIRECTORY_NAME, name);
        // A compaction may have deleted the file since it was listed.
        if (!disk.exists(file) && store.getHandle().getLiveFiles(false).files.contains(name)) {
          throw new CorruptDataException(file + " is missing");
        }
      }
      store.getHandle().verifyChecksum();
    } catch (RocksDBException e) {
      throw classifyFailure(StateStore.createReadError(e));
    }
  }

  @Override
  public void verifyBlob(BlobReference blob) throws IOException {
    blobs.copyBlob(blob, OutputStream.nullOutputStream());
  }

  /** Makes every later opening of the store fail unless it has all that was written so far. */
  public void markComplete() throws IOException {
    syncRecords();
    CompletionMarker.writeMarker(disk, dataDirectory, store);
  }

  private @Nullable BlobReference findStoredBlob(byte[] storeKey) throws IOException {
    try {
      return BlobChanges.findStoredBlob(store, storeKey);
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  /** RocksDB reports an absent MANIFEST as an I/O error, not as damage. */
  private static void requireManifest(Disk disk, Path stateDirectory) throws IOException {
    List<String> names = disk.listNames(stateDirectory);
    if (names.contains("CURRENT")
        && names.stream().noneMatch(name -> name.startsWith("MANIFEST-"))) {
      throw new CorruptDataException(stateDirectory + " has no MANIFEST file");
    }
  }

  /** Returns a {@link CorruptDataException} if RocksDB attributes {@code failure} to damage. */
  private static IOException classifyFailure(IOException failure) {
    return failure.getCause() instanceof RocksDBException cause
            && cause.getStatus() != null
            && cause.getStatus().getCode() == Status.Code.Corruption
        ? new CorruptDataException(String.valueOf(failure.getMessage()), cause)
        : failure;
  }

  /** Closes the store without flushing it. Every batch must be closed. */
  @Override
  public void close() {
    if (tableLoader != null) {
      tableLoader.close();
    }
    idleWriters.forEach(StateWriter::close);
    store.close();
  }

  private final class StoreBatch implements Batch {
    private final StateWriter writer;
    private final BlobChanges blobChanges = new BlobChanges();
    private boolean isCommitted;

    StoreBatch(StateWriter writer) {
      this.writer = writer;
    }

    @Override
    public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
        throws IOException {
      writer.addRecord(streamIndex, bytes, offset, length);
      if (hasBlobs) {
        blobChanges.addRecord(/* recordPosition= */ 0, streamIndex, bytes, offset, length);
      }
    }

    @Override
    public void commitRecords(byte[] progress) throws IOException {
      // Deleting first leaks no file. If a crash loses the batch, the restore applies it again.
      List<UUID> replacedBlobIds = new ArrayList<>();
      blobChanges.drainChanges(
          RestoredStore.this::findStoredBlob,
          (_, oldBlob, _) -> {
            if (oldBlob != null) {
              replacedBlobIds.add(oldBlob.id());
            }
          });
      if (!replacedBlobIds.isEmpty()) {
        blobs.deleteBlobs(replacedBlobIds);
      }
      writer.putRawValue(PROGRESS_KEY, progress);
      writer.writeBatch();
      isCommitted = true;
    }

    @Override
    public void close() {
      if (isCommitted) {
        idleWriters.add(writer);
      } else {
        writer.close();
      }
    }
  }
}
