package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ObjectVersion;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;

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

  private final LongSet fingerprints;
  private final Long2ObjectMap<Deletion> deletionsByFingerprint;

  /** For each deleted key, the time of its oldest listed object. */
  private final Long2LongMap oldestSecondsByKeyHash = new Long2LongOpenHashMap();

  UnseenVersions(LongSet fingerprints, Long2ObjectMap<Deletion> deletionsByFingerprint) {
    this.fingerprints = fingerprints;
    this.deletionsByFingerprint = deletionsByFingerprint;
    deletionsByFingerprint
        .values()
        .forEach(deletion -> oldestSecondsByKeyHash.put(deletion.keyHash(), Long.MAX_VALUE));
  }

  void recordListed(ObjectVersion version) {
    fingerprints.remove(version.computeFingerprint());
    if (!version.isDeleteMarker() && !oldestSecondsByKeyHash.isEmpty()) {
      long keyHash = hashKey(version);
      if (oldestSecondsByKeyHash.containsKey(keyHash)) {
        oldestSecondsByKeyHash.mergeLong(keyHash, version.modifiedSecond(), Math::min);
      }
    }
  }

  /** Call it after a complete listing. */
  long countLost() {
    return fingerprints.longStream().filter(this::isLost).count();
  }

  /** Call it after a complete listing. */
  boolean isLost(long fingerprint) {
    Deletion deletion = deletionsByFingerprint.get(fingerprint);
    return fingerprints.contains(fingerprint)
        && (deletion == null
            || oldestSecondsByKeyHash.get(deletion.keyHash()) <= deletion.modifiedSecond());
  }

  private static long hashKey(ObjectVersion version) {
    return ObjectVersion.computeFingerprint(version.key(), "");
  }
}
