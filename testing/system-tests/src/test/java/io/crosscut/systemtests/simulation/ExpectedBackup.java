package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.Objects.requireNonNull;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects what the standbys' disks show, and verifies it against the sources' histories. */
final class ExpectedBackup {
  /** The cuts for which one group must store one generation. */
  record Share(SequenceId sequence, IntervalSet epochs) {}

  private record SourceId(int timeline, String name) {}

  final EpochRecordChecker epochRecords = new EpochRecordChecker();

  private final Map<SourceId, ExpectedSource> sources = new LinkedHashMap<>();
  private final Map<Integer, List<Share>> sharesByGroup = new HashMap<>();
  private final Set<SequenceId> emptyGenerations = new HashSet<>();
  private final Map<SequenceId, GenerationVerifier> verifiers = new HashMap<>();
  private final Map<List<Long>, Topology> topologies = new HashMap<>();
  private Topology topology = Topology.NONE;
  private Retention retention = Retention.NONE;
  private Watermark watermark = Watermark.NONE;
  private int compactedBaseCount;
  private int multipartBaseCount;
  private int incrementalLayerCount;

  /** The stubs that any standby has stored. {@link ArchiveRun} checks them. */
  final Set<SequenceId> stubs = new LinkedHashSet<>();

  void addSource(ExpectedSource source) {
    sources.put(new SourceId(source.timeline, source.name), source);
  }

  Collection<ExpectedSource> getSources() {
    return sources.values();
  }

  List<Share> listShares(int group) {
    return sharesByGroup.getOrDefault(group, List.of());
  }

  /**
   * Returns the sources that move to {@code group}, or of which it has a share from the floor on.
   */
  List<ExpectedSource> listStoredSources(int group) {
    return topology.listCurrentSources().stream()
        .filter(
            source ->
                source.placement().targetGroup() == group
                    || listShares(group).stream()
                        .anyMatch(
                            share ->
                                share.sequence().equals(source.getCurrentSequence())
                                    && share.epochs().getLast()
                                        >= Math.max(1, retention.floorEpoch())))
        .map(source -> getSource(source.timeline(), source.getName()))
        .toList();
  }

  boolean startsEmpty(SequenceId generation) {
    return emptyGenerations.contains(generation);
  }

  Topology getTopology() {
    return topology;
  }

  /** Returns a version that a standby has stored, or else {@link Topology#NONE}. */
  Topology getTopology(int timeline, long epoch) {
    return topologies.getOrDefault(List.of((long) timeline, epoch), Topology.NONE);
  }

  Retention getRetention() {
    return retention;
  }

  /** Returns what the watermarks on all disks show together. */
  Watermark getWatermark() {
    return watermark;
  }

  void acceptWatermark(Watermark stored) {
    watermark = watermark.getMaximum(stored);
  }

  /**
   * Returns the flags of the stored breaks. Those of {@link Topology#decisions} repeat the flags of
   * alerts, and are checked like those, in a reader's flags.
   */
  CutFlags createBreakFlags() {
    CatalogDecisions decisions = topology.decisions();
    Topology withoutAlertBreaks =
        new Topology(
            topology.timeline(),
            topology.epoch(),
            topology.sources(),
            new CatalogDecisions(
                decisions.acknowledgedEpochs(), decisions.timelineEnds(), List.of()));
    return CutFlags.create(withoutAlertBreaks, retention).removeDroppedBreaks(topology, watermark);
  }

  /** Returns the flags of the stored breaks, and of the alerts in the topology. */
  CutFlags createFlags() {
    return createBreakFlags().addAlerts(topology, retention, watermark, topology.listAlerts());
  }

  int getCompactedBaseCount() {
    return compactedBaseCount;
  }

  int getIncrementalLayerCount() {
    return incrementalLayerCount;
  }

  int getMultipartBaseCount() {
    return multipartBaseCount;
  }

  ExpectedSource getSource(int timeline, String name) {
    return requireNonNull(sources.get(new SourceId(timeline, name)));
  }

  boolean isCutSealed(long epoch) {
    return epoch > 0
        && topology.listSourcesAt(epoch).stream()
            .allMatch(source -> getVerifier(source.getSequenceAt(epoch)).isSealedAt(epoch));
  }

