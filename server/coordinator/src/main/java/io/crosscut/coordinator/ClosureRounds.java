package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.ObserveEnds;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One closure: a fixed-point iteration over the markers of all external sources (rule 26).
 *
 * <p>Sources with writes that store no token first observe the end of those.
 *
 * <p>In the first round, each agent proposes the ends of its streams, and reports the dependencies
 * of the writes before them. Each later round passes the reported dependencies to their sources,
 * which raise their markers and report the dependencies of the writes that this adds. The cut is
 * closed after a round that reports none. The leader never compares positions.
 *
 * <p>A closure that lacks a source defers the dependencies on it, and its cuts are never saved.
 */
final class ClosureRounds {
  /** One source, and the agent process that speaks for it. */
  static final class Participant {
    final SourceHistory source;
    final ClosureMember member;
    final JoinClosure join;

    /** The source's newest marker in the log. */
    final @Nullable ClosedMarker committed;

    private final Queue<ExternalDependency> unsentDependencies = new ArrayDeque<>();

    /** Those that can also be on another source with the same stream id. */
    private final Queue<ExternalDependency> ambiguousDependencies = new ArrayDeque<>();

    /** The dependencies that this source has reported, until the round's last reply. */
    private List<ExternalDependency> unroutedDependencies = List.of();

    private @Nullable MarkerProposal proposal;
    private boolean isAwaited;
    private long unknownDependencyCount;

    Participant(
        SourceHistory source, ClosureMember member, JoinClosure join, ClosedCuts closedCuts) {
      committed = closedCuts.findLastMarker(source.getName(), join.generation()).orElse(null);
      this.source = source;
      this.member = member;
      this.join = join;
    }

    /**
     * Returns the epoch after every marker that the log or an agent has, so none is closed twice.
     */
    long getFirstEpoch() {
      return Math.max(getCommittedEpoch(), join.closedEpoch()) + 1;
    }

    /** Returns whether the log has lost markers of this source. */
    boolean isAheadOfLog() {
      return join.closedEpoch() > getCommittedEpoch();
    }

    private long getCommittedEpoch() {
      return committed == null ? join.generation() - 1 : committed.getLastEpoch();
    }

    private MarkerProposal getProposal() {
      return requireNonNull(proposal);
    }
  }

  private final long closureId;
  private final long lastEpoch;
  private final boolean hasAllSources;
  private final List<Participant> participants;

  /**
   * Servers that were cloned from one image share a stream id, so their sources also list an id for
   * each run. If several sources have an id, each gets every dependency on it, so the cut either
   * has that write or is flagged.
   */
  private final Map<Long, List<Participant>> participantsByStreamId = new HashMap<>();

  private DeferredDependencies deferred;
  private boolean hasRoutedDeferred;
  private boolean isObserving = true;

  /** Sends the first requests. The record that opens {@code lastEpoch + 1} is committed. */
  ClosureRounds(
      long closureId,
      long lastEpoch,
      List<Participant> participants,
      boolean hasAllSources,
      DeferredDependencies deferred) {
    this.closureId = closureId;
    this.lastEpoch = lastEpoch;
    this.participants = participants;
    this.hasAllSources = hasAllSources;
    this.deferred = deferred;
    for (Participant participant : participants) {
      if (participant.join.observesEnds()) {
        participant.isAwaited = true;
        participant.member.sendRequest(new ObserveEnds(participant.join.joinId(), closureId));
      }
    }
    advanceObservation();
  }

  /** Starts the first round after the last observation. */
  private void advanceObservation() {
    for (Participant participant : participants) {
      participant.isAwaited &= participant.member.findObservedEnds(closureId) == null;
    }
    if (participants.stream().anyMatch(participant -> participant.isAwaited)) {
      return;
    }
    isObserving = false;
    for (Participant participant : participants) {
      participant.isAwaited = true;
      ClosedMarker committed = participant.committed;
      participant.member.sendRequest(
          new ProposeMarker(
              participant.join.joinId(),
              closureId,
              participant.getFirstEpoch(),
              lastEpoch,
              hasAllSources && deferred.needsAllItems(),
              committed == null ? 0 : committed.getLastEpoch(),
              committed == null ? 0 : committed.closedBeforeMicros(),
              participant.member.findObservedEnds(closureId)));
    }
  }

  boolean isAwaiting(ClosureMember member) {
    return participants.stream()
        .anyMatch(participant -> participant.isAwaited && participant.member.equals(member));
  }

  List<Participant> getParticipants() {
    return participants;
  }

