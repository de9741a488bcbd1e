package io.crosscut.s3.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.Retries;
import io.crosscut.s3.bucket.ValueCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Turns versions into records, in order. A record has one mutation, whose key is the object's, and
 * whose value is its header followed by its content. The downloads run ahead of the caller, and
 * each that ends starts the next, so none waits for the source thread. One thread adds versions and
 * emits records. Measurements: journal/large-objects-and-backlogs.md.
 */
final class RecordFetcher implements BlobSpool {
  /** Large enough to find the next blobs among small objects. */
  private static final int MAX_PENDING_COUNT = 4096;

  private static final int MAX_VALUE_DOWNLOAD_COUNT = 32;
  private static final int MAX_BLOB_DOWNLOAD_COUNT = 4;

  /** For the inline values that are being downloaded, or wait to be emitted. */
  private static final long MAX_VALUE_BYTES = 16 << 20;

  /** The rounds of a closure run on the waiting thread. */
  private static final Duration MAX_WAIT = Duration.ofMillis(2);

  interface UnreadableHandler {
    void handleVersion(ObjectVersion version) throws IOException;
  }

  private record Fetch(ObjectVersion version, UUID blobId, CompletableFuture<ByteWriter> record) {}

  private final Bucket bucket;
  private final ValueCache values;
  private final Duration retryDuration;
  private final SpoolSpace spool;
  private final Deque<Fetch> pendingFetches = new ArrayDeque<>();

  // The monitor guards these fields and the spool.
  private final Deque<Fetch> unstartedValues = new ArrayDeque<>();
  private final Deque<Fetch> unstartedBlobs = new ArrayDeque<>();
  private final Set<Thread> valueDownloads = new HashSet<>();
  private final Set<Thread> blobDownloads = new HashSet<>();
  private long valueBytes;
  private boolean isSpoolOpen;
  private boolean isClosed;

  RecordFetcher(Bucket bucket, ValueCache values, Duration retryDuration, SpoolSpace spool) {
    this.values = values;
    this.bucket = bucket;
    this.retryDuration = retryDuration;
    this.spool = spool;
  }

  static boolean isBlob(ObjectVersion version) {
    return !version.isDeleteMarker() && version.size() > Bucket.MAX_INLINE_BYTES;
  }

  /** Keeps each later blob until it is released. */
  synchronized BlobSpool openSpool() {
    isSpoolOpen = true;
    return this;
  }

  boolean hasCapacity() {
    return pendingFetches.size() < MAX_PENDING_COUNT;
  }

  boolean isEmpty() {
    return pendingFetches.isEmpty();
  }

  /** Uses {@code blobId} only if {@link #isBlob}. */
  void startFetch(ObjectVersion version, UUID blobId) {
    Fetch fetch = new Fetch(version, blobId, new CompletableFuture<>());
    pendingFetches.add(fetch);
    synchronized (this) {
      (isBlob(version) ? unstartedBlobs : unstartedValues).add(fetch);
    }
    startDownloads();
  }

