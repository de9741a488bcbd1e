package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.broker.ClusterClient.OffsetKind;
import io.crosscut.kafka.broker.ClusterLayout;
import io.crosscut.kafka.broker.LogReader.LogBounds;
import io.crosscut.kafka.cut.CompactedPrefixes;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LeaderHistory;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.OpenTransaction;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicHistory;
import io.crosscut.kafka.source.PrefixSet.LoggedTransaction;
import io.crosscut.kafkaclient.KafkaDependencies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Derives one cut from another and the logs: the next proposal, or an extension (rules 25, 26). */
final class CutBuilder {
  /** A cut that is further behind does not read its records here, which could take minutes. */
  private static final long MAX_SCANNED_OFFSETS = 100_000;

  private final KafkaSession session;
  private final CutState base;
  private final PrefixSet prefixes;
  private final GroupOffsets groupOffsets;
  private final Map<PartitionId, Long> appliedOffsets = new HashMap<>();

  CutBuilder(KafkaSession session, CutState base) {
    this.session = session;
    this.base = base;
    prefixes = new PrefixSet(session, base);
    groupOffsets = new GroupOffsets(session.getReader(), base);
    for (int index = 0; index < base.offsetsLogs().size(); index++) {
      appliedOffsets.put(
          new PartitionId(PartitionId.OFFSETS_TOPIC, index),
          base.offsetsLogs().get(index).appliedOffset());
    }
  }

  /** Returns the state of a snapshot. The base is empty. */
  CutState buildSnapshot() throws IOException {
    raiseToHighWatermarks(prefixes.listHighWatermarks());
    prefixes.getPrefixes().forEach((log, prefix) -> appliedOffsets.put(log, prefix.endOffset()));
    CutState state = buildState(/* newLogStarts= */ null);
    SortedMap<Integer, CompactedPrefixes.Prefix> seeded = new TreeMap<>();
    for (int index = 0; index < state.partitions().size(); index++) {
      CutState.Partition partition = state.partitions().get(index);
      if (state.isCompacted(partition)
          && partition.prefix().endOffset() > partition.startOffset()) {
        seeded.put(index, new CompactedPrefixes.Prefix(0, 0, partition.prefix().endOffset()));
      }
    }
    return state.withCompactedPrefixes(new CompactedPrefixes(seeded, null));
  }

  /**
   * Returns the cut that follows the base. Of the non-transactional offset commits, it has those
   * that existed when the base was closed. The other sources propose this cut after that, so they
   * have every effect that preceded those commits.
   *
   * @param isLayoutConfirmed whether the session has confirmed its leaders since the cut's epoch
   *     ended, and since the observed commits were made
   */
  CutState buildProposal(boolean isLayoutConfirmed) throws IOException {
    base.indexPrefixes().forEach((log, prefix) -> appliedOffsets.put(log, prefix.endOffset()));
    LogBounds bounds =
        isLayoutConfirmed
            ? prefixes.fetchBounds()
            : session.readFromConfirmedLeaders(prefixes::fetchBounds);
    raiseToHighWatermarks(bounds.highWatermarks());
    return buildState(bounds.logStarts());
  }

  /**
   * Returns the base, which is a proposal, with the non-transactional offset commits below {@code
   * endOffsets}. Those were read before any source's proposal.
   */
  CutState buildWithCommits(Map<PartitionId, Long> endOffsets) throws IOException {
    Map<PartitionId, Long> previousOffsets = Map.copyOf(appliedOffsets);
    base.indexPrefixes()
        .forEach(
            (log, prefix) -> {
              if (log.isOffsetsLog()) {
                long endOffset = Math.min(endOffsets.getOrDefault(log, 0L), prefix.endOffset());
                appliedOffsets.merge(log, endOffset, Math::max);
              }
            });
    return appliedOffsets.equals(previousOffsets) ? base : buildState(/* newLogStarts= */ null);
  }

