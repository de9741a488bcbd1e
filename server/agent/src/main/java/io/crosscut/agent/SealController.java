package io.crosscut.agent;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the source while a standby requests it for a planned switchover, and after that has ended
 * its timeline.
 */
final class SealController {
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

  private int unrequestedCount;
  private boolean timelineSealed;

  SealController(SourceContext context, ReplicaGroups groups) {
    this.context = context;
    this.groups = groups;
  }

  /** Follows the standbys' requests, and returns their ids. Call it with each report. */
  List<Long> updateSeal() {
    if (!timelineSealed
        && groups.listConnectedGroups().stream()
            .flatMap(group -> group.getLinks().stream())
            .anyMatch(StandbyLink::isTimelineSealed)) {
      timelineSealed = true;
      if (!sealed) {
        LOGGER.warn(
            "a planned switchover has ended timeline {}, so the source is sealed; if this host"
                + " returned with an old disk, run 'crosscut stranded'",
            context.hello().timeline());
      }
    }
    // Only the writer unseals, so that a second agent of the same service cannot undo its seal.
    boolean mayUnseal = !timelineSealed && groups.getProcess().elected && isKnownUnrequested();
    unrequestedCount = mayUnseal ? unrequestedCount + 1 : 0;
    if (unrequestedCount >= UPDATES_BEFORE_UNSEALING && !context.access().isStalled()) {
      // Repeated even if sealed is false, because a second agent may have sealed the source.
      unrequestedCount = 0;
      submitSeal(false);
    }
    List<Long> requestIds = listRequestIds();
    if (!sealed && (timelineSealed || !requestIds.isEmpty())) {
      submitSeal(true);
    }
    return requestIds;
  }

  /**
   * Returns whether a standby requests the seal, which then precedes later tasks of the source
   * thread.
   */
  boolean sealIfRequested() {
    boolean requested = !listRequestIds().isEmpty();
    if (requested && !sealed) {
      submitSeal(true);
    }
    return requested;
  }

  /** Returns whether two standbys show that no switchover is in progress or has fenced them. */
  boolean isKnownUnrequested() {
    return listRequestIds().isEmpty()
        && groups.getCurrentGroup().getLinks().stream()
                .filter(link -> link.hasAcknowledgedWithin(MAX_ACKNOWLEDGEMENT_AGE_NANOS))
                .filter(link -> !link.getAcknowledgement().orElseThrow().recovering())
                .count()
            >= QUORUM;
  }

  private List<Long> listRequestIds() {
    return groups.listAcknowledgements().stream()
        .map(Acknowledgement::sealRequestId)
        .filter(id -> id != 0)
        .toList();
  }

  private void submitSeal(boolean value) {
    sealed = value;
    context
        .access()
        .submitDespiteDivergence(
            () -> {
              context.source().setSealed(value);
              return true;
            },
            _ -> {},
            () -> sealed = false);
  }
}
