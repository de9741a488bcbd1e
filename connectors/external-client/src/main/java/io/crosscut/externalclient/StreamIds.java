package io.crosscut.externalclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Derives a stream's id from names that its server reports, so that clients configure none. */
public final class StreamIds {
  private static final long RUN_ID_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private StreamIds() {}

  /**
   * Returns the id with which a source claims the positions of one run of a server, because servers
   * that were cloned from one image share {@code streamId}. Run 0 has the positions without a run.
   */
  public static long computeRunStreamId(long streamId, long runId) {
    return streamId + (runId + 1) * RUN_ID_MULTIPLIER;
  }

  /**
   * Returns the first 8 bytes of the SHA-256 of {@code names}, each of which is in UTF-8 and
   * followed by a zero byte. The first name is the kind of service. Callers should cache the
   * result.
   */
  public static long computeStreamId(String... names) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java runtime lacks SHA-256", e);
    }
    for (String name : names) {
      digest.update(name.getBytes(UTF_8));
      digest.update((byte) 0);
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
