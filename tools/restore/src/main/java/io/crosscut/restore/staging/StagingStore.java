package io.crosscut.restore.staging;

import io.crosscut.connector.restore.FileBlobWriter;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The logical state of one source: its records in RocksDB, and a file for each blob. */
public final class StagingStore implements SourceWriter, Closeable {
  private final Disk disk;
  private final Path directory;
  private final Path blobDirectory;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;

  StagingStore(Disk disk, Path directory) throws IOException {
    this.disk = disk;
    this.directory = directory;
    blobDirectory = directory.resolve("blobs");
    disk.createDirectories(blobDirectory);
    RocksDB.loadLibrary();
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxOpenFiles(512);
    try {
      database = RocksDB.open(options, directory.resolve("records").toString());
    } catch (RocksDBException e) {
      options.close();
      throw convertFailure(e);
    }
    writeOptions = new WriteOptions();
  }

  @Override
  public byte @Nullable [] readProgress() throws IOException {
    return readValue(StagingKeys.createProgressKey());
  }

  @Override
  public Batch createBatch() {
    return new StagingBatch(this);
  }

  @Override
  public BlobWriter createBlob(UUID blobId) throws IOException {
    disk.delete(getBlobFile(blobId));
    return new FileBlobWriter(disk, blobDirectory, disk.openForWriting(getBlobFile(blobId)));
  }

  public InputStream openBlob(BlobReference blob) throws IOException {
    return Files.newInputStream(getBlobFile(blob.id()));
  }

  @Override
  public void verifyBlob(BlobReference blob) throws IOException {
    MessageDigest sha256 = Hashes.createSha256();
    try (InputStream input = new DigestInputStream(openBlob(blob), sha256)) {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (NoSuchFileException e) {
      throw new CorruptDataException(getBlobFile(blob.id()) + " is absent", e);
    }
    if (!Arrays.equals(sha256.digest(), blob.sha256())) {
      throw new CorruptDataException(getBlobFile(blob.id()) + " does not match its SHA-256");
    }
  }

  @Override
  public void syncRecords() throws IOException {
    try {
      database.syncWal();
    } catch (RocksDBException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    try (RocksIterator entries = database.newIterator()) {
      for (entries.seek(StagingKeys.createPrefix(streamIndex, StagingKeys.MAP_KIND));
          entries.isValid() && StagingKeys.getStreamIndex(entries.key()) == streamIndex;
          entries.next()) {
        byte[] mutation = entries.value();
        MutationReader.visitMutations(mutation, 0, mutation.length, visitor);
      }
      entries.status();
    } catch (RocksDBException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void close() {
    database.close();
    writeOptions.close();
    options.close();
  }

  byte @Nullable [] readValue(byte[] key) throws IOException {
    try {
      return database.get(key);
    } catch (RocksDBException e) {
      throw convertFailure(e);
    }
  }

  void writeBatch(WriteBatch batch, List<UUID> replacedBlobIds)
      throws IOException, RocksDBException {
    database.write(writeOptions, batch);
    for (UUID blobId : replacedBlobIds) {
      disk.delete(getBlobFile(blobId));
    }
  }

  IOException convertFailure(RocksDBException failure) {
    String message = "the staged data in " + directory + " fails: " + failure.getMessage();
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption
        ? new CorruptDataException(message, failure)
        : new IOException(message, failure);
  }

  private Path getBlobFile(UUID blobId) {
    return blobDirectory.resolve(blobId.toString());
  }
}
