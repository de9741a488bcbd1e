package io.crosscut.standby.recovery;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.SessionProtocol.StoredHistory;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.session.RefusalException;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose state a standby may adopt. It refuses a node of another backup, and one whose
 * promotions conflict with its own after a recovery without either. It also refuses all nodes once
 * it learns of a promotion without cuts that it has announced, so that it keeps them.
 */
public final class PeerAdmission {
  /** The timeline of a watermark comes from other nodes, and must not determine an allocation. */
  private static final int MAX_DESCRIBED_TIMELINE_COUNT = 10_000;

  private final StoreWriter writer;
  private final BackupIdFile backupIdFile;
  private final List<String> peerNames;
  private final Set<String> foreignNodes = new HashSet<>();
  private final PromotionComparison promotions;

  /** The history with the most promotions that a node of this backup has shown. */
  private StoredHistory promotedHistory = new StoredHistory(0, 0, List.of(), 0, null);

  public PeerAdmission(
      StoreWriter writer,
      BackupIdFile backupIdFile,
      RecoveryIdFile recoveries,
      String nodeName,
      List<String> peerNames) {
    this.writer = writer;
    this.backupIdFile = backupIdFile;
    this.peerNames = peerNames;
    promotions = new PromotionComparison(nodeName, writer, recoveries);
  }

  /** Updates the history that precedes this node's next messages. Call it before sending state. */
  public void updatePromotions(List<Promotion> loggedPromotions) {
    promotions.updateHistory(loggedPromotions);
  }

  /** Durably records that an operator lets this node recover without a peer. */
  void recordRecovery() {
    if (writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP) {
      promotions.recordRecovery();
    }
  }

  PromotionHistory getPromotionHistory() {
    return promotions.getHistory();
  }

  /** Describes this node's directory. */
  StoredHistory describeHistory() {
    List<SourceHistory> sources = writer.getView().getTopology().sources();
    Watermark watermark = writer.getDurableState().getWatermark();
    int firstTimeline = sources.isEmpty() ? 0 : sources.getFirst().timeline();
    List<Long> finalEpochs =
        IntStream.range(firstTimeline, sources.isEmpty() ? 0 : watermark.timeline())
            .limit(MAX_DESCRIBED_TIMELINE_COUNT)
            .mapToObj(timeline -> findFinalEpoch(sources, watermark, timeline))
            .toList();
    return new StoredHistory(
        backupIdFile.getBackupId(),
        firstTimeline,
        finalEpochs,
        watermark.epoch(),
        promotions.getHistory());
  }

  /** Returns a value that changes whenever other nodes must check this node's backup again. */
  long getBackupKey() {
    return backupIdFile.getBackupId() == 0 ? -getFirstTimeline() : backupIdFile.getBackupId();
  }

  /**
   * Checks the standby that has sent {@code remote}, and binds an unbound directory to its backup.
   */
  public void admitStandby(Hello remote) throws RefusalException {
    StoredHistory history = remote.history();
    if (history == null) {
      return;
    }
    if (!isOwnBackup(history)) {
      foreignNodes.add(remote.name());
      throw new RefusalException(
          "its data_directory and that of '%s' belong to different backups; give the node that has joined an empty one"
              .formatted(remote.name()));
    }
    foreignNodes.remove(remote.name());
    backupIdFile.bindDirectory(history.backupId());
    if (history.promotions() != null
        && writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP
        && peerNames.contains(remote.name())) {
      promotions.recordPeerHistory(remote.name(), history.promotions());
    }
    if (promotions.conflictsWith(remote.name())) {
      throw new RefusalException(
          "it or '%s' has a promotion that 'crosscut recover' has dropped; see 'crosscut status'"
              .formatted(remote.name()));
    }
    if (history.finalEpochs().size() > promotedHistory.finalEpochs().size()) {
      promotedHistory = history;
    }
    if (!isAdmitted(remote)) {
      throw new RefusalException("it " + findExclusion().orElseThrow());
    }
  }

  /**
   * Checks the agent or coordinator that has sent {@code remote}, and is on this node's timeline.
   * After a recovery, that number can also be of a promotion that the standbys have forgotten.
   */
  public void admitService(Hello remote) throws RefusalException {
    Retention.Policy policy = writer.getMetadata().getRetention().getPolicy();
    if (remote.promotionId() == null
        || (policy.recoveryCount() == 0 && promotions.getHistory().recoveryIds().isEmpty())) {
      return;
    }
    Promotion promotion = policy.promotion();
    int topologyTimeline = writer.getView().getTopology().timeline();
    if (promotion != null && promotion.timeline() == remote.timeline()) {
      if (!promotion.ownerId().equals(remote.promotionId())) {
        throw new RefusalException(
            "its timeline %d belongs to %s; 'crosscut recover' has dropped promotion_id %s, so stop those services"
                .formatted(remote.timeline(), promotion.location(), remote.promotionId()));
      }
    } else if (0 < topologyTimeline && topologyTimeline < remote.timeline()) {
      // Otherwise this is a separate backup, which has started after the promotion.
      throw new RefusalException(
          "it does not have the promotion to timeline %d yet".formatted(remote.timeline()));
    }
  }

