package io.crosscut.platform.storage;

/**
 * Locates an error by its CRC32C. A CRC is linear, so flipping a bit changes it by a syndrome that
 * depends only on the bit's distance from the end of the data.
 */
final class CrcSyndromes {
  /** Its successor is the syndrome of the highest bit of the last byte. */
  static final int INITIAL_SYNDROME = 1;

  private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

  private CrcSyndromes() {}

  /** Returns the syndrome of the bit that precedes the bit of {@code syndrome}. */
  static int computeNextSyndrome(int syndrome) {
    return (syndrome >>> 1) ^ (-(syndrome & 1) & REFLECTED_POLYNOMIAL);
  }

  /**
   * Changes the one byte of {@code bytes} that makes their CRC change by {@code syndrome}, and
   * returns false without a change if there is none.
   */
  static boolean tryCorrectByte(byte[] bytes, int syndrome) {
    int remainder = syndrome;
    for (int index = bytes.length - 1; index >= 0; index--) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        // The inverse of computeNextSyndrome.
        remainder = remainder < 0 ? (remainder ^ REFLECTED_POLYNOMIAL) << 1 | 1 : remainder << 1;
      }
      if (remainder >>> Byte.SIZE == 0) {
        bytes[index] ^= (byte) remainder;
        return true;
      }
    }
    return false;
  }
}
