package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.cut.UnseenVersions.Deletion;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LongSummaryStatistics;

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
  /** The most that a hash table of 4 Mi slots, 64 MiB, holds. */
  private static final int MAX_VERSION_COUNT = 3_000_000;

  private final Long2LongOpenHashMap secondsByFingerprint = new Long2LongOpenHashMap();
  private final Long2ObjectMap<Deletion> deletionsByFingerprint = new Long2ObjectOpenHashMap<>();
  private final int maxVersionCount;
  private long listedSecond;
  private long uncertainSecond;

  public VersionIndex(long listedSecond, long uncertainSecond) {
    this(listedSecond, uncertainSecond, MAX_VERSION_COUNT);
  }

  VersionIndex(long listedSecond, long uncertainSecond, int maxVersionCount) {
    this.listedSecond = listedSecond;
    this.uncertainSecond = Math.max(listedSecond, uncertainSecond);
    this.maxVersionCount = maxVersionCount;
  }

  public synchronized void addVersion(ObjectVersion version) {
    if (version.modifiedSecond() < listedSecond) {
      return;
    }
    secondsByFingerprint.put(version.computeFingerprint(), version.modifiedSecond());
    if (version.isDeleteMarker()) {
      deletionsByFingerprint.put(version.computeFingerprint(), Deletion.fromMarker(version));
    }
    // A deletion's record takes about as much memory as three more versions.
    if (secondsByFingerprint.size() + 3L * deletionsByFingerprint.size() >= maxVersionCount) {
      LongSummaryStatistics seconds =
          secondsByFingerprint.values().longStream().summaryStatistics();
      evictBefore(seconds.getMin() + (seconds.getMax() - seconds.getMin()) / 2 + 1);
    }
  }

  synchronized boolean containsVersion(String key, String versionId) {
    return secondsByFingerprint.containsKey(ObjectVersion.computeFingerprint(key, versionId));
  }

  boolean containsVersion(ObjectVersion version) {
    return containsVersion(version.key(), version.versionId());
  }

  synchronized boolean isListed(long modifiedSecond) {
    return modifiedSecond < listedSecond;
  }

  /** Allows one second, because a server may round differently in headers and in listings. */
  synchronized boolean mayInclude(long modifiedSecond) {
    return modifiedSecond <= uncertainSecond + 1;
  }

  synchronized void advanceListedSecond(long second) {
    listedSecond = second;
    evictBefore(second);
  }

  synchronized UnseenVersions copyVersions() {
    return new UnseenVersions(
        new LongOpenHashSet(secondsByFingerprint.keySet()),
        new Long2ObjectOpenHashMap<>(deletionsByFingerprint));
  }

  private void evictBefore(long second) {
    uncertainSecond = Math.max(uncertainSecond, second);
    secondsByFingerprint.values().removeIf((long modifiedSecond) -> modifiedSecond < second);
    deletionsByFingerprint.values().removeIf(deletion -> deletion.modifiedSecond() < second);
  }
}
