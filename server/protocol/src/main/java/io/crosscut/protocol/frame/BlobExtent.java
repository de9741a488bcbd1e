package io.crosscut.protocol.frame;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Consumer;

/** A blob's id and size, which determine its chunks. */
public record BlobExtent(UUID id, long size) {
  public BlobExtent {
    if (!BlobReference.isValidSize(size)) {
      throw new IllegalArgumentException("blob size " + size + " is out of range");
    }
  }

  public static BlobExtent of(BlobReference blob) {
    return new BlobExtent(blob.id(), blob.size());
  }

  /** Passes each blob that one encoded record refers to to {@code consumer}. */
  public static void findReferences(
      byte[] bytes, int offset, int length, Consumer<BlobReference> consumer) throws IOException {
    findObjects(0, bytes, offset, length, object -> consumer.accept(object.blob()));
  }

  /** Acts like {@link #findReferences}, with the key of each blob. */
  public static void findObjects(
      int streamIndex, byte[] bytes, int offset, int length, Consumer<BlobObject> consumer)
      throws IOException {
    MutationReader.visitMutations(
        bytes,
        offset,
        length,
        new MutationVisitor() {
          @Override
          public void putBlob(ByteBuffer key, BlobReference blob) {
            consumer.accept(BlobObject.copyOf(streamIndex, key, blob));
          }

          @Override
          public void put(ByteBuffer key, ByteBuffer value) {}

          @Override
          public void delete(ByteBuffer key) {}

          @Override
          public void append(long entryOffset, ByteBuffer key, ByteBuffer value) {}

          @Override
          public void trim(long startOffset) {}
        });
  }

  public static long getChunkOffset(int chunkIndex) {
    return (long) chunkIndex * Frames.TARGET_BYTES;
  }

  public int getChunkCount() {
    return Math.toIntExact(Math.ceilDiv(size, Frames.TARGET_BYTES));
  }

  public int getChunkBytes(int chunkIndex) {
    return (int) Math.min(Frames.TARGET_BYTES, size - getChunkOffset(chunkIndex));
  }

  public FrameSetId getFrameSet() {
    return FrameSetId.forBlob(id);
  }
}
