package io.crosscut.s3client;

import static io.crosscut.s3client.VersionLookup.decodeKey;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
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

  /** The greatest key or common prefix of a truncated page. */
  record PageEnd(String key, boolean isPrefix) {}

  /**
   * The keys that a page covers.
   *
   * @param isStartKnown false if the page can start long after {@code startAfter}
   * @param end null for the last page
   */
  record KeyRange(
      @Nullable String startAfter,
      boolean isStartKnown,
      @Nullable PageEnd end,
      List<String> commonPrefixes) {
    /** {@code key} follows {@code startAfter}. */
    boolean containsKey(String key) {
      return end == null
          || VersionLookup.compareKeys(key, end.key()) <= 0
          || (end.isPrefix() && key.startsWith(end.key()));
    }
  }

  void recordPage(VersionLookup lookup, ListObjectsRequest request, ListObjectsResponse page) {
    PageEnd end =
        findEnd(page.isTruncated(), page.contents(), page.commonPrefixes(), page.encodingType());
    List<String> prefixes = decodePrefixes(page.commonPrefixes(), page.encodingType());
    lookup.recordRange(request.prefix(), new KeyRange(request.marker(), true, end, prefixes));
  }

  void recordPage(VersionLookup lookup, ListObjectsV2Request request, ListObjectsV2Response page) {
    PageEnd end =
        findEnd(page.isTruncated(), page.contents(), page.commonPrefixes(), page.encodingType());
    String startAfter = request.startAfter();
    synchronized (lastKeysByContinuation) {
      if (request.continuationToken() != null) {
        startAfter =
            lastKeysByContinuation.get(List.of(request.bucket(), request.continuationToken()));
      }
      if (end != null && page.nextContinuationToken() != null) {
        lastKeysByContinuation.put(
            List.of(request.bucket(), page.nextContinuationToken()), end.key());
      }
    }
    boolean isStartKnown = request.continuationToken() == null || startAfter != null;
    List<String> prefixes = decodePrefixes(page.commonPrefixes(), page.encodingType());
    lookup.recordRange(request.prefix(), new KeyRange(startAfter, isStartKnown, end, prefixes));
  }

  /** Returns null for the last page. */
  private static @Nullable PageEnd findEnd(
      @Nullable Boolean isTruncated,
      List<S3Object> objects,
      List<CommonPrefix> prefixes,
      @Nullable EncodingType encoding) {
    return Boolean.TRUE.equals(isTruncated)
        ? Stream.concat(
                objects.stream().map(entry -> new PageEnd(decodeKey(entry.key(), encoding), false)),
                prefixes.stream()
                    .map(entry -> new PageEnd(decodeKey(entry.prefix(), encoding), true)))
            .max(Comparator.comparing(PageEnd::key, VersionLookup::compareKeys))
            .orElse(null)
        : null;
  }

  private static List<String> decodePrefixes(
      List<CommonPrefix> prefixes, @Nullable EncodingType encoding) {
    return prefixes.stream().map(entry -> decodeKey(entry.prefix(), encoding)).toList();
  }
}