  /**
   * Passes the oldest record to {@code sink}, and returns its size; 0 if it is not ready soon. If
   * the server withholds its content, it passes the version to {@code unreadable}, and returns 1.
   */
  int emitRecord(RecordSink sink, UnreadableHandler unreadable) throws IOException {
    Fetch fetch = pendingFetches.getFirst();
    ByteWriter record;
    try {
      record = fetch.record.get(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return 0;
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof RefusedException refusal && refusal.isContentUnreadable())) {
        close();
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      }
      unreadable.handleVersion(fetch.version);
      record = null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for an object");
    }
    var _ = pendingFetches.removeFirst();
    if (!isBlob(fetch.version)) {
      releaseValue(fetch.version);
    }
    if (record == null) {
      if (isBlob(fetch.version)) {
        releaseBlob(fetch.blobId);
      }
      return 1;
    }
    sink.acceptRecord(0, record.getArray(), 0, record.getSize());
    return record.getSize();
  }

  @Override
  public boolean containsBlob(UUID blobId) {
    return findBlob(blobId) != null;
  }

  @Override
  public boolean readChunk(UUID blobId, int chunkIndex, ByteBuffer destination) {
    SpooledBlob blob = findBlob(blobId);
    return blob != null && blob.readChunk(chunkIndex, destination);
  }

  @Override
  public void releaseBlob(UUID blobId) {
    synchronized (this) {
      spool.removeBlob(blobId);
    }
    startDownloads();
  }

  /** A record that is not ready now never is. */
  @Override
  public synchronized void close() {
    isClosed = true;
    valueDownloads.forEach(Thread::interrupt);
    blobDownloads.forEach(Thread::interrupt);
    spool.removeAllBlobs();
  }

  private synchronized @Nullable SpooledBlob findBlob(UUID blobId) {
    return spool.findBlob(blobId);
  }

  private void releaseValue(ObjectVersion version) {
    synchronized (this) {
      valueBytes -= version.size();
    }
    startDownloads();
  }

  /** Starts the threads outside the monitor, which the event loop and the source thread need. */
  private void startDownloads() {
    for (Runnable start = reserveValue(); start != null; start = reserveValue()) {
      start.run();
    }
    for (Runnable start = reserveBlob(); start != null; start = reserveBlob()) {
      start.run();
    }
  }

  /** Returns what starts the next inline record, or null if that must wait. */
  private synchronized @Nullable Runnable reserveValue() {
    if (isClosed
        || unstartedValues.isEmpty()
        || valueDownloads.size() >= MAX_VALUE_DOWNLOAD_COUNT
        || valueBytes >= MAX_VALUE_BYTES) {
      return null;
    }
    Fetch fetch = unstartedValues.removeFirst();
    ObjectVersion version = fetch.version;
    valueBytes += version.size();
    if (version.isDeleteMarker()) {
      return () -> fetch.record.complete(encodeDelete(version));
    }
    Optional<byte[]> value = values.takeValue(version);
    return value.isPresent()
        ? () -> fetch.record.complete(encodePut(version, value.get()))
        : createDownload(
            Thread.ofVirtual(),
            valueDownloads,
            fetch,
            () -> encodePut(version, bucket.readValue(version)));
  }

  /** Acts like {@link #reserveValue} for the next blob. */
  private synchronized @Nullable Runnable reserveBlob() {
    if (isClosed || unstartedBlobs.isEmpty() || blobDownloads.size() >= MAX_BLOB_DOWNLOAD_COUNT) {
      return null;
    }
    Fetch fetch = unstartedBlobs.getFirst();
    SpooledBlob blob =
        isSpoolOpen
            ? spool.tryAddBlob(bucket, fetch.version, fetch.blobId)
            : new SpooledBlob(bucket, fetch.version, null);
    if (blob == null) {
      return null;
    }
    unstartedBlobs.removeFirst();
    // Hashing and writing would occupy the carrier threads, which the closures' requests need.
    return createDownload(
        Thread.ofPlatform().daemon(), blobDownloads, fetch, () -> encodeBlob(fetch, blob));
  }

  private Runnable createDownload(
      Thread.Builder builder,
      Set<Thread> downloads,
      Fetch fetch,
      Retries.Attempt<ByteWriter> download) {
    Thread thread =
        builder.name("s3-fetch").unstarted(() -> runDownload(downloads, fetch, download));
    downloads.add(thread);
    return thread::start;
  }

  private void runDownload(
      Set<Thread> downloads, Fetch fetch, Retries.Attempt<ByteWriter> download) {
    try {
      fetch.record.complete(Retries.retryFor(retryDuration, download));
    } catch (IOException | RuntimeException | Error e) {
      failFetch(fetch, e);
    }
    finishDownload(downloads);
  }

  /** A cancelled download is no failure of the source. */
  private synchronized void failFetch(Fetch fetch, Throwable cause) {
    if (!isClosed) {
      fetch.record.completeExceptionally(cause);
    }
  }

  private void finishDownload(Set<Thread> downloads) {
    synchronized (this) {
      downloads.remove(Thread.currentThread());
    }
    startDownloads();
  }

  private static ByteWriter encodeBlob(Fetch fetch, SpooledBlob blob) throws IOException {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .putBlob(UTF_8.encode(fetch.version.key()), blob.downloadContent(fetch.blobId));
    return record;
  }

  private static ByteWriter encodeDelete(ObjectVersion version) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).delete(UTF_8.encode(version.key()));
    return record;
  }

  private static ByteWriter encodePut(ObjectVersion version, byte[] value) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(UTF_8.encode(version.key()), ByteBuffer.wrap(value));
    return record;
  }
}
