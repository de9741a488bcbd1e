package io.crosscut.standby.store;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The part of a topology that one replica group must store. It is immutable, and no query visits
 * the sources of other groups.
 */
public final class GroupView {
  /**
   * One generation of a source.
   *
   * @param epochs the cuts that need the generation
   * @param assignedEpochs those of them for which the group is responsible
   * @param lastStoredEpoch the last delta that the group needs; 0 if it needs nothing
   */
  public record Share(
      IntervalSet epochs, IntervalSet assignedEpochs, long lastStoredEpoch, boolean startsEmpty) {
    /** Frames can arrive before the topology that introduces their generation. */
    private static final Share UNKNOWN =
        new Share(IntervalSet.EMPTY, IntervalSet.EMPTY, Topology.MAX_EPOCH, false);
  }

  private final Topology topology;
  private final int group;
  private final Map<SequenceId, Share> shares = new HashMap<>();
  private final Map<Integer, IntervalSet> epochsByGroup = new TreeMap<>();
  private final NavigableSet<Long> boundaryEpochs = new TreeSet<>();
  private final List<SourceHistory> sources = new ArrayList<>();
  private final Map<String, SourceHistory> currentSourcesByAgent = new HashMap<>();
  private final Set<Long> seedEpochs = new HashSet<>();
  private final long abandonmentEpoch;
  private long timelineFirstEpoch = Long.MAX_VALUE;
  private long newestSeedEpoch;

  public GroupView(Topology topology, int group) {
    this.topology = topology;
    this.group = group;
    abandonmentEpoch = topology.findAbandonmentEpoch();
    topology.sources().forEach(this::addSource);
  }

  /** Returns the same group's view of {@code newTopology}. */
  public GroupView updateTopology(Topology newTopology) {
    return newTopology.equals(topology) ? this : new GroupView(newTopology, group);
  }

  public Topology getTopology() {
    return topology;
  }

  public int getGroup() {
    return group;
  }

  /**
   * Returns the oldest cut that can still become saved, or {@code Long.MAX_VALUE} without sources.
   */
  public long getFirstOpenEpoch() {
    return Math.max(timelineFirstEpoch, abandonmentEpoch);
  }

  /**
   * Returns the first cut after {@code savedEpoch} that needs only the sources' newest generations.
   */
  public long findNextCutEpoch(long savedEpoch) {
    long epoch = Math.max(savedEpoch + 1, Math.max(newestSeedEpoch, timelineFirstEpoch));
    long unskippedEpoch = topology.getSkippedCuts().findFirstAbsent(epoch);
    return unskippedEpoch > Topology.MAX_EPOCH ? epoch : unskippedEpoch;
  }

  /**
   * Returns whether a timeline or a seeded generation starts with cut {@code epoch}, or the
   * topology skips its predecessor.
   */
  public boolean canFollowGap(long epoch) {
    return epoch == timelineFirstEpoch
        || seedEpochs.contains(epoch)
        || topology.getSkippedCuts().contains(epoch - 1);
  }

  public Share getShare(SequenceId generation) {
    return shares.getOrDefault(generation, Share.UNKNOWN);
  }

  /** Returns the sources, of all timelines, that the group saves, has saved or is copying. */
  public List<SourceHistory> listSources() {
    return sources;
  }

  /** Returns the sources whose new deltas the group saves. */
  public List<SourceHistory> listAssignedSources() {
    return sources.stream()
        .filter(
            source ->
                source.timeline() == topology.timeline() && source.placement().getGroup() == group)
        .toList();
  }

  /** Returns the sequences that make up the group's share of cut {@code epoch}. */
  public List<SequenceId> listSequencesAt(long epoch) {
    return sources.stream()
        .filter(source -> source.getFirstEpoch() <= epoch)
        .map(source -> source.getSequenceAt(epoch))
        .filter(sequence -> getShare(sequence).assignedEpochs().contains(epoch))
        .toList();
  }

  /** Returns the source of {@code agent} if {@code timeline} is the newest, whatever its group. */
  public Optional<SourceHistory> findSourceOfAgent(int timeline, String agent) {
    return Optional.ofNullable(currentSourcesByAgent.get(agent))
        .filter(source -> source.timeline() == timeline);
  }

  /** Returns the cuts for which each group of the cluster has a share. */
  public Map<Integer, IntervalSet> getEpochsByGroup() {
    return epochsByGroup;
  }

  /** Returns the last cut that has the generations and assignments of cut {@code epoch}. */
  public long findLastSimilarEpoch(long epoch) {
    return requireNonNullElse(boundaryEpochs.higher(epoch), Long.MAX_VALUE) - 1;
  }

  private void addSource(SourceHistory source) {
    IntervalSet sourceEpochs = topology.getEpochsOf(source);
    Placement placement = source.placement();
    Map<Integer, IntervalSet> assignments = placement.mapGroupsToEpochs();
    assignments.forEach(
        (assignedGroup, epochs) ->
            epochsByGroup.merge(assignedGroup, epochs.intersect(sourceEpochs), IntervalSet::unite));
    placement.assignments().forEach(assignment -> boundaryEpochs.add(assignment.firstEpoch()));
    boolean targeted = placement.targetGroup() == group;
    for (Generation generation : source.generations()) {
      IntervalSet epochs = source.getEpochsOf(generation).intersect(sourceEpochs);
      IntervalSet assigned = epochs.intersect(assignments.getOrDefault(group, IntervalSet.EMPTY));
      long lastStoredEpoch =
          targeted && epochs.contains(Topology.MAX_EPOCH) ? Topology.MAX_EPOCH : assigned.getLast();
      shares.put(
          source.getSequence(generation),
          new Share(epochs, assigned, lastStoredEpoch, generation.startsEmpty()));
      boundaryEpochs.add(generation.firstEpoch());
      if (!generation.startsEmpty() && source.timeline() == topology.timeline()) {
        seedEpochs.add(generation.firstEpoch());
        newestSeedEpoch = Math.max(newestSeedEpoch, generation.firstEpoch());
      }
    }
    if (targeted || assignments.containsKey(group)) {
      sources.add(source);
    }
    if (source.timeline() == topology.timeline()) {
      currentSourcesByAgent.putIfAbsent(source.agent(), source);
      timelineFirstEpoch = Math.min(timelineFirstEpoch, source.getFirstEpoch());
    }
  }
}
