package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the versions that MinIO no longer lists from lost ones, for one listing after another. See
 * {@link HiddenKeys}. Whatever exceeds its bounds counts as lost.
 */
final class HiddenVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(HiddenVersions.class);
  private static final int MAX_DIRECTORY_COUNT = 250_000;
  private static final int MAX_CANDIDATE_COUNT = 1000;

  private final Bucket bucket;
  private final VersionIndex index;
  private final Set<String> loggedKeys = new HashSet<>();

  /** The keys of this listing that were directories in the previous one, with their digests. */
  private final Map<String, Long> candidateDigests = new HashMap<>();

  /** Each directory's part of a {@link StateDigest}, by the hash of its name. */
  private Long2LongOpenHashMap digests = new Long2LongOpenHashMap();

  private Long2LongOpenHashMap previousDigests = new Long2LongOpenHashMap();

  HiddenVersions(Bucket bucket, VersionIndex index) {
    this.bucket = bucket;
    this.index = index;
  }

  void startListing() {
    digests = new Long2LongOpenHashMap();
    candidateDigests.clear();
  }

  /** {@code digestPart} is what {@code key}'s version has added to this listing's digest. */
  void recordListed(String key, long digestPart) {
    if (!previousDigests.isEmpty() && candidateDigests.size() < MAX_CANDIDATE_COUNT) {
      long digest = previousDigests.get(hashName(key));
      if (digest != 0) {
        candidateDigests.put(key, digest);
      }
    }
    for (int end = key.indexOf('/'); digestPart != 0 && end >= 0; end = key.indexOf('/', end + 1)) {
      long hash = hashName(key.substring(0, end));
      if (digests.size() < MAX_DIRECTORY_COUNT || digests.containsKey(hash)) {
        digests.addTo(hash, digestPart);
      }
    }
  }

  /** Follows a listing whose digest the next one is compared with. */
  void finishListing() {
    previousDigests = digests;
  }

  /** Returns the part of the previous listing's digest that new objects hide. */
  long computeHiddenDigest() throws IOException {
    long sum = 0;
    for (Map.Entry<String, Long> candidate : candidateDigests.entrySet()) {
      if (VersionListing.findFirstVersion(bucket, candidate.getKey() + "/").isEmpty()) {
        logHidingKey(candidate.getKey());
        sum += candidate.getValue();
      }
    }
    return sum;
  }

  /** Records as listed the hidden versions that exist, and returns how many remain lost. */
  long countLost(UnseenVersions unseenVersions) throws IOException {
    if (unseenVersions.countLost() == 0) {
      return 0;
    }
    HiddenKeys hiddenKeys = new HiddenKeys(bucket);
    for (ObjectVersion version : index.listNestedVersions()) {
      if (unseenVersions.isLost(version)) {
        String hidingKey = hiddenKeys.findHidingKey(version.key());
        if (hidingKey == null || !bucket.hasVersion(version.key(), version.versionId())) {
          break;
        }
        logHidingKey(hidingKey);
        unseenVersions.recordListed(version);
        index.retainName(version);
      }
    }
    return unseenVersions.countLost();
  }

  private void logHidingKey(String key) {
    if (loggedKeys.size() < MAX_CANDIDATE_COUNT && loggedKeys.add(key)) {
      LOGGER.error(
          "the server lists no key below the object '{}' in bucket '{}', so the backup misses"
              + " writes there without the wrapper, and a seeding omits all those keys; delete"
              + " every version of that object",
          key,
          bucket.getName());
    }
  }

  private static long hashName(String name) {
    return ObjectVersion.computeFingerprint(name, "");
  }
}