  /** Returns whether this node may adopt state from the standby that has sent {@code remote}. */
  public boolean isAdmitted(Hello remote) {
    StoredHistory history = remote.history();
    IntervalSet droppedCuts = findDroppedCuts();
    if (promotions.conflictsWith(remote.name())) {
      return false;
    }
    if (history == null) {
      return droppedCuts.isEmpty();
    }
    return isOwnBackup(history)
        && (droppedCuts.isEmpty()
            || (history.findFinalEpoch(getSavedTimeline()).isEmpty()
                && history.savedEpoch() >= droppedCuts.findFirstPresent(0)));
  }

  /**
   * Returns whether a promotion has dropped the cut at the floor of {@code peer}. That floor would
   * expire the final cut, and cuts of the next timeline.
   */
  boolean hasDroppedFloor(PeerState peer) {
    Watermark watermark = peer.watermark();
    if (watermark.timeline() >= getSavedTimeline()) {
      return false;
    }
    long finalEpoch =
        describeHistory().findFinalEpoch(watermark.timeline()).orElse(Topology.MAX_EPOCH);
    long floorEpoch = peer.retention().floorEpoch();
    return finalEpoch < floorEpoch && floorEpoch <= watermark.epoch();
  }

  /** Returns whether both peers belong to another backup than this node's directory. */
  public boolean isForeignDirectory() {
    return foreignNodes.containsAll(peerNames);
  }

  /**
   * Returns whether the peers have recovered without this node's fence or promotion. Their later
   * cuts can have the numbers and sequence ids of its own, so nobody may use its state.
   */
  public boolean hasDroppedPromotion() {
    return promotions.isOwnHistoryDropped();
  }

  /**
   * Returns whether this node has a fence or promotion that a recovery of {@code readerHistory} has
   * dropped. A node that reaches no peer learns that only from the reader.
   */
  public boolean isDroppedByReader(@Nullable PromotionHistory readerHistory) {
    return readerHistory != null
        && writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP
        && !promotions.getHistory().hasRecoveriesOf(readerHistory)
        && !readerHistory.includes(promotions.getHistory());
  }

  /** Returns why this node cannot be a member of its group, and the remedy. */
  Optional<String> findExclusion() {
    if (isForeignDirectory()) {
      return Optional.of(
          "has the data_directory of another backup than its peers; restart it with an empty one");
    }
    if (hasDroppedPromotion() && !promotions.hasAllHistories()) {
      return Optional.of(
          "has a promotion to timeline %d that one peer lacks since 'crosscut recover'; start the other peer, and erase no disk. If that is lost, keep only the standby with the intended history running, and restart it"
              .formatted(writer.getTimeline()));
    }
    if (hasDroppedPromotion()) {
      return Optional.of(
          "has a promotion to timeline %d, which 'crosscut recover' has dropped; to save its cuts, start it where its peers cannot reach it and run 'crosscut restore' with --from this node; then restart it with an empty data_directory"
              .formatted(writer.getTimeline()));
    }
    IntervalSet droppedCuts = findDroppedCuts();
    return droppedCuts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "keeps the announced cuts %s, which a promotion has dropped; save them with 'crosscut restore --cut %d' and --from this node%s, and then restart it with an empty data_directory"
                .formatted(
                    droppedCuts,
                    droppedCuts.getLast(),
                    writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP
                        ? ""
                        : " and two of each other group"));
  }

  /**
   * A directory of an earlier release can lack the id. A separate backup starts on a later
   * timeline.
   */
  private boolean isOwnBackup(StoredHistory history) {
    if (history.backupId() != 0 && backupIdFile.getBackupId() != 0) {
      return history.backupId() == backupIdFile.getBackupId();
    }
    return history.firstTimeline() == 0
        || getFirstTimeline() == 0
        || history.firstTimeline() == getFirstTimeline();
  }

  /**
   * Returns the saved cuts above the final one, if a peer had one of them and has lost it. Any
   * promotion can drop cuts that only one node had, because those were never announced.
   */
  private IntervalSet findDroppedCuts() {
    NodeState state = writer.getDurableState().getState();
    long finalEpoch = promotedHistory.findFinalEpoch(getSavedTimeline()).orElse(Topology.MAX_EPOCH);
    boolean isLastCopy =
        writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP
            && state.watermark().epoch() > finalEpoch
            && state.peerWatermarks().values().stream().anyMatch(epoch -> epoch > finalEpoch)
            && writer.getCutSaver().getPeerStates().values().stream()
                .noneMatch(
                    peer ->
                        peer.watermark().timeline() == getSavedTimeline()
                            && peer.watermark().epoch() > finalEpoch);
    return isLastCopy
        ? state.watermark().savedEpochs().subtract(IntervalSet.ofRange(0, finalEpoch))
        : writer.getMetadata().getDroppedCuts();
  }

  private int getSavedTimeline() {
    return writer.getDurableState().getWatermark().timeline();
  }

  private int getFirstTimeline() {
    List<SourceHistory> sources = writer.getView().getTopology().sources();
    return sources.isEmpty() ? 0 : sources.getFirst().timeline();
  }

  private static long findFinalEpoch(
      List<SourceHistory> sources, Watermark watermark, int timeline) {
    long nextFirstEpoch =
        sources.stream()
            .filter(source -> source.timeline() > timeline)
            .mapToLong(SourceHistory::getFirstEpoch)
            .min()
            .orElse(Topology.MAX_EPOCH);
    return watermark.savedEpochs().intersect(IntervalSet.ofRange(0, nextFirstEpoch - 1)).getLast();
  }
}
