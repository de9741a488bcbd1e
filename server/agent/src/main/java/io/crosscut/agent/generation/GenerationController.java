package io.crosscut.agent.generation;

import static io.crosscut.platform.Invariants.checkInvariant;
import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNull;

import io.crosscut.agent.divergence.CopyTracker;
import io.crosscut.agent.election.Election;
import io.crosscut.agent.generation.GenerationState.Diverged;
import io.crosscut.agent.generation.GenerationState.Following;
import io.crosscut.agent.generation.GenerationState.Idle;
import io.crosscut.agent.generation.GenerationState.NeedsSnapshot;
import io.crosscut.agent.generation.GenerationState.OpeningSnapshot;
import io.crosscut.agent.generation.GenerationState.Preparing;
import io.crosscut.agent.generation.GenerationState.Refused;
import io.crosscut.agent.generation.GenerationState.Requesting;
import io.crosscut.agent.generation.GenerationState.Running;
import io.crosscut.agent.marker.MarkerWriter;
import io.crosscut.agent.seeding.OpenSnapshot;
import io.crosscut.agent.shipping.FrameSender;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SealController;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.agent.source.StreamAdmission;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the generation that the topology names for the source, and replaces it if it cannot
 * continue. {@link GenerationState} lists the states and their transitions. Until the {@link
 * Election} has elected this process, it sends no frame and requests no generation.
 */
public final class GenerationController {
  private static final Logger LOGGER = LoggerFactory.getLogger(GenerationController.class);

  private final SourceContext context;
  private final ReplicaGroups groups;
  private final Election election;
  private final SealController seal;
  private final StreamAdmission admission;
  private final MarkerWriter markerWriter;
  private final Consumer<TopologyChange> changeSender;
  private final SeedingBackoff backoff;
  private @Nullable SourceHistory history;

  /** Cancels a queued snapshot, which would compete with that of the new writer. */
  private volatile boolean isReplaced;

  private GenerationState state = new Idle();

  /** The finding of the last {@link #prepareJournal}. */
  private volatile boolean isJournalLost;

  public GenerationController(
      SourceContext context,
      ReplicaGroups groups,
      Election election,
      SealController seal,
      MarkerWriter markerWriter,
      Consumer<TopologyChange> changeSender) {
    this.context = context;
    this.groups = groups;
    this.election = election;
    this.seal = seal;
    this.markerWriter = markerWriter;
    this.changeSender = changeSender;
    admission = new StreamAdmission(context, seal);
    backoff = new SeedingBackoff(context.platform().clock());
  }

  /** Takes the source's entry in a newer topology; null if this agent must not back it up. */
  public void followSource(@Nullable SourceHistory source) {
    history = source;
    if (source != null) {
      admitStreams(source);
    }
    advanceState();
  }

  public @Nullable SourceHistory getHistory() {
    return history;
  }

  public Optional<RunningGeneration> findRunningGeneration() {
    return state instanceof Running running ? Optional.of(running.generation()) : Optional.empty();
  }

  public boolean isStartingGeneration() {
    return state instanceof NeedsSnapshot
        || state instanceof OpeningSnapshot
        || state.getOwnedSnapshot() != null;
  }

  /** Returns whether the source thread waits for an external server's snapshot. */
  public boolean isCopyingServer() {
    return state instanceof OpeningSnapshot && context.source().getClosure() != null;
  }

  /** Returns why the last seeding has failed, while the next one is delayed. */
  public Optional<String> findSeedingFailure() {
    return state instanceof NeedsSnapshot ? backoff.findFailure() : Optional.empty();
  }

  /** Call this every {@link FrameSender#INTERVAL_NANOS}. */
  public void runTimers() {
    context.access().findFailure().ifPresent(backoff::recordFailure);
    if (admission.isAwaitingSealState()) {
      advanceState();
    }
    findRunningGeneration().ifPresent(RunningGeneration::runTimers);
  }

  /** Ends the running generation, because the source has diverged or has discarded needed data. */
  public void handleFailure() {
    if (state instanceof Running(RunningGeneration running)) {
      transitionTo(new NeedsSnapshot(running.getFirstEpoch(), Generation.Cause.BACKLOG_DROPPED));
      advanceState();
    }
  }

