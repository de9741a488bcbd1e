package io.crosscut.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** A key of a stream, and the blob that a record has put under it. */
public record BlobObject(int streamIndex, byte[] key, BlobReference blob) {
  public static BlobObject copyOf(int streamIndex, ByteBuffer key, BlobReference blob) {
    byte[] keyBytes = new byte[key.remaining()];
    key.duplicate().get(keyBytes);
    return new BlobObject(streamIndex, keyBytes, blob);
  }

  /** Returns the quoted key for messages, with a question mark for each control character. */
  public String formatKey() {
    return "'" + new String(key, UTF_8).replaceAll("\\p{Cc}", "?") + "'";
  }
}
