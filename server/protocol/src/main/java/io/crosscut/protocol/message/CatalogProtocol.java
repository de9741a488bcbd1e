package io.crosscut.protocol.message;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Read requests to a standby. Each request gets one reply, in any order. */
public sealed interface CatalogProtocol extends ProtocolMessage {
  /**
   * A query with an id that the reply repeats.
   *
   * @param backupId unless it is 0, a node of another backup only reports its own state
   * @param promotions those of the sender's last reading, if that has shown a recovery. A catalog
   *     node whose promotion that recovery has dropped only reports its own state
   */
  record Request(long id, Query query, long backupId, @Nullable PromotionHistory promotions)
      implements CatalogProtocol {
    public Request(long id, Query query) {
      this(id, query, 0, null);
    }
  }

  /** The answer to the request with the same id. */
  record Reply(long id, Answer answer) implements CatalogProtocol {}

  /** The content of a request. */
  sealed interface Query {}

  /** The content of a reply. */
  sealed interface Answer {}

  /**
   * Answered by {@link NodeReport} once the node's durable watermark reaches {@code awaitedEpoch},
   * or after {@code maxWaitMs}.
   *
   * @param knownWatermark a watermark that another node reported, for this node to persist. Unless
   *     the sender is a standby or an administrator, the node awaits it from a peer instead
   * @param detailed if false, the report omits what grows with the cluster: {@code sources}, {@code
   *     coordinators}, {@code promotion}, {@code versions} and {@code missingCuts}
   * @param historySeconds the length of the report's {@code ageHistory}
   */
  record ReadReport(
      Watermark knownWatermark,
      long awaitedEpoch,
      long maxWaitMs,
      boolean detailed,
      int historySeconds)
      implements Query {}

  /**
   * Answered at once by a detailed {@link NodeReport} that has the disk's watermark even if the
   * node is still {@code recovering}. Those cuts were saved, but any number of later ones may
   * exist.
   */
  record ReadLocalReport() implements Query {}

  /**
   * An operator accepts that {@code peer} may have newer state, so that the node recovers from its
   * other peer alone. Answered like {@link ReadLocalReport}, and repeated until that shows the
   * effect.
   */
  record AcceptAbsence(String peer) implements Query {}

  /** Answered by {@link AuditEntries}. */
  record ReadAuditLog() implements Query {}

  /**
   * Gives the audit log a command's own description of the data that it is about to read. A node
   * records a read without one too. Answered by empty {@link AuditEntries}.
   */
  record DeclareRead(String action, String detail) implements Query {
    /** Any other action needs an administrator. */
    public static final Set<String> RESTORE_ACTIONS = Set.of("restore", "drill", "follow");
  }

  /** A node's copy of the audit log. */
  record AuditEntries(List<AuditEntry> entries) implements Answer {}

  /** Answered by {@link StoredTopology}. */
  record ReadTopology() implements Query {}

  /** Answered by {@link StoredStart}, for cut {@code epoch} of a generation. */
  record ReadStart(SequenceId sequence, long epoch) implements Query {}

  /**
   * Answered by {@link Verification}. The first query with a new id starts a scrub at full speed.
   */
  record Verify(long id) implements Query {}

  /** Answered by {@link Deltas}: consecutive complete deltas, possibly fewer or none. */
  record ReadDeltas(SequenceId sequence, long firstEpoch, int count) implements Query {}

  /** Answered by {@link Deltas}: the newest complete delta, saved or not, if there is one. */
  record ReadLastDelta(SequenceId sequence) implements Query {}

  /** Answered by {@link StoredTails}, also after the fence. */
  record ReadTails(SequenceId sequence, String agent) implements Query {}

  /** The ends of the log that agents have reported from the location of the last writer. */
  record StoredTails(List<Marker> tails) implements Answer {}

  /**
   * Answered by {@link StoredFrames}: consecutive frames of a complete delta, possibly fewer or
   * none. A count beyond the last record frame continues with those of the following deltas.
   */
  record ReadFrames(SequenceId sequence, long epoch, FrameSetId set, int firstIndex, int count)
      implements Query {}

  /**
   * Answered by {@link Verdicts}, for cut {@code epoch} of a generation.
   *
   * @param connectionIds one for each proof of a token, whose MAC the node then verifies; none for
   *     proofs that a service has verified
   * @param isDependencyCheck a standby asks for the verified dependencies of an unsaved cut
   */
  record CheckProofs(
      SequenceId sequence,
      long epoch,
      List<Proof> proofs,
      List<Long> connectionIds,
      boolean isDependencyCheck)
      implements Query {
    public CheckProofs(SequenceId sequence, long epoch, List<Proof> proofs) {
      this(sequence, epoch, proofs, List.of(), false);
    }
  }

  /** Whether a cut has the writes of a {@link Proof}; the most conclusive first. */
  enum Verdict {
    /** The cut's history has another fingerprint there, or ends before. */
    ABSENT,
    /** The cut's history has the fingerprint. */
    MATCHES,
    /** The cut's history has the fingerprint, but no key of the standby verifies the MAC. */
    UNAUTHENTIC,
    /** The standby has no fingerprint of that position. */
    UNKNOWN;

