package io.crosscut.coordinator;

import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.coordinator.ClosureRounds.Participant;
import io.crosscut.coordinator.EpochStateMachine.CloseCut;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's closing of cuts during one term (rules 25 to 27). It runs one closure at a time, for
 * all epochs that have ended since the previous one, and commits the markers. Opening epochs never
 * waits for it. Agents of stand-ins never join, so it does nothing in their clusters.
 */
final class CutCloser {
  private final Platform platform;
  private final AgentSubscriptions agents;
  private final Consumer<byte[]> proposer;
  private @Nullable ClosureRounds rounds;

  /** The state from which {@link #rounds} started. */
  private CoordinatorState startState = CoordinatorState.INITIAL;

  /** The last command, until it is committed or its incarnation has ended. */
  private @Nullable CloseCut proposedCommand;

  CutCloser(Platform platform, AgentSubscriptions agents, Consumer<byte[]> proposer) {
    this.platform = platform;
    this.agents = agents;
    this.proposer = proposer;
  }

  /**
   * Takes the next step. Call it after each commit and each closure message, while the log is known
   * to have every epoch of its incarnation.
   */
  void advanceClosure(CoordinatorState state) {
    if (proposedCommand != null && proposedCommand.appliesTo(state)) {
      return;
    }
    proposedCommand = null;
    if (rounds == null || !canContinue(rounds, state)) {
      startState = state;
      rounds = startRounds(state).orElse(null);
    } else if (rounds.advanceRounds()) {
      ClosedCut cut = rounds.createCut(platform.clock().getWallMicros());
      proposedCommand =
          new CloseCut(
              state.incarnation(),
              state.getClosedCuts().getLastEpoch(),
              cut,
              rounds.findSavedEpoch());
      rounds = null;
      proposer.accept(EpochStateMachine.encodeCommand(proposedCommand));
    }
  }

  private boolean canContinue(ClosureRounds current, CoordinatorState state) {
    return state.incarnation() == startState.incarnation()
        && state.topology().epoch() == startState.topology().epoch()
        && current.getParticipants().stream()
            .allMatch(
                participant ->
                    agents
                            .findClosureMember(participant.source)
                            .equals(Optional.of(participant.member))
                        && participant.join.equals(participant.member.getJoin()));
  }

  /**
   * Returns empty until an epoch has ended, and every source has an agent in its newest generation.
   */
  private Optional<ClosureRounds> startRounds(CoordinatorState state) {
    List<SourceHistory> sources = state.topology().listCurrentSources();
    List<Participant> members = new ArrayList<>();
    for (SourceHistory source : sources) {
      ClosureMember member = agents.findClosureMember(source).orElse(null);
      JoinClosure join = member == null ? null : member.getJoin();
      if (member == null || join == null) {
        return Optional.empty();
      }
      members.add(new Participant(source, member, join));
    }
    if (members.isEmpty()) {
      return Optional.empty();
    }
    long firstEpoch = selectFirstEpoch(state, members);
    // A range ends before a generation starts. The earlier epochs are closed without that source,
    // because the other sources need a marker for each, and no cut of them is saved.
    long lastEpoch =
        members.stream()
                .mapToLong(member -> member.join.generation())
                .filter(generation -> generation > firstEpoch)
                .reduce(state.getLastEpoch(), Math::min)
            - 1;
    if (lastEpoch < firstEpoch) {
      return Optional.empty();
    }
    List<Participant> participants =
        members.stream().filter(member -> member.join.generation() <= firstEpoch).toList();
    boolean followsSeeding =
        participants.size() == state.topology().listSourcesAt(firstEpoch).size()
            && participants.stream().anyMatch(member -> member.join.generation() == firstEpoch);
    participants.forEach(
        participant ->
            participant.member.pushMarkers(participant.source.getName(), state.getClosedCuts()));
    return Optional.of(
        new ClosureRounds(
            platform.random().nextLong(), firstEpoch, lastEpoch, followsSeeding, participants));
  }

  /**
   * Continues after every marker that the log or an agent has, so that no cut is closed twice. An
   * agent is ahead of the log only if the log has lost entries; those that are behind it then
   * reseed.
   */
  private static long selectFirstEpoch(CoordinatorState state, List<Participant> members) {
    long closedEpoch = state.getClosedCuts().getLastEpoch();
    long firstGeneration = Long.MAX_VALUE;
    for (Participant member : members) {
      firstGeneration = Math.min(firstGeneration, member.join.generation());
      // A generation starts with the position of its snapshot, which no closure has chosen.
      if (member.join.markerEpoch() >= member.join.generation()) {
        closedEpoch = Math.max(closedEpoch, member.join.markerEpoch());
      }
    }
    return Math.max(closedEpoch + 1, firstGeneration);
  }
}
