package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.protocol.CutTrace;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
 * <p>A dependency without an owner can be on a stream that is newer than its source's proposal. So
 * all sources list their streams again, and only then it counts as an untracked write.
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

    /** Its dependencies without an owner, while the sources list their streams again. */
    private List<ExternalDependency> unownedDependencies = List.of();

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

    private boolean hasUnsentDependencies() {
      return !unsentDependencies.isEmpty() || !ambiguousDependencies.isEmpty();
    }

    private MarkerProposal getProposal() {
      return requireNonNull(proposal);
    }
  }

  private final long closureId;
  private final long leaderTerm;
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
      long leaderTerm,
      long lastEpoch,
      List<Participant> participants,
      boolean hasAllSources,
      DeferredDependencies deferred) {
    this.closureId = closureId;
    this.leaderTerm = leaderTerm;
    this.lastEpoch = lastEpoch;
    this.participants = participants;
    this.hasAllSources = hasAllSources;
    this.deferred = deferred;
    for (Participant participant : participants) {
      traceStage(CutTrace.Stage.STARTED, participant);
      if (participant.join.observesEnds()) {
        participant.isAwaited = true;
        participant.member.sendRequest(
            closureId, new ObserveEnds(participant.join.joinId(), closureId));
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
      traceStage(CutTrace.Stage.OBSERVED, participant);
      ClosedMarker committed = participant.committed;
      participant.member.sendRequest(
          closureId,
          new ProposeMarker(
              participant.join.joinId(),
              closureId,
              participant.getFirstEpoch(),
              lastEpoch,
              hasAllSources && deferred.needsAllItems(),
              committed == null ? 0 : committed.getLastEpoch(),
              committed == null ? 0 : committed.closedBeforeMicros(),
              participant.member.findObservedEnds(closureId),
              leaderTerm));
    }
  }

  Set<ClosureMember> listAwaitedMembers() {
    return participants.stream()
        .filter(participant -> participant.isAwaited)
        .map(participant -> participant.member)
        .collect(Collectors.toSet());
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
    routeReportedDependencies();
    boolean listsStreams =
        participants.stream().anyMatch(participant -> !participant.unownedDependencies.isEmpty());
    // A source scans its next writes while the others include the dependencies of its last ones.
    List<Participant> next =
        participants.stream()
            .filter(
                participant ->
                    listsStreams
                        || participant.hasUnsentDependencies()
                        || !participant.getProposal().isComplete())
            .toList();
    requestExtensions(next, listsStreams);
    return next.isEmpty();
  }

  private void routeReportedDependencies() {
    if (!hasRoutedDeferred) {
      hasRoutedDeferred = true;
      // They precede this closure, so every proposal has listed their streams.
      List<ExternalDependency> earlier = deferred.listDependencies();
      deferred = deferred.removeDependencies();
      participants.getFirst().unownedDependencies = earlier;
    }
    for (Participant participant : participants) {
      List<ExternalDependency> unknown =
          routeDependencies(participant, participant.unownedDependencies);
      participant.unownedDependencies = List.of();
      List<ExternalDependency> unowned =
          routeDependencies(participant, participant.unroutedDependencies);
      participant.unroutedDependencies = List.of();
      if (hasAllSources) {
        participant.unknownDependencyCount +=
            unknown.stream().filter(dependency -> !ObservationTimes.isTime(dependency)).count();
        participant.unownedDependencies = unowned;
      } else {
        unknown.addAll(unowned);
        deferDependencies(unknown);
      }
    }
  }

  private void deferDependencies(List<ExternalDependency> unknown) {
    if (!unknown.isEmpty()) {
      deferred = deferred.addDependencies(unknown);
    }
  }

  /**
   * Returns the result, once {@link #advanceRounds} has returned true.
   *
   * @param wallMicros the time of the markers of an agent that reports none
   */
  ClosedCut createCut(long wallMicros) {
    Map<String, ClosedMarker> markersBySource = new TreeMap<>();
    Map<String, Long> shippedEpochsBySource = new TreeMap<>();
    if (hasAllSources && deferred.hasUntrackedWrites()) {
      participants.getFirst().unknownDependencyCount++;
    }
    for (Participant participant : participants) {
      traceStage(CutTrace.Stage.CLOSED, participant);
      MarkerProposal proposal = participant.getProposal();
      markersBySource.put(
          participant.source.getName(),
          new ClosedMarker(
              participant.join.generation(),
              participant.getFirstEpoch(),
              proposal.marker(),
              proposal.readBeforeMicros() == 0 ? wallMicros : proposal.readBeforeMicros(),
              proposal.findings().addUntrackedWrites(participant.unknownDependencyCount),
              proposal.previousClosedBeforeMicros(),
              proposal.snapshotMarker()));
      shippedEpochsBySource.put(participant.source.getName(), proposal.shippedEpoch());
    }
    return new ClosedCut(
        lastEpoch, markersBySource, shippedEpochsBySource, hasAllSources ? null : deferred);
  }

  private void traceStage(CutTrace.Stage stage, Participant participant) {
    CutTrace.recordStage(stage, participant.source.getName(), lastEpoch);
  }

  private void readProposal(Participant participant) {
    MarkerProposal proposal = participant.member.takeProposal(closureId);
    if (proposal != null && participant.isAwaited && proposal.marker().epoch() == lastEpoch) {
      participant.isAwaited = false;
      participant.proposal = proposal;
      traceStage(CutTrace.Stage.REPLIED, participant);
      participant.unroutedDependencies =
          DependencyToken.decodeBytes(proposal.dependencies()).dependencies();
      for (long id : proposal.streamIds()) {
        List<Participant> owners =
            participantsByStreamId.computeIfAbsent(id, _ -> new ArrayList<>());
        if (!owners.contains(participant)) {
          owners.add(participant);
        }
      }
    }
  }

  /** Returns those of {@code dependencies} that have no owner. */
  private List<ExternalDependency> routeDependencies(
      Participant dependent, List<ExternalDependency> dependencies) {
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
        owners.forEach(owner -> owner.unsentDependencies.add(dependency));
      }
    }
    return unknown;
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

  /** No source reports further dependencies while a page is left, which bounds the unsent ones. */
  private void requestExtensions(List<Participant> next, boolean listsStreams) {
    record Page(byte[] required, boolean isAmbiguous) {}
    Map<Participant, Page> pages = new LinkedHashMap<>();
    for (Participant participant : next) {
      boolean isAmbiguous =
          participant.unsentDependencies.isEmpty() && !participant.ambiguousDependencies.isEmpty();
      byte[] required =
          ClosureProtocol.takePage(
              isAmbiguous ? participant.ambiguousDependencies : participant.unsentDependencies);
      pages.put(participant, new Page(required, isAmbiguous));
    }
    boolean hasBacklog = participants.stream().anyMatch(Participant::hasUnsentDependencies);
    pages.forEach(
        (participant, page) -> {
          participant.isAwaited = true;
          participant.member.sendRequest(
              closureId,
              new ExtendMarker(
                  closureId, page.required, page.isAmbiguous, listsStreams, hasBacklog));
        });
  }
}
