package io.crosscut.externalclient;

/**
 * The log of a stream up to {@code position}, such as a WAL location or the offset after a message.
 *
 * @param history distinguishes logs that can have other records at the same position, such as
 *     PostgreSQL timelines; 0 if the client cannot tell. If servers can share a stream id, its bits
 *     from {@link #RUN_ID_SHIFT} name the run of the server that has replied
 */
public record PositionDependency(long streamId, long history, long position)
    implements ExternalDependency {
  public static final int RUN_ID_SHIFT = 33;

  public PositionDependency {
    if (history < 0 || position < 0) {
      throw new IllegalArgumentException(
          "history is " + history + " and position is " + position + "; neither may be negative");
    }
  }

  /** Returns the result of {@link StreamIds#computeRunStreamId} for the run in {@link #history}. */
  public long computeRunStreamId() {
    return StreamIds.computeRunStreamId(streamId, history >>> RUN_ID_SHIFT);
  }
}
