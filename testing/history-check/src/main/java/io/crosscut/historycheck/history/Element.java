package io.crosscut.historycheck.history;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key, as written, read or dumped.
 *
 * @param content the fingerprint of the bytes, or a group's offset; null if deleted or not found.
 *     No content is written to one key twice
 * @param offset the offset of a message that was read or dumped, or a partition's start offset
 */
public record Element(ElementKey key, @Nullable String content, @Nullable Long offset) {
  private static final int FINGERPRINT_HEX_DIGITS = 12;

  public static String computeFingerprint(byte[] bytes) {
    return formatFingerprint(bytes.length, HexFormat.of().formatHex(createSha256().digest(bytes)));
  }

  public static String formatFingerprint(long size, String sha256) {
    return size + ":" + sha256.substring(0, FINGERPRINT_HEX_DIGITS);
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError(exception);
    }
  }
}
