package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.cut.UnseenVersions.Deletion;
import io.crosscut.s3client.VersionReference;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * A bounded cache of the recent versions that a marker includes, by 64-bit fingerprint.
 * Thread-safe.
 *
 * <p>A version is in one of three states. It is included if the cache has it, or if it is older
 * than {@code listedSecond}. It is excluded if the cache lacks it and it is newer than {@code
 * uncertainSecond}. Otherwise it is uncertain: another process has included it or not, or it was
 * evicted. Including an uncertain version again costs only link bytes.
 */
public final class VersionIndex {
  /** 96 MB. */
  private static final int MAX_VERSION_COUNT = 12_000_000;

  /** A deletion's record, with a listing's copy, takes the memory of that many objects. */
  private static final int DELETION_WEIGHT = 12;

  private static final int MAX_NESTED_COUNT = 50_000;
  private static final int MAX_RECENT_COUNT = 90_000;

  /** Well below the time after which a candidate replaces a writer that ships nothing. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

  /** The sorted fingerprints of each second's objects. An array is never modified. */
  private final NavigableMap<Long, long[]> fingerprintsBySecond = new TreeMap<>();

  /** The objects that {@link #fingerprintsBySecond} lacks yet. The two sets below have them. */
  private final NavigableMap<Long, LongList> unsortedFingerprintsBySecond = new TreeMap<>();

  /** The last additions, which can be found without their time. */
  private LongSet recentFingerprints = new LongOpenHashSet();

  private LongSet previousFingerprints = new LongOpenHashSet();
  private final Long2ObjectMap<Deletion> deletionsByFingerprint = new Long2ObjectOpenHashMap<>();

  /** The last additions with a slash in their key, which {@link HiddenVersions} needs by name. */
  private final SequencedSet<ObjectVersion> nestedVersions = new LinkedHashSet<>();

  private final int maxVersionCount;
  private long objectCount;
  private long listedSecond;
  private long uncertainSecond;

  /** The cache has the versions after this second that the marker topic names. */
  private long unloadedSecond = Long.MIN_VALUE;

  private long loadDeadlineNanos;

  public VersionIndex(long listedSecond, long uncertainSecond) {
    this(listedSecond, uncertainSecond, MAX_VERSION_COUNT);
  }

  VersionIndex(long listedSecond, long uncertainSecond, int maxVersionCount) {
    this.listedSecond = listedSecond;
    this.uncertainSecond = Math.max(listedSecond, uncertainSecond);
    this.maxVersionCount = maxVersionCount;
  }

  public synchronized void addVersion(ObjectVersion version) {
    long fingerprint = version.computeFingerprint();
    long second = version.modifiedSecond();
    if (second < listedSecond || containsFingerprint(fingerprint, second)) {
      return;
    }
    if (version.key().indexOf('/') >= 0) {
      retainName(version);
    }
    if (version.isDeleteMarker()) {
      deletionsByFingerprint.put(fingerprint, Deletion.fromMarker(version));
    } else {
      addObject(fingerprint, second);
    }
    if (objectCount + (long) DELETION_WEIGHT * deletionsByFingerprint.size() >= maxVersionCount) {
      sortFingerprints();
      LongSummaryStatistics seconds =
          LongStream.concat(
                  fingerprintsBySecond.keySet().stream().mapToLong(Long::longValue),
                  deletionsByFingerprint.values().stream().mapToLong(Deletion::modifiedSecond))
              .summaryStatistics();
      evictBefore(seconds.getMin() + (seconds.getMax() - seconds.getMin()) / 2 + 1);
    }
  }

  /** Without the time in {@code reference}, it finds only deletions and the last additions. */
  synchronized boolean containsVersion(VersionReference reference) {
    return containsFingerprint(
        ObjectVersion.computeFingerprint(reference.key(), reference.versionId()),
        reference.modifiedSecond());
  }

