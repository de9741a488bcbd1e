package io.crosscut.realservices;

import io.crosscut.admin.Cut;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.Marker;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.s3.S3Position;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** Translates the markers of the three connectors to the positions that the drivers report. */
final class MarkerPositions {
  private MarkerPositions() {}

  static Map<String, Long> readPositions(Cut cut, Sources sources, StreamLayout layout) {
    Map<String, Long> positions = new HashMap<>();
    long lsn = WalPosition.decodeMarker(findMarker(cut, sources.database())).lsn();
    for (int shard = 0; shard < layout.shardCount(); shard++) {
      positions.put(StreamLayout.formatShardStream(shard), lsn);
    }
    long nodeOffset = readNodeOffset(cut, sources);
    for (int partition = 0; partition < layout.objectPartitionCount(); partition++) {
      positions.put(StreamLayout.formatObjectStream(partition), nodeOffset);
    }
    try {
      for (CutState.Partition partition :
          CutCodec.decodeMarker(findMarker(cut, sources.queue())).partitions()) {
        if (layout.topics().containsKey(partition.id().topic())) {
          String stream =
              layout.formatPartitionStream(partition.id().topic(), partition.id().index());
          positions.put(stream, partition.prefix().endOffset());
          partition
              .offsetsByGroup()
              .forEach(
                  (group, offset) ->
                      positions.put(
                          StreamLayout.formatCommitStream(stream, group), offset.offset()));
        }
      }
    } catch (CorruptDataException e) {
      throw new UncheckedIOException(e);
    }
    return positions;
  }

  /** Returns the offset of the cut's node in the bucket's marker topic. */
  static long readNodeOffset(Cut cut, Sources sources) {
    return S3Position.fromMarker(findMarker(cut, sources.objects())).node().offset();
  }

  /** Each connector has its whole state in the position of its first stream. */
  private static Marker findMarker(Cut cut, SourceConfig source) {
    String stream = source.streams().getFirst();
    return new Marker(
        cut.epoch(),
        cut.streams().stream()
            .filter(marker -> marker.stream().equals(stream))
            .map(Cut.StreamMarker::encodedPosition)
            .toList());
  }
}
