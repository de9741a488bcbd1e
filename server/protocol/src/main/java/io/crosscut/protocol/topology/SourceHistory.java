package io.crosscut.protocol.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.TopologyChange.FinishMove;
import io.crosscut.protocol.topology.TopologyChange.RecordLosses;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceChange;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One source on one timeline.
 *
 * @param streamFirstEpochs for each stream of {@code definition}, the first cut that contains it
 * @param knownLosses see {@link KnownLosses}; nodes of protocol 3 drop them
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
    @JsonIgnore List<LostWrites> knownLosses) {
  /** What the agent may do. */
  public enum State {
    ACTIVE,
    /** The newest generation has a break, and only an operator can allow another. */
    DIVERGED,
    RESEED_REQUESTED,
    /** Like {@link #RESEED_REQUESTED}, for {@link Generation.Cause#EPOCHS_SKIPPED}. */
    EPOCHS_SKIPPED
  }

  /** Creates a history without known losses. */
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

  /** Returns the first break that ends the generation of {@code epoch} or a later one. */
  public Optional<HistoryBreak> findLaterBreak(long epoch) {
    long generation = getGenerationAt(Math.max(epoch, getFirstEpoch())).firstEpoch();
    return breaks.stream()
        .filter(known -> known.generation() >= generation)
        .min(Comparator.comparingLong(HistoryBreak::generation));
  }

  /**
   * Returns whether {@code loss} flags no cut after the acknowledged cut {@code acknowledgedEpoch}.
   */
  public boolean isAcknowledged(HistoryBreak loss, long acknowledgedEpoch) {
    return loss.isFromCopy()
        ? loss.getReportEpoch() < acknowledgedEpoch
        : getGenerationAt(Math.max(acknowledgedEpoch, getFirstEpoch())).firstEpoch()
            > loss.generation();
  }

  public Optional<HistoryBreak> findCopyBreak(String detail) {
    return breaks.stream()
        .filter(loss -> loss.isFromCopy() && loss.detail().equals(detail))
        .findFirst();
  }

  /** Returns the break of the latest incident in which the copy on {@code location} took writes. */
  public Optional<HistoryBreak> findNewestCopyBreak(String location) {
    String detail = HistoryBreak.describeCopyWrites(location);
    return breaks.stream()
        .filter(loss -> loss.isFromCopy() && loss.detail().startsWith(detail))
        .max(Comparator.comparingLong(HistoryBreak::lastClosedEpoch));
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
        knownLosses);
  }

  SourceHistory applyChange(SourceChange change, long epoch) {
    if (change.generation() != generations.getLast().firstEpoch()) {
      return this;
    }
    return switch (change) {
      case StartGeneration start ->
          state == State.DIVERGED || epoch <= Math.max(start.highestEpoch(), start.generation())
              ? this
              : addEvents(
                  List.of(new Generation(epoch, start.cause(), start.snapshotId())),
                  List.of(),
                  State.ACTIVE);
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
              knownLosses);
      case RecordLosses added ->
          new SourceHistory(
              timeline,
              definition,
              agent,
              streamFirstEpochs,
              generations,
              breaks,
              state,
              placement,
              KnownLosses.mergeLosses(knownLosses, added.losses()));
      case ReportBreak report ->
          isCurrentGenerationBroken() || report.assignmentEpoch() != placement.getAssignmentEpoch()
              ? this
              : addEvents(
                  List.of(),
                  List.of(
                      new HistoryBreak(
                          getName(),
                          report.generation(),
                          report.lastClosedEpoch(),
                          report.detail())),
                  State.DIVERGED);
      case WithdrawBreak withdrawal ->
          findCurrentBreak()
              .filter(loss -> state == State.DIVERGED && loss.detail().equals(withdrawal.detail()))
              .map(loss -> replaceBreak(loss, List.of(), State.ACTIVE))
              .orElse(this);
      case ReportCopy report -> addCopyBreak(report, epoch);
      case RequestReseed request ->
          isCurrentGenerationBroken() && !request.acceptsBreak()
              ? this
              : addEvents(
                  List.of(),
                  List.of(),
                  request.followsSkippedEpochs() ? State.EPOCHS_SKIPPED : State.RESEED_REQUESTED);
    };
  }

  /** A renewed break keeps its {@code lastClosedEpoch}, which precedes the copy's first write. */
  private SourceHistory addCopyBreak(ReportCopy report, long epoch) {
    Optional<HistoryBreak> earlier = findCopyBreak(report.detail());
    if (earlier.map(HistoryBreak::getReportEpoch).orElse(0L) != report.replacedEpoch()) {
      return this;
    }
    return replaceBreak(
        earlier.orElse(null),
        List.of(
            new HistoryBreak(
                getName(),
                0,
                earlier.map(HistoryBreak::lastClosedEpoch).orElse(report.lastClosedEpoch()),
                report.detail(),
                epoch,
                report.tailHash() != 0
                    ? report.tailHash()
                    : earlier.map(HistoryBreak::copyTailHash).orElse(0L),
                mergeTailHashes(
                    report.earlierTailHashes(),
                    earlier.map(HistoryBreak::earlierTailHashes).orElse(List.of())))),
        state);
  }

  /** All breaks together keep at most ten full lists, so that no agent fills the topology. */
  private List<Long> mergeTailHashes(List<Long> addedHashes, List<Long> replacedHashes) {
    int otherCount =
        breaks.stream().mapToInt(known -> known.earlierTailHashes().size()).sum()
            - replacedHashes.size();
    int maxCount = HistoryBreak.MAX_EARLIER_TAIL_COUNT;
    return concatenateLists(addedHashes, replacedHashes).stream()
        .distinct()
        .limit(Math.clamp(10L * maxCount - otherCount, 0, maxCount))
        .toList();
  }

  private SourceHistory replaceBreak(
      @Nullable HistoryBreak removed, List<HistoryBreak> added, State newState) {
    return new SourceHistory(
        timeline,
        definition,
        agent,
        streamFirstEpochs,
        generations,
        concatenateLists(breaks.stream().filter(loss -> !loss.equals(removed)).toList(), added),
        newState,
        placement,
        knownLosses);
  }

  private SourceHistory addEvents(
      List<Generation> newGenerations, List<HistoryBreak> newBreaks, State newState) {
    return new SourceHistory(
        timeline,
        definition,
        agent,
        streamFirstEpochs,
        concatenateLists(generations, newGenerations),
        concatenateLists(breaks, newBreaks),
        newState,
        placement,
        knownLosses);
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
