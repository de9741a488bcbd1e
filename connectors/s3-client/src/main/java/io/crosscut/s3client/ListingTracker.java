package io.crosscut.s3client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Derives the key range that a page of a plain listing reveals, and records its versions. */
final class ListingTracker {
  private static final int MAX_CONTINUATION_COUNT = 1024;

  /** Continuation tokens are opaque. The range of an unknown one starts at the prefix. */
  private final Map<List<String>, String> lastKeysByContinuation =
      new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<List<String>, String> eldest) {
          return size() > MAX_CONTINUATION_COUNT;
        }
      };

  void recordPage(VersionLookup lookup, ListObjectsRequest request, ListObjectsResponse page) {
    String lastKey = findLastKey(page.isTruncated(), page.contents(), page.commonPrefixes());
    lookup.recordRange(
        request.prefix(), request.marker(), createRangeTest(lastKey, page.commonPrefixes()));
  }

  void recordPage(VersionLookup lookup, ListObjectsV2Request request, ListObjectsV2Response page) {
    String lastKey = findLastKey(page.isTruncated(), page.contents(), page.commonPrefixes());
    String startAfter = request.startAfter();
    synchronized (lastKeysByContinuation) {
      if (request.continuationToken() != null) {
        startAfter =
            lastKeysByContinuation.get(List.of(request.bucket(), request.continuationToken()));
      }
      if (lastKey != null && page.nextContinuationToken() != null) {
        lastKeysByContinuation.put(
            List.of(request.bucket(), page.nextContinuationToken()), lastKey);
      }
    }
    lookup.recordRange(
        request.prefix(), startAfter, createRangeTest(lastKey, page.commonPrefixes()));
  }

  /** Returns the greatest key or common prefix of a truncated page; null for the last page. */
  private static @Nullable String findLastKey(
      @Nullable Boolean isTruncated, List<S3Object> objects, List<CommonPrefix> prefixes) {
    return Boolean.TRUE.equals(isTruncated)
        ? Stream.concat(
                objects.stream().map(S3Object::key), prefixes.stream().map(CommonPrefix::prefix))
            .max(VersionLookup::compareKeys)
            .orElse(null)
        : null;
  }

  private static Predicate<String> createRangeTest(
      @Nullable String lastKey, List<CommonPrefix> prefixes) {
    if (lastKey == null) {
      return key -> true;
    }
    boolean isPrefix = prefixes.stream().map(CommonPrefix::prefix).anyMatch(lastKey::equals);
    return key ->
        VersionLookup.compareKeys(key, lastKey) <= 0 || (isPrefix && key.startsWith(lastKey));
  }
}
