package io.crosscut.s3.record;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Bounds the blobs that are downloaded and not yet shipped. Not thread-safe. */
public final class SpoolSpace {
  /** Three seconds of a link of 1,400 Mbit/s. */
  private static final long READ_AHEAD_BYTES = 512 << 20;

  /** Whatever their sizes, one blob is downloaded while another is shipped. */
  private static final int MIN_BLOB_COUNT = 2;

  /** Production may share the file system, so the files take at most this part of what is free. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private final Path directory;
  private final long readAheadBytes;
  private final Map<UUID, SpooledBlob> blobs = new HashMap<>();
  private long contentBytes;
  private long fileBytes;

  public SpoolSpace(Path directory, long readAheadBytes) {
    this.directory = directory;
    this.readAheadBytes = readAheadBytes;
  }

  static SpoolSpace createDefault() {
    return new SpoolSpace(Path.of(System.getProperty("java.io.tmpdir")), READ_AHEAD_BYTES);
  }

  /** Returns null if {@code version} must wait for the release of an earlier blob. */
  @Nullable SpooledBlob tryAddBlob(Bucket bucket, ObjectVersion version, UUID blobId) {
    if (blobs.size() >= MIN_BLOB_COUNT && contentBytes + version.size() > readAheadBytes) {
      return null;
    }
    long maxFileBytes = directory.toFile().getUsableSpace() / FREE_SPACE_DIVISOR;
    boolean hasSpace = fileBytes + version.size() <= maxFileBytes;
    if (!hasSpace && fileBytes > 0) {
      return null;
    }
    SpooledBlob blob = new SpooledBlob(bucket, version, hasSpace ? directory : null);
    blobs.put(blobId, blob);
    contentBytes += blob.getContentBytes();
    fileBytes += blob.getFileBytes();
    return blob;
  }

  @Nullable SpooledBlob findBlob(UUID blobId) {
    return blobs.get(blobId);
  }

  void removeBlob(UUID blobId) {
    SpooledBlob blob = blobs.remove(blobId);
    if (blob != null) {
      contentBytes -= blob.getContentBytes();
      fileBytes -= blob.getFileBytes();
      // Freeing a large file blocks.
      Thread.startVirtualThread(blob::close);
    }
  }

  void removeAllBlobs() {
    List.copyOf(blobs.keySet()).forEach(this::removeBlob);
  }
}