  /** Takes the next step, and repeats any request to the coordinators. Call it periodically. */
  public void advanceState() {
    SourceHistory source = history;
    isReplaced = context.source().getClosure() != null && !election.runsGeneration();
    if (state instanceof Preparing || state instanceof OpeningSnapshot) {
      return;
    }
    if (source != null && groups.findSavedEpoch() >= source.getCurrentSequence().generation()) {
      backoff.recordSavedGeneration(source.getCurrentSequence().generation());
    }
    if (election.isRefused()) {
      transitionTo(new Refused());
    } else if (source == null) {
      transitionTo(new Idle());
    } else if (!election.runsGeneration()) {
      followWriter(source);
      groups.closeUnusedGroups();
    } else {
      election.listChanges().forEach(changeSender);
      if (election.isElected()) {
        admission.pollSealState();
      }
      admitStreams(source);
      if (!admission.isAwaitingSealState()) {
        followHistory(source);
        groups.closeUnusedGroups();
      }
    }
  }

  private void admitStreams(SourceHistory source) {
    admission.admitStreams(source, groups.getCurrentGroup());
    markerWriter.setMaxMarkerEpoch(admission.getMaxMarkerEpoch(source));
  }

  /** Checks the transition, and closes whatever {@code next} does not take over. */
  private void transitionTo(GenerationState next) {
    GenerationState previous = state;
    checkInvariant(
        previous.canTransitionTo(next), "illegal transition from %s to %s", previous, next);
    state = next;
    if (next instanceof NeedsSnapshot) {
      context.access().findFailure().ifPresent(backoff::recordFailure);
      backoff.endAttempt();
    }
    OpenSnapshot snapshot = previous.getOwnedSnapshot();
    if (previous instanceof Running(RunningGeneration running)) {
      running.close();
    } else if (snapshot != null && next.getOwnedSnapshot() == null && !(next instanceof Running)) {
      OpenSnapshot.closeSnapshot(context.access(), snapshot.snapshot());
    }
    if (next instanceof Following(long firstEpoch)) {
      markerWriter.followGeneration(firstEpoch);
    } else if (!(next instanceof Preparing || next instanceof Running)) {
      markerWriter.followGeneration(0);
    }
  }

  /**
   * What this process has learned about the source may be outdated by the writer's work, such as a
   * reseed. If it still applies, a later term finds it again.
   */
  private void followWriter(SourceHistory source) {
    Following following = new Following(source.generations().getLast().firstEpoch());
    if (!following.equals(state)) {
      transitionTo(following);
      context
          .access()
          .submitDespiteDivergence(
              () -> {
                context.access().clearDivergence();
                requireNonNull(context.source().getClosure()).releaseWriterState();
                return true;
              },
              _ -> {},
              () -> {});
    }
  }

  private void followHistory(SourceHistory source) {
    Generation generation = source.generations().getLast();
    Optional<String> unreportedBreak =
        context.access().getDivergence().filter(_ -> !source.isCurrentGenerationBroken());
    if (unreportedBreak.isPresent() || source.state() == SourceHistory.State.DIVERGED) {
      transitionTo(new Diverged());
      unreportedBreak.ifPresent(detail -> reportBreak(source, detail));
      return;
    }
    switch (state) {
      case Requesting(OpenSnapshot snapshot) when snapshot.id() == generation.snapshotId() ->
          prepareGeneration(generation, snapshot);
      case Requesting(OpenSnapshot snapshot) ->
          sendChange(
              new StartGeneration(
                  source.getName(),
                  generation.firstEpoch(),
                  snapshot.getCauseForReplacing(generation),
                  snapshot.id(),
                  snapshot.highestEpoch()));
      case GenerationState _ when source.state() == SourceHistory.State.RESEED_REQUESTED ->
          openSnapshot(source, Generation.Cause.OPERATOR_REQUEST);
      case GenerationState _ when source.state() == SourceHistory.State.EPOCHS_SKIPPED ->
          openSnapshot(source, Generation.Cause.EPOCHS_SKIPPED);
      case NeedsSnapshot needed when needed.firstEpoch() == generation.firstEpoch() ->
          openSnapshot(source, needed.cause());
      case GenerationState _
          when !generation.startsEmpty()
              && markerWriter.isAwaitingMarkers(generation.firstEpoch()) ->
          transitionTo(new Following(generation.firstEpoch()));
      case Running(RunningGeneration running)
          when running.getFirstEpoch() == generation.firstEpoch() ->
          continueGeneration(running, source);
      default -> prepareGeneration(generation, null);
    }
  }

