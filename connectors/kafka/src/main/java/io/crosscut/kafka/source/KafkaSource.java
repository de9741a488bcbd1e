package io.crosscut.kafka.source;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.EndObserver;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.ScratchStorage;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.connector.source.StagedUploads;
import io.crosscut.connector.source.TopologyBinding;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.BatchSpool;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.broker.ClusterLayout;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LeaderHistory;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicHistory;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The topics of one cluster. It only reads from the brokers, and keeps nothing that a marker lacks
 * (rule 29).
 */
public final class KafkaSource
    implements Source,
        BlobAccess,
        ContentInspection,
        CutClosure,
        EndObserver,
        ScratchStorage,
        ServerInspection,
        StagedUploads,
        TopologyBinding {
  /**
   * An observation this long after a possible loss can still be of a lost record, because clocks
   * differ. A token without a time is assumed to be no older.
   */
  private static final Duration LOST_TOKEN_LIFETIME = Duration.ofSeconds(5);

  private final Supplier<KafkaConfig> config;
  private final PrefixReplacer prefixReplacer;
  private final Map<PartitionId, Long> streamIds = new HashMap<>();
  private @Nullable KafkaSession session;
  private @Nullable Marker newestMarker;
  private @Nullable CommittedSource committed;
  private @Nullable BatchSpool spool;
  private @Nullable Position lastObservedEnds;
  private long proposedAtMs;
  private boolean isLayoutObserved;

  public KafkaSource(Supplier<KafkaConfig> config) {
    this(config, System::nanoTime);
  }

  /** {@code monotonicClock} schedules the copies of compacted partitions. */
  public KafkaSource(Supplier<KafkaConfig> config, LongSupplier monotonicClock) {
    this.config = config;
    prefixReplacer = new PrefixReplacer(config, monotonicClock);
  }

  @Override
  public void setScratchFile(Disk disk, Path file) {
    spool = new BatchSpool(disk, file);
  }

  @Override
  public boolean isReady() throws IOException {
    var _ = getSession();
    return true;
  }

  @Override
  public void reconnect() {
    closeSession();
  }

  /** The streams are numbered, so only their count can differ from the topology's. */
  @Override
  public void followTopology(CommittedSource source) {
    committed = source;
  }

  @Override
  public boolean isEmpty() throws IOException {
    List<PartitionId> partitions =
        getSession().refreshLayout().listPartitions().stream()
            .filter(id -> config.get().topics().contains(id.topic()))
            .toList();
    return getSession()
        .getClient()
        .readOffsets(partitions, ClusterClient.OffsetKind.HIGH_WATERMARK)
        .values()
        .stream()
        .allMatch(offset -> offset == 0);
  }

  /** Settings and group offsets are in no log that a cursor could replay from its start. */
  @Override
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    // The cached batches can be of a lost history.
    close();
    return new KafkaSnapshot(config, readCurrentState(), getStreamCount());
  }

  @Override
  public SourceSnapshot openSuccessorSnapshot(Marker previous) throws IOException {
    close();
    CutState state =
        readCurrentState()
            .inheritDeletions(
                decodeMarker(previous),
                config.get().listBackedUpTopics(),
                System.currentTimeMillis());
    return new KafkaSnapshot(config, state, getStreamCount());
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    if (firstEpoch > lastEpoch) {
      return List.of();
    }
    boolean isLayoutConfirmed = isLayoutObserved;
    isLayoutObserved = false;
    proposedAtMs = System.currentTimeMillis();
    Marker start = requireStart(previous);
    CutState closed = decodeMarker(start);
    CutState proposed = new CutBuilder(getSession(), closed).buildProposal(isLayoutConfirmed);
    CutState state =
        proposed.withCompactedPrefixes(
            prefixReplacer.proposePrefixes(closed, start.epoch(), proposed));
    Marker marker = encodeMarker(lastEpoch, state, getStreamCount());
    newestMarker = marker;
    return LongStream.rangeClosed(firstEpoch, lastEpoch)
        .mapToObj(epoch -> new Marker(epoch, marker.positions()))
        .toList();
  }

  /**
   * Returns the high watermark of each offsets log, in 8 bytes. The proposal needs leaders that
   * were confirmed after the observed commits. Those of this call were, if no commit is new.
   */
  @Override
  public Position observeEnds() throws IOException {
    isLayoutObserved = false;
    Position ends = getSession().readFromConfirmedLeaders(this::readOffsetsLogEnds);
    isLayoutObserved = ends.equals(lastObservedEnds);
    lastObservedEnds = ends;
    return ends;
  }

  private Position readOffsetsLogEnds() throws IOException {
    ClusterLayout layout = getSession().getClient().getLayout();
    List<PartitionId> logs =
        layout.listPartitions().stream().filter(PartitionId::isOffsetsLog).toList();
    ByteBuffer ends = ByteBuffer.allocate(logs.size() * Long.BYTES);
    getSession()
        .getClient()
        .readOffsets(logs, ClusterClient.OffsetKind.HIGH_WATERMARK)
        .forEach((log, endOffset) -> ends.putLong(log.index() * Long.BYTES, endOffset));
    return new Position(ends.array());
  }

  @Override
  public Marker includeObservedEnds(Marker proposed, Position observedEnds) throws IOException {
    LongBuffer ends = ByteBuffer.wrap(observedEnds.bytes()).asLongBuffer();
    Map<PartitionId, Long> endOffsets = new HashMap<>();
    for (int index = 0; index < ends.limit(); index++) {
      endOffsets.put(new PartitionId(PartitionId.OFFSETS_TOPIC, index), ends.get(index));
    }
    CutState state =
        new CutBuilder(getSession(), decodeMarker(proposed)).buildWithCommits(endOffsets);
    return encodeMarker(proposed.epoch(), state, proposed.positions().size());
  }

  /** Returns the newest proposal, or else the high watermarks. */
  @Override
  public Marker readTail() throws IOException {
    if (newestMarker != null) {
      return newestMarker;
    }
    ClusterLayout layout = getSession().refreshLayout();
    List<PartitionId> ids =
        layout.listPartitions().stream()
            .filter(id -> !id.isOffsetsLog())
            .limit(getStreamCount())
            .toList();
    List<CutState.Partition> partitions = new ArrayList<>();
    getSession()
        .getClient()
        .readOffsets(ids, ClusterClient.OffsetKind.HIGH_WATERMARK)
        .forEach(
            (id, endOffset) ->
                partitions.add(
                    new CutState.Partition(
                        id,
                        LogPrefix.createAt(endOffset),
                        0,
                        0,
                        new TreeMap<>(),
                        LeaderHistory.UNKNOWN)));
    return CutCodec.encodeMarker(
        0,
        new CutState(layout.clusterId(), getSession().describeTopics(), partitions, List.of()),
        getStreamCount());
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return Long.compare(sumEndOffsets(left), sumEndOffsets(right));
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    CutState state = CutCodec.decodeMarker(marker);
    var _ = getSession().refreshLayout();
    getSession().verifyLogs(state);
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) throws IOException {
    return new KafkaCursor(this, CutCodec.decodeMarker(requireStart(marker)));
  }

  /** Each topic's own retention bounds the backlog, so production always wins (rule 13). */
  @Override
  public void retainFrom(Marker marker) {
    prefixReplacer.releaseParts(marker.epoch());
  }

  @Override
  public List<Upload> listUploads() {
    return prefixReplacer.listUploads();
  }

  @Override
  public void recordStoredUpload(UUID blobId) {
    prefixReplacer.recordStoredUpload(blobId);
  }

  @Override
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) {
    return prefixReplacer.readBlob(blobId, offset, destination);
  }

  /** The parts are on the heap. */
  @Override
  public boolean verifiesChunks(UUID blobId) {
    return true;
  }

  @Override
  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) {
    return objects.stream()
        .map(object -> object.blob().id())
        .filter(prefixReplacer::isPartLost)
        .toList();
  }

  @Override
  public Set<Long> listStreamIds() throws IOException {
    ClusterLayout layout = getSession().getClient().getLayout();
    return layout.listPartitions().stream()
        .filter(partition -> !partition.isOffsetsLog())
        .map(
            partition ->
                streamIds.computeIfAbsent(
                    partition, _ -> CutCoverage.computeStreamId(layout.clusterId(), partition)))
        .collect(Collectors.toSet());
  }

  @Override
  public Set<Long> refreshStreamIds() throws IOException {
    var _ = getSession().discoverPartitions();
    return listStreamIds();
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException {
    return new TokenCursor(this, decodeMarker(start), decodeMarker(end));
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> requiredAndTimes)
      throws IOException {
    List<ExternalDependency> required = new ArrayList<>();
    Map<Long, Long> observedMsByStreamId = new HashMap<>();
    for (ExternalDependency dependency : requiredAndTimes) {
      if (dependency instanceof PositionDependency time && ObservationTimes.isTime(time)) {
        observedMsByStreamId.merge(time.streamId(), ObservationTimes.getUnixMs(time), Math::min);
      } else {
        required.add(dependency);
      }
    }
    CutState state = decodeMarker(proposed);
    CutCoverage coverage = new CutCoverage(state);
    List<ExternalDependency> uncovered =
        required.stream().filter(dependency -> !coverage.coversDependency(dependency)).toList();
    List<ExternalDependency> missing = new ArrayList<>();
    CutState extended =
        uncovered.isEmpty()
            ? state
            : new CutBuilder(getSession(), state).buildExtension(uncovered, missing);
    List<ExternalDependency> unobserved =
        new CutBuilder(getSession(), state).selectUnobservedCommits(required);
    CutCoverage extendedCoverage = uncovered.isEmpty() ? coverage : new CutCoverage(extended);
    List<ExternalDependency> deleted =
        missing.stream()
            .filter(each -> canNameDeletedTopic(each, extendedCoverage, observedMsByStreamId))
            .toList();
    missing.removeAll(Set.copyOf(deleted));
    return new MarkerExtension(
        uncovered.isEmpty()
            ? proposed
            : encodeMarker(proposed.epoch(), extended, proposed.positions().size()),
        missing,
        Stream.of(
                unobserved,
                deleted,
                listUnverifiable(extended, extendedCoverage, required, observedMsByStreamId))
            .flatMap(List::stream)
            .toList(),
        /* needsNewProposals= */ !unobserved.isEmpty());
  }

  /**
   * Returns whether {@code dependency} can be of an earlier topic with the same name. A context
   * keeps such a position until its next write, and then carries it without its time. So only after
   * an election that can have lost records is a loss the likelier cause.
   */
  private boolean canNameDeletedTopic(
      ExternalDependency dependency, CutCoverage coverage, Map<Long, Long> observedMsByStreamId) {
    TopicHistory.Deletion deletion = coverage.findDeletion(dependency).orElse(null);
    if (deletion == null) {
      return false;
    }
    if (coverage.findElectionMs(dependency).isEmpty()) {
      return true;
    }
    long observedMs =
        Math.min(
            proposedAtMs - DependencyContext.CARRIED_RETENTION.toMillis(),
            observedMsByStreamId.getOrDefault(
                coverage.computeTimeStreamId(dependency), proposedAtMs));
    return CutCoverage.getRequiredEndOffset(dependency) <= deletion.endOffset()
        || observedMs <= deletion.beforeMs() + LOST_TOKEN_LIFETIME.toMillis();
  }

  /**
   * Returns those of {@code required} whose offsets can have been lost after they were observed, or
   * whose group has moved back after the offset that {@code state} has.
   */
  private List<ExternalDependency> listUnverifiable(
      CutState state,
      CutCoverage coverage,
      List<ExternalDependency> required,
      Map<Long, Long> observedMsByStreamId)
      throws IOException {
    Set<ExternalDependency> onRewoundGroups =
        Set.copyOf(new CutBuilder(getSession(), state).selectRewoundGroups(required));
    return required.stream()
        .filter(
            dependency ->
                onRewoundGroups.contains(dependency)
                    || coverage.findElectionMs(dependency).stream()
                        .anyMatch(
                            lossMs ->
                                lossMs + LOST_TOKEN_LIFETIME.toMillis()
                                    >= Math.min(
                                        proposedAtMs,
                                        observedMsByStreamId.getOrDefault(
                                            coverage.computeTimeStreamId(dependency),
                                            proposedAtMs))))
        .toList();
  }

  /** The cached batches can be of a history that the next writer replaces. */
  @Override
  public void releaseWriterState() {
    close();
  }

  @Override
  public List<Finding> inspectServer() throws IOException {
    return KafkaInspection.inspectCluster(config.get());
  }

  @Override
  public void close() {
    prefixReplacer.discardState();
    closeSession();
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
    streamIds.clear();
    newestMarker = null;
  }

  /** Connects if necessary. */
  KafkaSession getSession() throws IOException {
    if (session == null) {
      session = new KafkaSession(config, KafkaSession.DEFAULT_CACHE_BYTES, spool);
    }
    return session;
  }

  CutState decodeMarker(Marker marker) throws IOException {
    return getSession().getStates().decodeState(marker.positions().getFirst());
  }

  private Marker encodeMarker(long epoch, CutState state, int streamCount) throws IOException {
    return CutCodec.createMarker(
        epoch, state, getSession().getStates().encodeState(state), streamCount);
  }

  /** A changed {@code max_partitions} takes effect when the topology has it. */
  private int getStreamCount() {
    return committed == null
        ? config.get().getStreamCount()
        : committed.definition().streams().size();
  }

  private CutState readCurrentState() throws IOException {
    String clusterId = getSession().getClient().getLayout().clusterId();
    return new CutBuilder(getSession(), CutState.createEmpty(clusterId)).buildSnapshot();
  }

  private static Marker requireStart(@Nullable Marker marker) throws IOException {
    if (marker == null) {
      throw new SourceTrimmedException("a Kafka source starts with a snapshot");
    }
    return marker;
  }

  private static long sumEndOffsets(Position position) {
    try {
      return CutCodec.decodeState(position.bytes()).partitions().stream()
          .mapToLong(partition -> partition.prefix().endOffset())
          .sum();
    } catch (CorruptDataException _) {
      // A competing process can send any bytes, and they show no history.
      return -1;
    }
  }
}
