package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.consensus.GroupMember;
import io.crosscut.coordinator.ClosedCuts.ClosedCut;
import io.crosscut.coordinator.ClosureRounds.Participant;
import io.crosscut.coordinator.EpochStateMachine.CloseCut;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ClosureProtocol.ClosureDelayed;
import io.crosscut.protocol.message.ClosureProtocol.WriterBusy;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's closing of cuts during one term (rules 25 to 27). It runs one closure at a time, for
 * all epochs that have ended since the previous one, and commits the markers. Opening epochs never
 * waits for it. Agents of stand-ins never join, so it does nothing in their clusters.
 *
 * <p>While a source is absent, the others still get markers, so that their logs are shipped and
 * released. Those cuts are not closed, so the topology first lists them as skipped.
 */
final class CutCloser {
  private static final Logger LOGGER = LoggerFactory.getLogger(CutCloser.class);
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final long MIN_REPORTED_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** The interval at which a request or a command without an effect is checked or repeated. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Further ranges are merged. Only those after the newest saved cut have an effect. */
  private static final int MAX_SKIPPED_RANGE_COUNT = 64;

  private final Platform platform;
  private final long term;
  private final AgentSubscriptions agents;
  private final Consumer<byte[]> proposer;
  private final AwaitedSources awaited;
  private @Nullable ClosureRounds rounds;
  private CoordinatorState state = CoordinatorState.INITIAL;

  /** The state from which {@link #rounds} started. */
  private CoordinatorState startState = CoordinatorState.INITIAL;

  /** The last command, until it is committed or no longer applies. */
  private @Nullable CloseCut proposedCommand;

  /** The skipped cuts that the next closure needs; null if the topology has them. */
  private @Nullable IntervalSet requiredSkippedCuts;

  /** When the last closure's command was last proposed or refused. */
  private long proposedAtNanos;

  /** Why the last closure was not proposed. */
  private @Nullable String obstacle;

  private boolean isReporting;
  private boolean isStopped;

