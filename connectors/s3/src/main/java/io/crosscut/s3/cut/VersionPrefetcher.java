package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.Description;
import io.crosscut.s3.bucket.Futures;
import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.log.TopicFollower;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Downloads each written key as its journal entry arrives. That one request tells whether the
 * version is the key's newest, and supplies its record, so a closure seldom waits for the S3
 * server. Thread-safe.
 *
 * <p>A result is at least as new as every version that the cut has, until {@link #discardLookups}.
 */
final class VersionPrefetcher implements AutoCloseable {
  private static final int MAX_CONCURRENCY = 64;
  private static final int MAX_LOOKUP_COUNT = 20_000;

  /** Bounds the search in a busy key's lookups. The closure lists such a key once instead. */
  private static final int MAX_LOOKUPS_PER_KEY = 64;

  /**
   * A request for the newest version of a key. It starts after {@code versionIds} existed, and
   * those of the key's earlier lookups.
   */
  private record Lookup(
      Set<String> versionIds, boolean isJournaled, FutureTask<Optional<Description>> result) {}

  private final Bucket bucket;
  private final ValueCache values;
  private final VersionIndex versionIndex;

  /** The closure runs a lookup that this has dropped or not started yet. */
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          MAX_CONCURRENCY,
          MAX_CONCURRENCY,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_LOOKUP_COUNT / 2),
          Thread.ofVirtual().name("s3-prefetch").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** The keys, and each key's lookups, are ordered from the oldest. */
  private final SequencedMap<String, List<Lookup>> lookupsByKey = new LinkedHashMap<>();

  private final TopicFollower follower;
  private int lookupCount;

  VersionPrefetcher(SourceConnection connection, VersionIndex versionIndex) {
    bucket = connection.bucket();
    values = connection.values();
    this.versionIndex = versionIndex;
    follower = connection.journal().followEntries(this::prefetchWrites);
  }

  /** Describes what was the newest version of {@code key} after {@code versionIds} existed. */
  Optional<Description> describeNewest(String key, Set<String> versionIds) throws IOException {
    FutureTask<Optional<Description>> result = selectLookup(key, versionIds);
    // This does nothing if another thread has started the request.
    result.run();
    return Futures.awaitResult(result);
  }

  /** Returns the result of a finished lookup that has found {@code versionId}. */
  synchronized Optional<Description> findDescription(String key, String versionId) {
    return listLookups(key).stream()
        .filter(lookup -> lookup.result.state() == FutureTask.State.SUCCESS)
        .flatMap(lookup -> lookup.result.resultNow().stream())
        .filter(found -> found.version().versionId().equals(versionId))
        .findFirst();
  }

  /** Returns whether the journal entry of that write has arrived recently. */
  synchronized boolean isJournaled(String key, String versionId) {
    return listLookups(key).stream()
        .anyMatch(lookup -> lookup.isJournaled && lookup.versionIds.contains(versionId));
  }

  /** Starts the lookup of a version that a later closure will add. */
  synchronized void prefetchVersion(VersionReference version, boolean isJournaled) {
    List<Lookup> lookups = listLookups(version.key());
    Set<String> versionIds = Set.of(version.versionId());
    // The server may store a key with a leading slash under another name.
    if (!version.key().startsWith("/")
        && lookups.size() < MAX_LOOKUPS_PER_KEY
        && findLookupIndex(lookups, versionIds) < 0
        && !versionIndex.containsVersion(version)) {
      executor.execute(addLookup(version.key(), versionIds, isJournaled));
    }
  }

  /** Call it after the cut has gained {@code versionIds}. Keeps the lookups that follow them. */
  synchronized void discardLookups(String key, Set<String> versionIds) {
    List<Lookup> lookups = lookupsByKey.get(key);
    if (lookups == null) {
      return;
    }
    int index = findLookupIndex(lookups, versionIds);
    int count = index < 0 ? lookups.size() : index + 1;
    lookups.subList(0, count).clear();
    lookupCount -= count;
    if (lookups.isEmpty()) {
      lookupsByKey.remove(key);
    }
  }

  @Override
  public void close() {
    follower.close();
    executor.shutdownNow();
  }

  private void prefetchWrites(JournalEntry entry) {
    if (entry.kind() == JournalEntry.Kind.WRITE) {
      for (String itemId : entry.items()) {
        VersionReference.parseItemId(itemId).ifPresent(version -> prefetchVersion(version, true));
      }
    }
  }

  /** Selects the first valid lookup, which is the least likely to have found a later write. */
  private synchronized FutureTask<Optional<Description>> selectLookup(
      String key, Set<String> versionIds) {
    List<Lookup> lookups = listLookups(key);
    int index = findLookupIndex(lookups, versionIds);
    if (index < 0) {
      return addLookup(key, Set.copyOf(versionIds), false);
    }
    Lookup lookup = lookups.get(index);
    if (lookup.result.state() == FutureTask.State.FAILED) {
      lookup = new Lookup(lookup.versionIds, lookup.isJournaled, createRequest(key, index == 0));
      lookups.set(index, lookup);
    }
    return lookup.result;
  }

  private FutureTask<Optional<Description>> addLookup(
      String key, Set<String> versionIds, boolean isJournaled) {
    while (lookupCount >= MAX_LOOKUP_COUNT) {
      lookupCount -= lookupsByKey.pollFirstEntry().getValue().size();
    }
    List<Lookup> lookups = lookupsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
    // Most versions of a busy key are superseded within their cut, and get no record.
    lookups.add(new Lookup(versionIds, isJournaled, createRequest(key, lookups.isEmpty())));
    lookupCount++;
    return lookups.getLast().result;
  }

  private FutureTask<Optional<Description>> createRequest(String key, boolean readsContent) {
    return new FutureTask<>(
        () ->
            readsContent && values.reserveCapacity()
                ? bucket.downloadNewest(key, values)
                : bucket.describeVersion(key, null));
  }

  private List<Lookup> listLookups(String key) {
    return lookupsByKey.getOrDefault(key, List.of());
  }

  /** Returns the index of the first lookup that follows all of {@code versionIds}, or -1. */
  private static int findLookupIndex(List<Lookup> lookups, Set<String> versionIds) {
    Set<String> remainingIds = new HashSet<>(versionIds);
    for (int index = 0; index < lookups.size(); index++) {
      remainingIds.removeAll(lookups.get(index).versionIds);
      if (remainingIds.isEmpty()) {
        return index;
      }
    }
    return -1;
  }
}
