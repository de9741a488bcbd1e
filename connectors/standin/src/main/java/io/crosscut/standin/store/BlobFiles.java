package io.crosscut.standin.store;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.FileFormat;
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
import java.util.zip.CRC32C;

/**
 * The large objects of a data directory: {@code blobs/ID} contains the bytes, and the empty file
 * {@code uploads/ID} exists until the blob is committed or discarded. Thread-safe.
 *
 * <p>A CRC32C follows each block of a blob, so that any range is verified when it is read, also
 * during the upload. Version 1 has none.
 */
public final class BlobFiles {
  static final String DIRECTORY_NAME = "blobs";

  private static final FileFormat FORMAT = new FileFormat("XBLB", 2);
  private static final FileFormat FORMAT_WITHOUT_CHECKSUMS = new FileFormat("XBLB", 1);
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int STORED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;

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

  /** Creates a blob, or empties one whose writing was interrupted. */
  public Writer openWriter(UUID blobId) throws IOException {
    DiskFile file = disk.openForWriting(getPath(blobId));
    try {
      if (file.getSize() > 0) {
        file.truncate(0);
      }
      file.write(FORMAT.encodeHeader(), 0);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return new Writer(blobId, file);
  }

  /** Returns the size of the complete blocks of a readable blob, if they have checksums. */
  public OptionalLong findVerifiableSize(UUID blobId) {
    try (DiskFile file = disk.openForReading(getPath(blobId))) {
      return readHeader(file).equals(FORMAT.encodeHeader())
          ? OptionalLong.of(
              (file.getSize() - FileFormat.HEADER_BYTES) / STORED_BLOCK_BYTES * BLOCK_BYTES)
          : OptionalLong.empty();
    } catch (IOException absentOrUnreadable) {
      return OptionalLong.empty();
    }
  }

  /**
   * Fills {@code destination} from {@code offset}; false if the blob or that range does not exist.
   * Throws {@link CorruptDataException} if the range fails its checksums.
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
    long endOffset = offset + destination.remaining();
    try (DiskFile file = disk.openForReading(getPath(blobId))) {
      ByteBuffer header = readHeader(file);
      long fileOffset = FileFormat.HEADER_BYTES + endOffset;
      if (header.equals(FORMAT_WITHOUT_CHECKSUMS.encodeHeader())) {
        file.read(destination, FileFormat.HEADER_BYTES + offset);
      } else if (header.equals(FORMAT.encodeHeader())) {
        while (destination.hasRemaining()) {
          fileOffset = readBlock(blobId, file, endOffset - destination.remaining(), destination);
        }
      } else {
        throw new CorruptDataException(
            getPath(blobId) + " has a damaged header, or was written by a newer release");
      }
      if (evicts
          && (offset / EVICTION_STEP_BYTES < endOffset / EVICTION_STEP_BYTES
              || fileOffset == file.getSize())) {
        file.evictCache(fileOffset);
      }
      return true;
    } catch (NoSuchFileException | EOFException absent) {
      return false;
    }
  }

  /**
   * Verifies the block that has {@code offset}, copies from there, and returns its end in the file.
   */
  private long readBlock(UUID blobId, DiskFile file, long offset, ByteBuffer destination)
      throws IOException {
    long blockIndex = offset / BLOCK_BYTES;
    long fileOffset = getFileOffset(blockIndex * BLOCK_BYTES);
    int blockBytes = Math.clamp(file.getSize() - fileOffset - Integer.BYTES, 0, BLOCK_BYTES);
    int skippedBytes = (int) (offset % BLOCK_BYTES);
    int copiedBytes = Math.min(destination.remaining(), BLOCK_BYTES - skippedBytes);
    if (skippedBytes + copiedBytes > blockBytes) {
      throw new EOFException();
    }
    boolean isWholeBlock = copiedBytes == blockBytes;
    ByteBuffer block =
        isWholeBlock ? destination.slice().limit(blockBytes) : ByteBuffer.allocate(blockBytes);
    ByteBuffer stored = ByteBuffer.allocate(Integer.BYTES);
    file.read(block, fileOffset);
    file.read(stored, fileOffset + blockBytes);
    CRC32C checksum = new CRC32C();
    checksum.update(block.flip());
    if (!stored.flip().equals(encodeChecksum(blobId, blockIndex, checksum))) {
      throw new CorruptDataException(
          getPath(blobId) + " fails its checksum in block " + blockIndex);
    }
    if (!isWholeBlock) {
      destination.put(destination.position(), block, skippedBytes, copiedBytes);
    }
    destination.position(destination.position() + copiedBytes);
    return fileOffset + blockBytes + Integer.BYTES;
  }

  /** Includes the id and the index, so that a misplaced block or file fails too. */
  private static ByteBuffer encodeChecksum(UUID blobId, long blockIndex, CRC32C content) {
    long identity =
        Hashes.extendChain(
            Hashes.extendChain(blobId.getMostSignificantBits(), blobId.getLeastSignificantBits()),
            blockIndex);
    return ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) (identity ^ content.getValue()));
  }

  private static long getFileOffset(long offset) {
    return FileFormat.HEADER_BYTES + offset + offset / BLOCK_BYTES * Integer.BYTES;
  }

  private static ByteBuffer readHeader(DiskFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(FileFormat.HEADER_BYTES);
    file.read(header, 0);
    return header.flip();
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
    private final UUID blobId;
    private final DiskFile file;
    private final CRC32C checksum = new CRC32C();
    private long size;
    private long unsyncedBytes;

    private Writer(UUID blobId, DiskFile file) {
      this.blobId = blobId;
      this.file = file;
    }

    /** Keeps the blob out of the page cache. */
    void bypassCache() {
      file.bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
    }

    @Override
    public void writeChunk(long offset, ByteBuffer chunk) throws IOException {
      if (offset != size) {
        throw new IllegalArgumentException(
            "offset " + offset + " differs from the written size " + size);
      }
      unsyncedBytes += chunk.remaining();
      for (int index = chunk.position(); index < chunk.limit(); ) {
        int length = (int) Math.min(chunk.limit() - index, BLOCK_BYTES - size % BLOCK_BYTES);
        checksum.update(chunk.slice(index, length));
        file.write(chunk.slice(index, length), getFileOffset(size));
        index += length;
        size += length;
        if (size % BLOCK_BYTES == 0) {
          writeChecksum();
          checksum.reset();
        }
      }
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
      if (size % BLOCK_BYTES != 0) {
        writeChecksum();
      }
      file.sync();
      disk.syncDirectory(blobDirectory);
    }

    private void writeChecksum() throws IOException {
      file.write(
          encodeChecksum(blobId, (size - 1) / BLOCK_BYTES, checksum), getFileOffset(size - 1) + 1);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
