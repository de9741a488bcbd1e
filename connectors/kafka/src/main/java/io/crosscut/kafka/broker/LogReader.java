package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.kafka.broker.BrokerConnections.Call;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches raw batches from the partitions' leaders, up to the high watermark. Each fetch names the
 * leader epoch of the preceding batch, so the broker reports a log that was truncated since then
 * (KIP-320). Not thread-safe.
 */
public final class LogReader implements Closeable {
  /** The offsets of some partitions' logs. */
  public record LogBounds(Map<PartitionId, Long> logStarts, Map<PartitionId, Long> highWatermarks) {
    LogBounds() {
      this(new HashMap<>(), new HashMap<>());
    }
  }

  /** What a partition's last fetch has shown about its records. */
  private record FetchedSizes(double bytesPerOffset, int maxBatchBytes) {}

  /** The batches that no scan needs yet take at most this part of the cache. */
  private static final int READ_AHEAD_DIVISOR = 4;

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  /** Far exceeds a quota's window. A batch that is larger than the window's bytes never arrives. */
  private static final Duration THROTTLING_TIMEOUT = Duration.ofMinutes(2);

  private static final int FIRST_PARTITION_BYTES = 1 << 20;
  private static final int MAX_PARTITION_BYTES = 4 << 20;

  /** A broker sends the part of a batch that fits into the limit, and that part is useless. */
  private static final int MIN_BATCHES_PER_FETCH = 8;

  /** Shared by the concurrent fetches from all brokers. Each returns at least one batch. */
  private static final int MAX_FETCH_BYTES = 16 << 20;

  private final ClusterClient client;
  private final long cacheBytes;
  private final BatchCache cache;
  private final Map<PartitionId, FetchedSizes> sizesByPartition = new HashMap<>();

  /** Keeps up to {@code cacheBytes} of batches beside those of the last fetch. */
  public LogReader(ClusterClient client, long cacheBytes) {
    this(client, cacheBytes, null);
  }

  /** Moves the batches beyond {@code cacheBytes} to {@code spool}, until they are discarded. */
  public LogReader(ClusterClient client, long cacheBytes, @Nullable BatchSpool spool) {
    this.client = client;
    this.cacheBytes = cacheBytes;
    cache = new BatchCache(cacheBytes, spool);
  }

  /** Frees the cached batches below {@code offset}. A later scan of them fetches them again. */
  public void discardBatchesBefore(PartitionId partition, long offset) {
    cache.discardBatchesBefore(partition, offset);
  }

  /** Evicts what exceeds {@code cacheBytes}, even of the last fetch. */
  public void trimCache() {
    cache.evictOldest();
  }

  public void readAllBatches(List<LogScan> scans) throws IOException {
    var _ = readBatches(scans, Long.MAX_VALUE);
  }

  /** Advances {@code scans} by about {@code maxBytes}, and returns whether all are finished. */
  public boolean readBatches(List<LogScan> scans, long maxBytes) throws IOException {
    long remainingBytes = maxBytes;
    while (true) {
      for (LogScan scan : scans) {
        while (!scan.isFinished()) {
          if (remainingBytes <= 0) {
            return false;
          }
          LogBatch batch = cache.findBatch(scan.getPartition(), scan.getPrefix().endOffset());
          if (batch == null) {
            break;
          }
          scan.acceptBatch(batch);
          remainingBytes -= batch.bytes().remaining();
        }
      }
      List<LogScan> unfinished = scans.stream().filter(scan -> !scan.isFinished()).toList();
      if (unfinished.isEmpty() || remainingBytes <= 0) {
        return unfinished.isEmpty();
      }
      cache.evictOldest();
      if (!fetchBatches(unfinished, MAX_FETCH_BYTES, new LogBounds())) {
        LogScan scan = unfinished.getFirst();
        throw new IOException(
            "the leader of %s returns no record at offset %d, because it is new"
                .formatted(scan.getPartition(), scan.getPrefix().endOffset()));
      }
    }
  }

