package io.crosscut.protocol.topology;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.AgentNames;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceChange;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which sources, streams and generations every cut covers. Changes only add to it, so a newer
 * topology also describes all earlier cuts.
 *
 * @param epoch the epoch from which the last change applies; with {@code timeline}, the version
 * @param sources the sources of all timelines, oldest first
 * @param decisions releases up to 2.0.0 stored null, which stands for none
 * @param skippedCuts the cuts of this timeline that must not be saved, because an external source
 *     was absent from their closure; null stands for none
 */
public record Topology(
    int timeline,
    long epoch,
    List<SourceHistory> sources,
    @JsonIgnore @Nullable CatalogDecisions decisions,
    @JsonIgnore @Nullable IntervalSet skippedCuts) {
  /** The end of a range of epochs that is still open. */
  public static final long MAX_EPOCH = Long.MAX_VALUE - 1;

  public static final Topology NONE = new Topology(0, 0, List.of());

  public Topology {
    decisions = requireNonNullElse(decisions, CatalogDecisions.NONE);
    skippedCuts = skippedCuts == null || skippedCuts.isEmpty() ? null : skippedCuts;
  }

  /** Creates a topology without skipped cuts. */
  public Topology(
      int timeline, long epoch, List<SourceHistory> sources, CatalogDecisions decisions) {
    this(timeline, epoch, sources, decisions, null);
  }

  public IntervalSet getSkippedCuts() {
    return requireNonNullElse(skippedCuts, IntervalSet.EMPTY);
  }

  /** Acts like {@link #applyChange} for a new value of {@link #skippedCuts}. */
  public Topology replaceSkippedCuts(IntervalSet cuts, long changeEpoch) {
    return cuts.equals(getSkippedCuts())
        ? this
        : new Topology(timeline, changeEpoch, sources, decisions, cuts);
  }

  /** Creates a topology without decisions. */
  public Topology(int timeline, long epoch, List<SourceHistory> sources) {
    this(timeline, epoch, sources, CatalogDecisions.NONE);
  }

  @Override
  public CatalogDecisions decisions() {
    return requireNonNull(decisions);
  }

  /** Returns the topology with which a new backup of {@code config} starts. */
  public static Topology fromConfig(ClusterConfig config) {
    return NONE.applyChange(DefineSources.fromConfig(config), config.getTimeline(), 0);
  }

  /**
   * Returns the topology after {@code change}, which is committed with the record of {@code
   * changeEpoch}. Returns this instance if the change is a repetition or does not apply.
   *
   * @throws UsageException if the change is invalid
   */
  public Topology applyChange(TopologyChange change, int changeTimeline, long changeEpoch) {
    List<SourceHistory> changed =
        switch (change) {
          case DefineSources definition
              when definition.topologyEpoch() != 0 && definition.topologyEpoch() != epoch ->
              sources;
          case DefineSources definition ->
              defineSources(definition, changeTimeline, sources.isEmpty() ? 1 : changeEpoch);
          case SourceChange sourceChange ->
              sources.stream()
                  .map(
                      source ->
                          source.hasIdentity(changeTimeline, sourceChange.source())
                              ? source.applyChange(sourceChange, changeEpoch)
                              : source)
                  .toList();
        };
    return changed.equals(sources)
        ? this
        : new Topology(
            changeTimeline,
            changeEpoch,
            changed,
            decisions,
            changeTimeline == timeline ? skippedCuts : null);
  }

  /** Acts like {@link #applyChange} for the {@code added} decisions. */
  public Topology addDecisions(CatalogDecisions added, long changeEpoch) {
    CatalogDecisions merged = decisions().mergeWith(added);
    return merged.equals(decisions)
        ? this
        : new Topology(timeline, changeEpoch, sources, merged, skippedCuts);
  }

  /**
   * Returns the acknowledged cuts of {@link #decisions}, without those after the end of their
   * timeline. An unknown end keeps none.
   *
   * @param finalEpoch the final cut of the promotion to {@code promotedTimeline}, which {@link
   *     #decisions} may lack
   */
  public List<Long> listAcknowledgedEpochs(int promotedTimeline, long finalEpoch) {
    List<Long> epochs = new ArrayList<>();
    for (long acknowledged : decisions().acknowledgedEpochs()) {
      int cutTimeline = findTimelineAt(acknowledged);
      Optional<Long> end = decisions().findFinalEpoch(cutTimeline);
      boolean isKept =
          cutTimeline < promotedTimeline
              ? acknowledged <= Math.min(finalEpoch, end.orElse(finalEpoch))
              : cutTimeline == timeline || acknowledged <= end.orElse(0L);
      if (isKept) {
        epochs.add(acknowledged);
      }
    }
    return epochs;
  }

  private int findTimelineAt(long cutEpoch) {
    return sources.stream()
        .filter(source -> source.getFirstEpoch() <= cutEpoch)
        .mapToInt(SourceHistory::timeline)
        .reduce(0, Math::max);
  }

  public TopologyVersion getVersion() {
    return new TopologyVersion(timeline, epoch);
  }

  public boolean isNewerThan(Topology other) {
    return getVersion().isNewerThan(other.getVersion());
  }

  public Topology getNewest(Topology other) {
    return other.isNewerThan(this) ? other : this;
  }

  public Optional<SourceHistory> findSource(int sourceTimeline, String name) {
    return sources.stream().filter(source -> source.hasIdentity(sourceTimeline, name)).findFirst();
  }

  public Optional<SourceHistory> findSourceOfAgent(int sourceTimeline, String agent) {
    return sources.stream()
        .filter(
            source ->
                source.timeline() == sourceTimeline
                    && source.agent().equals(AgentNames.getBaseName(agent)))
        .findFirst();
  }

  /** Returns the sources of the newest timeline. */
  public List<SourceHistory> listCurrentSources() {
    return listSourcesAt(Long.MAX_VALUE);
  }

  /** Returns the sources of cut {@code cutEpoch}. */
  public List<SourceHistory> listSourcesAt(long cutEpoch) {
    List<SourceHistory> added =
        sources.stream().filter(source -> source.getFirstEpoch() <= cutEpoch).toList();
    return added.stream()
        .filter(source -> source.timeline() == added.getLast().timeline())
        .toList();
  }

  public Optional<Generation> findGeneration(SequenceId sequence) {
    return streamGenerations(sequence)
        .filter(generation -> generation.firstEpoch() == sequence.generation())
        .findFirst();
  }

  /** Returns the epochs of the cuts that contain {@code source}. */
  public IntervalSet getEpochsOf(SourceHistory source) {
    return IntervalSet.ofRange(source.getFirstEpoch(), findLastEpochOf(source.timeline()));
  }

  /**
   * Returns the epochs of the cuts that need the generation of {@code sequence}, if it is known.
   */
  public IntervalSet getEpochsOf(SequenceId sequence) {
    return findSource(sequence.timeline(), sequence.source())
        .flatMap(
            source ->
                findGeneration(sequence)
                    .map(
                        generation ->
                            source.getEpochsOf(generation).intersect(getEpochsOf(source))))
        .orElse(IntervalSet.EMPTY);
  }

  /** Returns the epoch below which unsaved cuts are abandoned, or 0. */
  public long findAbandonmentEpoch() {
    return sources.stream()
        .filter(source -> source.timeline() == timeline)
        .flatMap(source -> source.generations().stream())
        .filter(generation -> generation.cause() == Generation.Cause.STANDBYS_FULL)
        .mapToLong(Generation::firstEpoch)
        .reduce(0, Math::max);
  }

  /** Returns the delta sequence of every generation that a cut up to {@code cutEpoch} needs. */
  public List<SequenceId> listSequencesThrough(long cutEpoch) {
    return sources.stream()
        .flatMap(source -> source.generations().stream().map(source::getSequence))
        .filter(sequence -> sequence.generation() <= cutEpoch)
        .toList();
  }

  public List<LossAlert> listAlerts() {
    return sources.stream().flatMap(source -> source.alerts().stream()).toList();
  }

  /** Returns the breaks that flag cut {@code cutEpoch} as possibly not closed. */
  public List<HistoryBreak> listBreaksBefore(long cutEpoch) {
    return sources.stream()
        .flatMap(source -> source.breaks().stream())
        .filter(historyBreak -> historyBreak.lastClosedEpoch() < cutEpoch)
        .toList();
  }

  private List<SourceHistory> defineSources(
      DefineSources change, int changeTimeline, long firstEpoch) {
    Map<String, SourceDefinition> definitions = new TreeMap<>();
    change.sources().forEach(definition -> definitions.put(definition.source().name(), definition));
    List<SourceHistory> changed = new ArrayList<>();
    for (SourceHistory source : sources) {
      if (source.timeline() != changeTimeline) {
        changed.add(source);
        continue;
      }
      SourceDefinition definition = definitions.remove(source.getName());
      if (definition == null) {
        throw new UsageException(
            "source '"
                + source.getName()
                + "' cannot be removed from the backup; restore its [[standin]] and [[agent]]"
                + " tables");
      }
      changed.add(source.extendDefinition(definition, firstEpoch));
    }
    definitions
        .values()
        .forEach(
            definition ->
                changed.add(SourceHistory.create(definition, changeTimeline, firstEpoch)));
    return changed;
  }

  private Stream<Generation> streamGenerations(SequenceId sequence) {
    return findSource(sequence.timeline(), sequence.source())
        .map(SourceHistory::generations)
        .orElse(List.of())
        .stream();
  }

  private long findLastEpochOf(int sourceTimeline) {
    return sourceTimeline >= timeline
        ? MAX_EPOCH
        : sources.stream()
                .filter(source -> source.timeline() > sourceTimeline)
                .findFirst()
                .orElseThrow()
                .getFirstEpoch()
            - 1;
  }
}