  /** Returns the base with {@code required}, and adds to {@code missing} what does not exist. */
  CutState buildExtension(List<ExternalDependency> required, List<ExternalDependency> missing)
      throws IOException {
    Map<PartitionId, Long> highWatermarks = prefixes.readHighWatermarks();
    Map<Long, PartitionId> partitionsByStreamId = new HashMap<>();
    highWatermarks
        .keySet()
        .forEach(
            id -> partitionsByStreamId.put(CutCoverage.computeStreamId(base.clusterId(), id), id));
    Map<ExternalDependency, PartitionId> onRecords = new HashMap<>();
    Set<ExternalDependency> onGroupOffsets = new HashSet<>();
    for (ExternalDependency dependency : required) {
      PartitionId partition = partitionsByStreamId.get(dependency.streamId());
      if (CutCoverage.namesGroupOffset(dependency)) {
        onGroupOffsets.add(dependency);
      } else if (partition == null
          || CutCoverage.getRequiredEndOffset(dependency)
              > highWatermarks.getOrDefault(partition, 0L)) {
        missing.add(dependency);
      } else {
        onRecords.put(dependency, partition);
      }
    }
    missing.addAll(includeRecords(onRecords));
    includeGroupOffsets(onGroupOffsets, highWatermarks);
    return buildState(/* newLogStarts= */ null);
  }

  /**
   * Returns those of {@code dependencies} whose group has committed a lower offset after the one in
   * the base. A token names only the highest offset, so it can stand for either commit.
   */
  List<ExternalDependency> selectRewoundGroups(List<ExternalDependency> dependencies)
      throws IOException {
    if (dependencies.stream().noneMatch(CutCoverage::namesGroupOffset)) {
      return List.of();
    }
    Map<PartitionId, Long> startOffsets = listReplayStarts(/* includesUndecided= */ true);
    Set<PositionDependency> rewoundGroups = new HashSet<>();
    groupOffsets.scanAllCommits(
        startOffsets,
        prefixes.readOffsetsLogEnds(),
        (_, commit, _) -> {
          CutState.GroupOffset included =
              groupOffsets.getOffsets(commit.partition()).get(commit.group());
          if (included != null
              && commit.value() != null
              && commit.logOffset() > included.logOffset()
              && commit.value().offset() < included.offset()) {
            rewoundGroups.add(nameCommit(commit, 0));
          }
        });
    return dependencies.stream()
        .filter(
            dependency ->
                dependency instanceof PositionDependency position
                    && rewoundGroups.contains(
                        new PositionDependency(position.streamId(), position.history(), 0)))
        .toList();
  }

  /**
   * Returns those of {@code dependencies} that name another consumer's non-transactional commit
   * which followed the base's observation. No token names its effects, so only a cut whose sources
   * all propose after that commit may have it.
   */
  List<ExternalDependency> selectUnobservedCommits(List<ExternalDependency> dependencies)
      throws IOException {
    if (dependencies.stream().noneMatch(CutCoverage::namesObservedCommits)) {
      return List.of();
    }
    Map<PartitionId, Long> startOffsets = listReplayStarts(/* includesUndecided= */ false);
    Map<PositionDependency, Long> lowestOffsets = new HashMap<>();
    groupOffsets.scanAllCommits(
        startOffsets,
        prefixes.readOffsetsLogEnds(),
        (log, commit, batch) -> {
          long appliedOffset = appliedOffsets.getOrDefault(log, 0L);
          if (commit.value() == null
              || batch.hasTransactionalData()
              || commit.logOffset() < appliedOffset) {
            return;
          }
          // An idle consumer repeats its last commit.
          CutState.GroupOffset included =
              groupOffsets.getOffsets(commit.partition()).get(commit.group());
          if (included == null
              || included.logOffset() >= appliedOffset
              || included.offset() != commit.value().offset()) {
            lowestOffsets.merge(nameObservedCommit(commit, 0), commit.value().offset(), Math::min);
          }
        });
    List<ExternalDependency> unobserved = new ArrayList<>();
    for (ExternalDependency dependency : dependencies) {
      if (dependency instanceof PositionDependency(long streamId, long history, long offset)) {
        Long lowestOffset = lowestOffsets.get(new PositionDependency(streamId, history, 0));
        if (lowestOffset != null && lowestOffset <= offset) {
          unobserved.add(dependency);
        }
      }
    }
    return unobserved;
  }

