package io.crosscut.connector.restore;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the streams of one source. Any number of threads may fill batches and write blobs. After
 * a crash, the storage contains a prefix of the committed batches.
 */
public interface SourceWriter {
  /** Records that are stored atomically. Closing an uncommitted batch discards it. */
  interface Batch extends RecordSink, Closeable {
    /**
     * Stores the records together with {@code progress}, and deletes the blobs of the keys that
     * they overwrite or delete. One batch at a time is committed, after its blobs were synced.
     */
    void commitRecords(byte[] progress) throws IOException;
  }

  /** Writes one blob in order. */
  interface BlobWriter extends Closeable {
    void writeChunk(long offset, ByteBuffer chunk) throws IOException;

    /** Makes the blob's content and name durable. */
    void syncBlob() throws IOException;
  }

  /** Returns the progress of the last stored batch; null if there is none. */
  byte @Nullable [] readProgress() throws IOException;

  Batch createBatch();

  /** Creates a blob, or overwrites what an interrupted restore wrote of it. */
  BlobWriter createBlob(UUID blobId) throws IOException;

  /** Makes the committed batches durable. */
  void syncRecords() throws IOException;

  /**
   * Passes the logical state of one stream to {@code visitor}: {@code put} or {@code putBlob} for
   * each key in unsigned byte order, then {@code trim} if the sequence starts above offset 0, then
   * {@code append} for each entry in offset order. Calls may be concurrent.
   */
  void scanStream(int streamIndex, MutationVisitor visitor) throws IOException;

  /**
   * Checks the checksums of stored records that {@link #scanStream} does not read. If either throws
   * {@link CorruptDataException}, the source is deleted and restored again.
   */
  default void verifyRecords() throws IOException {}

  /**
   * Reads {@code blob}, and throws {@link CorruptDataException} if it is absent or damaged. Calls
   * may be concurrent.
   */
  default void verifyBlob(BlobReference blob) throws IOException {}
}
