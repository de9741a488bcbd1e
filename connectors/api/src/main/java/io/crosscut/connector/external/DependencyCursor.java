package io.crosscut.connector.external;

import java.io.IOException;

/** Reads the tokens of the writes between two markers. One that has failed is not read again. */
public interface DependencyCursor {
  /**
   * Passes the next writes to {@code sink}, and stops soon after {@code maxBytes} of log.
   *
   * @return whether it has reached the end marker
   */
  boolean readDependencies(int maxBytes, DependencySink sink) throws IOException;
}
