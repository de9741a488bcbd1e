package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One closure: a fixed-point iteration over the markers of all external sources (rule 26).
 *
 * <p>In the first round, each agent proposes the ends of its streams, and reports the dependencies
 * of the writes before them. Each later round passes the reported dependencies to their sources,
 * which raise their markers and report the dependencies of the writes that this adds. The cut is
 * closed after a round that reports none. The leader never compares positions.
 */
final class ClosureRounds {
  /** One source, and the agent process that speaks for it. */
  static final class Participant {
    final SourceHistory source;
    final ClosureMember member;
    final JoinClosure join;
    private final Queue<ExternalDependency> unsentDependencies = new ArrayDeque<>();

    /** The dependencies that this source has reported, until the round's last reply. */
    private List<ExternalDependency> unroutedDependencies = List.of();

    private @Nullable MarkerProposal proposal;
    private boolean isAwaited = true;
    private long unknownDependencyCount;

    Participant(SourceHistory source, ClosureMember member, JoinClosure join) {
      this.source = source;
      this.member = member;
      this.join = join;
    }

    private MarkerProposal getProposal() {
      return requireNonNull(proposal);
    }
  }

  private final long closureId;
  private final long firstEpoch;
  private final long lastEpoch;
  private final List<Participant> participants;
  private final Map<Long, Participant> participantsByStreamId = new HashMap<>();

  /**
   * Sends the requests of the first round. The record that opens {@code lastEpoch + 1} is
   * committed.
   */
  ClosureRounds(
      long closureId,
      long firstEpoch,
      long lastEpoch,
      boolean includesAllItems,
      List<Participant> participants) {
    this.closureId = closureId;
    this.firstEpoch = firstEpoch;
    this.lastEpoch = lastEpoch;
    this.participants = participants;
    for (Participant participant : participants) {
      participant.member.sendRequest(
          new ProposeMarker(
              participant.join.joinId(), closureId, firstEpoch, lastEpoch, includesAllItems));
    }
  }

  List<Participant> getParticipants() {
    return participants;
  }

  /**
   * Reads the replies, and starts the next round after the last. Returns whether the cut is closed.
   */
  boolean advanceRounds() {
    participants.forEach(this::readProposal);
    if (participants.stream().anyMatch(participant -> participant.isAwaited)) {
      return false;
    }
    participants.forEach(this::routeDependencies);
    // Sources with only unread writes wait for a round without unsent dependencies, which bounds
    // those.
    List<Participant> next =
        participants.stream()
            .filter(participant -> !participant.unsentDependencies.isEmpty())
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
    for (Participant participant : participants) {
      MarkerProposal proposal = participant.getProposal();
      markersBySource.put(
          participant.source.getName(),
          new ClosedMarker(
              participant.join.generation(),
              firstEpoch,
              proposal.marker(),
              wallMicros,
              proposal.findings().addUntrackedWrites(participant.unknownDependencyCount)));
    }
    return new ClosedCut(lastEpoch, markersBySource);
  }

  /** Returns the newest cut that all agents know to be saved. */
  long findSavedEpoch() {
    return participants.stream()
        .mapToLong(participant -> participant.getProposal().savedEpoch())
        .min()
        .orElseThrow();
  }

  private void readProposal(Participant participant) {
    MarkerProposal proposal = participant.member.takeProposal(closureId);
    if (proposal != null && participant.isAwaited && proposal.marker().epoch() == lastEpoch) {
      participant.isAwaited = false;
      participant.proposal = proposal;
      participant.unroutedDependencies =
          DependencyToken.decodeBytes(proposal.dependencies()).dependencies();
      proposal.streamIds().forEach(id -> participantsByStreamId.putIfAbsent(id, participant));
    }
  }

  private void routeDependencies(Participant dependent) {
    for (ExternalDependency dependency : dependent.unroutedDependencies) {
      Participant owner = participantsByStreamId.get(dependency.streamId());
      if (owner == null) {
        dependent.unknownDependencyCount++;
      } else {
        owner.unsentDependencies.add(dependency);
      }
    }
    dependent.unroutedDependencies = List.of();
  }

  private void requestExtension(Participant participant) {
    participant.isAwaited = true;
    participant.member.sendRequest(
        new ExtendMarker(closureId, ClosureProtocol.takePage(participant.unsentDependencies)));
  }
}
