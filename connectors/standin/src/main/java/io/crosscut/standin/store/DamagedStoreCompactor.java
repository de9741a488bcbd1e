package io.crosscut.standin.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces RocksDB's compactions once one has found damage, after which RocksDB takes no write
 * until it is reopened. It merges only the tables that were written since the store was opened.
 */
final class DamagedStoreCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedStoreCompactor.class);

  private final RocksDB database;
  private final long openedSequenceNumber;

  /** Call it before the first write. */
  DamagedStoreCompactor(Path dataDirectory, RocksDB database) {
    this.database = database;
    openedSequenceNumber = database.getLatestSequenceNumber();
    LOGGER.error(
        "a compaction has found damage, so the existing tables are not compacted any more; switch"
            + " over with 'crosscut promote --planned', or stop the server, repair the file that {}"
            + " names, and delete that marker",
        getMarkerFile(dataDirectory));
  }

  /**
   * By default, a compaction rewrites only the oldest quarter of the value files, which belongs to
   * tables that are no longer merged.
   */
  static void editOptions(Options options) {
    options.setDisableAutoCompactions(true).setBlobGarbageCollectionAgeCutoff(1);
  }

  static boolean isDamaged(Path dataDirectory) {
    return Files.exists(getMarkerFile(dataDirectory));
  }

  /** Marks the store if {@code failure} is damage. A marker that is lost is written again. */
  static void recordFailure(Path dataDirectory, RocksDBException failure) {
    if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption) {
      try {
        Files.writeString(getMarkerFile(dataDirectory), failure.getMessage() + "\n");
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
  }

  private static Path getMarkerFile(Path dataDirectory) {
    return dataDirectory.resolve(RocksDatabase.DIRECTORY_NAME).resolve("damaged");
  }

  /** Merges the newest tables, up to one that is over twice as large as all newer ones. */
  void compactTables() throws RocksDBException {
    List<LiveFileMetaData> tables =
        database.getLiveFilesMetaData().stream()
            .filter(table -> table.smallestSeqno() > openedSequenceNumber)
            .sorted(Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed())
            .toList();
    if (tables.size() < RocksDatabase.COMPACTION_FILE_COUNT) {
      return;
    }
    List<String> fileNames = new ArrayList<>();
    long byteCount = 0;
    for (LiveFileMetaData table : tables) {
      if (fileNames.size() >= 2 && table.size() > 2 * byteCount) {
        break;
      }
      fileNames.add(table.fileName());
      byteCount += table.size();
    }
    try (CompactionOptions options =
        new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
      database.compactFiles(options, fileNames, 0, 0, null);
    }
  }
}
