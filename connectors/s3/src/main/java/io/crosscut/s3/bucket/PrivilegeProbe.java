package io.crosscut.s3.bucket;

import io.crosscut.s3.bucket.Bucket.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;

/**
 * Tells a denied object from an absent privilege, by reading another object. AWS answers 404 for an
 * absent key without checking that privilege, so the object must exist. Thread-safe.
 */
final class PrivilegeProbe {
  private static final int MAX_SAMPLE_COUNT = 16;

  /** Without the privilege, every request is denied, and each would start a search. */
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(1);

  private final Bucket bucket;
  private volatile @Nullable ObjectVersion readableVersion;
  private long failedAtNanos = System.nanoTime() - SEARCH_INTERVAL.toNanos();

  PrivilegeProbe(Bucket bucket) {
    this.bucket = bucket;
  }

  /** Returns whether the server has sent an object during this call. */
  boolean canReadAnyObject() throws IOException {
    ObjectVersion known = readableVersion;
    return (known != null && isReadable(known)) || searchReadableObject(known);
  }

  private synchronized boolean searchReadableObject(@Nullable ObjectVersion unreadable)
      throws IOException {
    ObjectVersion known = readableVersion;
    if (known != null && !known.equals(unreadable) && isReadable(known)) {
      return true;
    }
    if (System.nanoTime() - failedAtNanos < SEARCH_INTERVAL.toNanos()) {
      return false;
    }
    // A policy usually denies a prefix, so the samples are from different directories first.
    if (sampleObjects(listDirectorySamples())
        || sampleObjects(listObjects(null, VersionListing.MAX_PAGE_SIZE))) {
      return true;
    }
    failedAtNanos = System.nanoTime();
    return false;
  }

  private List<ObjectVersion> listDirectorySamples() throws IOException {
    List<ObjectVersion> samples = new ArrayList<>();
    try {
      List<CommonPrefix> directories =
          bucket.sendRead(
              "list directories",
              client ->
                  client
                      .listObjectsV2(
                          request ->
                              request
                                  .bucket(bucket.getName())
                                  .delimiter("/")
                                  .encodingType(EncodingType.URL))
                      .commonPrefixes());
      for (CommonPrefix directory : selectSamples(directories)) {
        listObjects(directory.prefix(), MAX_SAMPLE_COUNT).stream().limit(1).forEach(samples::add);
      }
    } catch (RefusedException e) {
      // The caller reports the denial that it has received.
    }
    return samples;
  }

  private List<ObjectVersion> listObjects(@Nullable String prefix, int pageSize)
      throws IOException {
    try {
      return new VersionListing(bucket, prefix, pageSize)
          .readPage().stream().filter(version -> !version.isDeleteMarker()).toList();
    } catch (RefusedException e) {
      return List.of();
    }
  }

  private boolean sampleObjects(List<ObjectVersion> versions) throws IOException {
    for (ObjectVersion version : selectSamples(versions)) {
      if (isReadable(version)) {
        readableVersion = version;
        return true;
      }
    }
    return false;
  }

  /** A request with a version id needs another privilege than one without. */
  private boolean isReadable(ObjectVersion version) throws IOException {
    try {
      var _ = bucket.requestContent(version.key(), version.versionId());
    } catch (RefusedException e) {
      return false;
    }
    try {
      var _ = bucket.requestContent(version.key(), null);
      return true;
    } catch (RefusedException e) {
      return e.getStatusCode() == 404;
    }
  }

  /** Returns evenly spaced elements, with the first and the last. */
  private static <T> List<T> selectSamples(List<T> elements) {
    return elements.size() <= MAX_SAMPLE_COUNT
        ? elements
        : IntStream.range(0, MAX_SAMPLE_COUNT)
            .mapToObj(index -> elements.get(index * (elements.size() - 1) / (MAX_SAMPLE_COUNT - 1)))
            .toList();
  }
}