  private void continueGeneration(RunningGeneration running, SourceHistory source) {
    // A second agent of the same service must not take the writer's snapshot.
    if (election.isElected()) {
      running.resumeSeeding();
    }
    running
        .findReseedCause()
        .ifPresentOrElse(
            cause -> openSnapshot(source, cause), () -> followPlacement(running, source));
  }

  private void followPlacement(RunningGeneration running, SourceHistory source) {
    // A move waits for a switchover, whose operator may not have the target group configured.
    running
        .followPlacement(source)
        .filter(_ -> seal.isKnownUnrequested())
        .ifPresent(this::sendChange);
  }

  private void sendChange(TopologyChange change) {
    if (election.isElected()) {
      changeSender.accept(change);
    }
  }

  private void prepareGeneration(Generation generation, @Nullable OpenSnapshot seed) {
    transitionTo(new Preparing(seed));
    context
        .access()
        .submit(
            () -> prepareJournal(generation, seed),
            journalEpochs -> {
              transitionTo(startGeneration(generation, journalEpochs, seed));
              advanceState();
            },
            () -> transitionTo(seed == null ? new Idle() : new Requesting(seed)));
  }

  /**
   * Runs on the source thread. Returns the oldest epoch to resume at and the last marker's epoch,
   * or empty if the journal can neither continue nor start {@code generation}.
   */
  private Optional<IntervalSet.Range> prepareJournal(
      Generation generation, @Nullable OpenSnapshot seed) throws IOException {
    MarkerJournal journal = context.journal();
    long firstEpoch = generation.firstEpoch();
    // No marker is placed in a directory that contradicts the topology.
    context.source().followTopology();
    isJournalLost = seed == null && context.createGuard().isJournalLost();
    if (seed != null) {
      context.source().requireStreamsInTopology(seed.streamCount(), firstEpoch);
      checkInvariant(
          firstEpoch > seed.highestEpoch(),
          "generation %s would start with a snapshot that contains epoch %s",
          firstEpoch,
          seed.highestEpoch());
      Marker marker = SourceAdapter.readSnapshotMarker(seed.snapshot(), firstEpoch - 1);
      seed.snapshot().persistSnapshot(seed.id(), seed.streamCount());
      // This task is repeated if retainFrom fails.
      if (journal.getGeneration() != firstEpoch) {
        journal.append(List.of(new MarkerEntry(firstEpoch, marker, null, 0)));
      }
      // Not before the generation is committed: a restarted agent would resume the previous one.
      context.source().retainFrom(marker);
    } else if (isJournalLost) {
      return Optional.empty();
    } else if (journal.getGeneration() != firstEpoch) {
      if (!generation.startsEmpty()
          || journal.getLastEntry() != null
          || context.source().needsSnapshot()) {
        return Optional.empty();
      }
      journal.startEmptyGeneration(firstEpoch);
    }
    return Optional.of(
        new IntervalSet.Range(
            context.createGuard().getOldestResumeEpoch(), journal.getLastEpoch()));
  }

  /** Returns the state that follows {@link #prepareJournal}. */
  private GenerationState startGeneration(
      Generation generation,
      Optional<IntervalSet.Range> journalEpochs,
      @Nullable OpenSnapshot seed) {
    if (journalEpochs.isEmpty()) {
      return new NeedsSnapshot(
          generation.firstEpoch(),
          generation.startsEmpty() || isJournalLost
              ? Generation.Cause.EXISTING_DATA
              : Generation.Cause.SEEDING_INTERRUPTED);
    }
    return history == null || !history.generations().getLast().equals(generation)
        ? new Idle()
        : new Running(
            new RunningGeneration(
                context,
                groups,
                markerWriter,
                history,
                journalEpochs.get(),
                seed,
                this::handleFailure));
  }

