package io.crosscut.standby.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.LossDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted node from answering readers until it has persisted what its peers know.
 *
 * <p>An announced watermark is on two nodes. Unless this node's disk is proven current, either peer
 * may be the only one that still has it, so the node needs both, or an operator who accepts that
 * risk. Otherwise one peer suffices.
 */
public final class RecoveryGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryGate.class);

  /** How long the second peer has to show that it is reachable. */
  private static final long SECOND_PEER_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private static final long GROUP_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** The polls take twice the interval of a {@link LossDetector}'s unchanged reports. */
  private static final int MAX_GROUP_POLL_COUNT = 40;

  private final EventLoop loop;
  private final StoreWriter writer;
  private final PeerAdmission admission;
  private final List<String> peerNames;
  private final BooleanSupplier hasReportsOfOtherGroups;
  private final long recoveredWatermark;

  /** The {@code timeline} in the configuration of each peer that has sent its state. */
  private final Map<String, Integer> comparedPeers = new TreeMap<>();

  private boolean opening;
  private boolean open;
  private boolean isRollbackSuspected;
  private final List<Runnable> waitingTasks = new ArrayList<>();

  public RecoveryGate(
      EventLoop loop,
      StoreWriter writer,
      PeerAdmission admission,
      List<String> peerNames,
      BooleanSupplier hasReportsOfOtherGroups) {
    this.hasReportsOfOtherGroups = hasReportsOfOtherGroups;
    this.loop = loop;
    this.writer = writer;
    this.admission = admission;
    this.peerNames = peerNames;
    recoveredWatermark = writer.getDurableState().getState().watermark().epoch();
  }

  public boolean isOpen() {
    return open && admission.findExclusion().isEmpty();
  }

  /** Returns whether a peer has shown that this directory belongs to the running backup. */
  public boolean hasPeerState() {
    return !comparedPeers.isEmpty() && !admission.hasDroppedPromotion();
  }

  public void runWhenOpen(Runnable task) {
    if (open) {
      task.run();
    } else {
      waitingTasks.add(task);
    }
  }

  /** Closes the gate until both peers have reported again. See {@link RollbackDetector}. */
  public void restartRecovery() {
    if (!writer.getMetadata().isDiskCurrent()) {
      return;
    }
    isRollbackSuspected = true;
    opening = false;
    open = false;
    comparedPeers.clear();
  }

  /** Compares with {@code peer} and passes its state on to the writer. */
  public void acceptPeerState(String name, int configuredTimeline, PeerState peer) {
    boolean firstContact = comparedPeers.isEmpty();
    comparedPeers.put(name, configuredTimeline);
    if (firstContact && !isRollbackSuspected && peer.recipientWatermark() > recoveredWatermark) {
      LOGGER.warn(
          "this disk is old: it has watermark {}, but {} saw {} from it; waiting for both peers",
          recoveredWatermark,
          name,
          peer.recipientWatermark());
      writer.getMetadata().setDiskCurrent(false);
    }
    writer.getCutSaver().updatePeer(name, peer, admission.hasDroppedFloor(peer));
    if (!opening && comparedPeers.size() == peerNames.size()) {
      if (!writer.getMetadata().hasTimeline() && canStartBackup()) {
        writer.getMetadata().fenceTimeline(writer.getTimeline());
      }
      finishRecovery();
    } else if (firstContact && writer.getMetadata().isDiskCurrent()) {
      loop.schedule(SECOND_PEER_TIMEOUT_NANOS, this::handleSecondPeerTimeout);
    }
  }

  private void handleSecondPeerTimeout() {
    if (!isRollbackSuspected) {
      finishRecovery();
      return;
    }
    LOGGER.warn(
        "this node was paused, restarted or rolled back, and {} may have newer cuts; waiting for"
            + " both peers",
        listAwaitedPeers());
    writer.getMetadata().setDiskCurrent(false);
    // The batch keeps a restart from ending the wait.
    writer.runWhenDurable(() -> {});
  }

  /**
   * Recovers without the peer {@code absentName}. Returns false without a change if the other peer
   * is not connected, or if both disks are empty.
   */
  public boolean tryAcceptAbsence(String absentName) {
    if (!peerNames.contains(absentName)
        || !List.of(absentName).containsAll(listAwaitedPeers())
        || !List.of(absentName).containsAll(listDisconnectedPeers())
        || !writer.getMetadata().hasTimeline()) {
      return false;
    }
    if (!writer.getMetadata().isDiskCurrent()) {
      LOGGER.warn(
          "an operator has accepted that {} may have newer cuts; recovering without it",
          absentName);
    }
    if (!opening) {
      admission.recordRecovery();
    }
    finishRecovery();
    return true;
  }

  /** Returns what keeps this node or its catalog log from recovering, and the remedy. */
  public Optional<String> describeObstacle(boolean isCatalogRecovering) {
    Optional<String> exclusion = admission.findExclusion();
    if (exclusion.isPresent() || (open && !isCatalogRecovering)) {
      return exclusion;
    }
    List<String> absentPeers = listDisconnectedPeers();
    if (absentPeers.isEmpty()) {
      return writer.getMetadata().hasTimeline() || !isCatalogNode()
          ? Optional.empty()
          : Optional.of(
              "is configured with timeline %d, and its peers with %s; restart all three with the same value"
                  .formatted(writer.getTimeline(), comparedPeers));
    }
    if (absentPeers.size() > 1 || !writer.getMetadata().hasTimeline()) {
      return Optional.empty();
    }
    return Optional.of(
        "must compare its disk with %1$s, which may have newer cuts; start %1$s or, to continue without those, run 'crosscut recover --without %1$s'"
            .formatted(absentPeers.getFirst()));
  }

  private List<String> listDisconnectedPeers() {
    return peerNames.stream()
        .filter(name -> !writer.getCutSaver().getPeerStates().containsKey(name))
        .toList();
  }

  private List<String> listAwaitedPeers() {
    return peerNames.stream().filter(name -> !comparedPeers.containsKey(name)).toList();
  }

  /** Only three empty catalog nodes whose files agree take their timeline from those files. */
  private boolean canStartBackup() {
    return isCatalogNode()
        && comparedPeers.values().stream().allMatch(timeline -> timeline == writer.getTimeline());
  }

  private boolean isCatalogNode() {
    return writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP;
  }

  private void finishRecovery() {
    if (opening || (isCatalogNode() && !writer.getMetadata().hasTimeline())) {
      return;
    }
    opening = true;
    isRollbackSuspected = false;
    // The batch that marks the disk as current also persists the watermarks that were adopted.
    writer.getMetadata().setDiskCurrent(true);
    writer.runWhenDurable(() -> openGate(MAX_GROUP_POLL_COUNT));
  }

  /** A catalog node first waits for the other groups' claimed breaks, which flag cuts. */
  private void openGate(int remainingPollCount) {
    if (!opening) {
      return;
    }
    if (remainingPollCount > 0 && isCatalogNode() && !hasReportsOfOtherGroups.getAsBoolean()) {
      loop.schedule(GROUP_POLL_INTERVAL_NANOS, () -> openGate(remainingPollCount - 1));
      return;
    }
    open = true;
    waitingTasks.forEach(Runnable::run);
    waitingTasks.clear();
  }
}
