package io.crosscut.protocol.message;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Message;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Messages from and to coordinators. Agents connect to coordinators, and coordinators to standbys.
 */
public sealed interface EpochProtocol extends ProtocolMessage {
  /**
   * From an agent to every coordinator, once on each connection, when its source is ready.
   *
   * @param announcedEpoch the last epoch whose record the agent has accepted, or 0
   * @param sourceEpoch the greatest epoch that the source shows
   * @param promisedIncarnation the only incarnation whose coordinators may answer
   * @param acceptedIncarnation the last incarnation from which the agent has accepted anything
   */
  record SubscribeEpochs(
      long announcedEpoch, long sourceEpoch, long promisedIncarnation, long acceptedIncarnation)
      implements EpochProtocol {}

  /**
   * Asks an agent to accept nothing more from lower incarnations. An incarnation is one unbroken
   * history of the coordinators' log. The agent stores its promise and subscribes again.
   */
  record RequestPromise(long incarnation) implements EpochProtocol {}

  /**
   * From an agent, before its subscription and on each change. A copy of a source does not know
   * what the writer has accepted, so coordinators count only a writer's promise and stored
   * topology.
   */
  record WriterStatus(boolean isWriter) implements EpochProtocol {}

  /**
   * From a leader that waits for a {@link WriterStatus}. An agent without a topology uses {@code
   * source} only for the writer election, because it may be outdated.
   */
  record SourceHint(SourceHistory source) implements EpochProtocol {}

  /**
   * From an agent that cannot reach the coordinator {@code peer} to a catalog standby, and from
   * there to that coordinator, with the agent as {@code peer}.
   *
   * @param relayId chosen by the standby; an agent has one relay on a connection, and sends 0
   */
  record OpenRelay(long relayId, String peer) implements EpochProtocol {}

  /** One encoded message of a relayed subscription, in either direction. */
  record RelayedMessage(long relayId, byte[] content) implements EpochProtocol {
    public static RelayedMessage wrapMessage(long relayId, Message message) {
      return new RelayedMessage(
          relayId, BinaryCodec.encode((ProtocolMessage) message, ProtocolMessage.class));
    }

    /** Returns the message, unless it is undecodable or inconsistent. */
    public Optional<Message> decodeContent() {
      try {
        return Optional.<Message>of(BinaryCodec.decode(content, ProtocolMessage.class))
            .filter(MessageValidator::isConsistent);
      } catch (IOException _) {
        return Optional.empty();
      }
    }
  }

  /** Between a standby and a coordinator. The standby closes the agent's connection. */
  record CloseRelay(long relayId) implements EpochProtocol {}

  /** From a coordinator, before any topology or record that is committed with or after it. */
  record EpochKeyCommitted(EpochKey key) implements EpochProtocol {}

  /**
   * From an agent, before its subscription, and in each epoch while {@code key} is in use but not
   * enforced.
   *
   * @param isInUse whether the agent's service attaches MACs of the durable {@code key}
   */
  record EpochKeyStored(EpochKey key, boolean isInUse) implements EpochProtocol {}

  /** From an agent whose source shows {@code epoch} before it has been announced. */
  record QueryEpoch(long epoch) implements EpochProtocol {}

  /** From the leader: it had not proposed {@code epoch} when it received the query. */
  record EpochNotOpened(long epoch) implements EpochProtocol {}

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
   * @param incompleteGroups the other groups with a source and a node that {@code highestEpoch} may
   *     omit
   * @param backupId see {@link SessionProtocol.StoredHistory}
   * @param decisions null unless the sender has one that its topology lacks
   * @param overloadedAtEpoch the first unsaved epoch while the sender is short of CPU, and else 0
   */
  record StandbyBeacon(
      ClockReading reading,
      long highestEpoch,
      int topologyTimeline,
      long topologyEpoch,
      List<Integer> incompleteGroups,
      long backupId,
      @Nullable CatalogDecisions decisions,
      long overloadedAtEpoch)
      implements EpochProtocol {}

  /**
   * From a coordinator to every standby, periodically, so that status needs no primary node.
   *
   * @param state {@code leader}, {@code follower} or {@code recovering}
   * @param awaitedStandbys describes the standbys without which this leader opens no epoch
   * @param obstacle why this coordinator refuses the standbys or closes no cut, and the remedy
   * @param awaitedSources the external sources whose markers this leader is waiting for
   * @param extraIntervalCount see {@link EpochRecord}; a leader includes those of the open epoch
   */
  record CoordinatorReport(
      String state,
      long term,
      long openEpoch,
      List<String> awaitedStandbys,
      @Nullable String obstacle,
      List<String> awaitedSources,
      long extraIntervalCount)
      implements EpochProtocol {
    public CoordinatorReport(String state, long term, long openEpoch) {
      this(state, term, openEpoch, List.of(), null, List.of(), 0);
    }
  }
}
