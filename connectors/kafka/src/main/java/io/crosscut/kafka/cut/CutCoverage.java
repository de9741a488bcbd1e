package io.crosscut.kafka.cut;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.cut.CutState.Partition;
import io.crosscut.kafkaclient.KafkaDependencies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides from a marker alone whether its cut has what a dependency names. */
public final class CutCoverage implements MarkerContent {
  private final String clusterId;
  private final Map<String, TopicHistory.Deletion> deletionsByTopic;
  private final Map<Long, Partition> partitionsByStreamId = new HashMap<>();
  private volatile @Nullable Map<Long, List<String>> groupsByHistory;

  public CutCoverage(CutState state) {
    clusterId = state.clusterId();
    deletionsByTopic = state.history().deletionsByTopic();
    for (Partition partition : state.partitions()) {
      partitionsByStreamId.put(computeStreamId(state.clusterId(), partition.id()), partition);
    }
  }

  public static long computeStreamId(String clusterId, PartitionId partition) {
    return KafkaDependencies.computeStreamId(clusterId, partition.topic(), partition.index());
  }

  public static boolean namesGroupOffset(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position
        && position.history() > KafkaDependencies.COMMITTED_HISTORY;
  }

  /** Returns whether {@code dependency} names commits whose effects its token need not have. */
  public static boolean namesObservedCommits(ExternalDependency dependency) {
    return dependency instanceof PositionDependency position
        && (position.history() & KafkaDependencies.OBSERVED_GROUP_BIT) != 0;
  }

  /**
   * Returns the offset that the partition's prefix must reach; {@link Long#MAX_VALUE} for an item
   * that is not an offset.
   */
  public static long getRequiredEndOffset(ExternalDependency dependency) {
    return switch (dependency) {
      case PositionDependency position -> position.position();
      case ItemDependency item ->
          item.itemId().matches("\\d{1,18}") ? Long.parseLong(item.itemId()) + 1 : Long.MAX_VALUE;
    };
  }

  /** Returns the transactions of {@code prefix} whose outcome {@code dependency} still needs. */
  public static List<OpenTransaction> listRequiredTransactions(
      ExternalDependency dependency, LogPrefix prefix) {
    long endOffset = getRequiredEndOffset(dependency);
    return prefix.listUndecided().stream()
        .filter(
            open ->
                dependency instanceof PositionDependency position
                    ? position.history() == KafkaDependencies.COMMITTED_HISTORY
                        && open.firstOffset() < endOffset
                    : open.firstOffset() == endOffset - 1)
        .toList();
  }

  /**
   * Returns the stream that has the observation times for {@code dependency}, which the cut has.
   */
  public long computeTimeStreamId(ExternalDependency dependency) {
    Partition partition = requireNonNull(partitionsByStreamId.get(dependency.streamId()));
    return KafkaDependencies.computeTimeStreamId(clusterId, partition.id().topic());
  }

  public boolean coversDependency(ExternalDependency dependency) {
    Partition partition = partitionsByStreamId.get(dependency.streamId());
    if (partition == null) {
      return false;
    }
    if (dependency instanceof PositionDependency position && namesGroupOffset(position)) {
      Map<String, CutState.GroupOffset> offsets = partition.offsetsByGroup();
      return getGroupsByHistory()
          .getOrDefault(position.history() & ~KafkaDependencies.OBSERVED_GROUP_BIT, List.of())
          .stream()
          .map(offsets::get)
          .anyMatch(committed -> committed != null && committed.offset() >= position.position());
    }
    return coversRecords(dependency, partition.prefix());
  }

  /**
   * Unlike a closure, a wait also needs the last record that {@code dependency} names to be kept.
   */
  @Override
  public Presence findDependency(ExternalDependency dependency) {
    Partition partition = partitionsByStreamId.get(dependency.streamId());
    if (partition == null) {
      return Presence.FOREIGN;
    }
    if (ObservationTimes.isTime(dependency)) {
      return Presence.PRESENT;
    }
    if (namesGroupOffset(dependency)) {
      // A confirming cut has every earlier commit, and an observed offset need not name one.
      return namesObservedCommits(dependency) || coversDependency(dependency)
          ? Presence.PRESENT
          : Presence.DELAYED;
    }
    long endOffset = getRequiredEndOffset(dependency);
    if (endOffset > partition.prefix().endOffset()) {
      return Presence.ABSENT;
    }
    if (endOffset > 0 && endOffset <= partition.startOffset()) {
      return Presence.EXPIRED;
    }
    // The proposal of an earlier release omits a commit while its coordinator fails over.
    return coversDependency(dependency) ? Presence.PRESENT : Presence.DELAYED;
  }

  /** A wait must not take a record of a deleted topic for the one that has its offset now. */
  @Override
  public OptionalLong findPossibleLossMs(ExternalDependency dependency) {
    return LongStream.concat(
            findElectionMs(dependency).stream(),
            findDeletion(dependency).stream().mapToLong(TopicHistory.Deletion::beforeMs))
        .max();
  }

  /** Returns the deletion of an earlier topic whose positions {@code dependency} can name. */
  public Optional<TopicHistory.Deletion> findDeletion(ExternalDependency dependency) {
    return Optional.ofNullable(partitionsByStreamId.get(dependency.streamId()))
        .filter(_ -> !ObservationTimes.isTime(dependency))
        .map(partition -> deletionsByTopic.get(partition.id().topic()));
  }

  /** Returns a Unix time after the last election that can have lost {@code dependency}. */
  public OptionalLong findElectionMs(ExternalDependency dependency) {
    Partition partition = partitionsByStreamId.get(dependency.streamId());
    return partition == null
            || partition.leaders().unprovenBeforeMs() == 0
            || namesGroupOffset(dependency)
            || getRequiredEndOffset(dependency) <= partition.leaders().unprovenOffset()
        ? OptionalLong.empty()
        : OptionalLong.of(partition.leaders().unprovenBeforeMs());
  }

  private Map<Long, List<String>> getGroupsByHistory() {
    Map<Long, List<String>> groups = groupsByHistory;
    if (groups == null) {
      groups =
          partitionsByStreamId.values().stream()
              .flatMap(partition -> partition.offsetsByGroup().keySet().stream())
              .distinct()
              .collect(Collectors.groupingBy(KafkaDependencies::computeGroupHistory));
      groupsByHistory = groups;
    }
    return groups;
  }

  /** Returns whether {@code prefix} has the records and commits that {@code dependency} names. */
  public static boolean coversRecords(ExternalDependency dependency, LogPrefix prefix) {
    return prefix.endOffset() >= getRequiredEndOffset(dependency)
        && listRequiredTransactions(dependency, prefix).isEmpty();
  }
}