  CutCloser(Platform platform, long term, AgentSubscriptions agents, Consumer<byte[]> proposer) {
    this.platform = platform;
    this.term = term;
    this.agents = agents;
    this.proposer = proposer;
    awaited = new AwaitedSources(platform.clock());
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Returns {@code topology}, which is proposed with {@code epoch}, as the next closure needs it.
   */
  Topology updateSkippedCuts(Topology topology, long epoch) {
    return requiredSkippedCuts == null
        ? topology
        : topology.replaceSkippedCuts(requiredSkippedCuts, epoch);
  }

  /** Returns why no cut can be closed, and the remedy. */
  Optional<String> findObstacle() {
    return Optional.ofNullable(obstacle);
  }

  /** Returns the sources that delay the closures. */
  List<String> listAwaitedSources() {
    return state.topology().listCurrentSources().stream()
        .map(SourceHistory::getName)
        .filter(source -> awaited.getDelayNanos(source) >= MIN_REPORTED_DELAY_NANOS)
        .toList();
  }

  /**
   * Takes the next step. Call it after each commit and each closure message, while the log is known
   * to have every epoch of its incarnation.
   */
  void advanceClosure(CoordinatorState committed) {
    if (!agents.hasClosureMembers()) {
      return;
    }
    state = committed;
    if (!isReporting) {
      isReporting = true;
      reportDelays();
      platform.loop().schedule(TIMEOUT_NANOS, this::reportOverdueReplies);
    }
    // This method runs for each reply of each source, so it looks up the writers only once.
    Map<String, @Nullable ClosureMember> writersBySource = new HashMap<>();
    for (SourceHistory source : state.topology().listCurrentSources()) {
      List<ClosureMember> members = agents.listClosureMembers(source);
      members.forEach(member -> member.confirmJoin(source.getName(), state.getClosedCuts()));
      writersBySource.put(
          source.getName(),
          selectWriter(source, members).map(writer -> writer.member).orElse(null));
    }
    updateAwaitedSources(writersBySource, Set.of());
    boolean isRetryDue = platform.clock().getMonotonicNanos() - proposedAtNanos >= TIMEOUT_NANOS;
    if (proposedCommand != null && proposedCommand.appliesTo(state)) {
      // Raft can drop a command. A duplicate no longer applies.
      if (isRetryDue) {
        proposedAtNanos = platform.clock().getMonotonicNanos();
        proposer.accept(EpochStateMachine.encodeCommand(proposedCommand));
      }
      return;
    }
    proposedCommand = null;
    if (obstacle != null && !isRetryDue) {
      return;
    }
    if (rounds == null || !canContinue(rounds, writersBySource)) {
      startState = state;
      rounds = startRounds().orElse(null);
    } else if (rounds.advanceRounds()) {
      proposeCut(rounds.createCut(platform.clock().getWallMicros()));
    }
    updateAwaitedSources(writersBySource, rounds == null ? Set.of() : rounds.listAwaitedMembers());
  }

  private void proposeCut(ClosedCut cut) {
    rounds = null;
    cut.markersBySource().keySet().forEach(awaited::recordMarker);
    if (cut.deferred() == null) {
      awaited.resetTimeouts();
    }
    CloseCut command =
        new CloseCut(
            state.incarnation(), state.getClosedCuts().lastEpoch(), cut, state.topology().epoch());
    byte[] bytes = EpochStateMachine.encodeCommand(command);
    proposedAtNanos = platform.clock().getMonotonicNanos();
    if (bytes.length > GroupMember.MAX_COMMAND_BYTES) {
      recordOversizedCut(cut, bytes.length);
    } else {
      obstacle = null;
      proposedCommand = command;
      proposer.accept(bytes);
    }
  }

  private void recordOversizedCut(ClosedCut cut, int byteCount) {
    String largestSource =
        Collections.max(
                cut.markersBySource().entrySet(),
                Comparator.comparingLong(entry -> entry.getValue().estimateBytes()))
            .getKey();
    String description =
        ("closes no cut, because its markers have %d bytes, and the limit is %d; the largest is"
                + " that of source '%s', so reduce its partitions or consumer groups")
            .formatted(byteCount, GroupMember.MAX_COMMAND_BYTES, largestSource);
    if (obstacle == null) {
      LOGGER.error("the leader {}", description);
    }
    obstacle = description;
  }

  /** Includes the absent sources, which no later closure asks. */
  private void reportOverdueReplies() {
    if (isStopped) {
      return;
    }
    for (SourceHistory source : state.topology().listCurrentSources()) {
      if (awaited.getDelayNanos(source.getName()) >= TIMEOUT_NANOS) {
        findWriter(source).ifPresent(writer -> writer.member.reportOverdueReply());
      }
    }
    platform.loop().schedule(TIMEOUT_NANOS, this::reportOverdueReplies);
  }

  /** {@code awaitedMembers} has no member with an unread reply. */
  private void updateAwaitedSources(
      Map<String, @Nullable ClosureMember> writersBySource, Set<ClosureMember> awaitedMembers) {
    writersBySource.forEach(
        (source, writer) ->
            awaited.updateSource(
                source, writer, writer != null && awaitedMembers.contains(writer)));
  }

  /** Lets a candidate replace a writer that delays the closure (rule 29). */
  private void reportDelays() {
    if (isStopped) {
      return;
    }
    for (SourceHistory source : state.topology().listCurrentSources()) {
      if (findWriter(source).filter(writer -> writer.member.takeBusyReport()).isPresent()) {
        agents
            .listClosureMembers(source)
            .forEach(member -> member.informCandidate(new WriterBusy()));
      }
      long delayNanos = awaited.getDelayNanos(source.getName());
      if (delayNanos >= MIN_REPORTED_DELAY_NANOS) {
        agents
            .listClosureMembers(source)
            .forEach(member -> member.informCandidate(new ClosureDelayed(delayNanos)));
      }
    }
    platform.loop().schedule(REPORT_INTERVAL_NANOS, this::reportDelays);
  }

  private Optional<Participant> findWriter(SourceHistory source) {
    return selectWriter(source, agents.listClosureMembers(source));
  }

  /**
   * Returns the proposing agent of the highest term. If the log has lost markers, only the standbys
   * know which of them another agent has shipped.
   */
  private Optional<Participant> selectWriter(SourceHistory source, List<ClosureMember> members) {
    return members.stream()
        .map(
            member ->
                new Participant(
                    source, member, requireNonNull(member.getJoin()), state.getClosedCuts()))
        .filter(writer -> writer.join.term() > 0)
        .filter(writer -> writer.join.hasStandbyVotes() || !writer.isAheadOfLog())
        .max(
            Comparator.comparingLong((Participant writer) -> writer.join.term())
                .thenComparing(writer -> writer.join.hasStandbyVotes()));
  }

  private List<Participant> listPresentWriters() {
    return state.topology().listCurrentSources().stream()
        .filter(source -> !awaited.isAbsent(source.getName()))
        .flatMap(source -> findWriter(source).stream())
        .toList();
  }

  private boolean canContinue(
      ClosureRounds current, Map<String, @Nullable ClosureMember> writersBySource) {
    return state.incarnation() == startState.incarnation()
        && state.topology().epoch() == startState.topology().epoch()
        && current.getParticipants().stream()
            .allMatch(
                participant ->
                    !awaited.isAbsent(participant.source.getName())
                        && participant.member.equals(
                            writersBySource.get(participant.source.getName()))
                        && participant.join.equals(participant.member.getJoin()));
  }

  /** Returns empty until an epoch has ended, and every source has a writer or is absent. */
  private Optional<ClosureRounds> startRounds() {
    requiredSkippedCuts = null;
    List<SourceHistory> sources = state.topology().listCurrentSources();
    List<Participant> participants = listPresentWriters();
    long absentCount =
        sources.stream().filter(source -> awaited.isAbsent(source.getName())).count();
    if (participants.isEmpty() || participants.size() + absentCount < sources.size()) {
      return Optional.empty();
    }
    LongSummaryStatistics firstEpochs =
        participants.stream().mapToLong(Participant::getFirstEpoch).summaryStatistics();
    // A cut is closed only if all its markers come from one closure.
    long lastSkippedEpoch = absentCount > 0 ? Topology.MAX_EPOCH : firstEpochs.getMax() - 1;
    IntervalSet skippedCuts =
        state
            .topology()
            .getSkippedCuts()
            .unite(IntervalSet.ofRange(firstEpochs.getMin(), lastSkippedEpoch))
            .intersect(IntervalSet.ofRange(0, lastSkippedEpoch))
            .limitRangeCount(MAX_SKIPPED_RANGE_COUNT);
    if (!skippedCuts.equals(state.topology().getSkippedCuts())) {
      requiredSkippedCuts = skippedCuts;
      return Optional.empty();
    }
    long lastEpoch = state.getLastEpoch() - 1;
    // Each command must raise the closed epoch, also if its sources were absent from the last one.
    if (lastEpoch < firstEpochs.getMax() || lastEpoch <= state.getClosedCuts().lastEpoch()) {
      return Optional.empty();
    }
    DeferredDependencies deferred =
        requireNonNullElse(state.getClosedCuts().deferred(), DeferredDependencies.NONE);
    if (participants.stream()
        .anyMatch(writer -> writer.getFirstEpoch() == writer.join.generation())) {
      deferred = deferred.requireAllItems();
    }
    if (lastSkippedEpoch >= firstEpochs.getMin()
        && participants.stream().anyMatch(Participant::isAheadOfLog)) {
      deferred = deferred.recordDroppedDependencies();
    }
    participants.forEach(
        writer -> writer.member.pushMarkers(writer.source.getName(), state.getClosedCuts()));
    return Optional.of(
        new ClosureRounds(
            platform.random().nextLong(),
            term,
            lastEpoch,
            participants,
            absentCount == 0,
            deferred));
  }
}
