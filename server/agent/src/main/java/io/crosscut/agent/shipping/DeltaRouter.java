package io.crosscut.agent.shipping;

import io.crosscut.agent.source.SourceContext;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.Placement.Assignment;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ships each delta of one generation to the replica group that is responsible for its epoch. After
 * a move, the previous group still gets the earlier deltas, and the new group fetches them from
 * there.
 */
public final class DeltaRouter {
  /** A target group that lags the source's group by no more than this takes over. */
  private static final Duration MAX_TARGET_LAG = Duration.ofMillis(400);

  private final SourceContext context;
  private final SequenceId sequence;
  private final ReplicaGroups groups;
  private final Runnable failureListener;
  private Placement placement;
  private Shipper current;
  private @Nullable Shipper previous;

  /** Calls {@code failureListener} if the source has diverged or no longer has a needed delta. */
  public DeltaRouter(
      SourceContext context,
      SourceHistory source,
      long oldestResumeEpoch,
      ReplicaGroups groups,
      Runnable failureListener) {
    this.context = context;
    this.groups = groups;
    this.failureListener = failureListener;
    sequence = source.getCurrentSequence();
    placement = source.placement();
    current =
        startShipper(placement.assignments().getLast(), Topology.MAX_EPOCH, oldestResumeEpoch);
  }

  /** Call this with each topology, before its epoch is announced, and periodically. */
  public void followPlacement(Placement committed) {
    List<Assignment> assignments = committed.assignments();
    long lastPreviousEpoch = assignments.getLast().firstEpoch() - 1;
    if (!assignments.equals(placement.assignments())) {
      closePrevious();
      previous = current;
      previous.setLastEpoch(lastPreviousEpoch);
      if (assignments.size() > placement.assignments().size() + 1) {
        closePrevious();
      }
      current =
          startShipper(assignments.getLast(), Topology.MAX_EPOCH, current.getOldestResumeEpoch());
    }
    placement = committed;
    Optional<Assignment> earlier = groups.findPreviousAssignment();
    OptionalLong replicatedEpoch = groups.getCurrentGroup().findReplicatedEpoch();
    if (earlier.isEmpty()
        || lastPreviousEpoch < sequence.generation()
        || replicatedEpoch.orElse(0) >= lastPreviousEpoch) {
      closePrevious();
    } else if (previous == null && replicatedEpoch.isPresent() && current.getSendingEpoch() == 0) {
      previous = startShipper(earlier.get(), lastPreviousEpoch, 0);
    }
  }

  /**
   * Returns whether the target group of a move has copied nearly everything. The present group
   * first saves a cut of the generation, so that at most two groups have unsaved deltas of the
   * source.
   */
  public boolean isTargetReady(boolean needsBase) {
    long firstEpoch = Math.max(placement.getAssignmentEpoch(), sequence.generation());
    if (!placement.isMoving() || !groups.isConfigured(placement.targetGroup())) {
      return false;
    }
    ReplicaGroup target = groups.getGroup(placement.targetGroup());
    long requiredEpoch =
        Math.max(
            firstEpoch,
            groups.getCurrentGroup().findReplicatedEpoch().orElse(Long.MAX_VALUE)
                - 1
                - MAX_TARGET_LAG.dividedBy(context.config().getEpochInterval()));
    return groups.findSavedEpoch() >= firstEpoch
        && target.hasRecoveredQuorum()
        && target.hasUncongestedQuorum()
        && target.listAcknowledgements().stream()
            .allMatch(
                ack ->
                    (ack.hasBase() || !needsBase)
                        && ack.inventory().getCompleteThrough() >= requiredEpoch);
  }

  /** Returns the oldest delta that is not completely sent, or 0 while there is no session. */
  public long getSendingEpoch() {
    return previous == null || current.getSendingEpoch() > 0
        ? current.getSendingEpoch()
        : previous.getSendingEpoch();
  }

  public void pollSource() {
    forEachShipper(Shipper::pollSource);
  }

  /** Call this every {@link FrameSender#INTERVAL_NANOS}. */
  public void runTimers() {
    forEachShipper(Shipper::runTimers);
  }

  public void close() {
    forEachShipper(Shipper::close);
  }

  private void forEachShipper(Consumer<Shipper> action) {
    if (previous != null) {
      action.accept(previous);
    }
    action.accept(current);
  }

  private void closePrevious() {
    if (previous != null) {
      previous.close();
      previous = null;
    }
  }

  private Shipper startShipper(Assignment assignment, long lastEpoch, long oldestResumeEpoch) {
    ReplicaGroup group = groups.getGroup(assignment.group());
    group.setSequence(sequence);
    Shipper shipper =
        new Shipper(
            context,
            sequence,
            Math.max(assignment.firstEpoch(), sequence.generation()),
            oldestResumeEpoch,
            group,
            failureListener);
    shipper.setLastEpoch(lastEpoch);
    shipper.start();
    return shipper;
  }
}
