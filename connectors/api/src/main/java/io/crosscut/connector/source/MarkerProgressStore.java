package io.crosscut.connector.source;

import java.io.IOException;

/**
 * A {@link Source} that records the progress of its markers in storage that is rolled back with its
 * data. Without it, the loss of the agent's journal is reported as a break.
 */
public interface MarkerProgressStore {
  /**
   * The greatest arguments of {@link Source#placeMarkers} in the service's present history; 0 if
   * unknown.
   *
   * @param journaledEpoch the epoch of {@code previous}, which the agent had made durable
   * @param placedEpoch {@code lastEpoch}
   */
  record MarkerProgress(long journaledEpoch, long placedEpoch) {
    public static final MarkerProgress NONE = new MarkerProgress(0, 0);

    public MarkerProgress getMaximum(MarkerProgress other) {
      return new MarkerProgress(
          Math.max(journaledEpoch, other.journaledEpoch), Math.max(placedEpoch, other.placedEpoch));
    }
  }

  /**
   * Returns what the service's own storage says about the calls of {@link Source#placeMarkers}. It
   * tells the loss of the agent's journal, which is no break, from a rollback of the whole host.
   */
  MarkerProgress readMarkerProgress() throws IOException;
}
