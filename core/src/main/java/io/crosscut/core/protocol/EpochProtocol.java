package io.crosscut.core.protocol;

import java.util.List;

/**
 * Messages from and to coordinators. Agents connect to coordinators, and coordinators to standbys.
 */
public sealed interface EpochProtocol extends Message {
  /**
   * From an agent to every coordinator, once on each connection, when its source is ready.
   *
   * @param nextEpoch the first epoch whose record the agent needs
   * @param highestEpoch the greatest epoch that the source or its marker journal shows
   */
  record SubscribeEpochs(long nextEpoch, long highestEpoch) implements EpochProtocol {}

  /**
   * Committed records in order, from any coordinator to its subscribers. Records are consecutive,
   * within and across messages, except that those which the coordinator no longer has are omitted.
   */
  record EpochsOpened(List<EpochRecord> records) implements EpochProtocol {}

  /**
   * From a standby to every connected coordinator, periodically.
   *
   * @param reading the standby's clock just before it sent this message
   * @param highestEpoch the greatest epoch that the standby knows to have been opened
   */
  record StandbyBeacon(
      ClockReading reading, long highestEpoch, int topologyTimeline, long topologyEpoch)
      implements EpochProtocol {}

  /**
   * From a coordinator to every standby, periodically, so that status needs no primary node.
   *
   * @param state {@code leader}, {@code follower} or {@code recovering}
   */
  record CoordinatorReport(String state, long term, long openEpoch) implements EpochProtocol {}
}
