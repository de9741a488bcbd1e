package io.crosscut.protocol.frame;

/**
 * Mutations of one or more consecutive layers, each drawn with a probability that is proportional
 * to its size. The share of them that later layers have made obsolete estimates the garbage. It
 * decides only when layers are merged, never what they contain.
 *
 * @param lastEpoch the epoch at which the last of the layers ends
 * @param byteCount the uncompressed size of all their mutations and blobs
 * @param kinds of each drawn mutation, one of the constants
 * @param targets of each drawn mutation, the hash of its stream and key, or its offset
 */
public record LayerSample(long lastEpoch, long byteCount, long[] kinds, long[] targets) {
  public static final long OBSOLETE = 0;
  public static final long PUT = 1;
  public static final long DELETE = 2;

  /** An append has this kind plus its stream index. */
  public static final long FIRST_APPEND = 3;

  public LayerSample {
    if (kinds.length != targets.length) {
      throw new IllegalArgumentException("kinds and targets differ in length");
    }
  }
}
