package io.crosscut.connector.source;

import java.io.IOException;
import java.util.Optional;

/**
 * A {@link Source} whose service adopts the epochs of tokens, and stamps its records with them
 * (rules 2 and 4).
 */
public interface EpochStamping {
  /** Returns the greatest epoch that is open at the source or that a committed record carries. */
  long getHighestEpoch() throws IOException;

  /**
   * Gives the service the key with which it authenticates the epochs of tokens. Idempotent.
   *
   * @return whether the service uses the key, and will still have it after a reboot
   */
  boolean installEpochKey(EpochKey key) throws IOException;

  /** Returns the key that the service has from an earlier {@link #installEpochKey}. */
  Optional<EpochKey> findEpochKey() throws IOException;
}
