package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ObjectVersion;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The recent versions of a cut that a listing has not shown yet. A delete marker may be absent if
 * it hid nothing: the lifecycle action {@code ExpiredObjectDeleteMarker} removes those at any age.
 */
final class UnseenVersions {
  /** A delete marker of the cut. */
  record Deletion(long keyHash, long modifiedSecond) {
    static Deletion fromMarker(ObjectVersion marker) {
      return new Deletion(hashKey(marker), marker.modifiedSecond());
    }
  }

  /** See {@link VersionIndex}, which shares the arrays. */
  private final NavigableMap<Long, long[]> fingerprintsBySecond;

  /** The indexes of the listed objects in {@link #fingerprintsBySecond}. */
  private final Map<Long, BitSet> listedIndexesBySecond = new HashMap<>();

  /** The delete markers that were not listed. */
  private final Long2ObjectMap<Deletion> deletionsByFingerprint;

  /** For each deleted key, the time of its oldest listed object. */
  private final Long2LongMap oldestSecondsByKeyHash = new Long2LongOpenHashMap();

  UnseenVersions(
      NavigableMap<Long, long[]> fingerprintsBySecond,
      Long2ObjectMap<Deletion> deletionsByFingerprint) {
    this.fingerprintsBySecond = fingerprintsBySecond;
    this.deletionsByFingerprint = deletionsByFingerprint;
    deletionsByFingerprint
        .values()
        .forEach(deletion -> oldestSecondsByKeyHash.put(deletion.keyHash(), Long.MAX_VALUE));
  }

  void recordListed(ObjectVersion version) {
    long fingerprint = version.computeFingerprint();
    deletionsByFingerprint.remove(fingerprint);
    selectSeconds(version)
        .forEach(
            (second, fingerprints) -> {
              int index = Arrays.binarySearch(fingerprints, fingerprint);
              if (index >= 0) {
                getListedIndexes(second).set(index);
              }
            });
    if (!version.isDeleteMarker() && !oldestSecondsByKeyHash.isEmpty()) {
      long keyHash = hashKey(version);
      if (oldestSecondsByKeyHash.containsKey(keyHash)) {
        oldestSecondsByKeyHash.mergeLong(keyHash, version.modifiedSecond(), Math::min);
      }
    }
  }

  /** Call it after a complete listing. */
  long countLost() {
    return deletionsByFingerprint.values().stream().filter(this::hidesObject).count()
        + fingerprintsBySecond.entrySet().stream()
            .mapToLong(
                entry -> entry.getValue().length - getListedIndexes(entry.getKey()).cardinality())
            .sum();
  }

  /** Call it after a complete listing. */
  boolean isLost(ObjectVersion version) {
    long fingerprint = version.computeFingerprint();
    Deletion deletion = deletionsByFingerprint.get(fingerprint);
    if (deletion != null) {
      return hidesObject(deletion);
    }
    for (Map.Entry<Long, long[]> entry : selectSeconds(version).entrySet()) {
      int index = Arrays.binarySearch(entry.getValue(), fingerprint);
      if (index >= 0) {
        return !getListedIndexes(entry.getKey()).get(index);
      }
    }
    return false;
  }

  private boolean hidesObject(Deletion deletion) {
    return oldestSecondsByKeyHash.get(deletion.keyHash()) <= deletion.modifiedSecond();
  }

  /** Allows one second, because a server may round differently in headers and in listings. */
  private Map<Long, long[]> selectSeconds(ObjectVersion version) {
    return fingerprintsBySecond.subMap(version.modifiedSecond() - 1, version.modifiedSecond() + 2);
  }

  private BitSet getListedIndexes(long second) {
    return listedIndexesBySecond.computeIfAbsent(second, _ -> new BitSet());
  }

  private static long hashKey(ObjectVersion version) {
    return ObjectVersion.computeFingerprint(version.key(), "");
  }
}
