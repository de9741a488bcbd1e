package io.crosscut.connector.source;

import io.crosscut.platform.codec.ByteWriter;
import java.nio.ByteBuffer;

/** Encodes mutations into a growing buffer. Does not move the position of its arguments. */
public final class MutationWriter implements MutationVisitor {
  static final byte PUT = 1;
  static final byte PUT_BLOB = 2;
  static final byte DELETE = 3;
  static final byte APPEND = 4;
  static final byte TRIM = 5;

  private final ByteWriter output;

  public MutationWriter(ByteWriter output) {
    this.output = output;
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    output.writeByte(PUT).writeSized(key).writeSized(value);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    output
        .writeByte(PUT_BLOB)
        .writeSized(key)
        .writeLong(blob.id().getMostSignificantBits())
        .writeLong(blob.id().getLeastSignificantBits())
        .writeVarLong(blob.size())
        .writeBytes(blob.sha256(), 0, BlobReference.SHA256_BYTES);
  }

  @Override
  public void delete(ByteBuffer key) {
    output.writeByte(DELETE).writeSized(key);
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    output.writeByte(APPEND).writeVarLong(offset).writeSized(key).writeSized(value);
  }

  @Override
  public void trim(long startOffset) {
    output.writeByte(TRIM).writeVarLong(startOffset);
  }
}
