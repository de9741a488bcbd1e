package io.crosscut.connector.source;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The blobs that a cursor or a snapshot has downloaded to compute their SHA-256. The agent ships
 * them from here, so that the server sends each only once, and no marker waits for them. A blob is
 * here from before its record is read until it is released; while the spool is full, no further
 * blob's record is read. Any thread may call these methods, and only {@link #readChunk} blocks.
 */
public interface BlobSpool {
  int CHUNK_BYTES = StagedUploads.CHUNK_BYTES;

  boolean containsBlob(UUID blobId);

  /**
   * Fills {@code destination} with one chunk, which is verified against the download (rule 17).
   *
   * @return false if that is impossible. The agent then uses {@link BlobAccess}
   */
  boolean readChunk(UUID blobId, int chunkIndex, ByteBuffer destination);

  /** Frees a blob whose record was read. Does nothing if it is absent. */
  void releaseBlob(UUID blobId);

  /** Frees all blobs and ends the downloads. The agent then reads no further record. */
  void close();
}
