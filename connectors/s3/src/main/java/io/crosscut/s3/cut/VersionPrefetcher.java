package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.Description;
import io.crosscut.s3.bucket.Futures;
import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.log.TopicFollower;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/**
 * Downloads each written key as its journal entry arrives. That one request tells whether the
 * version is the key's newest, and supplies its record, so a closure seldom waits for the S3
 * server. Thread-safe.
 *
 * <p>A result is at least as new as every version that the cut had when its request started. It
 * stays valid until {@link #discardKey}.
 */
final class VersionPrefetcher implements AutoCloseable {
  private static final int MAX_CONCURRENCY = 32;
  private static final int MAX_LOOKUP_COUNT = 20_000;

  /** A request for the newest version of a key, which started after {@code versionId} existed. */
  private record Lookup(String versionId, FutureTask<Optional<Description>> result) {}

  private final Bucket bucket;
  private final ValueCache values;
  private final VersionIndex versionIndex;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENCY);

  /** From the oldest. */
  private final SequencedMap<String, Lookup> lookupsByKey = new LinkedHashMap<>();

  private final TopicFollower follower;

  VersionPrefetcher(SourceConnection connection, VersionIndex versionIndex) {
    bucket = connection.bucket();
    values = connection.values();
    this.versionIndex = versionIndex;
    follower = connection.journal().followEntries(this::prefetchVersions);
  }

  /** Describes {@code versionId} if it is the newest version of {@code key}. */
  Optional<Description> describeIfNewest(String key, String versionId) throws IOException {
    FutureTask<Optional<Description>> result = registerLookup(key, versionId);
    // This does nothing if another thread has started the request.
    result.run();
    return Futures.awaitResult(result)
        .filter(found -> found.version().versionId().equals(versionId));
  }

  /** Call it after the cut has gained a version of {@code key}. */
  synchronized void discardKey(String key) {
    lookupsByKey.remove(key);
  }

  @Override
  public void close() {
    follower.close();
  }

  /** Skips what exceeds the concurrency, because late requests would repeat the closure's. */
  private void prefetchVersions(JournalEntry entry) {
    if (entry.kind() != JournalEntry.Kind.WRITE) {
      return;
    }
    for (String itemId : entry.items()) {
      VersionReference version = VersionReference.parseItemId(itemId).orElse(null);
      // The server may store a key with a leading slash under another name.
      if (version != null
          && !version.key().startsWith("/")
          && !versionIndex.containsVersion(version.key(), version.versionId())
          && permits.tryAcquire()) {
        Runnable lookup = registerLookup(version.key(), version.versionId());
        Thread.startVirtualThread(
            () -> {
              lookup.run();
              permits.release();
            });
      }
    }
  }

  private synchronized FutureTask<Optional<Description>> registerLookup(
      String key, String versionId) {
    Lookup lookup = lookupsByKey.get(key);
    if (lookup == null
        || !lookup.versionId.equals(versionId)
        || lookup.result.state() == FutureTask.State.FAILED) {
      lookup = new Lookup(versionId, new FutureTask<>(() -> readNewest(key)));
      lookupsByKey.putLast(key, lookup);
      if (lookupsByKey.size() > MAX_LOOKUP_COUNT) {
        lookupsByKey.pollFirstEntry();
      }
    }
    return lookup.result;
  }

  private Optional<Description> readNewest(String key) throws IOException {
    return values.reserveCapacity()
        ? bucket.downloadNewest(key, values)
        : bucket.describeVersion(key, null);
  }
}
