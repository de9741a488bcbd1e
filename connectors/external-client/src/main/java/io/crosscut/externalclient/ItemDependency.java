package io.crosscut.externalclient;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Something that has no log position when a client sees it, such as an object version or a Kafka
 * transaction.
 *
 * @param itemId in the notation of the stream's connector; 1 to {@link #MAX_ITEM_ID_BYTES} of UTF-8
 */
public record ItemDependency(long streamId, String itemId) implements ExternalDependency {
  /** Has room for an S3 key and a version id of 1,024 bytes each. */
  public static final int MAX_ITEM_ID_BYTES = 4096;

  public ItemDependency {
    int byteCount = itemId.getBytes(UTF_8).length;
    if (byteCount == 0 || byteCount > MAX_ITEM_ID_BYTES) {
      throw new IllegalArgumentException(
          "itemId has " + byteCount + " bytes; it needs 1 to " + MAX_ITEM_ID_BYTES);
    }
  }
}