  /**
   * A new generation would conceal a break, so the snapshot waits until the source can be compared
   * with the newest markers of two standbys (rule 12).
   */
  private void openSnapshot(SourceHistory source, Generation.Cause localCause) {
    NeedsSnapshot needed =
        new NeedsSnapshot(source.generations().getLast().firstEpoch(), localCause);
    transitionTo(needed);
    boolean requested = groups.isReseedRequested();
    Generation.Cause cause = requested ? Generation.Cause.STANDBYS_FULL : localCause;
    List<ReplicaGroup> responsible = groups.listResponsibleGroups();
    if (!election.isElected()
        || backoff.isDelaying()
        || (!requested && !responsible.getLast().hasUncongestedQuorum())
        || !responsible.getFirst().canDetectRollback(source.getFirstEpoch())
        || !responsible.stream().skip(1).allMatch(ReplicaGroup::hasRecoveredQuorum)) {
      return;
    }
    List<NewestMarker> markers = source.isCurrentGenerationBroken() ? null : listNewestMarkers();
    long id = context.platform().random().nextLong(1, Long.MAX_VALUE);
    transitionTo(new OpeningSnapshot());
    Worker.Task<OpenSnapshot> task =
        () -> {
          if (isReplaced) {
            throw new SourceTrimmedException(
                "the seeding ends, because another agent is the writer");
          }
          return OpenSnapshot.open(
              context,
              id,
              needed.firstEpoch(),
              cause,
              isJournalOfLostHistory(source) ? null : markers);
        };
    Consumer<OpenSnapshot> callback =
        opened -> {
          LOGGER.warn(
              "seeding a snapshot of about {} bytes of {}, and the log after it (cause: {}); no"
                  + " cut is saved until two standbys have both",
              opened.estimatedBytes(),
              source.getName(),
              cause);
          transitionTo(new Requesting(opened));
          advanceState();
        };
    if (context.source().getClosure() == null) {
      context.access().submitDespiteDivergence(task, callback, () -> transitionTo(needed));
    } else {
      backoff.startAttempt(needed.firstEpoch());
      context.access().submitOnce(task, callback, () -> transitionTo(needed));
    }
  }

  /** Runs on the source thread. Another agent of an external source may have accepted the loss. */
  private boolean isJournalOfLostHistory(SourceHistory source) {
    long generation = context.journal().getGeneration();
    return context.source().getClosure() != null
        && generation > 0
        && source.breaks().stream()
            .anyMatch(loss -> !loss.isFromCopy() && loss.generation() >= generation);
  }

  private List<NewestMarker> listNewestMarkers() {
    return groups.listResponsibleGroups().stream()
        .flatMap(group -> group.listAcknowledgements().stream())
        .map(Acknowledgement::newestMarker)
        .toList();
  }

  private void reportBreak(SourceHistory source, String detail) {
    if (!election.isElected()) {
      return;
    }
    List<NewestMarker> markers = listNewestMarkers();
    if (groups.listResponsibleGroups().stream()
        .allMatch(group -> group.listAcknowledgements().size() >= QUORUM)) {
      long lastValidEpoch = context.access().getLastValidEpoch();
      long markerEpoch = markers.stream().mapToLong(NewestMarker::epoch).reduce(0, Math::max);
      long savedEpoch = markers.stream().mapToLong(NewestMarker::savedEpoch).reduce(0, Math::max);
      changeSender.accept(
          new ReportBreak(
              source.getName(),
              source.generations().getLast().firstEpoch(),
              source.placement().getAssignmentEpoch(),
              Math.max(Math.min(markerEpoch, lastValidEpoch), source.getFirstEpoch() - 1),
              detail + CopyTracker.describeReporter(groups.getProcess().location),
              Math.max(election.limitIntactEpoch(savedEpoch), source.getFirstEpoch() - 1),
              election.listLostTails()));
    }
  }
}