  private void raiseToHighWatermarks(Map<PartitionId, Long> highWatermarks) throws IOException {
    long backlog =
        highWatermarks.values().stream().mapToLong(Long::longValue).sum() - base.sumEndOffsets();
    if (backlog > MAX_SCANNED_OFFSETS) {
      prefixes.skipToStableOffsets();
      prefixes.raisePrefixes(prefixes.readHighWatermarks());
    } else {
      prefixes.raisePrefixes(highWatermarks);
    }
    Set<LoggedTransaction> open = new HashSet<>();
    prefixes
        .getPrefixes()
        .forEach(
            (partition, prefix) ->
                prefix
                    .listUndecided()
                    .forEach(each -> open.add(new LoggedTransaction(partition, each))));
    var _ = prefixes.includeCommitted(open);
  }

  /** Returns those of {@code dependencies} that name a transaction without an outcome. */
  private List<ExternalDependency> includeRecords(Map<ExternalDependency, PartitionId> dependencies)
      throws IOException {
    Map<PartitionId, Long> endOffsets = new HashMap<>();
    dependencies.forEach(
        (dependency, partition) ->
            endOffsets.merge(partition, CutCoverage.getRequiredEndOffset(dependency), Math::max));
    prefixes.raisePrefixes(endOffsets);
    Map<PartitionId, LogPrefix> raised = prefixes.getPrefixes();
    Map<LoggedTransaction, List<ExternalDependency>> dependents = new HashMap<>();
    dependencies.forEach(
        (dependency, partition) -> {
          for (OpenTransaction open :
              CutCoverage.listRequiredTransactions(
                  dependency, requireNonNull(raised.get(partition)))) {
            dependents
                .computeIfAbsent(new LoggedTransaction(partition, open), _ -> new ArrayList<>())
                .add(dependency);
          }
        });
    dependents.keySet().retainAll(prefixes.includeCommitted(dependents.keySet()));
    return dependents.values().stream().flatMap(List::stream).distinct().toList();
  }

  /**
   * Includes exactly the commits that {@code dependencies} name. The log's earlier commits are of
   * other consumers, whose effects the cut may lack. A commit that is not found was replaced by a
   * lower offset, so it is not missing. An observed commit is included only if it is transactional,
   * because then its transaction stores its dependencies.
   */
  private void includeGroupOffsets(
      Set<ExternalDependency> dependencies, Map<PartitionId, Long> highWatermarks)
      throws IOException {
    if (dependencies.isEmpty()) {
      return;
    }
    Set<ExternalDependency> unseen = new HashSet<>(dependencies);
    Map<PartitionId, Long> startOffsets = listReplayStarts(/* includesUndecided= */ true);
    Map<PartitionId, Long> transactionEnds = new HashMap<>();
    Set<Long> producerIds = new HashSet<>();
    groupOffsets.scanAllCommits(
        startOffsets,
        highWatermarks,
        (log, commit, batch) -> {
          if (commit.value() == null) {
            return;
          }
          boolean isOwn = unseen.remove(nameCommit(commit, commit.value().offset()));
          boolean isObserved =
              batch.hasTransactionalData()
                  && unseen.remove(nameObservedCommit(commit, commit.value().offset()));
          if (!isOwn && !isObserved) {
            return;
          }
          if (batch.hasTransactionalData()) {
            transactionEnds.merge(log, commit.logOffset() + 1, Math::max);
            producerIds.add(batch.header().producerId());
          } else {
            var _ = groupOffsets.applyCommit(commit);
          }
        });
    prefixes.raisePrefixes(transactionEnds);
    Set<LoggedTransaction> transactions = new HashSet<>();
    for (PartitionId log : transactionEnds.keySet()) {
      requireNonNull(prefixes.getPrefixes().get(log)).listUndecided().stream()
          .filter(open -> producerIds.contains(open.producerId()))
          .forEach(open -> transactions.add(new LoggedTransaction(log, open)));
    }
    var _ = prefixes.includeCommitted(transactions);
  }

