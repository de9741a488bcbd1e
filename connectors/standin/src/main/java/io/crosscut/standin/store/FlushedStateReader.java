package io.crosscut.standin.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.standin.backlog.StateReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Reads the flushed state of a store that another process may be writing. A read-only RocksDB does
 * not protect its files from the writer's compactions, so it opens hard links to them.
 */
public final class FlushedStateReader implements StateReader {
  private static final String CURRENT_FILE = "CURRENT";
  private static final int MAX_LINK_ATTEMPTS = 1000;
  private static final int MAX_SAMPLED_FILES = 10_000;

  private final Cache cache = new LRUCache(8 << 20);
  private final Options options =
      new Options()
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setMaxOpenFiles(256)
          // Each table and each file of large values is in key order, so read-ahead suits all of
          // them.
          .setAdviseRandomOnOpen(false)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(cache).setCacheIndexAndFilterBlocks(true));
  private final Slice upperBound = new Slice(StoreKeys.createKey(StoreKeys.SERVER_INDEX, 0));
  private final ReadOptions readOptions =
      new ReadOptions().setFillCache(false).setIterateUpperBound(upperBound);
  private final ByteWriter record = new ByteWriter();
  private final MutationWriter mutations = new MutationWriter(record);
  private final Path blobDirectory;
  private final long storeBytes;
  private final RocksDB database;
  private final long position;
  private final RocksIterator iterator;

  /** The streams that are still to be read out of index order, starting with the current one. */
  private final Deque<Integer> reorderedIndexes = new ArrayDeque<>();

  /** The stream from which the rest is read in index order. */
  private int firstOrderedIndex;

  private FlushedStateReader(Path directory, Path blobDirectory) throws IOException {
    this.blobDirectory = blobDirectory;
    RocksDB opened = null;
    try {
      opened = RocksDB.openReadOnly(options, directory.toString());
      position = StoreKeys.decodeLong(opened.get(LogApplier.POSITION_KEY));
      // Progress counts uncompressed bytes, and only the tables are compressed.
      storeBytes =
          opened.getLongProperty("rocksdb.live-blob-file-size")
              + opened.getPropertiesOfAllTables().values().stream()
                  .mapToLong(table -> table.getRawKeySize() + table.getRawValueSize())
                  .sum();
    } catch (RocksDBException e) {
      closeDatabase(opened);
      throw createReadError(e);
    }
    database = opened;
    iterator = database.newIterator(readOptions);
    iterator.seekToFirst();
  }

  /** See {@link StateReader.Factory#openReader}. */
  public static StateReader open(Path dataDirectory, Path temporaryDirectory) throws IOException {
    RocksDatabase.loadLibrary(temporaryDirectory);
    if (!Files.exists(temporaryDirectory.resolve(CURRENT_FILE))) {
      linkStore(dataDirectory.resolve(RocksDatabase.DIRECTORY_NAME), temporaryDirectory);
    }
    return new FlushedStateReader(
        temporaryDirectory, dataDirectory.resolve(BlobFiles.DIRECTORY_NAME));
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public long getEstimatedBytes() throws IOException {
    return storeBytes + estimateBytes(blobDirectory);
  }

  @Override
  public void setStreamOrder(List<Integer> firstIndexes) {
    reorderedIndexes.addAll(firstIndexes);
    firstOrderedIndex = firstIndexes.size();
    seekCurrentStream();
  }

  @Override
  public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
    for (long byteCount = 0; hasRecord(); iterator.next()) {
      if (byteCount >= Math.max(1, maxBytes)) {
        return false;
      }
      byte[] key = iterator.key();
      record.clear();
      StateStore.decodeMutation(key, iterator.value(), mutations);
      sink.acceptRecord(getStreamIndex(key), record.getArray(), 0, record.getSize());
      byteCount += record.getSize();
    }
    return true;
  }

  /** Moves the iterator to the next stream if it has passed the end of a reordered one. */
  private boolean hasRecord() throws IOException {
    while (!reorderedIndexes.isEmpty()
        && !(isIteratorValid() && getStreamIndex(iterator.key()) == reorderedIndexes.getFirst())) {
      reorderedIndexes.removeFirst();
      seekCurrentStream();
    }
    return isIteratorValid();
  }

  private boolean isIteratorValid() throws IOException {
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
    } catch (RocksDBException e) {
      throw createReadError(e);
    }
    return false;
  }

  private void seekCurrentStream() {
    iterator.seek(
        StoreKeys.createKey(
            reorderedIndexes.isEmpty() ? firstOrderedIndex : reorderedIndexes.getFirst(), 0));
  }

  private static int getStreamIndex(byte[] key) {
    return Short.toUnsignedInt(ByteBuffer.wrap(key).getShort());
  }

  @Override
  public boolean containsObject(BlobObject object) throws IOException {
    try {
      byte[] value =
          database.get(
              StoreKeys.createKey(object.streamIndex(), StoreKeys.MAP_ENTRY, object.key()));
      return value != null
          && StoredValue.decode(value) instanceof StoredValue.Blob(BlobReference blob)
          && blob.id().equals(object.blob().id());
    } catch (RocksDBException e) {
      throw createReadError(e);
    }
  }

  private static IOException createReadError(RocksDBException cause) {
    return cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption
        ? new SourceDamagedException("the state store is damaged: " + cause.getMessage())
        : StateStore.createReadError(cause);
  }

  /**
   * Copies the manifest and links the data files. RocksDB deletes a file only after it has changed
   * or replaced the manifest, so the links are complete if the copy is still current afterwards.
   */
  private static void linkStore(Path source, Path target) throws IOException {
    for (int attempt = 0; attempt < MAX_LINK_ATTEMPTS; attempt++) {
      String current = Files.readString(source.resolve(CURRENT_FILE));
      Path manifest = source.resolve(current.strip());
      try {
        Path copy = Files.copy(manifest, target.resolve(current.strip()), REPLACE_EXISTING);
        linkDataFiles(source, target);
        if (Files.size(copy) == Files.size(manifest)
            && current.equals(Files.readString(source.resolve(CURRENT_FILE)))) {
          syncFile(copy);
          syncFile(Files.writeString(target.resolve(CURRENT_FILE), current));
          return;
        }
      } catch (NoSuchFileException deletedByWriter) {
        // The next attempt copies the newer manifest, and links only the new files.
      }
    }
    throw new IOException(
        "the manifest in "
            + source
            + " was absent or changed in each of "
            + MAX_LINK_ATTEMPTS
            + " attempts to copy it");
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
  }

  private static void linkDataFiles(Path source, Path target) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(source, "*.{sst,blob}")) {
      for (Path file : files) {
        Path link = target.resolve(file.getFileName());
        if (!Files.exists(link)) {
          Files.createLink(link, file);
        }
      }
    }
  }

  /** Extrapolates from the first files, because a directory of blobs can contain millions. */
  private static long estimateBytes(Path directory) throws IOException {
    long fileCount = 0;
    long sampledBytes = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (fileCount++ < MAX_SAMPLED_FILES) {
          sampledBytes += file.toFile().length();
        }
      }
    } catch (NoSuchFileException hasNoBlobs) {
      return 0;
    }
    return (long) (sampledBytes * Math.max(1, (double) fileCount / MAX_SAMPLED_FILES));
  }

  private void closeDatabase(@Nullable RocksDB opened) {
    if (opened != null) {
      opened.close();
    }
    readOptions.close();
    upperBound.close();
    options.close();
    cache.close();
  }

  @Override
  public void close() {
    iterator.close();
    closeDatabase(database);
  }
}
