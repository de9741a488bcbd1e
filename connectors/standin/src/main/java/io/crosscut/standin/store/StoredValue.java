package io.crosscut.standin.store;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.UUID;

/** What a key of a stream maps to. */
public sealed interface StoredValue {
  byte INLINE_TAG = 0;
  byte BLOB_TAG = 1;

  /** The value of a put. */
  record Inline(ByteBuffer content) implements StoredValue {}

  /** The reference of a blob put. */
  record Blob(BlobReference reference) implements StoredValue {}

  /** Returns the content of a value that is known to be inline. */
  default ByteBuffer getContent() throws CorruptDataException {
    if (this instanceof Inline(ByteBuffer content)) {
      return content;
    }
    throw new CorruptDataException("a stream that has no blobs contains a blob reference");
  }

  default long getSize() {
    return switch (this) {
      case Inline(ByteBuffer content) -> content.remaining();
      case Blob(BlobReference reference) -> reference.size();
    };
  }

  default byte[] computeSha256() {
    return switch (this) {
      case Inline(ByteBuffer content) -> {
        MessageDigest digest = Hashes.createSha256();
        digest.update(content.duplicate());
        yield digest.digest();
      }
      case Blob(BlobReference reference) -> reference.sha256();
    };
  }

  /** Decodes a value that {@link StateWriter} stored. */
  static StoredValue decode(byte[] bytes) throws CorruptDataException {
    ByteReader input = new ByteReader(bytes, 0, bytes.length);
    if (input.readByte() == INLINE_TAG) {
      return new Inline(ByteBuffer.wrap(bytes, 1, bytes.length - 1));
    }
    return new Blob(
        new BlobReference(
            new UUID(input.readLong(), input.readLong()),
            input.readLong(),
            input.readBytes(BlobReference.SHA256_BYTES)));
  }
}
