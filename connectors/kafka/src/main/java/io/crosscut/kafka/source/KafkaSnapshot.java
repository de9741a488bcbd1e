package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogScan;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutRecords;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads each partition from its start to a marker, over its own connections.
 *
 * <p>Kafka cannot pin a log, so the snapshot skips what retention and compaction remove meanwhile.
 * No cut is saved before the snapshot ends. By then the deltas have trimmed the expired records,
 * and have the newer record of each compacted key.
 */
final class KafkaSnapshot implements SourceSnapshot {
  /** A failed snapshot starts again from its first record, so it waits for a new leader. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final long ESTIMATED_RECORD_BYTES = 200;

  private final Supplier<KafkaConfig> config;
  private final CutState state;
  private final Marker marker;
  private final CutRecords records = new CutRecords();
  private @Nullable KafkaSession session;
  private int streamIndex = -1;
  private @Nullable TombstoneCheck tombstoneCheck;
  private LogPrefix prefix = LogPrefix.createAt(0);
  private boolean isStreamFinished = true;

  /** Above 0 while the stream is read again for its {@link TombstoneCheck}. */
  private long recountEndOffset;

  private long recountedRecords;

  KafkaSnapshot(Supplier<KafkaConfig> config, CutState state, int streamCount) throws IOException {
    this.config = config;
    this.state = state;
    marker = CutCodec.encodeMarker(0, state, streamCount);
  }

  @Override
  public Marker getMarker(long epoch) {
    return new Marker(epoch, marker.positions());
  }

  /** Reading the real sizes would need a privilege on the cluster. */
  @Override
  public long getEstimatedBytes() {
    return ESTIMATED_RECORD_BYTES
        * state.partitions().stream()
            .mapToLong(partition -> partition.prefix().endOffset() - partition.startOffset())
            .sum();
  }

  @Override
  public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
    if (streamIndex < 0) {
      records.writeState(sink, marker);
    }
    if (isStreamFinished) {
      streamIndex++;
      if (streamIndex >= state.partitions().size()) {
        return true;
      }
      prefix = LogPrefix.createAt(getPartition().startOffset());
      tombstoneCheck = new TombstoneCheck(state, getPartition());
      if (prefix.endOffset() > 0) {
        records.writeTrim(sink, streamIndex, prefix.endOffset());
      }
    }
    TombstoneCheck check = requireNonNull(tombstoneCheck);
    if (recountEndOffset > 0) {
      recountRecords(maxBytes, check);
      return false;
    }
    long endOffset = getPartition().prefix().endOffset();
    List<LogBatch> batches = new ArrayList<>();
    boolean isAtEnd = fetchWithRetries(endOffset, maxBytes, batches);
    for (LogBatch batch : batches) {
      check.addBatch(batch);
      records.writeBatch(sink, streamIndex, batch.header().lastOffset(), batch.bytes());
    }
    if (isAtEnd) {
      recountEndOffset = check.finishRead(endOffset);
    }
    isStreamFinished = isAtEnd && recountEndOffset == 0;
    if (recountEndOffset > 0) {
      requireNonNull(session).getReader().trimCache();
      prefix = LogPrefix.createAt(getPartition().startOffset());
      recountedRecords = 0;
    }
    return false;
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void recountRecords(int maxBytes, TombstoneCheck check) throws IOException {
    List<LogBatch> batches = new ArrayList<>();
    isStreamFinished = fetchWithRetries(recountEndOffset, maxBytes, batches);
    recountedRecords += batches.stream().mapToLong(LogBatch::countRecords).sum();
    if (isStreamFinished) {
      check.requireRecordCount(recountedRecords);
      recountEndOffset = 0;
    }
  }

  private boolean fetchWithRetries(long endOffset, int maxBytes, List<LogBatch> batches)
      throws IOException {
    LogScan scan =
        new LogScan(
            getPartition().id(),
            prefix,
            endOffset,
            LogScan.GapPolicy.SKIP,
            (batch, _) -> batches.add(batch));
    long startNanos = System.nanoTime();
    while (true) {
      try {
        if (session == null) {
          // A snapshot uses each batch once.
          session = new KafkaSession(config, /* cacheBytes= */ 0, /* spool= */ null);
        }
        session.requireSameCluster(state);
        boolean isFinished = session.getReader().readBatches(List.of(scan), maxBytes);
        prefix = scan.getPrefix();
        return isFinished;
      } catch (SourceDivergedException
          | SourceTrimmedException
          | SourceDamagedException
          | InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        close();
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        Futures.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  private CutState.Partition getPartition() {
    return state.partitions().get(streamIndex);
  }
}
