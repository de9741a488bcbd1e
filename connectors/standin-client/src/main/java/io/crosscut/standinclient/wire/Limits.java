package io.crosscut.standinclient.wire;

/** The size limits that clients and servers both enforce. */
public final class Limits {
  /** Applies to the UTF-8 encoding of keys, stream names and consumer group names. */
  public static final int MAX_KEY_BYTES = 1024;

  /** Applies to a row, a message, an object stored in the log and a chunk of a larger object. */
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /**
   * Applies to an encoded request or reply, and so to a batch and to a transfer's rows on one
   * shard.
   */
  public static final int MAX_FRAME_BYTES = 4 << 20;

  public static final long MAX_OBJECT_BYTES = 100_000_000_000L;
  public static final int MAX_PAGE_ENTRIES = 100_000;
  public static final int MAX_POLL_TIMEOUT_MS = 20_000;

  /** Applies to the unanswered requests of one client to one server. */
  public static final int MAX_PENDING_REQUESTS = 1 << 18;

  /** Applies to the unanswered requests of one client to one server. */
  public static final int MAX_PENDING_BYTES = 256 << 20;

  private Limits() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; it must be between " + min + " and " + max);
    }
  }
}
