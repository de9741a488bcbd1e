package io.crosscut.restore;

import io.crosscut.connector.source.MutationVisitor;
import java.nio.ByteBuffer;

/** Ignores everything but blobs. */
@FunctionalInterface
public interface BlobVisitor extends MutationVisitor {
  @Override
  default void put(ByteBuffer key, ByteBuffer value) {}

  @Override
  default void delete(ByteBuffer key) {}

  @Override
  default void append(long offset, ByteBuffer key, ByteBuffer value) {}

  @Override
  default void trim(long startOffset) {}
}