  /**
   * Reads the replies, and starts the next round after the last. Returns whether the cut is closed.
   */
  boolean advanceRounds() {
    if (isObserving) {
      advanceObservation();
      return false;
    }
    participants.forEach(this::readProposal);
    if (participants.stream().anyMatch(participant -> participant.isAwaited)) {
      return false;
    }
    if (!hasRoutedDeferred) {
      hasRoutedDeferred = true;
      List<ExternalDependency> earlier = deferred.listDependencies();
      deferred = deferred.removeDependencies();
      routeDependencies(participants.getFirst(), earlier);
    }
    for (Participant participant : participants) {
      routeDependencies(participant, participant.unroutedDependencies);
      participant.unroutedDependencies = List.of();
    }
    // Sources with only unread writes wait for a round without unsent dependencies, which bounds
    // those.
    List<Participant> next =
        participants.stream()
            .filter(
                participant ->
                    !participant.unsentDependencies.isEmpty()
                        || !participant.ambiguousDependencies.isEmpty())
            .toList();
    if (next.isEmpty()) {
      next =
          participants.stream()
              .filter(participant -> !participant.getProposal().isComplete())
              .toList();
    }
    next.forEach(this::requestExtension);
    return next.isEmpty();
  }

  /** Returns the result, once {@link #advanceRounds} has returned true. */
  ClosedCut createCut(long wallMicros) {
    Map<String, ClosedMarker> markersBySource = new TreeMap<>();
    Map<String, Long> shippedEpochsBySource = new TreeMap<>();
    if (hasAllSources && deferred.hasUntrackedWrites()) {
      participants.getFirst().unknownDependencyCount++;
    }
    for (Participant participant : participants) {
      MarkerProposal proposal = participant.getProposal();
      markersBySource.put(
          participant.source.getName(),
          new ClosedMarker(
              participant.join.generation(),
              participant.getFirstEpoch(),
              proposal.marker(),
              wallMicros,
              proposal.findings().addUntrackedWrites(participant.unknownDependencyCount),
              proposal.previousClosedBeforeMicros(),
              proposal.snapshotMarker()));
      shippedEpochsBySource.put(participant.source.getName(), proposal.shippedEpoch());
    }
    return new ClosedCut(
        lastEpoch, markersBySource, shippedEpochsBySource, hasAllSources ? null : deferred);
  }

  private void readProposal(Participant participant) {
    MarkerProposal proposal = participant.member.takeProposal(closureId);
    if (proposal != null && participant.isAwaited && proposal.marker().epoch() == lastEpoch) {
      participant.isAwaited = false;
      participant.proposal = proposal;
      participant.unroutedDependencies =
          DependencyToken.decodeBytes(proposal.dependencies()).dependencies();
      proposal
          .streamIds()
          .forEach(
              id ->
                  participantsByStreamId
                      .computeIfAbsent(id, _ -> new ArrayList<>())
                      .add(participant));
    }
  }

  private void routeDependencies(Participant dependent, List<ExternalDependency> dependencies) {
    List<ExternalDependency> unknown = new ArrayList<>();
    for (ExternalDependency dependency : dependencies) {
      List<Participant> owners = participantsByStreamId.get(getRoutingId(dependency));
      if (owners == null
          && hasAllSources
          && participantsByStreamId.containsKey(dependency.streamId())) {
        routeUnclaimedRun(dependent, dependency);
      } else if (owners == null) {
        unknown.add(dependency);
      } else {
        owners.stream().distinct().forEach(owner -> owner.unsentDependencies.add(dependency));
      }
    }
    if (hasAllSources) {
      dependent.unknownDependencyCount += unknown.size();
    } else if (!unknown.isEmpty()) {
      deferred = deferred.addDependencies(unknown);
    }
  }

  /** Returns the id of the dependency's run if its stream's sources list runs. */
  private long getRoutingId(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position
            && participantsByStreamId.containsKey(
                StreamIds.computeRunStreamId(position.streamId(), 0))
        ? position.computeRunStreamId()
        : dependency.streamId();
  }

  /** Among several sources, each includes the position if it can, but none can verify it. */
  private void routeUnclaimedRun(Participant dependent, ExternalDependency dependency) {
    List<Participant> candidates =
        requireNonNull(participantsByStreamId.get(dependency.streamId()));
    if (candidates.size() == 1) {
      candidates.getFirst().unsentDependencies.add(dependency);
    } else {
      candidates.forEach(candidate -> candidate.ambiguousDependencies.add(dependency));
      dependent.unknownDependencyCount++;
    }
  }

  private void requestExtension(Participant participant) {
    participant.isAwaited = true;
    boolean isAmbiguous =
        participant.unsentDependencies.isEmpty() && !participant.ambiguousDependencies.isEmpty();
    byte[] page =
        ClosureProtocol.takePage(
            isAmbiguous ? participant.ambiguousDependencies : participant.unsentDependencies);
    participant.member.sendRequest(new ExtendMarker(closureId, page, isAmbiguous));
  }
}
