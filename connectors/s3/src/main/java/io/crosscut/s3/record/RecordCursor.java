package io.crosscut.s3.record;

import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.S3Position;
import io.crosscut.s3.bucket.ObjectVersion;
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
  /** Bounds the agent's memory for the markers of a backlog of empty deltas. */
  private static final int MAX_PLANNED_DELTA_COUNT = 1024;

  private static final class PlannedDelta {
    final long epoch;

    /** The nodes that have not been passed to the fetcher. */
    final Deque<Link> path;

    /** Those that the fetcher has. */
    int pendingRecordCount;

    PlannedDelta(long epoch, Deque<Link> path) {
      this.epoch = epoch;
      this.path = path;
    }
  }

  private final MarkerLog markers;
  private final RecordFetcher fetcher;

  /** From the one that is being read, up to {@code plannedNode}. */
  private final Deque<PlannedDelta> deltas = new ArrayDeque<>();

  /** The last of {@code deltas}, of which the fetcher lacks entries. */
  private final Deque<PlannedDelta> unfetchedDeltas = new ArrayDeque<>();

  private Link plannedNode;
  private @Nullable MarkerNode node;
  private long nodeOffset;
  private int entryIndex;

  public RecordCursor(SourceConnection connection, Link start) {
    this(connection, start, SpoolSpace.createDefault());
  }

  public RecordCursor(SourceConnection connection, Link start, SpoolSpace spool) {
    markers = connection.markers();
    fetcher = new RecordFetcher(connection.bucket(), connection.values(), Duration.ZERO, spool);
    plannedNode = start;
  }

  /** Reads nothing: until a marker is closed, another agent's proposal can replace it. */
  @Override
  public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) {}

  @Override
  public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
    addLaterMarker(marker);
    PlannedDelta delta = deltas.getFirst();
    if (delta.epoch != marker.epoch()) {
      throw new IOException(
          "the cursor must reach marker %d before marker %d"
              .formatted(delta.epoch, marker.epoch()));
    }
    for (long byteCount = 0; delta.pendingRecordCount > 0; startFetches()) {
      int recordBytes = byteCount < maxBytes ? fetcher.emitRecord(sink, this::requestReseed) : 0;
      if (recordBytes == 0) {
        return false;
      }
      byteCount += recordBytes;
      delta.pendingRecordCount--;
    }
    deltas.removeFirst();
    return true;
  }

  @Override
  public boolean needsLaterMarker() {
    return fetcher.hasCapacity() && deltas.size() < MAX_PLANNED_DELTA_COUNT;
  }

  @Override
  public void addLaterMarker(Marker marker) throws IOException {
    if (deltas.isEmpty() || marker.epoch() > deltas.getLast().epoch) {
      Link target = S3Position.fromMarker(marker).node();
      deltas.add(new PlannedDelta(marker.epoch(), markers.findPath(plannedNode, target)));
      unfetchedDeltas.add(deltas.getLast());
      plannedNode = target;
    }
    startFetches();
  }

  @Override
  public BlobSpool openBlobSpool() {
    return fetcher.openSpool();
  }

  /** A closed marker cannot omit its record any more, but a snapshot can. */
  private void requestReseed(ObjectVersion unreadable) throws SourceTrimmedException {
    fetcher.close();
    throw new SourceTrimmedException(
        unreadable.describeVersion() + " is archived, has a customer-provided key, or is denied");
  }

  private void startFetches() throws IOException {
    while (fetcher.hasCapacity() && !unfetchedDeltas.isEmpty()) {
      PlannedDelta delta = unfetchedDeltas.getFirst();
      if (node != null && entryIndex < node.entries().size()) {
        Entry entry = node.entries().get(entryIndex);
        if (!entry.isSuperseded()) {
          UUID blobId = BlobStore.createEntryId(node, nodeOffset, entryIndex);
          fetcher.startFetch(entry.version(), blobId);
          delta.pendingRecordCount++;
        }
        entryIndex++;
      } else if (delta.path.isEmpty()) {
        unfetchedDeltas.removeFirst();
      } else {
        node = markers.readNode(delta.path.getFirst());
        nodeOffset = delta.path.removeFirst().offset();
        entryIndex = 0;
      }
    }
  }
}
