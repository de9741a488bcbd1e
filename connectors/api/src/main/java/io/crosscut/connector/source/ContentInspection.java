package io.crosscut.connector.source;

import java.io.IOException;
import java.util.Optional;

/**
 * A {@link Source} that can describe the data that it has after a divergence. Without it, {@code
 * crosscut reseed} cannot refuse an empty source. The agent calls these methods several times a
 * second while the source is diverged. Neither throws {@link SourceDivergedException}.
 */
public interface ContentInspection {
  /** Returns whether the service has no data of any application. */
  boolean isEmpty() throws IOException;

  /** Returns the origin that {@link io.crosscut.connector.restore.RebuildSupport} has stored. */
  default Optional<RebuildOrigin> findRebuildOrigin() throws IOException {
    return Optional.empty();
  }
}
