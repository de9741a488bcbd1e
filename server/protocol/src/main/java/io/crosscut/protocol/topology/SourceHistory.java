package io.crosscut.protocol.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.TopologyChange.AcceptRebuild;
import io.crosscut.protocol.topology.TopologyChange.FinishMove;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.RaiseAlert;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportUnclosedCuts;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceChange;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One source on one timeline.
 *
 * @param streamFirstEpochs for each stream of {@code definition}, the first cut that contains it
 * @param knownLosses the lost writes that release 2.0.0 has listed for the breaks that it recorded
 */
public record SourceHistory(
    int timeline,
    SourceTopology definition,
    String agent,
    List<Long> streamFirstEpochs,
    List<Generation> generations,
    List<HistoryBreak> breaks,
    State state,
    Placement placement,
    @JsonIgnore List<LostWrites> knownLosses,
    @JsonIgnore List<LossAlert> alerts) {
  /** What the agent may do. */
  public enum State {
    ACTIVE,
    /** The newest generation has a break, and only an operator can allow another. */
    DIVERGED,
    RESEED_REQUESTED,
    /** Like {@link #RESEED_REQUESTED}, for {@link Generation.Cause#EPOCHS_SKIPPED}. */
    EPOCHS_SKIPPED
  }

  /** Creates a history without known losses and alerts. */
  public SourceHistory(
      int timeline,
      SourceTopology definition,
      String agent,
      List<Long> streamFirstEpochs,
      List<Generation> generations,
      List<HistoryBreak> breaks,
      State state,
      Placement placement) {
    this(
        timeline,
        definition,
        agent,
        streamFirstEpochs,
        generations,
        breaks,
        state,
        placement,
        List.of(),
        List.of());
  }

  public static SourceHistory create(SourceDefinition definition, int timeline, long firstEpoch) {
    return new SourceHistory(
        timeline,
        definition.source(),
        definition.agent(),
        Collections.nCopies(definition.source().streams().size(), firstEpoch),
        List.of(new Generation(firstEpoch, Generation.Cause.ADDED, 0)),
        List.of(),
        State.ACTIVE,
        Placement.create(firstEpoch, definition.group()));
  }

  public String getName() {
    return definition.name();
  }

  public long getFirstEpoch() {
    return generations.getFirst().firstEpoch();
  }

  /** Returns the streams that cut {@code cutEpoch} contains. */
  public SourceTopology getDefinitionAt(long cutEpoch) {
    return getFirstStreams(
        (int) streamFirstEpochs.stream().filter(epoch -> epoch <= cutEpoch).count());
  }

  public SourceTopology getFirstStreams(int streamCount) {
    return new SourceTopology(
        getName(), definition.service(), definition.streams().subList(0, streamCount));
  }

  /** Returns the generation of cut {@code cutEpoch}, which must contain this source. */
  public Generation getGenerationAt(long cutEpoch) {
    return generations.reversed().stream()
        .filter(generation -> generation.firstEpoch() <= cutEpoch)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the epochs from the start of {@code generation} until the next one starts. */
  public IntervalSet getEpochsOf(Generation generation) {
    int nextIndex = generations.indexOf(generation) + 1;
    return IntervalSet.ofRange(
        generation.firstEpoch(),
        nextIndex == generations.size()
            ? Topology.MAX_EPOCH
            : generations.get(nextIndex).firstEpoch() - 1);
  }

  /** Returns the sequence of the deltas of {@code generation}. */
  public SequenceId getSequence(Generation generation) {
    return new SequenceId(getName(), timeline, generation.firstEpoch(), 0);
  }

  public SequenceId getCurrentSequence() {
    return getSequence(generations.getLast());
  }

  /** Returns the sequence of the deltas that lead to cut {@code cutEpoch}. */
  public SequenceId getSequenceAt(long cutEpoch) {
    return getSequence(getGenerationAt(cutEpoch));
  }

  public boolean isCurrentGenerationBroken() {
    return findCurrentBreak().isPresent();
  }

  /** Returns the break that has ended the newest generation. */
  public Optional<HistoryBreak> findCurrentBreak() {
    return breaks.stream()
        .filter(loss -> loss.generation() == generations.getLast().firstEpoch())
        .findFirst();
  }

  /**
   * Returns whether cut {@code cutEpoch} may be saved although it lacks the dependency {@code
   * proof} (rule 20): it is flagged whatever an operator acknowledges, or a break lists that
   * dependency.
   */
  public boolean acceptsMissingDependency(Proof proof, long cutEpoch) {
    return listsDependency(proof, cutEpoch) || isPermanentlyFlagged(cutEpoch);
  }

  /**
   * Returns whether only the waiver of a later position accepts the missing {@code proof}. No
   * fingerprint then shows that it names a waived write, and not one of an image with memory.
   */
  public boolean isWaiverUnchecked(Proof proof, long cutEpoch) {
    return !isPermanentlyFlagged(cutEpoch)
        && breaks.stream()
            .flatMap(known -> known.lostProofs().stream())
            .noneMatch(listed -> LostProofs.hasSameWrites(listed, proof));
  }

  private boolean isPermanentlyFlagged(long cutEpoch) {
    return state != State.DIVERGED
        && breaks.stream()
            .anyMatch(
                known ->
                    known.lastClosedEpoch() < cutEpoch
                        && cutEpoch - 1 <= known.findLastBrokenEpoch(this));
  }

  /** Returns whether a break before cut {@code cutEpoch} lists the writes of {@code proof}. */
  public boolean listsDependency(Proof proof, long cutEpoch) {
    return breaks.stream()
        .filter(known -> known.lastClosedEpoch() < cutEpoch)
        .anyMatch(known -> known.listsProof(this, proof) || isKnownLoss(proof));
  }

  /** Returns whether the lost writes of {@code proof} have no alert yet. */
  public boolean needsAlert(Proof proof) {
    return !isKnownLoss(proof)
        && alerts.stream()
            .noneMatch(
                alert -> LostProofs.containsWrites(alert.lostProofs(), alert.reportEpoch(), proof));
  }

  private boolean isKnownLoss(Proof proof) {
    return knownLosses.stream()
        .anyMatch(
            known ->
                LostProofs.containsWrites(List.of(known.toProof()), known.proofEpoch(), proof));
  }

  public boolean hasIdentity(int sourceTimeline, String name) {
    return timeline == sourceTimeline && getName().equals(name);
  }

  SourceHistory extendDefinition(SourceDefinition extended, long firstEpoch) {
    List<String> streams = extended.source().streams();
    if (!extended.source().service().equals(definition.service())
        || Collections.indexOfSubList(streams, definition.streams()) != 0) {
      throw new UsageException(
          "[[standin]] '"
              + getName()
              + "' can only gain streams; keep service '"
              + definition.service()
              + "', and start its streams with "
              + definition.streams());
    }
    return new SourceHistory(
        timeline,
        extended.source(),
        extended.agent(),
        concatenateLists(
            streamFirstEpochs,
            Collections.nCopies(streams.size() - streamFirstEpochs.size(), firstEpoch)),
        generations,
        breaks,
        state,
        placement.startMove(extended.group()),
        knownLosses,
        alerts);
  }

  SourceHistory applyChange(SourceChange change, long epoch) {
    if (change.generation() != generations.getLast().firstEpoch()) {
      return this;
    }
    return switch (change) {
      case StartGeneration start ->
          state == State.DIVERGED || epoch <= Math.max(start.highestEpoch(), start.generation())
              ? this
              : addGeneration(new Generation(epoch, start.cause(), start.snapshotId()));
      case FinishMove move ->
          new SourceHistory(
              timeline,
              definition,
              agent,
              streamFirstEpochs,
              generations,
              breaks,
              state,
              placement.finishMove(move, epoch),
              knownLosses,
              alerts);
      case ReportBreak report -> SourceLosses.reportDivergence(this, report, epoch);
      case WithdrawBreak withdrawal -> SourceLosses.withdrawDivergence(this, withdrawal);
      case FlagCuts request -> SourceLosses.flagCuts(this, request, epoch);
      case ReportUnclosedCuts report -> SourceLosses.reportUnclosedCuts(this, report, epoch);
      case RaiseAlert request -> SourceLosses.raiseAlert(this, request, epoch);
      case AcceptRebuild _ -> SourceLosses.acceptRebuild(this);
      case RequestReseed request ->
          isCurrentGenerationBroken() && !request.acceptsBreak()
              ? this
              : replaceLosses(
                  breaks,
                  alerts,
                  request.followsSkippedEpochs() ? State.EPOCHS_SKIPPED : State.RESEED_REQUESTED);
    };
  }

  SourceHistory replaceLosses(
      List<HistoryBreak> newBreaks, List<LossAlert> newAlerts, State newState) {
    return new SourceHistory(
        timeline,
        definition,
        agent,
        streamFirstEpochs,
        generations,
        List.copyOf(newBreaks),
        newState,
        placement,
        knownLosses,
        List.copyOf(newAlerts));
  }

  private SourceHistory addGeneration(Generation generation) {
    return new SourceHistory(
        timeline,
        definition,
        agent,
        streamFirstEpochs,
        concatenateLists(generations, List.of(generation)),
        breaks,
        State.ACTIVE,
        placement,
        knownLosses,
        alerts);
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