  private PositionDependency nameCommit(OffsetCommit commit, long offset) {
    return new PositionDependency(
        CutCoverage.computeStreamId(base.clusterId(), commit.partition()),
        KafkaDependencies.computeGroupHistory(commit.group()),
        Math.max(0, offset));
  }

  private PositionDependency nameObservedCommit(OffsetCommit commit, long offset) {
    return new PositionDependency(
        CutCoverage.computeStreamId(base.clusterId(), commit.partition()),
        KafkaDependencies.computeObservedGroupHistory(commit.group()),
        Math.max(0, offset));
  }

  /** Applies the cut's offset commits, and includes the records that a transaction has consumed. */
  private void replayGroupOffsets() throws IOException {
    while (true) {
      Map<PartitionId, LogPrefix> ends = prefixes.getPrefixes();
      Map<ExternalDependency, PartitionId> consumed = new HashMap<>();
      groupOffsets.scanCommits(
          listReplayStarts(/* includesUndecided= */ false),
          ends,
          (log, commit, isTransactional) -> {
            LogPrefix prefix = ends.get(commit.partition());
            if (prefix != null
                && (isTransactional || commit.logOffset() < appliedOffsets.getOrDefault(log, 0L))
                && groupOffsets.applyCommit(commit)
                && isTransactional
                && commit.value() != null
                && commit.value().offset() > 0) {
              PositionDependency dependency =
                  new PositionDependency(
                      CutCoverage.computeStreamId(base.clusterId(), commit.partition()),
                      KafkaDependencies.COMMITTED_HISTORY,
                      commit.value().offset());
              if (!CutCoverage.coversRecords(dependency, prefix)) {
                consumed.put(dependency, commit.partition());
              }
            }
          });
      if (consumed.isEmpty()) {
        return;
      }
      // A client can commit any offset, also one that does not exist.
      Map<PartitionId, Long> highWatermarks = prefixes.readHighWatermarks();
      consumed
          .entrySet()
          .removeIf(
              entry ->
                  CutCoverage.getRequiredEndOffset(entry.getKey())
                      > highWatermarks.getOrDefault(entry.getValue(), 0L));
      var _ = includeRecords(consumed);
      if (ends.equals(prefixes.getPrefixes())) {
        return;
      }
    }
  }

  /** Returns, for each offsets log, the lowest offset of a commit that the base may lack. */
  private Map<PartitionId, Long> listReplayStarts(boolean includesUndecided) {
    Map<PartitionId, Long> startOffsets = new HashMap<>();
    Map<PartitionId, LogPrefix> current = prefixes.getPrefixes();
    boolean hasNewTopic =
        current.keySet().stream()
            .anyMatch(id -> !id.isOffsetsLog() && !base.topics().containsKey(id.topic()));
    current.forEach(
        (log, prefix) -> {
          if (!log.isOffsetsLog()) {
            return;
          }
          long startOffset = 0;
          if (!hasNewTopic && log.index() < base.offsetsLogs().size()) {
            CutState.OffsetsLog before = base.offsetsLogs().get(log.index());
            startOffset = before.appliedOffset();
            for (OpenTransaction open : before.prefix().listUndecided()) {
              if (includesUndecided || !prefix.openTransactions().contains(open)) {
                startOffset = Math.min(startOffset, open.firstOffset());
              }
            }
          }
          startOffsets.put(log, startOffset);
        });
    return startOffsets;
  }

