package io.crosscut.connector.source;

import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.UUID;

/** Decodes what {@link MutationWriter} encodes. */
public final class MutationReader {
  private MutationReader() {}

  /** Passes each mutation of one record to {@code visitor}, in order. */
  public static void visitMutations(byte[] bytes, int offset, int length, MutationVisitor visitor)
      throws IOException {
    ByteReader input = new ByteReader(bytes, offset, length);
    while (input.hasRemaining()) {
      byte type = input.readByte();
      switch (type) {
        case MutationWriter.PUT -> visitor.put(input.readSized(), input.readSized());
        case MutationWriter.PUT_BLOB ->
            visitor.putBlob(input.readSized(), readBlobReference(input));
        case MutationWriter.DELETE -> visitor.delete(input.readSized());
        case MutationWriter.APPEND ->
            visitor.append(input.readVarLong(), input.readSized(), input.readSized());
        case MutationWriter.TRIM -> visitor.trim(input.readVarLong());
        default -> throw new CorruptDataException("unknown mutation type " + type);
      }
    }
  }

  private static BlobReference readBlobReference(ByteReader input) throws CorruptDataException {
    UUID id = new UUID(input.readLong(), input.readLong());
    long size = input.readVarLong();
    if (!BlobReference.isValidSize(size)) {
      throw new CorruptDataException("blob size " + size + " is out of range");
    }
    return new BlobReference(id, size, input.readBytes(BlobReference.SHA256_BYTES));
  }
}
