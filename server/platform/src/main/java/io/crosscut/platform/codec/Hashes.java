package io.crosscut.platform.codec;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The checksums and hashes of the stored formats. */
public final class Hashes {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private Hashes() {}

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Returns the 64-bit XXH3 hash, which detects accidents but not deliberate forgery. */
  public static long computeHash(byte[] bytes, int offset, int length) {
    return XXH3.hashBytesToLong(bytes, offset, length);
  }

  /** Returns the hash chain that results from adding {@code value} to {@code chain}. */
  public static long extendChain(long chain, long value) {
    return XXH3.hashLongLongToLong(chain, value);
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }
}
