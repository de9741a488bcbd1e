package io.crosscut.s3.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3client.VersionReference;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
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
  private static final int MAX_SAMPLE_BYTES = 24 << 20;

  private final Bucket bucket;
  private final VersionIndex index;
  private final Set<String> loggedKeys = new HashSet<>();

  /** The keys of this listing that were directories in the previous one, with their digests. */
  private final Map<String, Long> candidateDigests = new HashMap<>();

  /** Each directory's part of a {@link StateDigest}, by the hash of its name. */
  private Long2LongOpenHashMap digests = new Long2LongOpenHashMap();

  private Long2LongOpenHashMap previousDigests = new Long2LongOpenHashMap();

  /** The item id of one version in each directory's digest, by the hash of its name. */
  private final Long2ObjectMap<byte[]> samples = new Long2ObjectOpenHashMap<>();

  private long sampleBytes;

  HiddenVersions(Bucket bucket, VersionIndex index) {
    this.bucket = bucket;
    this.index = index;
  }

  void startListing() {
    digests = new Long2LongOpenHashMap();
    candidateDigests.clear();
  }

  /** {@code digestPart} is what {@code version} has added to this listing's digest. */
  void recordListed(ObjectVersion version, long digestPart) {
    String key = version.key();
    if (!previousDigests.isEmpty() && candidateDigests.size() < MAX_CANDIDATE_COUNT) {
      long digest = previousDigests.get(hashName(key));
      if (digest != 0) {
        candidateDigests.put(key, digest);
      }
    }
    for (int end = key.indexOf('/'); digestPart != 0 && end >= 0; end = key.indexOf('/', end + 1)) {
      long hash = hashName(key.substring(0, end));
      if (digests.containsKey(hash)) {
        digests.addTo(hash, digestPart);
      } else if (digests.size() < MAX_DIRECTORY_COUNT) {
        digests.put(hash, digestPart);
        replaceSample(hash, version);
      }
    }
  }

  /** Follows a listing whose digest the next one is compared with. */
  void finishListing() {
    previousDigests = digests;
    samples.keySet().retainAll(digests.keySet());
    sampleBytes = samples.values().stream().mapToLong(sample -> sample.length).sum();
  }

  /** Returns the part of the previous listing's digest that new objects hide. */
  long computeHiddenDigest() throws IOException {
    long sum = 0;
    for (Map.Entry<String, Long> candidate : candidateDigests.entrySet()) {
      if (VersionListing.findFirstVersion(bucket, candidate.getKey() + "/").isEmpty()
          && hasSample(candidate.getKey())) {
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

  private void replaceSample(long directoryHash, ObjectVersion version) {
    byte[] previous = samples.remove(directoryHash);
    sampleBytes -= previous == null ? 0 : previous.length;
    byte[] sample = version.toReference().formatItemId().getBytes(UTF_8);
    if (sampleBytes + sample.length <= MAX_SAMPLE_BYTES) {
      samples.put(directoryHash, sample);
      sampleBytes += sample.length;
    }
  }

  /** A directory whose versions are lost has the same listing as a hidden one. */
  private boolean hasSample(String directory) throws IOException {
    VersionReference sample =
        Optional.ofNullable(samples.get(hashName(directory)))
            .flatMap(bytes -> VersionReference.parseItemId(new String(bytes, UTF_8)))
            .orElse(null);
    return sample != null && bucket.hasVersion(sample.key(), sample.versionId());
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