    public Verdict getStronger(Verdict other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  /**
   * The answer to {@link CheckProofs}.
   *
   * @param chain the hash of the node's history of the source up to the cut
   * @param verdicts one for each proof; none if the node does not store the cut
   * @param cutPosition the log position of the source's marker in the cut; 0 from an earlier
   *     release
   */
  record Verdicts(long chain, List<Verdict> verdicts, long cutPosition) implements Answer {}

  /**
   * One standby's view of the cluster.
   *
   * @param recovering the node has not yet compared its disk with its peers, so its watermark must
   *     not be used
   * @param timeline the node refuses earlier timelines
   * @param provenAgeNanos an upper bound on the watermark's age, if this node's clock proves one
   * @param wallClockAgeNanos the age by comparing wall clocks, if there is any age evidence
   * @param coordinators the recent report of each coordinator that sent one
   * @param promotion the newest one in the node's catalog log
   * @param versions by name, of the node and of the senders of its recent reports
   * @param obstacle what keeps the node from recovering, and the remedy; it follows the node's name
   * @param peerConnectionIds by peer, a value that changes when the node starts, or opens the
   *     connection for its state. A peer process that started later has not received that state
   * @param recoveredAfterFence the pending promotion may drop cuts of {@code watermark} although a
   *     second node has them, so this report confirms none
   * @param announcedEpoch the newest cut of {@code watermark} that the node knows a peer to have
   *     persisted; always set, but pinned as optional
   * @param backupId 0 until the node's directory is bound to a backup
   * @param hasWithdrawnSeal a switchover was cancelled, and no later cut shows that the agents work
   * @param followerEpochs by host and directory, the last cut that each recent follower has leased
   * @param recoveryIds see {@link PromotionHistory}
   */
  record NodeReport(
      boolean recovering,
      int timeline,
      Watermark watermark,
      StorageReport storage,
      @Nullable Long provenAgeNanos,
      @Nullable Long wallClockAgeNanos,
      List<SourceReport> sources,
      Map<String, CoordinatorReport> coordinators,
      @Nullable Promotion promotion,
      AgeHistory ageHistory,
      Map<String, NodeVersion> versions,
      @Nullable String obstacle,
      Map<String, Long> peerConnectionIds,
      boolean recoveredAfterFence,
      @Nullable Long announcedEpoch,
      long backupId,
      boolean hasWithdrawnSeal,
      Map<String, Long> followerEpochs,
      List<Long> recoveryIds)
      implements Answer {
    /** Returns the node's fence, its newest promotion, and its recoveries. */
    public PromotionHistory createPromotionHistory() {
      return PromotionHistory.create(
          timeline, storage.retention(), List.of(), recoveryIds, !recovering);
    }
  }

  /**
   * A node's disk, and the committed decisions that it has.
   *
   * @param missingCuts the restorable cuts that the node lacks
   * @param full the node stores no new data
   * @param catalogRecovering the node has not caught up with the catalog log
   * @param lostCuts what a catalog node knows to be missing on every reporting node of a group
   * @param ownLostCuts what is lost if this node is the only one left
   * @param alerts those that a standby of any group knows, and the topology lacks
   */
  record StorageReport(
      int topologyTimeline,
      long topologyEpoch,
      Retention retention,
      IntervalSet missingCuts,
      long usedBytes,
      long limitBytes,
      boolean full,
      boolean compacting,
      boolean catalogRecovering,
      LostCuts lostCuts,
      LostCuts ownLostCuts,
      List<LossAlert> alerts) {}

  /**
   * One source as a standby sees it.
   *
   * @param reproducibleEpochs the epochs at which the node can reproduce the source
   * @param chainBroken a delta of the newest generation does not continue the stored history
   * @param agent the agent's latest report; null if it has sent none recently
   * @param sentBytesPerS the recent rate of that report's {@code sentBytes}
   * @param statesByAgent the state of each of the source's agents that has reported recently
   */
  record SourceReport(
      String source,
      IntervalSet reproducibleEpochs,
      boolean chainBroken,
      @Nullable AgentReport agent,
      long sentBytesPerS,
      Map<String, AgentState> statesByAgent) {
    /** Creates a report without {@code statesByAgent}. */
    public SourceReport(
        String source,
        IntervalSet reproducibleEpochs,
        boolean chainBroken,
        @Nullable AgentReport agent,
        long sentBytesPerS) {
      this(source, reproducibleEpochs, chainBroken, agent, sentBytesPerS, Map.of());
    }
  }

  /**
   * The newest state before a cut that the node has.
   *
   * @param layers those of its base, in the order in which they apply; none for the empty state
   * @param requestsEviction whether the node needs the archive to take over {@code layers}
   */
  record StoredStart(boolean found, long epoch, List<StoredLayer> layers, boolean requestsEviction)
      implements Answer {
    public StoredStart(boolean found, long epoch, List<StoredLayer> layers) {
      this(found, epoch, layers, false);
    }
  }

  /**
   * A complete layer of a base.
   *
   * @param partCount 0 for an unsorted layer whose records the archive has only in their deltas
   * @param initialChains the streams' hash chains before the first of those deltas
   */
  record StoredLayer(SequenceId sequence, long partCount, long[] initialChains) {
    public StoredLayer(SequenceId sequence, long partCount) {
      this(sequence, partCount, new long[0]);
    }
  }

  /**
   * The progress of a scrub.
   *
   * @param damagedCount the damaged deltas and parts that it has found
   * @param repairedBytes what the node has fetched from peers for its oldest missing data so far
   * @param corruptObjects the first objects that were shipped with wrong content
   */
  record Verification(
      boolean finished,
      long checkedBytes,
      long damagedCount,
      long repairedBytes,
      IntervalSet missingCuts,
      List<String> corruptObjects)
      implements Answer {}

  /** The answer to any query that the role of the operator's key does not permit. */
  record Denied(String reason) implements Answer {}

  /** The sources that the node's cuts cover. */
  record StoredTopology(Topology topology) implements Answer {}

  /** A complete delta and the total payload of its record and blob frames. */
  record Delta(DeltaManifest manifest, long compressedBytes) {}

  /** The answer to {@link ReadDeltas}. */
  record Deltas(List<Delta> deltas) implements Answer {}

  /** The answer to {@link ReadFrames}. */
  record StoredFrames(List<Frame> frames) implements Answer {}
}
