package io.crosscut.connector.source;

import java.io.IOException;

/** A {@link Source} whose stored data records the names of its streams and its origin. */
public interface TopologyBinding {
  /**
   * Compares the service's data with {@code source}, which also names the streams that {@link
   * Admission#admitStreams} counts. Later markers have a position for each of them, admitted or
   * not. The agent calls this several times a second, and passes the same instance until the
   * topology changes.
   *
   * @throws SourceDivergedException if a stream index has another name in the service than in
   *     {@code source}, or if the service lacks required promoted data
   */
  void followTopology(CommittedSource source) throws IOException;
}