  /** Returns whether cut {@code epoch} is the first of a generation that starts with a base. */
  boolean startsSeededGeneration(long epoch) {
    return topology.listSourcesAt(epoch).stream()
        .map(source -> source.getGenerationAt(epoch))
        .anyMatch(generation -> generation.firstEpoch() == epoch && !generation.startsEmpty());
  }

  boolean isInCut(ExpectedSource source, long epoch) {
    return topology.listSourcesAt(epoch).stream()
        .anyMatch(history -> history.hasIdentity(source.timeline, source.name));
  }

  /**
   * Returns whether a compaction of the generation of cut {@code epoch} has passed {@code
   * position}.
   */
  boolean isPositionCompacted(ExpectedSource source, long position, long epoch) {
    return topology.listSourcesAt(epoch).stream()
        .filter(history -> history.hasIdentity(source.timeline, source.name))
        .anyMatch(
            history ->
                position <= getVerifier(history.getSequenceAt(epoch)).getCompactedPosition());
  }

  void acceptTopology(Topology stored) {
    Topology first =
        topologies.computeIfAbsent(List.of((long) stored.timeline(), stored.epoch()), _ -> stored);
    requireTrue(
        first.equals(stored), "rule 1: one version has the topologies %s and %s", first, stored);
    stored
        .sources()
        .forEach(source -> getSource(source.timeline(), source.getName()).checkHistory(source));
    if (stored.isNewerThan(topology)) {
      topology = stored;
      sharesByGroup.clear();
      topology.sources().forEach(this::addShares);
    }
  }

  private void addShares(SourceHistory source) {
    for (Generation generation : source.generations()) {
      SequenceId sequence = source.getSequence(generation);
      if (generation.startsEmpty()) {
        emptyGenerations.add(sequence);
      }
      IntervalSet unassigned =
          source.getEpochsOf(generation).intersect(topology.getEpochsOf(source));
      for (Placement.Assignment assignment : source.placement().assignments().reversed()) {
        IntervalSet epochs =
            unassigned.subtract(IntervalSet.ofRange(0, assignment.firstEpoch() - 1));
        sharesByGroup
            .computeIfAbsent(assignment.group(), _ -> new ArrayList<>())
            .add(new Share(sequence, epochs));
        unassigned = unassigned.subtract(epochs);
      }
    }
  }

  void acceptRetention(Retention stored) {
    retention = stored.version() > retention.version() ? stored : retention;
  }

  void checkDelta(SequenceId sequence, StoredDelta delta) throws IOException {
    getVerifier(sequence).checkDelta(delta, startsEmpty(sequence));
  }

  void checkBase(SequenceId base, List<StoredDelta> parts) throws IOException {
    if (base.isStub()) {
      stubs.add(base);
      return;
    }
    getVerifier(base.getDeltas()).checkBase(base, parts);
    compactedBaseCount += base.equals(base.getSeedBase()) ? 0 : 1;
    incrementalLayerCount += base.isIncremental() ? 1 : 0;
    multipartBaseCount += parts.size() > 1 ? 1 : 0;
  }

  /** Returns the writes of saved cut {@code epoch} for every source of its timeline. */
  Map<ExpectedSource, Lineage.Prefix> restoreCut(long epoch) throws IOException {
    List<SourceHistory> cutSources = topology.listSourcesAt(epoch);
    int timeline = cutSources.isEmpty() ? 1 : cutSources.getFirst().timeline();
    EpochRecord record = epochRecords.findRecord(timeline, epoch);
    requireTrue(
        record == null
            || !new TopologyVersion(timeline, record.topologyEpoch())
                .isNewerThan(topology.getVersion()),
        "rule 1: cut %d is saved, but no standby has its topology",
        epoch);
    Map<ExpectedSource, Lineage.Prefix> content = new LinkedHashMap<>();
    sources.values().stream()
        .filter(source -> source.timeline == timeline)
        .forEach(source -> content.put(source, new Lineage.Prefix(source.firstLineage, 0)));
    for (SourceHistory source : cutSources) {
      content.put(
          getSource(timeline, source.getName()),
          getVerifier(source.getSequenceAt(epoch)).restoreThrough(epoch));
    }
    return content;
  }

  private GenerationVerifier getVerifier(SequenceId sequence) {
    return verifiers.computeIfAbsent(
        sequence,
        _ -> new GenerationVerifier(sequence, getSource(sequence.timeline(), sequence.source())));
  }
}
