package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.VersionListing;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the keys that no listing shows. MinIO serves {@code a/b}, but omits it from every listing
 * while {@code a} has a version or a delete marker. Thread-safe.
 */
final class HiddenKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(HiddenKeys.class);
  private static final int MAX_CACHED_PREFIX_COUNT = 100_000;

  private final Bucket bucket;
  private final Set<String> listedPrefixes = ConcurrentHashMap.newKeySet();

  HiddenKeys(Bucket bucket) {
    this.bucket = bucket;
  }

  boolean isHidden(String key) throws IOException {
    String hidingKey = findHidingKey(key);
    if (hidingKey != null) {
      LOGGER.error(
          "cannot back up '{}' in bucket '{}': the server lists no key below the object '{}'",
          key,
          bucket.getName(),
          hidingKey);
    }
    return hidingKey != null;
  }

  @Nullable String findHidingKey(String key) throws IOException {
    for (int end = key.indexOf('/', 1); end > 0; end = key.indexOf('/', end + 1)) {
      String prefix = key.substring(0, end);
      if (listedPrefixes.contains(prefix)) {
        continue;
      }
      if (bucket.hasVersion(prefix, null) && isListingEmpty(prefix + "/")) {
        return prefix;
      }
      if (listedPrefixes.size() >= MAX_CACHED_PREFIX_COUNT) {
        clearCache();
      }
      listedPrefixes.add(prefix);
    }
    return null;
  }

  /** Call it whenever more versions count as listed, because one of them can hide others. */
  void clearCache() {
    listedPrefixes.clear();
  }

  private boolean isListingEmpty(String prefix) throws IOException {
    return VersionListing.findFirstVersion(bucket, prefix).isEmpty();
  }
}
