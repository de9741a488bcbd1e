package io.crosscut.connector.source;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The generic changes that a record can make to its stream. A stream's logical state is a map from
 * keys to values or blobs, and a sequence of entries at increasing offsets. Buffers are valid
 * during the call only.
 */
public interface MutationVisitor {
  void put(ByteBuffer key, ByteBuffer value) throws IOException;

  void putBlob(ByteBuffer key, BlobReference blob) throws IOException;

  void delete(ByteBuffer key) throws IOException;

  /** Adds the entry at {@code offset} to the sequence. */
  void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException;

  /** Removes the sequence's entries below {@code startOffset}. Later offsets are never lower. */
  void trim(long startOffset) throws IOException;
}
