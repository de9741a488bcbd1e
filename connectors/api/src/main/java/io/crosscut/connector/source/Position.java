package io.crosscut.connector.source;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A point in the history of one stream, in its connector's encoding. The backup stores it and tests
 * it for equality; {@link Source#comparePositions} orders it, and {@link
 * io.crosscut.connector.Connector#describePosition} formats it. Nobody may modify {@code bytes}.
 */
public record Position(byte[] bytes) {
  /** Every delta stores the position of each stream, and every claim of a writer its tail. */
  public static final int MAX_BYTES = 1 << 20;

  public Position {
    if (bytes.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "a position has " + bytes.length + " bytes, and the limit is " + MAX_BYTES);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position position && Arrays.equals(bytes, position.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "0x" + HexFormat.of().formatHex(bytes);
  }
}