  synchronized boolean containsVersion(ObjectVersion version) {
    return containsFingerprint(version.computeFingerprint(), version.modifiedSecond());
  }

  synchronized void retainName(ObjectVersion version) {
    nestedVersions.addLast(version);
    if (nestedVersions.size() > MAX_NESTED_COUNT) {
      nestedVersions.removeFirst();
    }
  }

  synchronized List<ObjectVersion> listNestedVersions() {
    return List.copyOf(nestedVersions);
  }

  synchronized boolean isListed(long modifiedSecond) {
    return modifiedSecond < listedSecond;
  }

  /** Allows one second, because a server may round differently in headers and in listings. */
  synchronized boolean mayInclude(long modifiedSecond) {
    return modifiedSecond <= uncertainSecond + 1;
  }

  /** Precedes the additions from the marker topic, which start with the newest node. */
  synchronized void startLoading() {
    unloadedSecond = uncertainSecond;
    loadDeadlineNanos = System.nanoTime() + LOAD_TIMEOUT.toNanos();
  }

  /** No version after {@code second} remains to be loaded. */
  synchronized void recordLoaded(long second) {
    unloadedSecond = Math.min(unloadedSecond, second);
    notifyAll();
  }

  /** Waits until the versions of {@code modifiedSecond} are loaded, or the loading is overdue. */
  synchronized void awaitLoaded(long modifiedSecond) throws InterruptedIOException {
    try {
      while (modifiedSecond - 1 <= unloadedSecond && loadDeadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, loadDeadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the marker topic");
    }
  }

  synchronized void advanceListedSecond(long second) {
    listedSecond = second;
    evictBefore(second);
  }

  synchronized UnseenVersions copyVersions() {
    sortFingerprints();
    return new UnseenVersions(
        new TreeMap<>(fingerprintsBySecond), new Long2ObjectOpenHashMap<>(deletionsByFingerprint));
  }

  /** Allows one second, as {@link #mayInclude} does. */
  private boolean containsFingerprint(long fingerprint, long second) {
    return recentFingerprints.contains(fingerprint)
        || previousFingerprints.contains(fingerprint)
        || deletionsByFingerprint.containsKey(fingerprint)
        || fingerprintsBySecond.subMap(second - 1, second + 2).values().stream()
            .anyMatch(fingerprints -> Arrays.binarySearch(fingerprints, fingerprint) >= 0);
  }

  private void addObject(long fingerprint, long second) {
    if (recentFingerprints.size() == MAX_RECENT_COUNT) {
      sortFingerprints();
      previousFingerprints = recentFingerprints;
      recentFingerprints = new LongOpenHashSet(MAX_RECENT_COUNT);
    }
    recentFingerprints.add(fingerprint);
    unsortedFingerprintsBySecond.computeIfAbsent(second, _ -> new LongArrayList()).add(fingerprint);
    objectCount++;
  }

  private void sortFingerprints() {
    // One second at a time, so that the heap never has a second copy of all arrays.
    for (Map.Entry<Long, LongList> next;
        (next = unsortedFingerprintsBySecond.pollFirstEntry()) != null; ) {
      LongList added = next.getValue();
      added.addElements(
          0, fingerprintsBySecond.getOrDefault(next.getKey(), LongArrays.EMPTY_ARRAY));
      long[] fingerprints = added.toLongArray();
      Arrays.sort(fingerprints);
      fingerprintsBySecond.put(next.getKey(), fingerprints);
    }
  }

  private void evictBefore(long second) {
    uncertainSecond = Math.max(uncertainSecond, second);
    sortFingerprints();
    Map<Long, long[]> evicted = fingerprintsBySecond.headMap(second);
    objectCount -= evicted.values().stream().mapToLong(fingerprints -> fingerprints.length).sum();
    evicted.clear();
    deletionsByFingerprint.values().removeIf(deletion -> deletion.modifiedSecond() < second);
  }
}
