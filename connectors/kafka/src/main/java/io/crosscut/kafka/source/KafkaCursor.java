package io.crosscut.kafka.source;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.broker.LogReader;
import io.crosscut.kafka.cut.CutRecords;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.OpenTransaction;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Ships each partition's batches, and at each marker its trims and its state. */
final class KafkaCursor implements SourceCursor {
  /** The least pause between two polls of the open epoch. */
  private static final Duration MIN_POLL_PAUSE = Duration.ofMillis(10);

  private static final Duration MAX_POLL_PAUSE = Duration.ofMillis(500);

  /**
   * The pause is at least this multiple of the last poll's duration. The closures run on the same
   * thread, and would otherwise wait for a slow broker's polls.
   */
  private static final int POLL_PAUSE_FACTOR = 4;

  /** The pause after an epoch without records. Each proposal fetches the first ones of a burst. */
  private static final Duration IDLE_POLL_PAUSE = MAX_POLL_PAUSE;

  private final KafkaSource source;
  private final DeltaScans scans;
  private final CutRecords records = new CutRecords();
  private CutState reached;
  private Map<PartitionId, Long> highWatermarks = Map.of();
  private boolean isCaughtUp = true;
  private boolean hasRecordsInEpoch;
  private long pauseNanos = MIN_POLL_PAUSE.toNanos();
  private long nextPollNanos = System.nanoTime();

  KafkaCursor(KafkaSource source, CutState start) {
    this.source = source;
    scans = new DeltaScans(start);
    reached = start;
  }

  /** A high watermark never falls, so every later proposal includes what lies below one. */
  @Override
  public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
    KafkaSession session = source.getSession();
    long startNanos = System.nanoTime();
    if (isCaughtUp && startNanos - nextPollNanos < 0) {
      return;
    }
    session.requireSameCluster(reached);
    if (isCaughtUp) {
      highWatermarks = scans.fetchHighWatermarks(session, reached);
    }
    isCaughtUp =
        scans.readToOffsets(
            session,
            reached,
            highWatermarks,
            maxBytes,
            (streamIndex, _, batch) -> shipBatch(sink, streamIndex, batch));
    pauseNanos =
        Math.clamp(
            POLL_PAUSE_FACTOR * (System.nanoTime() - startNanos),
            MIN_POLL_PAUSE.toNanos(),
            MAX_POLL_PAUSE.toNanos());
    nextPollNanos = System.nanoTime() + pauseNanos;
  }

  @Override
  public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
    KafkaSession session = source.getSession();
    CutState end = source.decodeMarker(marker);
    DeltaScans.StreamVisitor visitor =
        (streamIndex, partition, batch) -> {
          shipBatch(sink, streamIndex, batch);
          // The marker is closed, so no closure reads this batch again.
          session.getReader().discardBatchesBefore(partition, batch.header().nextOffset());
        };
    if (!scans.readToCut(session, end, maxBytes, visitor)) {
      return false;
    }
    discardBatches(session.getReader(), end);
    for (int index = 0; index < end.partitions().size(); index++) {
      if (end.getTrimOffset(index) > reached.getTrimOffset(index)) {
        records.writeTrim(sink, index, end.getTrimOffset(index));
      }
    }
    records.writeParts(sink, reached.compactedPrefixes(), end.compactedPrefixes());
    if (!end.equals(reached)) {
      records.writeState(sink, marker);
    }
    reached = end;
    // The agent sends the finished delta only after the poll of the next epoch has returned.
    isCaughtUp = true;
    nextPollNanos =
        System.nanoTime() + (hasRecordsInEpoch ? pauseNanos : IDLE_POLL_PAUSE.toNanos());
    hasRecordsInEpoch = false;
    return true;
  }

  private void shipBatch(RecordSink sink, int streamIndex, LogBatch batch) throws IOException {
    records.writeBatch(sink, streamIndex, batch.header().lastOffset(), batch.bytes());
    hasRecordsInEpoch = true;
  }

  /** Frees the batches that neither a closure nor a delta after {@code end} reads. */
  private static void discardBatches(LogReader reader, CutState end) {
    for (CutState.Partition partition : end.partitions()) {
      reader.discardBatchesBefore(partition.id(), partition.prefix().endOffset());
    }
    for (int index = 0; index < end.offsetsLogs().size(); index++) {
      CutState.OffsetsLog log = end.offsetsLogs().get(index);
      reader.discardBatchesBefore(
          new PartitionId(PartitionId.OFFSETS_TOPIC, index),
          log.prefix().listUndecided().stream()
              .mapToLong(OpenTransaction::firstOffset)
              .reduce(log.appliedOffset(), Math::min));
    }
  }
}
