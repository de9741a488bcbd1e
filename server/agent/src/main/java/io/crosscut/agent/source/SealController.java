package io.crosscut.agent.source;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.election.Election;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.shipping.StandbyLink;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the source while a standby requests it for a planned switchover, and after that has ended
 * its timeline.
 */
public final class SealController {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealController.class);

  /** Acknowledgements that were queued before this process became active must not unseal. */
  private static final int UPDATES_BEFORE_UNSEALING = 10;

  /**
   * Shorter than the delay before unsealing, so that the last acknowledgement of an unresponsive
   * node does not count.
   */
  private static final long MAX_ACKNOWLEDGEMENT_AGE_NANOS = MILLISECONDS.toNanos(600);

  private final SourceContext context;
  private final ReplicaGroups groups;

  /** This process has submitted a seal since it last unsealed the source. */
  private boolean sealed;

  /** The source thread reads this, because a failing call can delay a task for any time. */
  private volatile boolean unsealAllowed;

  private volatile long updatedAtNanos;
  private int unrequestedCount;
  private boolean timelineSealed;

  public SealController(SourceContext context, ReplicaGroups groups) {
    this.context = context;
    this.groups = groups;
    // P5: the service must not stay sealed while an unrelated call blocks the queue.
    context.access().setReconnectionTask(this::unsealIfAllowed);
  }

  /** Follows the standbys' requests, and returns their ids. Call it with each report. */
  public List<Long> updateSeal(Election election) {
    updateTimelineSeal();
    if (election.isRefused()) {
      unsealAllowed = false;
      // A request can be cancelled, and this process could not unseal its source then.
      if (timelineSealed && !sealed) {
        submitSeal();
      }
      return List.of();
    }
    // Only the writer unseals, so that a second agent of the same service cannot undo its seal.
    boolean mayUnseal = !timelineSealed && election.mayUnseal() && isKnownUnrequested();
    unrequestedCount = mayUnseal ? unrequestedCount + 1 : 0;
    unsealAllowed &= mayUnseal;
    updatedAtNanos = context.platform().clock().getMonotonicNanos();
    if (unrequestedCount >= UPDATES_BEFORE_UNSEALING) {
      sealed = false;
      unsealAllowed = true;
      if (!context.access().isStalled()) {
        // Repeated even without a seal of this process, because a second agent may have sealed.
        unrequestedCount = 0;
        context.access().submitDespiteDivergence(this::unsealIfAllowed, _ -> {}, () -> {});
      }
    }
    List<Long> requestIds = listRequestIds();
    if (!sealed && (timelineSealed || !requestIds.isEmpty())) {
      submitSeal();
    }
    return requestIds;
  }

  /**
   * A switchover fences two standbys of each group. So if two continue the timeline, the third has
   * a switchover that {@code crosscut recover} has dropped.
   */
  private void updateTimelineSeal() {
    boolean wasSealed = timelineSealed;
    timelineSealed = false;
    for (ReplicaGroup group : groups.listConnectedGroups()) {
      if (hasUnfencedQuorum(group)) {
        group.getLinks().forEach(StandbyLink::clearTimelineSeal);
      }
      timelineSealed |= group.getLinks().stream().anyMatch(StandbyLink::isTimelineSealed);
    }
    if (timelineSealed && !wasSealed && !sealed) {
      LOGGER.warn(
          "a planned switchover has ended timeline {}, so the source is sealed; if this host"
              + " returned with an old disk, run 'crosscut stranded'",
          context.hello().timeline());
    }
  }

  /**
   * Returns whether a standby requests the seal, which then precedes later tasks of the source
   * thread.
   */
  boolean sealIfRequested() {
    boolean requested = !listRequestIds().isEmpty();
    if (requested && !sealed) {
      submitSeal();
    }
    return requested;
  }

  /** Returns whether two standbys show that no switchover is in progress or has fenced them. */
  public boolean isKnownUnrequested() {
    return listRequestIds().isEmpty() && hasUnfencedQuorum(groups.getCurrentGroup());
  }

  /** Returns whether two recovered standbys have recently acknowledged without a seal request. */
  private static boolean hasUnfencedQuorum(ReplicaGroup group) {
    return group.getLinks().stream()
            .filter(link -> link.hasAcknowledgedWithin(MAX_ACKNOWLEDGEMENT_AGE_NANOS))
            .map(link -> link.getAcknowledgement().orElseThrow())
            .filter(last -> !last.recovering() && last.sealRequestId() == 0)
            .count()
        >= QUORUM;
  }

  private List<Long> listRequestIds() {
    return groups.listAcknowledgements().stream()
        .map(Acknowledgement::sealRequestId)
        .filter(id -> id != 0)
        .toList();
  }

  private void submitSeal() {
    sealed = true;
    unsealAllowed = false;
    unrequestedCount = 0;
    context
        .access()
        .submitDespiteDivergence(
            () -> {
              if (!unsealAllowed) {
                context.source().setSealed(true);
              }
              return true;
            },
            _ -> {},
            () -> sealed = false);
  }

  /** Runs on the source thread. During a pause, another process may have become the writer. */
  private boolean unsealIfAllowed() throws IOException {
    long updateAgeNanos = context.platform().clock().getMonotonicNanos() - updatedAtNanos;
    if (updateAgeNanos <= MAX_ACKNOWLEDGEMENT_AGE_NANOS && unsealAllowed) {
      context.source().setSealed(false);
    }
    return true;
  }
}