  /**
   * Reads the bounds of each log during the call. The same request caches the batches after {@code
   * prefixes}, so that a reader of the newest records needs only one round trip.
   */
  public LogBounds fetchBounds(Map<PartitionId, LogPrefix> prefixes) throws IOException {
    client.requireCaughtUpLeaders(prefixes.keySet());
    cache.evictOldest();
    List<LogScan> scans = new ArrayList<>();
    prefixes.forEach(
        (partition, prefix) ->
            scans.add(
                new LogScan(
                    partition,
                    skipCachedBatches(partition, prefix),
                    Long.MAX_VALUE,
                    LogScan.GapPolicy.SKIP,
                    (_, _) -> {})));
    LogBounds bounds = new LogBounds();
    var _ = fetchBatches(scans, MAX_FETCH_BYTES, bounds);
    // A fetch below the log's start reports no offset.
    List<PartitionId> trimmed =
        prefixes.keySet().stream().filter(id -> !bounds.highWatermarks.containsKey(id)).toList();
    bounds.highWatermarks.putAll(
        client.readOffsets(trimmed, ClusterClient.OffsetKind.HIGH_WATERMARK));
    bounds.logStarts.putAll(client.readOffsets(trimmed, ClusterClient.OffsetKind.LOG_START));
    return bounds;
  }

  /** Throws {@link SourceDivergedException} unless each leader's log starts with its prefix. */
  public void verifyPrefixes(Map<PartitionId, LogPrefix> prefixes) throws IOException {
    List<LogScan> scans = new ArrayList<>();
    prefixes.forEach(
        (partition, prefix) ->
            scans.add(
                new LogScan(
                    partition, prefix, prefix.endOffset(), LogScan.GapPolicy.SKIP, (_, _) -> {})));
    cache.evictOldest();
    var _ = fetchBatches(scans, 1, new LogBounds());
  }

  /** Also compares each prefix's last batch, unless retention or compaction has changed it. */
  public void verifyLastBatches(Map<PartitionId, LogPrefix> prefixes) throws IOException {
    verifyPrefixes(prefixes);
    List<LogScan> scans = new ArrayList<>();
    prefixes.forEach(
        (partition, prefix) -> {
          long lastOffset = prefix.endOffset() - 1;
          LogScan.BatchVisitor visitor =
              (batch, before) -> {
                if (!batch.isCompactedSince(lastOffset)
                    && batch.extendPrefix(before).contradictsPrefix(prefix)) {
                  throw new SourceDivergedException(
                      "%s has another record at offset %d than the backup; its cluster has old disks"
                          .formatted(partition, lastOffset));
                }
              };
          if (prefix.leaderEpoch() != LogPrefix.NO_EPOCH) {
            scans.add(
                new LogScan(
                    partition,
                    LogPrefix.createAt(lastOffset),
                    prefix.endOffset(),
                    LogScan.GapPolicy.SKIP,
                    visitor));
          }
        });
    readAllBatches(scans);
  }

  @Override
  public void close() {
    cache.discardSpool();
  }

  private LogPrefix skipCachedBatches(PartitionId partition, LogPrefix start) {
    LogPrefix prefix = start;
    for (LogBatch batch = cache.findBatch(partition, prefix.endOffset());
        batch != null;
        batch = cache.findBatch(partition, prefix.endOffset())) {
      prefix = batch.extendPrefix(prefix);
    }
    return prefix;
  }

