package io.crosscut.kafka.source;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutRecords;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Ships each partition's batches, and at each marker its trims and its state. */
final class KafkaCursor implements SourceCursor {
  /** The least time between two requests for the high watermarks within an epoch. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final KafkaSource source;
  private final DeltaScans scans;
  private final CutRecords records = new CutRecords();
  private CutState reached;
  private Map<PartitionId, Long> highWatermarks = Map.of();
  private boolean isCaughtUp = true;
  private long polledAtNanos = System.nanoTime() - POLL_INTERVAL.toNanos();

  KafkaCursor(KafkaSource source, CutState start) {
    this.source = source;
    scans = new DeltaScans(start);
    reached = start;
  }

  /** A high watermark never falls, so every later proposal includes what lies below one. */
  @Override
  public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
    KafkaSession session = source.getSession();
    if (isCaughtUp && System.nanoTime() - polledAtNanos < POLL_INTERVAL.toNanos()) {
      return;
    }
    session.requireSameCluster(reached);
    if (isCaughtUp) {
      polledAtNanos = System.nanoTime();
      highWatermarks =
          session
              .getClient()
              .readOffsets(
                  reached.partitions().stream().map(CutState.Partition::id).toList(),
                  ClusterClient.OffsetKind.HIGH_WATERMARK);
    }
    isCaughtUp = scans.readToOffsets(session, reached, highWatermarks, maxBytes, shipBatches(sink));
  }

  @Override
  public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
    CutState end = CutCodec.decodeMarker(marker);
    if (!scans.readToCut(source.getSession(), end, maxBytes, shipBatches(sink))) {
      return false;
    }
    for (int index = 0; index < end.partitions().size(); index++) {
      long startOffset = end.partitions().get(index).startOffset();
      boolean isNew = index >= reached.partitions().size();
      if (startOffset > (isNew ? 0 : reached.partitions().get(index).startOffset())) {
        records.writeTrim(sink, index, startOffset);
      }
    }
    if (!end.equals(reached)) {
      records.writeState(sink, end);
    }
    reached = end;
    return true;
  }

  private DeltaScans.StreamVisitor shipBatches(RecordSink sink) {
    return (streamIndex, batch, _) ->
        records.writeBatch(sink, streamIndex, batch.header().lastOffset(), batch.bytes());
  }
}
