package io.crosscut.connector.source;

import java.io.IOException;

/**
 * A {@link Source} whose service accepts writes only once the backup covers them (rules 1 and 19).
 */
public interface Admission {
  /**
   * Raises {@code open_epoch} to at least {@code firstEpoch}, and then lets the service accept
   * writes on its first {@code streamCount} streams (rule 1). Idempotent. Later markers have {@code
   * streamCount} entries, or more if the service already accepts writes on more streams.
   */
  void admitStreams(int streamCount, long firstEpoch) throws IOException;

  /**
   * States that the backup has no write that the service lacks, or that an operator has accepted
   * the loss. A service with an empty disk serves no request before this (rule 19).
   */
  void confirmHistory() throws IOException;
}
