package io.crosscut.standins.store;

import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.platform.DiskFile;
import io.crosscut.core.restore.SourceWriter;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.storage.FileFormat;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The large objects of a data directory: {@code blobs/ID} holds the bytes, and the empty file
 * {@code uploads/ID} exists until the blob is committed or discarded. Thread-safe.
 */
public final class BlobFiles {
  static final String DIRECTORY_NAME = "blobs";

  private static final FileFormat FORMAT = new FileFormat("XBLB", 1);

  /** Bounds both the dirty pages of a blob and the duration of its last sync. */
  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  /** The synced tail that stays in the page cache for the agent. */
  private static final long CACHED_TAIL_BYTES = 32 << 20;

  private static final long EVICTION_STEP_BYTES = 16 << 20;
  private static final int COPY_CHUNK_BYTES = 1 << 20;

  private final Disk disk;
  private final Path blobDirectory;
  private final Path uploadDirectory;

  public BlobFiles(Disk disk, Path dataDirectory) {
    this.disk = disk;
    blobDirectory = dataDirectory.resolve(DIRECTORY_NAME);
    uploadDirectory = dataDirectory.resolve("uploads");
  }

  public void createDirectories() throws IOException {
    disk.createDirectories(blobDirectory);
    disk.createDirectories(uploadDirectory);
  }

  /** Creates an empty blob that {@link #listUploadIds} reports until {@link #endUpload}. */
  public Writer beginUpload(UUID blobId) throws IOException {
    disk.openForWriting(uploadDirectory.resolve(blobId.toString())).close();
    disk.syncDirectory(uploadDirectory);
    return openWriter(blobId);
  }

  /** Ends an upload, and deletes its blob unless a committed record refers to it. */
  public void endUpload(UUID blobId, boolean isCommitted) throws IOException {
    if (!isCommitted) {
      // Durably: a blob that outlived its upload file would never be deleted.
      deleteBlobs(List.of(blobId));
    }
    disk.delete(uploadDirectory.resolve(blobId.toString()));
  }

  /** Deletes blobs durably. */
  public void deleteBlobs(List<UUID> blobIds) throws IOException {
    for (UUID blobId : blobIds) {
      disk.delete(getPath(blobId));
    }
    disk.syncDirectory(blobDirectory);
  }

  public List<UUID> listUploadIds() throws IOException {
    // Only an object store has the directory, and listing an absent one costs an exception.
    return disk.exists(uploadDirectory)
        ? disk.listNames(uploadDirectory).stream().map(UUID::fromString).toList()
        : List.of();
  }

  /** Opens a blob for writing, and creates it if it is absent. */
  public Writer openWriter(UUID blobId) throws IOException {
    DiskFile file = disk.openForWriting(getPath(blobId));
    try {
      file.write(FORMAT.encodeHeader(), 0);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return new Writer(file);
  }

  public OptionalLong findSize(UUID blobId) throws IOException {
    try (DiskFile file = disk.openForReading(getPath(blobId))) {
      return OptionalLong.of(Math.max(0, file.getSize() - FileFormat.HEADER_BYTES));
    } catch (NoSuchFileException absent) {
      return OptionalLong.empty();
    }
  }

  /**
   * Fills {@code destination} from {@code offset}; false if the blob or that range does not exist.
   */
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    return readBlob(blobId, offset, destination, false);
  }

  /**
   * Acts like {@link #readBlob} for a reader that needs each byte once, in order, and evicts what
   * it has passed from the page cache. Measurements: journal/burst-page-cache.md.
   */
  public boolean readBlobOnce(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    return readBlob(blobId, offset, destination, true);
  }

  private boolean readBlob(UUID blobId, long offset, ByteBuffer destination, boolean evicts)
      throws IOException {
    long startOffset = FileFormat.HEADER_BYTES + offset;
    long endOffset = startOffset + destination.remaining();
    try (DiskFile file = FORMAT.openForReading(disk, getPath(blobId))) {
      file.read(destination, startOffset);
      if (evicts
          && (startOffset / EVICTION_STEP_BYTES < endOffset / EVICTION_STEP_BYTES
              || endOffset == file.getSize())) {
        file.evictCache(endOffset);
      }
      return true;
    } catch (NoSuchFileException | EOFException absent) {
      return false;
    }
  }

  /** Streams a blob, and throws {@link CorruptDataException} if it is absent or damaged. */
  public void copyBlob(BlobReference blob, OutputStream output) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    ByteBuffer chunk = ByteBuffer.allocate(COPY_CHUNK_BYTES);
    for (long offset = 0; offset < blob.size(); offset += COPY_CHUNK_BYTES) {
      chunk.clear().limit((int) Math.min(COPY_CHUNK_BYTES, blob.size() - offset));
      if (!readBlob(blob.id(), offset, chunk)) {
        break;
      }
      output.write(chunk.array(), 0, chunk.limit());
      digest.update(chunk.flip());
    }
    if (!MessageDigest.isEqual(digest.digest(), blob.sha256())) {
      throw new CorruptDataException(
          "blob " + getPath(blob.id()) + " is missing or fails its SHA-256 check");
    }
  }

  private Path getPath(UUID blobId) {
    return blobDirectory.resolve(blobId.toString());
  }

  /** Writes one blob in order. One thread at a time uses it. */
  public final class Writer implements SourceWriter.BlobWriter {
    private final DiskFile file;
    private long unsyncedBytes;

    private Writer(DiskFile file) {
      this.file = file;
    }

    /** Keeps the blob out of the page cache. */
    void bypassCache() {
      file.bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
    }

    @Override
    public void writeChunk(long offset, ByteBuffer chunk) throws IOException {
      unsyncedBytes += chunk.remaining();
      file.write(chunk.duplicate(), FileFormat.HEADER_BYTES + offset);
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        file.sync();
        unsyncedBytes = 0;
        if (offset > CACHED_TAIL_BYTES) {
          file.evictCache(offset - CACHED_TAIL_BYTES);
        }
      }
    }

    @Override
    public void syncBlob() throws IOException {
      file.sync();
      disk.syncDirectory(blobDirectory);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
