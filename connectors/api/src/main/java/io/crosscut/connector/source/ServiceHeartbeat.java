package io.crosscut.connector.source;

/** A {@link Source} that can tell whether its service runs. Only status uses it. */
public interface ServiceHeartbeat {
  /**
   * Returns the time since the service last showed that it can commit, or 0 if that is unknown. Any
   * thread calls it, also before {@link Source#isReady}, and it must not block.
   */
  long getHeartbeatAgeNanos();
}
