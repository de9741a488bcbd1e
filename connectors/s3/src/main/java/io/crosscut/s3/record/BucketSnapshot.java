package io.crosscut.s3.record;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.Retries;
import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.cut.HistoryComparison;
import io.crosscut.s3.cut.SnapshotListing;
import io.crosscut.s3.cut.UnreadableObjects;
import io.crosscut.s3.log.MarkerNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** The records of a {@link SnapshotListing}. */
public final class BucketSnapshot implements SourceSnapshot {
  /** Has room for a key and a version id of 1 KiB each. */
  private static final int MAX_VERSION_BYTES = 4096;

  private final SnapshotListing listing;
  private final HistoryComparison comparison;
  private final UnreadableObjects unreadableObjects;
  private final RecordFetcher fetcher;
  private final Marker marker;

  /** The high half of each blob id. The low half is the version's offset in {@code blobFile}. */
  private final long blobIdPrefix;

  private final FileChannel blobFile;
  private final Deque<ObjectVersion> listedObjects = new ArrayDeque<>();
  private final AtomicLong listedBytes = new AtomicLong();

  public BucketSnapshot(
      Bucket bucket,
      SnapshotListing listing,
      HistoryComparison comparison,
      UnreadableObjects unreadableObjects,
      Marker marker,
      long generation)
      throws IOException {
    this.listing = listing;
    this.comparison = comparison;
    this.unreadableObjects = unreadableObjects;
    this.marker = marker;
    fetcher =
        new RecordFetcher(
            bucket, new ValueCache(), Retries.RESTART_DURATION, SpoolSpace.createDefault());
    blobIdPrefix = ~generation;
    blobFile =
        FileChannel.open(Files.createTempFile("crosscut-s3", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public Marker getMarker(long epoch) {
    return new Marker(epoch, marker.positions());
  }

  /** S3 reports no size of a bucket, so this grows with the listing. */
  @Override
  public long getEstimatedBytes() {
    return listedBytes.get();
  }

  @Override
  public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
    if (listedObjects.isEmpty() && !listing.isFinished()) {
      listedObjects.addAll(Retries.retryFor(Retries.RESTART_DURATION, listing::readObjects));
      listedBytes.addAndGet(listedObjects.stream().mapToLong(ObjectVersion::size).sum());
    }
    startFetches();
    for (long byteCount = 0; byteCount < maxBytes && !fetcher.isEmpty(); startFetches()) {
      int recordBytes = fetcher.emitRecord(sink, unreadableObjects::addObject);
      if (recordBytes == 0) {
        return false;
      }
      byteCount += recordBytes;
    }
    return fetcher.isEmpty()
        && listing.isFinished()
        && Retries.retryFor(Retries.RESTART_DURATION, comparison::advanceComparison)
        && Retries.retryFor(Retries.RESTART_DURATION, unreadableObjects::appendNode);
  }

  @Override
  public BlobSpool openBlobSpool() {
    return fetcher.openSpool();
  }

  @Override
  public void close() throws IOException {
    fetcher.close();
    blobFile.close();
  }

  /** Returns empty for a blob of another snapshot or of a marker, and after {@link #close}. */
  Optional<ObjectVersion> findBlob(UUID blobId) throws IOException {
    if (blobId.getMostSignificantBits() != blobIdPrefix || !blobFile.isOpen()) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(MAX_VERSION_BYTES);
    blobFile.read(bytes, blobId.getLeastSignificantBits());
    return Optional.of(
        MarkerNode.decodeVersion(new ByteReader(bytes.array(), 0, bytes.position())));
  }

  private void startFetches() throws IOException {
    while (fetcher.hasCapacity() && !listedObjects.isEmpty()) {
      ObjectVersion version = listedObjects.removeFirst();
      long fileOffset = RecordFetcher.isBlob(version) ? appendToBlobFile(version) : 0;
      fetcher.startFetch(version, new UUID(blobIdPrefix, fileOffset));
    }
  }

  private long appendToBlobFile(ObjectVersion version) throws IOException {
    long fileOffset = blobFile.position();
    ByteWriter output = new ByteWriter();
    MarkerNode.encodeVersion(version, output);
    for (ByteBuffer bytes = output.asByteBuffer(); bytes.hasRemaining(); ) {
      blobFile.write(bytes);
    }
    return fileOffset;
  }
}
