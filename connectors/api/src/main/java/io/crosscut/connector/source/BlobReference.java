package io.crosscut.connector.source;

import java.util.UUID;

/** Names a large value stored outside the log. Exactly one record refers to each blob. */
public record BlobReference(UUID id, long size, byte[] sha256) {
  public static final int SHA256_BYTES = 32;
  public static final long MAX_BYTES = 8L << 40;

  public static boolean isValidSize(long size) {
    return size >= 0 && size <= MAX_BYTES;
  }
}
