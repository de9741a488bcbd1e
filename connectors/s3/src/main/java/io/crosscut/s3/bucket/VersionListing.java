package io.crosscut.s3.bucket;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * Lists versions in key order, and each key's from the newest to the oldest. A failed page can be
 * read again.
 */
public final class VersionListing {
  public static final int MAX_PAGE_SIZE = 1000;

  private record Page(List<ObjectVersion> versions, ListObjectVersionsResponse response) {}

  private final Bucket bucket;
  private final @Nullable String prefix;
  private final int pageSize;
  private @Nullable String keyMarker;
  private @Nullable String versionIdMarker;
  private boolean isFinished;

  public VersionListing(Bucket bucket, @Nullable String prefix, int pageSize) {
    this.bucket = bucket;
    this.prefix = prefix;
    this.pageSize = pageSize;
  }

  /** Returns the newest version of the first key that starts with {@code prefix}. */
  public static Optional<ObjectVersion> findFirstVersion(Bucket bucket, String prefix)
      throws IOException {
    VersionListing listing = new VersionListing(bucket, prefix, 1);
    List<ObjectVersion> page = List.of();
    while (page.isEmpty() && !listing.isFinished()) {
      page = listing.readPage();
    }
    return page.stream().findFirst();
  }

  public boolean isFinished() {
    return isFinished;
  }

  /** Returns the next page, without directory placeholders. It can be empty before the end. */
  public List<ObjectVersion> readPage() throws IOException {
    Page page = bucket.sendRead("list versions", this::requestPage);
    isFinished = !Boolean.TRUE.equals(page.response.isTruncated());
    keyMarker = page.response.nextKeyMarker();
    versionIdMarker = page.response.nextVersionIdMarker();
    return page.versions;
  }

  private Page requestPage(S3Client client) throws IOException {
    List<Boolean> deleteMarkerFlags = new ArrayList<>();
    ListObjectVersionsResponse page =
        client.listObjectVersions(
            request ->
                request
                    .bucket(bucket.getName())
                    .prefix(prefix)
                    .keyMarker(keyMarker)
                    .versionIdMarker(versionIdMarker)
                    .maxKeys(pageSize)
                    // XML cannot represent every character of a key.
                    .encodingType(EncodingType.URL)
                    .overrideConfiguration(
                        overrides ->
                            overrides.putExecutionAttribute(
                                ListingOrder.DELETE_MARKER_FLAGS, deleteMarkerFlags)));
    if (deleteMarkerFlags.size() != page.versions().size() + page.deleteMarkers().size()) {
      throw new IOException("the order of the reply's versions and delete markers is unknown");
    }
    var objects = page.versions().iterator();
    Iterator<DeleteMarkerEntry> deleteMarkers = page.deleteMarkers().iterator();
    List<ObjectVersion> versions = new ArrayList<>();
    for (boolean isDeleteMarker : deleteMarkerFlags) {
      if (isDeleteMarker) {
        DeleteMarkerEntry entry = deleteMarkers.next();
        String key = entry.key();
        versions.add(
            new ObjectVersion(
                key,
                getVersionId(entry.versionId()),
                entry.lastModified().getEpochSecond(),
                0,
                true));
      } else {
        var entry = objects.next();
        versions.add(
            new ObjectVersion(
                entry.key(),
                getVersionId(entry.versionId()),
                entry.lastModified().getEpochSecond(),
                entry.size(),
                false));
      }
    }
    versions.removeIf(version -> version.toReference().isDirectoryPlaceholder());
    return new Page(versions, page);
  }

  static String getVersionId(@Nullable String reportedId) {
    return requireNonNullElse(reportedId, VersionReference.NULL_VERSION_ID);
  }
}
