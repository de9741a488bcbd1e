package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.TopologyVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between standbys of different replica groups. */
public sealed interface GroupProtocol extends ProtocolMessage {
  /**
   * The cuts of which two nodes of one group store that group's share with equal hashes.
   *
   * @param ageEvidence {@link Watermark#ageEvidence} for the group's share of the newest of them
   * @param untrackedCuts {@link Watermark#untrackedCuts} for the group's share
   */
  record Confirmation(
      IntervalSet cuts, @Nullable EpochRecord ageEvidence, @Nullable IntervalSet untrackedCuts) {
    public static final Confirmation NONE =
        new Confirmation(IntervalSet.EMPTY, null, IntervalSet.EMPTY);

    /** Without {@code untrackedCuts}, no cut is known to be tracked. */
    public Confirmation {
      untrackedCuts = requireNonNullElse(untrackedCuts, cuts);
    }

    @Override
    public IntervalSet untrackedCuts() {
      return requireNonNull(untrackedCuts);
    }

    public Confirmation unite(Confirmation other) {
      return new Confirmation(
          cuts.unite(other.cuts),
          other.cuts.getLast() > cuts.getLast() ? other.ageEvidence : ageEvidence,
          untrackedCuts().unite(other.untrackedCuts()));
    }
  }

  /**
   * What moving the floor to a candidate means for one or several nodes.
   *
   * @param requested it would free enough of a node's disk
   * @param urgent such a node is also short of space
   * @param gainBytes the bytes that it would free, less those that compaction would rewrite
   * @param full a node with {@code requested} stores no new data
   */
  record ExpiryVote(boolean requested, boolean urgent, long gainBytes, boolean full) {
    public static final ExpiryVote NONE = new ExpiryVote(false, false, 0, false);

    public ExpiryVote add(ExpiryVote other) {
      return new ExpiryVote(
          requested || other.requested,
          urgent || other.urgent,
          gainBytes + other.gainBytes,
          full || other.full);
    }
  }

  /**
   * To each catalog node, when the confirmation changes and periodically.
   *
   * @param topologyEpoch the version of the topology by which the sender has confirmed the cuts
   * @param highestEpoch the greatest epoch that the sender knows to have been opened
   * @param closedEpoch no further break of the group's sources can flag this cut
   * @param oldestBacklogEpoch the oldest epoch that a backlogged agent of the group has to send
   * @param retention lets catalog nodes that have lost their disks recover a floor up to which the
   *     sender deletes
   * @param expiryVote concerns a move from that floor to the last candidate
   * @param requestsTopology the sender lacks the topology of the receiver's last {@link
   *     CatalogUpdate}
   */
  record GroupProgress(
      int group,
      int timeline,
      long topologyEpoch,
      Confirmation confirmation,
      long highestEpoch,
      long closedEpoch,
      long oldestBacklogEpoch,
      Retention retention,
      ExpiryVote expiryVote,
      boolean requestsTopology)
      implements GroupProtocol {}

  /**
   * From a catalog node to each sender of {@link GroupProgress}, when the watermark changes and
   * periodically.
   *
   * @param topologyVersion the topology that a node needs before it adopts the watermark and the
   *     retention
   * @param floorCandidate the floor that the catalog's leader would commit; 0 from other nodes
   * @param oldestBacklogEpoch the least such value of the other groups
   * @param sealedTimelines the timelines that a planned switchover has ended
   * @param backupId see {@link SessionProtocol.StoredHistory}
   * @param expiryCheck the sender's request as the catalog's leader
   */
  record CatalogUpdate(
      int timeline,
      TopologyVersion topologyVersion,
      Watermark watermark,
      Retention retention,
      long floorCandidate,
      long oldestBacklogEpoch,
      List<Integer> sealedTimelines,
      long backupId,
      ReplicationProtocol.@Nullable ExpiryCheck expiryCheck)
      implements GroupProtocol {}

  /**
   * Asks what the receiver has of {@code sources}, which move between its group and the sender's.
   */
  record ListSequences(List<String> sources) implements GroupProtocol {}

  /** The answer to {@link ListSequences}. */
  record SequenceList(List<ReplicationProtocol.SequenceEnd> sequences) implements GroupProtocol {}
}