  /**
   * Without {@code newLogStarts}, the base's partitions and topics keep their starts and settings.
   */
  private CutState buildState(@Nullable Map<PartitionId, Long> newLogStarts) throws IOException {
    replayGroupOffsets();
    CutState state = describeState(newLogStarts);
    try {
      var _ = session.getStates().encodeState(state);
      return state;
    } catch (CutCodec.OversizedStateException _) {
      removeDeletedOffsets();
      return describeState(newLogStarts);
    }
  }

  /**
   * Applies the deletions of offsets that only a later cut would have. No later cut follows one
   * that exceeds a marker, and unlike a commit, a deletion cannot be ahead of a consumer's effects.
   */
  private void removeDeletedOffsets() throws IOException {
    Map<PartitionId, Long> startOffsets = listReplayStarts(/* includesUndecided= */ false);
    groupOffsets.scanAllCommits(
        startOffsets,
        prefixes.readOffsetsLogEnds(),
        (_, commit, batch) -> {
          if (commit.value() == null && !batch.hasTransactionalData()) {
            var _ = groupOffsets.applyCommit(commit);
          }
        });
  }

  private CutState describeState(@Nullable Map<PartitionId, Long> newLogStarts) throws IOException {
    boolean advancesLogStarts = newLogStarts != null;
    Map<PartitionId, LogPrefix> ends = prefixes.getPrefixes();
    List<PartitionId> ids = ends.keySet().stream().filter(id -> !id.isOffsetsLog()).toList();
    int knownCount = base.partitions().size();
    Map<PartitionId, Long> logStarts = new HashMap<>(requireNonNullElse(newLogStarts, Map.of()));
    logStarts.putAll(
        session.getClient().readOffsets(ids.subList(knownCount, ids.size()), OffsetKind.LOG_START));
    SortedMap<String, CutState.Topic> topics = session.describeTopics();
    List<CutState.Partition> partitions = new ArrayList<>();
    for (PartitionId id : ids) {
      LogPrefix prefix = requireNonNull(ends.get(id));
      long logStart = Math.min(logStarts.getOrDefault(id, 0L), prefix.endOffset());
      long startOffset = logStart;
      LeaderHistory leaders = LeaderHistory.UNKNOWN;
      long verifiedOffset = 0;
      if (partitions.size() < knownCount) {
        CutState.Partition before = base.partitions().get(partitions.size());
        startOffset = advancesLogStarts ? before.nextStartOffset() : before.startOffset();
        logStart = Math.max(logStart, before.nextStartOffset());
        leaders = before.leaders();
        verifiedOffset = before.prefix().endOffset();
      }
      ClusterLayout.Leader leader = session.getClient().getLayout().getLeader(id);
      leaders =
          leaders.addLeader(
              leader.brokerId(),
              leader.epoch(),
              Boolean.parseBoolean(
                  requireNonNull(topics.get(id.topic()))
                      .settings()
                      .get(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)),
              verifiedOffset,
              System.currentTimeMillis());
      partitions.add(
          new CutState.Partition(
              id, prefix, startOffset, logStart, groupOffsets.getOffsets(id), leaders));
    }
    List<CutState.OffsetsLog> offsetsLogs = new ArrayList<>();
    ends.forEach(
        (log, prefix) -> {
          if (log.isOffsetsLog()) {
            offsetsLogs.add(new CutState.OffsetsLog(prefix, appliedOffsets.getOrDefault(log, 0L)));
          }
        });
    if (!advancesLogStarts) {
      topics.putAll(base.topics());
    }
    TopicHistory history = base.history();
    // The state of an idle cluster stays equal, so that its deltas are empty.
    if (!ends.equals(base.indexPrefixes())) {
      history =
          new TopicHistory(
              Math.max(history.metadataOffset(), session.getMetadataOffset()),
              history.deletionsByTopic());
    }
    return new CutState(
        base.clusterId(), topics, partitions, offsetsLogs, history, base.compactedPrefixes());
  }
}
