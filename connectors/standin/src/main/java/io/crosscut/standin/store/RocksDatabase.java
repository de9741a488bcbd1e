package io.crosscut.standin.store;

import io.crosscut.platform.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.Consumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.util.Environment;

/** An open RocksDB with its native options; journal/standin-state-store.md has the measurements. */
final class RocksDatabase implements Closeable {
  static final String DIRECTORY_NAME = "state";

  static final int COMPACTION_FILE_COUNT = 24;
  private static final long RATE_PERIOD_MICROS = 10_000;

  /** The first step of a slowdown. RocksDB lowers it further while its backlog grows. */
  private static final long DELAYED_WRITE_BYTES_PER_S = 96 << 20;

  private static boolean isLibraryLoaded;

  private final Cache cache = new LRUCache(64 << 20);
  private final Filter filter = new BloomFilter(10);
  private final RateLimiter rateLimiter =
      new RateLimiter(WritePacer.MAX_BYTES_PER_S, RATE_PERIOD_MICROS);
  private final Options options = createOptions();
  private final RocksDB database;
  private final Path dataDirectory;

  private RocksDatabase(
      Path dataDirectory,
      boolean createsIfAbsent,
      boolean isReadOnly,
      Consumer<Options> optionsEditor)
      throws RocksDBException {
    this.dataDirectory = dataDirectory;
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    options
        .setCreateIfMissing(createsIfAbsent)
        // The commit log replaces what a crash or an unflushed close loses.
        .setAvoidFlushDuringShutdown(true)
        .setWriteBufferSize(32 << 20)
        .setMaxWriteBufferNumber(4)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(4)
        .setMaxOpenFiles(512)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(COMPACTION_FILE_COUNT)
        .setRateLimiter(rateLimiter)
        // The default is the limiter's initial rate, which slows nothing before writes stop.
        .setDelayedWriteRate(DELAYED_WRITE_BYTES_PER_S)
        // A restore can leave about 150 sorted runs.
        .setLevel0SlowdownWritesTrigger(180)
        .setLevel0StopWritesTrigger(200)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setEnableBlobFiles(true)
        .setMinBlobSize(2048)
        .setUseDirectIoForFlushAndCompaction(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(4 << 20)
        .setMaxManifestFileSize(4 << 20)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockSize(16 << 10)
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                // Index and filter partitions live in the cache, so memory does not grow with data.
                .setCacheIndexAndFilterBlocks(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true));
    optionsEditor.accept(options);
    try {
      database =
          isReadOnly
              ? RocksDB.openReadOnly(
                  options.setUseDirectIoForFlushAndCompaction(false), directory.toString())
              : openWithFallback(directory.toString());
    } catch (RocksDBException e) {
      closeOptions();
      throw e;
    }
  }

  static RocksDatabase open(
      Path dataDirectory, boolean createsIfAbsent, Consumer<Options> optionsEditor)
      throws IOException {
    return open(dataDirectory, createsIfAbsent, /* isReadOnly= */ false, optionsEditor);
  }

  static RocksDatabase openReadOnly(Path dataDirectory) throws IOException {
    return open(dataDirectory, /* createsIfAbsent= */ false, /* isReadOnly= */ true, _ -> {});
  }

  private static RocksDatabase open(
      Path dataDirectory,
      boolean createsIfAbsent,
      boolean isReadOnly,
      Consumer<Options> optionsEditor)
      throws IOException {
    loadLibrary(dataDirectory);
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    try {
      return new RocksDatabase(dataDirectory, createsIfAbsent, isReadOnly, optionsEditor);
    } catch (RocksDBException e) {
      throw new IOException("cannot open the state store " + directory + ": " + e.getMessage(), e);
    }
  }

  /** Runs a write or a flush, which also returns the error of an earlier compaction. */
  void runWrite(StateWriter.RocksAction action) throws IOException {
    StateWriter.runAction(
        () -> {
          try {
            action.run();
          } catch (RocksDBException e) {
            DamagedStoreCompactor.recordFailure(dataDirectory, e);
            throw e;
          }
        });
  }

  RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  RocksDB getHandle() {
    return database;
  }

  /**
   * Each stream inserts near its previous key, so the memtable keeps a search position for each
   * prefix. That option has no setter.
   */
  private static Options createOptions() {
    Properties properties = new Properties();
    properties.setProperty(
        "memtable_insert_with_hint_prefix_extractor", "capped:" + (StoreKeys.PREFIX_BYTES + 1));
    try (DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(databaseOptions, familyOptions);
    }
  }

  private RocksDB openWithFallback(String directory) throws RocksDBException {
    try {
      return RocksDB.open(options, directory);
    } catch (RocksDBException e) {
      // RocksDB reports a file system without direct I/O as an invalid argument.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.InvalidArgument) {
        throw e;
      }
      return RocksDB.open(options.setUseDirectIoForFlushAndCompaction(false), directory);
    }
  }

  /**
   * Extracts the native library into the locked data directory and deletes it once it is loaded. By
   * default each killed process would leave a copy in the temporary directory.
   */
  static synchronized void loadLibrary(Path dataDirectory) throws IOException {
    if (!isLibraryLoaded) {
      try {
        NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toAbsolutePath().toString());
      } catch (UnsatisfiedLinkError e) {
        throw new UsageException(
            "cannot load RocksDB from data_directory "
                + dataDirectory
                + " ("
                + e.getMessage()
                + "); use a file system without noexec",
            e);
      } finally {
        Files.deleteIfExists(dataDirectory.resolve(Environment.getJniLibraryFileName("rocksdb")));
      }
      RocksDB.loadLibrary();
      // All stores of a process share these pools. One flush thread would serialize a restore.
      int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
      Env.getDefault()
          .setBackgroundThreads(threadCount, Priority.HIGH)
          .setBackgroundThreads(threadCount, Priority.LOW);
      isLibraryLoaded = true;
    }
  }

  private void closeOptions() {
    options.close();
    rateLimiter.close();
    filter.close();
    cache.close();
  }

  @Override
  public void close() {
    database.close();
    closeOptions();
  }
}
