package io.crosscut.s3.record;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.s3.S3Position;
import io.crosscut.s3.cut.SourceConnection;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the records of the nodes between markers. */
public final class RecordCursor implements SourceCursor {
  private final MarkerLog markers;
  private final RecordFetcher fetcher;

  /** The nodes that follow {@code node}, up to {@code plannedNode}. */
  private final Deque<Link> path = new ArrayDeque<>();

  private Link plannedNode;
  private @Nullable MarkerNode node;
  private long nodeOffset;
  private int entryIndex;

  public RecordCursor(SourceConnection connection, Link start) {
    markers = connection.markers();
    fetcher = new RecordFetcher(connection.bucket(), connection.values(), Duration.ZERO);
    plannedNode = start;
  }

  /** Reads nothing: until a marker is closed, another agent's proposal can replace it. */
  @Override
  public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) {}

  @Override
  public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
    Link target = S3Position.fromMarker(marker).node();
    path.addAll(markers.findPath(plannedNode, target));
    plannedNode = target;
    startFetches();
    for (long byteCount = 0; byteCount < maxBytes && !fetcher.isEmpty(); startFetches()) {
      int recordBytes = fetcher.emitRecord(sink);
      if (recordBytes == 0) {
        return false;
      }
      byteCount += recordBytes;
    }
    return fetcher.isEmpty();
  }

  private void startFetches() throws IOException {
    while (fetcher.hasCapacity()) {
      if (node != null && entryIndex < node.entries().size()) {
        Entry entry = node.entries().get(entryIndex);
        if (!entry.isSuperseded()) {
          UUID blobId = BlobStore.createEntryId(node, nodeOffset, entryIndex);
          fetcher.startFetch(entry.version(), blobId);
        }
        entryIndex++;
      } else if (path.isEmpty()) {
        return;
      } else {
        Link link = path.removeFirst();
        node = markers.readNode(link);
        nodeOffset = link.offset();
        entryIndex = 0;
      }
    }
  }
}
