package io.crosscut.externalclient;

/**
 * The log of a stream up to {@code position}, such as a WAL location or the offset after a message.
 *
 * @param history distinguishes logs that can have other records at the same position, such as
 *     PostgreSQL timelines; 0 if the client cannot tell
 */
public record PositionDependency(long streamId, long history, long position)
    implements ExternalDependency {
  public PositionDependency {
    if (history < 0 || position < 0) {
      throw new IllegalArgumentException(
          "history is " + history + " and position is " + position + "; neither may be negative");
    }
  }
}
