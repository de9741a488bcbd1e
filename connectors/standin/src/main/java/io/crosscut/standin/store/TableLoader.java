package io.crosscut.standin.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Fills a store without its memtables. Threads sort runs of committed batches into table files, and
 * the store ingests those in order, so it always contains a prefix of the batches. A batch is not
 * visible before {@link #flushBatches}. Measurements: journal/restore-speed.md.
 */
final class TableLoader implements Closeable {
  /** Ingestion ignores RocksDB's write stalls, so it waits for compaction at this many files. */
  private static final int MAX_LEVEL_0_FILES = 140;

  /**
   * A compaction that starts earlier is discarded if the load ends first. RocksDB is certain to
   * compact only above this count.
   */
  static final int COMPACTION_FILE_COUNT = MAX_LEVEL_0_FILES - 2;

  /** Every pooled batch grows to the largest content that it has had. */
  private static final int MAX_IDLE_BATCH_BYTES = 6 << 20;

  private static final int MAX_IDLE_BATCH_COUNT = 16;

  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(20);

  /** Bounds the full runs, and so the memory, of all stores of the process. */
  private static final Semaphore RUN_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 16), true);

  private static final Queue<SortedRun> IDLE_RUNS = new ConcurrentLinkedQueue<>();

  private final Disk disk;
  private final Path temporaryDirectory;
  private final StateStore store;
  private final Options options;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("table-writer").factory());
  private final Queue<RunBatch> idleBatches = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> startOffsetsByStream = new HashMap<>();
  private @Nullable SortedRun openRun;
  private CompletableFuture<Void> lastIngestion = CompletableFuture.allOf();
  private byte @Nullable [] lastProgress;
  private long fileCount;
  private volatile boolean isClosed;

  /**
   * {@code options} are those of {@code store}, which is on the file system of {@code
   * temporaryDirectory}.
   */
  TableLoader(Disk disk, Path temporaryDirectory, StateStore store, Options options) {
    this.disk = disk;
    this.temporaryDirectory = temporaryDirectory;
    this.store = store;
    this.options = options;
  }

  SourceWriter.Batch createBatch() {
    return requireNonNullElseGet(idleBatches.poll(), RunBatch::new);
  }

  /** Returns the progress of the last batch that this loader has committed. */
  byte @Nullable [] getProgress() {
    return lastProgress;
  }

  /** Makes the committed batches visible and durable. It must not overlap with a commit. */
  void flushBatches() throws IOException {
    if (openRun != null) {
      submitRun(openRun);
    }
    awaitIngestion();
    disk.deleteRecursively(temporaryDirectory);
    fileCount = 0;
    idleBatches.clear();
  }

  private void submitRun(SortedRun run) throws IOException {
    if (lastIngestion.isDone()) {
      awaitIngestion();
    }
    if (fileCount == 0) {
      // A file that a crash left here can be a hard link to a table of the store.
      disk.deleteRecursively(temporaryDirectory);
      disk.createDirectories(temporaryDirectory);
    }
    String file = temporaryDirectory.resolve(fileCount++ + ".sst").toString();
    Map<Integer, Long> startOffsets = Map.copyOf(startOffsetsByStream);
    startOffsetsByStream.clear();
    openRun = null;
    RUN_PERMITS.acquireUninterruptibly();
    CompletableFuture<Void> writing =
        CompletableFuture.runAsync(() -> runUnchecked(() -> writeTable(run, file)), threads);
    // Composed in this order, an earlier failure reaches the next commit without waiting for a
    // write.
    lastIngestion =
        lastIngestion
            .thenCompose(_ -> writing)
            .thenRunAsync(() -> runUnchecked(() -> ingestTable(file, startOffsets)), threads);
    var _ =
        CompletableFuture.allOf(writing, lastIngestion)
            .whenComplete((_, _) -> RUN_PERMITS.release());
  }

  private void writeTable(SortedRun run, String file) throws RocksDBException {
    try (EnvOptions fileOptions =
            new EnvOptions().setUseDirectWrites(options.useDirectIoForFlushAndCompaction());
        SstFileWriter table = new SstFileWriter(fileOptions, options)) {
      table.open(file);
      run.drainTo(table);
      IDLE_RUNS.add(run);
      table.finish();
    }
  }

  /**
   * The Java API cannot write a range deletion to a table file. The deletions follow the file, and
   * {@link #repeatTrims} makes up for a crash in between.
   */
  private void ingestTable(String file, Map<Integer, Long> startOffsets) throws RocksDBException {
    RocksDB database = store.getHandle();
    while (!isClosed
        && Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"))
            >= MAX_LEVEL_0_FILES
        && database.getLongProperty("rocksdb.background-errors") == 0) {
      LockSupport.parkNanos(COMPACTION_POLL_INTERVAL.toNanos());
    }
    try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      database.ingestExternalFile(List.of(file), ingestion);
    }
    deleteEntries(startOffsets);
  }

  /** Deletes the entries below the stored start offset of each stream. */
  void repeatTrims(int streamCount) throws IOException {
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      Map<Integer, Long> startOffset = Map.of(streamIndex, store.readStartOffset(streamIndex));
      StateWriter.runAction(() -> deleteEntries(startOffset));
    }
  }

  private void deleteEntries(Map<Integer, Long> startOffsets) throws RocksDBException {
    try (WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        WriteBatch batch = new WriteBatch()) {
      for (Map.Entry<Integer, Long> trim : startOffsets.entrySet()) {
        store.getTrimmedRanges().addDeletion(batch, trim.getKey(), trim.getValue());
      }
      store.getHandle().write(writeOptions, batch);
    }
  }

  private static void runUnchecked(StateWriter.RocksAction action) {
    try {
      StateWriter.runAction(action);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private void awaitIngestion() throws IOException {
    try {
      lastIngestion.join();
    } catch (CompletionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Discards the open run, and waits for the others. */
  @Override
  public void close() {
    isClosed = true;
    var _ = lastIngestion.handle((_, _) -> true).join();
    threads.close();
  }

  private final class RunBatch implements SourceWriter.Batch, PairEncoder.PairSink {
    private final PairEncoder encoder = new PairEncoder(this);
    private final SortedRun.Fragment changes = new SortedRun.Fragment();
    private final Map<Integer, Long> startOffsets = new HashMap<>();

    @Override
    public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
        throws IOException {
      encoder.encodeRecord(streamIndex, bytes, offset, length);
    }

    @Override
    public void putPair(ByteBuffer key, ByteBuffer value) {
      changes.addChange(key, value);
    }

    @Override
    public void deleteKey(ByteBuffer key) {
      changes.addChange(key, null);
    }

    @Override
    public void deleteEntries(int streamIndex, long startOffset) {
      startOffsets.put(streamIndex, startOffset);
    }

    @Override
    public void commitRecords(byte[] progress) throws IOException {
      putPair(ByteBuffer.wrap(RestoredStore.PROGRESS_KEY), ByteBuffer.wrap(progress));
      if (openRun == null) {
        openRun = requireNonNullElseGet(IDLE_RUNS.poll(), SortedRun::new);
      }
      openRun.addFragment(changes);
      startOffsetsByStream.putAll(startOffsets);
      lastProgress = progress;
      if (openRun.isFull()) {
        submitRun(openRun);
      }
    }

    @Override
    public void close() {
      changes.clearChanges();
      startOffsets.clear();
      if (changes.getCapacityBytes() <= MAX_IDLE_BATCH_BYTES
          && idleBatches.size() < MAX_IDLE_BATCH_COUNT) {
        idleBatches.add(this);
      }
    }
  }
}
