package io.crosscut.client;

import java.nio.ByteBuffer;

/**
 * A hybrid logical clock value, compared by epoch, then physical time, then logical counter. The
 * epoch decides cuts; the other two order causally related writes within an epoch.
 */
public record HybridTimestamp(long epoch, long physicalMicros, int logicalCounter)
    implements Comparable<HybridTimestamp> {
  /** Precedes every write. */
  public static final HybridTimestamp ZERO = new HybridTimestamp(0, 0, 0);

  /** The size of the binary encoding. */
  public static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

  public HybridTimestamp {
    if (epoch < 0 || physicalMicros < 0 || logicalCounter < 0) {
      throw new IllegalArgumentException(
          "timestamp ("
              + epoch
              + ", "
              + physicalMicros
              + ", "
              + logicalCounter
              + ") has a negative component");
    }
  }

  public static HybridTimestamp readFrom(ByteBuffer input) {
    return new HybridTimestamp(input.getLong(), input.getLong(), input.getInt());
  }

  public void writeTo(ByteBuffer output) {
    output.putLong(epoch).putLong(physicalMicros).putInt(logicalCounter);
  }

  public static HybridTimestamp max(HybridTimestamp first, HybridTimestamp second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  /** Returns this timestamp, or the least timestamp of {@code minEpoch} if that is greater. */
  public HybridTimestamp raiseToEpoch(long minEpoch) {
    return epoch >= minEpoch ? this : new HybridTimestamp(minEpoch, 0, 0);
  }

  /**
   * Returns a greater timestamp of the same epoch that is as near to {@code wallMicros} as
   * possible.
   */
  public HybridTimestamp computeSuccessor(long wallMicros) {
    if (wallMicros > physicalMicros) {
      return new HybridTimestamp(epoch, wallMicros, 0);
    }
    return logicalCounter == Integer.MAX_VALUE
        ? new HybridTimestamp(epoch, physicalMicros + 1, 0)
        : new HybridTimestamp(epoch, physicalMicros, logicalCounter + 1);
  }

  @Override
  public int compareTo(HybridTimestamp other) {
    if (epoch != other.epoch) {
      return Long.compare(epoch, other.epoch);
    }
    return physicalMicros != other.physicalMicros
        ? Long.compare(physicalMicros, other.physicalMicros)
        : Integer.compare(logicalCounter, other.logicalCounter);
  }
}
