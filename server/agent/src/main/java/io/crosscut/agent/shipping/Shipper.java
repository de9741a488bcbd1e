package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.marker.HistoryGuard;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ships the deltas of one generation to one replica group. It starts a session after the newest
 * delta that two standbys have, once their markers are found in the source's history, and paces it.
 */
final class Shipper implements StandbyLink.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shipper.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long MIN_WINDOW_BYTES = 14 << 20;
  private static final int MAX_RESUME_REQUESTS = 6;

  /** A spare's acknowledgements are old, so its predecessor may have released later deltas. */
  private static final long STALE_ACKNOWLEDGEMENT_NANOS = SECONDS.toNanos(1);

  /**
   * A delta that was acknowledged frame by frame and stays incomplete this long has lost frames.
   */
  private static final long INCOMPLETE_DELTA_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * How far a host may run ahead of the oldest sender at full priority. It covers the reports'
   * delay.
   */
  private static final Duration PRIORITY_LEAD = Duration.ofMillis(300);

  private final SourceContext context;
  private final SequenceId sequence;
  private final SourceAccess access;
  private final HistoryGuard guard;
  private final ReplicaGroup group;
  private final FrameSender sender;
  private final Runnable failureListener;
  private final long priorityLeadEpochs;
  private final long firstAssignedEpoch;
  private long lastEpoch = Topology.MAX_EPOCH;

  /**
   * The group has received the deltas before {@code firstAssignedEpoch}, which only the previous
   * group may supply. A saved cut of this group proves that, even if one was damaged since.
   */
  private boolean hasEarlierDeltas;

  private boolean markersCompared;
  private boolean historyConfirmed;
  private boolean opening;
  private boolean closed;
  private long oldestResumeEpoch;
  private long sinceMaintenanceNanos;
  private int resumeRequestCount;
  private long quorumRecoveredNanos;
  private long unreadableEpoch = Long.MAX_VALUE;
  private long awaitedEpoch;
  private long incompleteNanos;
  private long unresumableNanos;

  /** Calls {@code failureListener} if the source has diverged or no longer has a needed delta. */
  Shipper(
      SourceContext context,
      SequenceId sequence,
      long firstAssignedEpoch,
      long oldestResumeEpoch,
      ReplicaGroup group,
      Runnable failureListener) {
    this.context = context;
    this.sequence = sequence;
    this.firstAssignedEpoch = firstAssignedEpoch;
    this.oldestResumeEpoch = Math.max(oldestResumeEpoch, firstAssignedEpoch - 1);
    this.group = group;
    this.failureListener = failureListener;
    access = context.access();
    guard = context.createGuard();
    priorityLeadEpochs = countPriorityLeadEpochs(context.config().getEpochInterval());
    sender = new FrameSender(context, group, WindowLimit.EMPTY_QUEUE_NANOS);
  }

  static long countPriorityLeadEpochs(Duration epochInterval) {
    return 1 + PRIORITY_LEAD.dividedBy(epochInterval);
  }

  void start() {
    for (StandbyLink link : group.getLinks()) {
      link.setListener(this);
      verifyNewestMarker(link);
    }
    requestResumePoint();
  }

  /** Leaves the deltas after {@code epoch} to another group. */
  void setLastEpoch(long epoch) {
    lastEpoch = epoch;
  }

  long getOldestResumeEpoch() {
    return oldestResumeEpoch;
  }

  void close() {
    closed = true;
    sender.closeSession();
    group.getLinks().forEach(link -> link.setListener(new StandbyLink.Listener() {}));
  }

  /** Returns the oldest delta that is not completely sent, or 0 while there is no session. */
  long getSendingEpoch() {
    return sender.getSendingEpoch();
  }

  void pollSource() {
    sender.pollSource();
  }

  /** Call this every {@link FrameSender#INTERVAL_NANOS}. */
  void runTimers() {
    sender.runTimers();
    confirmHistory();
    context.progress().linkSaturated = sender.isLinkSaturated();
    quorumRecoveredNanos =
        group.hasRecoveredQuorum() ? quorumRecoveredNanos + FrameSender.INTERVAL_NANOS : 0;
    sinceMaintenanceNanos += FrameSender.INTERVAL_NANOS;
    if (sinceMaintenanceNanos >= MAINTENANCE_INTERVAL_NANOS) {
      sinceMaintenanceNanos = 0;
      maintainSession();
    }
  }

  @Override
  public void onInventory(StandbyLink link, boolean first) {
    if (first) {
      verifyNewestMarker(link);
    }
    if (first || !markersCompared || !hasEarlierDeltas) {
      requestResumePoint();
    }
    if (needsSession() && findNewestCompleteEpoch() >= unreadableEpoch) {
      skipUnreadableDelta(unreadableEpoch);
    }
    context.progress().raiseSavedEpoch(link.getAcknowledgement().orElseThrow().savedEpoch());
    long shippedEpoch = Math.min(group.findReplicatedEpoch().orElse(0), getSendingEpoch() - 1);
    context.progress().shippedEpoch = shippedEpoch;
    context.progress().shippedSavedEpoch =
        Math.max(
            context.progress().shippedSavedEpoch,
            Math.min(shippedEpoch, group.findAnnouncedEpoch()));
    sender.handleAcknowledgement();
  }

  @Override
  public void onDeltas(List<Delta> deltas) {
    if (!deltas.isEmpty()
        && deltas.getFirst().manifest().markerEntry().generation() == sequence.generation()
        && deltas.getFirst().manifest().getEpoch() >= firstAssignedEpoch - 1) {
      openSession(deltas.getFirst().manifest());
    }
  }

  @Override
  public void onDataConnectionLost(Dialer dialer) {
    sender.getWindow().requeueFrames(dialer);
  }

  /**
   * Calls {@code confirmHistory} on the source once a session has started, which implies that the
   * markers match, and this process is the writer.
   */
  private void confirmHistory() {
    if (!historyConfirmed
        && getSendingEpoch() > 0
        && group.getLinks().stream().anyMatch(StandbyLink::isWritable)) {
      historyConfirmed = true;
      access.submit(
          () -> {
            guard.verifyNoBreak(List.of());
            context.source().confirmHistory();
            return true;
          },
          _ -> {},
          this::reportFailure);
    }
  }

  private void verifyNewestMarker(StandbyLink link) {
    link.getAcknowledgement()
        .map(Acknowledgement::newestMarker)
        .ifPresent(
            marker ->
                access.submit(
                    () -> {
                      guard.verifyMarker(marker.epoch(), marker.hash());
                      return true;
                    },
                    _ -> {},
                    this::reportFailure));
  }

  private void maintainSession() {
    unresumableNanos = isUnresumable() ? unresumableNanos + MAINTENANCE_INTERVAL_NANOS : 0;
    if (unresumableNanos >= INCOMPLETE_DELTA_TIMEOUT_NANOS) {
      LOGGER.error(
          "neither a standby nor the journal has marker {}", findNewestCompleteEpoch() + 1);
      reportFailure();
      return;
    }
    OptionalLong replicatedEpoch = group.findReplicatedEpoch();
    if (getSendingEpoch() == 0 || replicatedEpoch.isEmpty()) {
      requestResumePoint();
      return;
    }
    if (!access.isStalled()) {
      // The session still reads the deltas that the standbys have meanwhile repaired from a peer.
      long releasedEpoch = Math.min(replicatedEpoch.getAsLong(), getSendingEpoch() - 1);
      long announcedEpoch = group.findAnnouncedEpoch();
      access.submit(
          () -> guard.releaseBefore(releasedEpoch, announcedEpoch),
          this::raiseOldestResumeEpoch,
          () -> {});
    }
    // Peers repair each other, so the agent resends only a delta that no node can complete.
    long epoch = findNewestCompleteEpoch() + 1;
    boolean stuck = epoch == awaitedEpoch && epoch < getSendingEpoch() && !sender.isPending(epoch);
    incompleteNanos = stuck ? incompleteNanos + MAINTENANCE_INTERVAL_NANOS : 0;
    awaitedEpoch = epoch;
    if (incompleteNanos < INCOMPLETE_DELTA_TIMEOUT_NANOS) {
      return;
    }
    boolean allNodesAcknowledged = group.listAcknowledgements().size() == group.getLinks().size();
    if (allNodesAcknowledged && epoch >= firstAssignedEpoch) {
      // A delta that was skipped because one node had it may still be readable.
      oldestResumeEpoch = Math.min(oldestResumeEpoch, epoch - 1);
    }
    if (epoch > oldestResumeEpoch) {
      LOGGER.warn("no standby has all of delta {}, although it was sent; sending it again", epoch);
      restartSession();
    } else if (allNodesAcknowledged) {
      LOGGER.error("neither a standby nor the source has all of delta {}", epoch);
      reportFailure();
    }
  }

  /** The manifest before the first delta to send supplies the hash chains to continue from. */
  private void requestResumePoint() {
    if (!markersCompared && group.canDetectRollback(sequence.generation())) {
      markersCompared = true;
      group.getLinks().forEach(this::verifyNewestMarker);
    }
    hasEarlierDeltas |=
        findNewestCompleteEpoch() >= firstAssignedEpoch - 1
            || context.progress().getSavedEpoch() >= firstAssignedEpoch;
    if (!needsSession() || group.findReplicatedEpoch().orElse(lastEpoch) >= lastEpoch) {
      return;
    }
    long epoch = Math.max(group.findReplicatedEpoch().getAsLong(), oldestResumeEpoch);
    if (epoch < sequence.generation()) {
      openSession(null);
    } else {
      group.broadcastMessage(new Request(0, new ReadDeltas(sequence, epoch, 1)));
      // That delta may have expired, if only one node is beyond the floor.
      raiseOldestResumeEpoch(
          ++resumeRequestCount > MAX_RESUME_REQUESTS ? findNewestCompleteEpoch() : 0);
    }
  }

  private void openSession(@Nullable DeltaManifest previous) {
    if (!needsSession()) {
      return;
    }
    opening = true;
    resumeRequestCount = 0;
    long firstEpoch = previous == null ? sequence.generation() : previous.getEpoch() + 1;
    long sessionId = context.platform().random().nextLong();
    access.submit(
        () -> openReader(sessionId, previous, firstEpoch),
        reader -> {
          opening = false;
          if (!closed) {
            sender.startSession(
                new ShippingSession(
                    context,
                    sequence,
                    reader::readBatch,
                    reader.getBlobSpool(),
                    sender.getWindow(),
                    this::getWindowLimit,
                    firstEpoch,
                    () -> skipUnreadableDelta(getSendingEpoch()),
                    this::restartSession));
          }
        },
        () -> {
          opening = false;
          skipUnreadableDelta(firstEpoch);
        });
  }

  private void restartSession() {
    sender.closeSession();
    requestResumePoint();
  }

  /** Runs on the source thread. */
  private TransferReader openReader(
      long sessionId, @Nullable DeltaManifest previous, long firstEpoch) throws IOException {
    if (firstEpoch <= guard.getOldestResumeEpoch()) {
      throw new SourceTrimmedException("the marker journal no longer has marker " + firstEpoch);
    }
    if (previous != null) {
      guard.verifyMarker(previous.getEpoch(), previous.markerEntry().computeHash());
    }
    return new TransferReader(context, sequence, sessionId, previous);
  }

  /** One standby with delta {@code epoch} suffices, because its peers fetch it from there. */
  private void skipUnreadableDelta(long epoch) {
    sender.closeSession();
    if (access.getDivergence().isEmpty() && findNewestCompleteEpoch() >= epoch) {
      unreadableEpoch = Long.MAX_VALUE;
      raiseOldestResumeEpoch(findNewestCompleteEpoch());
      requestResumePoint();
    } else if (access.getDivergence().isEmpty()
        && quorumRecoveredNanos < STALE_ACKNOWLEDGEMENT_NANOS) {
      unreadableEpoch = epoch;
    } else {
      reportFailure();
    }
  }

  /** Returns whether two current inventories end before the oldest marker of a damaged journal. */
  private boolean isUnresumable() {
    return needsSession()
        && findNewestCompleteEpoch() < Math.min(oldestResumeEpoch, lastEpoch)
        && group.getLinks().stream()
                .filter(link -> link.hasAcknowledgedWithin(MAINTENANCE_INTERVAL_NANOS))
                .flatMap(link -> link.getAcknowledgement().stream())
                .filter(acknowledgement -> !acknowledgement.recovering())
                .count()
            >= QUORUM;
  }

  private boolean needsSession() {
    return markersCompared && hasEarlierDeltas && getSendingEpoch() == 0 && !opening && !closed;
  }

  private void raiseOldestResumeEpoch(long epoch) {
    oldestResumeEpoch = Math.max(oldestResumeEpoch, epoch);
  }

  private long findNewestCompleteEpoch() {
    return group.findNewestCompleteEpoch();
  }

  private void reportFailure() {
    if (!closed) {
      failureListener.run();
    }
  }

  /** Gives the whole window to the oldest epochs of the cluster, and spare capacity to the rest. */
  private long getWindowLimit(long epoch) {
    if (epoch > lastEpoch
        || !group.hasUncongestedQuorum()
        || context.progress().isJournalUnconfirmed) {
      return 0;
    }
    // Several full windows at once would overflow the queues of the standbys.
    long shareBytes =
        Math.min(
            sender.getForegroundLimitBytes(),
            Math.max(MIN_WINDOW_BYTES, SendWindow.MAX_BYTES / group.countBackloggedAgents()));
    return epoch > 0 && epoch - priorityLeadEpochs <= group.findOldestSendingEpoch()
        ? shareBytes
        : Math.min(shareBytes, sender.getBackgroundLimitBytes());
  }
}