  /** Fills the cache and {@code bounds}, and returns whether any of {@code scans} can advance. */
  private boolean fetchBatches(List<LogScan> scans, int maxBytes, LogBounds bounds)
      throws IOException {
    ClusterLayout layout = client.getLayout();
    Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> queriesByBroker = new HashMap<>();
    Map<Uuid, Map<Integer, LogScan>> scansByTopicId = new HashMap<>();
    long shareBytes = cacheBytes / READ_AHEAD_DIVISOR / Math.max(1, layout.countPartitions());
    Set<Integer> leaderIds = new HashSet<>();
    for (LogScan scan : scans) {
      leaderIds.add(layout.getLeader(scan.getPartition()).brokerId());
    }
    boolean isBacklog = estimateUnreadBytes(scans) > cacheBytes;
    int responseBytes = Math.max(1, maxBytes / Math.max(1, leaderIds.size()));
    for (LogScan scan : scans) {
      PartitionId partition = scan.getPartition();
      Uuid topicId = layout.getTopic(partition.topic()).id();
      scansByTopicId.computeIfAbsent(topicId, _ -> new HashMap<>()).put(partition.index(), scan);
      queriesByBroker
          .computeIfAbsent(layout.getLeaderBroker(partition), _ -> new LinkedHashMap<>())
          .put(
              new TopicPartition(partition.topic(), partition.index()),
              new FetchRequest.PartitionData(
                  topicId,
                  scan.getPrefix().endOffset(),
                  FetchRequest.INVALID_LOG_START_OFFSET,
                  chooseFetchBytes(scan, shareBytes, responseBytes),
                  Optional.of(layout.getLeader(partition).epoch()),
                  Optional.of(scan.getPrefix().leaderEpoch())
                      .filter(epoch -> epoch != LogPrefix.NO_EPOCH)));
    }
    List<Call> calls = new ArrayList<>();
    queriesByBroker.forEach(
        (broker, queries) ->
            calls.add(
                new Call(
                    broker,
                    FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, queries)
                        .setMaxBytes(responseBytes))));
    boolean canAdvance = false;
    for (FetchResponse response : sendFetches(calls)) {
      for (FetchableTopicResponse topic : response.data().responses()) {
        Map<Integer, LogScan> topicScans = requireNonNull(scansByTopicId.get(topic.topicId()));
        for (PartitionData answer : topic.partitions()) {
          LogScan scan = requireNonNull(topicScans.get(answer.partitionIndex()));
          canAdvance |= acceptAnswer(scan, answer, isBacklog);
          if (answer.errorCode() == Errors.NONE.code()) {
            bounds.logStarts.put(scan.getPartition(), answer.logStartOffset());
            bounds.highWatermarks.put(scan.getPartition(), answer.highWatermark());
          }
        }
      }
    }
    return canAdvance;
  }

  /** Omits the scans without an end, and the partitions that were never fetched. */
  private double estimateUnreadBytes(List<LogScan> scans) {
    double byteCount = 0;
    for (LogScan scan : scans) {
      FetchedSizes sizes = sizesByPartition.get(scan.getPartition());
      if (sizes != null && scan.hasEnd()) {
        byteCount += scan.countUnreadOffsets() * sizes.bytesPerOffset;
      }
    }
    return byteCount;
  }

  /**
   * Returns what {@code scan} probably needs, or the partition's {@code shareBytes} of the cache if
   * that is more. A larger read-ahead in each partition would be evicted before its use.
   */
  private int chooseFetchBytes(LogScan scan, long shareBytes, int responseBytes) {
    FetchedSizes sizes = sizesByPartition.get(scan.getPartition());
    if (sizes == null) {
      return FIRST_PARTITION_BYTES;
    }
    int maxBytes = Math.min(MAX_PARTITION_BYTES, responseBytes);
    long minBytes = (long) MIN_BATCHES_PER_FETCH * sizes.maxBatchBytes;
    if (minBytes > maxBytes) {
      // A broker omits a batch that exceeds the limit, unless it is the first of the response.
      // So this returns one whole batch, or none.
      return 1;
    }
    double neededBytes = scan.countUnreadOffsets() * sizes.bytesPerOffset + sizes.maxBatchBytes;
    return Math.clamp(Math.max(shareBytes, (long) neededBytes), (int) minBytes, maxBytes);
  }

  /**
   * Repeats the calls that a quota has throttled, which a broker answers without any partition. The
   * connection then waits for as long as the broker has asked (KIP-219).
   */
  private List<FetchResponse> sendFetches(List<Call> calls) throws IOException {
    long startNanos = System.nanoTime();
    List<FetchResponse> answered = new ArrayList<>();
    List<Call> pending = calls;
    while (!pending.isEmpty()) {
      if (System.nanoTime() - startNanos > THROTTLING_TIMEOUT.toNanos()) {
        throw new IOException(
            "a quota has refused every fetch of this client for %d s; raise its consumer_byte_rate"
                .formatted(THROTTLING_TIMEOUT.toSeconds()));
      }
      List<FetchResponse> responses =
          client.getConnections().sendToAll(pending, FetchResponse.class, FETCH_TIMEOUT);
      List<Call> throttled = new ArrayList<>();
      for (int index = 0; index < responses.size(); index++) {
        FetchResponse response = responses.get(index);
        ClusterClient.requireSuccess(response.data().errorCode(), "fetch from", "a leader");
        if (response.data().responses().isEmpty()) {
          throttled.add(pending.get(index));
        } else {
          answered.add(response);
        }
      }
      pending = throttled;
    }
    return answered;
  }

  private boolean acceptAnswer(LogScan scan, PartitionData answer, boolean isBacklog)
      throws IOException {
    PartitionId partition = scan.getPartition();
    long fetchOffset = scan.getPrefix().endOffset();
    if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      long logStartOffset = client.readOffset(partition, ClusterClient.OffsetKind.LOG_START);
      if (fetchOffset < logStartOffset) {
        scan.acceptLogStart(logStartOffset);
        return true;
      }
      // A leader also gives this answer for a leader epoch that is newer than its own.
      if (client.getLayout().getLeader(partition).epoch() < scan.getPrefix().leaderEpoch()
          || fetchOffset > client.readOffset(partition, ClusterClient.OffsetKind.HIGH_WATERMARK)) {
        throw createDivergence(scan);
      }
      // The log has this offset. With tiered storage, a new leader cannot yet read every segment.
    }
    ClusterClient.requireSuccess(answer.errorCode(), "fetch", partition);
    if (FetchResponse.isDivergingEpoch(answer)) {
      throw createDivergence(scan);
    }
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(answer);
    if (records.sizeInBytes() == 0) {
      return false;
    }
    List<LogBatch> batches;
    try {
      batches = LogBatch.parseBatches(records.buffer());
      batches.forEach(batch -> batch.header().ensureValid());
    } catch (CorruptRecordException e) {
      throw new SourceDamagedException(
          "%s is damaged after offset %d: %s".formatted(partition, fetchOffset, e.getMessage()));
    }
    if (batches.stream().anyMatch(batch -> batch.header().magic() < RecordBatch.MAGIC_VALUE_V2)) {
      throw new IOException(partition + " has records in a format that precedes Kafka 0.11");
    }
    cache.addBatches(partition, fetchOffset, batches, isBacklog);
    if (!batches.isEmpty()) {
      IntSummaryStatistics sizes =
          batches.stream().mapToInt(batch -> batch.bytes().remaining()).summaryStatistics();
      long offsetCount =
          batches.getLast().header().nextOffset() - batches.getFirst().header().baseOffset();
      int partialBatchBytes = (int) (records.sizeInBytes() - sizes.getSum());
      sizesByPartition.put(
          partition,
          new FetchedSizes(
              (double) sizes.getSum() / offsetCount, Math.max(sizes.getMax(), partialBatchBytes)));
    }
    return !batches.isEmpty();
  }

  private IOException createDivergence(LogScan scan) throws IOException {
    LogPrefix prefix = scan.getPrefix();
    ClusterLayout.Leader leader = client.getLayout().getLeader(scan.getPartition());
    if (leader.epoch() < prefix.leaderEpoch() && leader.replicaCount() > 1) {
      // A replaced leader that is cut off from the controller lacks records, but has lost none.
      return new IOException(
          ("the leader of %s has epoch %d, but the backup has records of epoch %d; it is cut off"
                  + " from its cluster, or the whole cluster has old disks and needs 'crosscut"
                  + " reseed'")
              .formatted(scan.getPartition(), leader.epoch(), prefix.leaderEpoch()));
    }
    return new SourceDivergedException(
        "%s has lost replicated records below offset %d, through an unclean election or an old disk"
            .formatted(scan.getPartition(), prefix.endOffset()));
  }
}
