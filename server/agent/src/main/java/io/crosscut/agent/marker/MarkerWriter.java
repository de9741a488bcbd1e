package io.crosscut.agent.marker;

import io.crosscut.protocol.message.EpochRecord;
import java.util.List;

/** Journals a marker for each ended epoch of the running generation. For the event loop. */
public interface MarkerWriter {
  /** Continues {@code generation} after marker {@code lastEpoch}, which is the journal's last. */
  void start(long generation, long lastEpoch);

  /**
   * Journals the markers of {@code generation} that any agent of an external source has proposed,
   * until the next call. 0 ends that.
   */
  default void followGeneration(long generation) {}

  /** Returns whether {@link #followGeneration} must continue before {@link #start}. */
  default boolean isAwaitingMarkers(long generation) {
    return false;
  }

  /** Reports that the running generation's base, if it has one, has been read to its end. */
  default void recordBaseRead() {}

  void stop();

  /** Takes committed records in order, also while it is stopped. */
  void acceptRecords(List<EpochRecord> records);

  /** Defers the markers after {@code epoch}. */
  void setMaxMarkerEpoch(long epoch);

  long getMarkerEpoch();

  /** Returns whether the source shows an epoch that no coordinator has announced. */
  boolean isAwaitingAnnouncement();
}
