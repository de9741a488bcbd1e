package io.crosscut.s3.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.Retries;
import io.crosscut.s3.bucket.ValueCache;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Turns versions into records, in order, and downloads several at a time. A record has one
 * mutation, whose key is the object's, and whose value is its header followed by its content.
 */
final class RecordFetcher {
  private static final int MAX_PENDING_COUNT = 16;

  /** The rounds of a closure run on the waiting thread. */
  private static final Duration MAX_WAIT = Duration.ofMillis(10);

  private final Bucket bucket;
  private final ValueCache values;
  private final Duration retryDuration;
  private final Deque<Future<ByteWriter>> pendingRecords = new ArrayDeque<>();

  RecordFetcher(Bucket bucket, ValueCache values, Duration retryDuration) {
    this.values = values;
    this.bucket = bucket;
    this.retryDuration = retryDuration;
  }

  static boolean isBlob(ObjectVersion version) {
    return version.size() > Bucket.MAX_INLINE_BYTES;
  }

  boolean hasCapacity() {
    return pendingRecords.size() < MAX_PENDING_COUNT;
  }

  boolean isEmpty() {
    return pendingRecords.isEmpty();
  }

  /** Uses {@code blobId} only if {@link #isBlob}. */
  void startFetch(ObjectVersion version, UUID blobId) {
    Optional<byte[]> value = values.takeValue(version);
    if (value.isPresent()) {
      pendingRecords.add(CompletableFuture.completedFuture(encodePut(version, value.get())));
      return;
    }
    FutureTask<ByteWriter> task =
        new FutureTask<>(() -> Retries.retryFor(retryDuration, () -> fetchRecord(version, blobId)));
    Thread.ofVirtual().name("s3-fetch").start(task);
    pendingRecords.add(task);
  }

  /** Passes the oldest record to {@code sink}, and returns its size; 0 if it is not ready soon. */
  int emitRecord(RecordSink sink) throws IOException {
    ByteWriter record;
    try {
      record = pendingRecords.getFirst().get(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return 0;
    } catch (ExecutionException e) {
      cancelFetches();
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for an object");
    }
    var _ = pendingRecords.removeFirst();
    sink.acceptRecord(0, record.getArray(), 0, record.getSize());
    return record.getSize();
  }

  void cancelFetches() {
    pendingRecords.forEach(record -> record.cancel(true));
  }

  private ByteWriter fetchRecord(ObjectVersion version, UUID blobId) throws IOException {
    if (!version.isDeleteMarker() && !isBlob(version)) {
      return encodePut(version, bucket.readValue(version));
    }
    ByteWriter record = new ByteWriter();
    ByteBuffer key = UTF_8.encode(version.key());
    if (version.isDeleteMarker()) {
      new MutationWriter(record).delete(key);
    } else {
      new MutationWriter(record).putBlob(key, hashBlob(version, blobId));
    }
    return record;
  }

  private static ByteWriter encodePut(ObjectVersion version, byte[] value) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(UTF_8.encode(version.key()), ByteBuffer.wrap(value));
    return record;
  }

  private BlobReference hashBlob(ObjectVersion version, UUID blobId) throws IOException {
    return bucket.readObject(
        version,
        0,
        version.size(),
        (header, content) -> {
          byte[] prefix = header.encodeHeader();
          MessageDigest sha256 = Hashes.createSha256();
          sha256.update(prefix);
          requireSize(
              version,
              content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), sha256)));
          return new BlobReference(blobId, prefix.length + version.size(), sha256.digest());
        });
  }

  private static void requireSize(ObjectVersion version, long byteCount) throws EOFException {
    if (byteCount != version.size()) {
      throw new EOFException("the reply ends after " + byteCount + " bytes of " + version.size());
    }
  }
}
