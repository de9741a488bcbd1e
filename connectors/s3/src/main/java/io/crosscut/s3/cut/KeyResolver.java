package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.Description;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3client.MetadataToken;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what a cut must add to include some versions of one key. The order of a key's versions is
 * the server's, which can differ from that of the acknowledgements and of the journal.
 */
final class KeyResolver {
  private static final int PAGE_SIZE = 100;

  /** The versions of one key that a cut needs. */
  record Request(String key, Set<String> versionIds, Set<String> journaledIds) {
    Request(String key) {
      this(key, new HashSet<>(), new HashSet<>());
    }
  }

  /**
   * The outcome for one key.
   *
   * @param entries at most one of them is not superseded
   * @param metadataTokens of each entry whose token no journal entry of the request has
   * @param redundantMarkers the entries that are delete markers above no object. A lifecycle rule
   *     can remove those at any age
   */
  record Resolution(
      List<Entry> entries,
      Map<ObjectVersion, DependencyToken> metadataTokens,
      Set<String> missingIds,
      Set<ObjectVersion> redundantMarkers) {}

  private final Bucket bucket;
  private final VersionIndex index;
  private final Request request;
  private final Resolution resolution;

  /** Whether the walk from the newest version has reached the one that the cut will have. */
  private boolean isStateDecided;

  private KeyResolver(Bucket bucket, VersionIndex index, Request request) {
    this.bucket = bucket;
    this.index = index;
    this.request = request;
    resolution =
        new Resolution(
            new ArrayList<>(),
            new HashMap<>(),
            new HashSet<>(request.versionIds()),
            new HashSet<>());
  }

  static Resolution resolveKey(
      Bucket bucket, VersionPrefetcher prefetcher, VersionIndex index, Request request)
      throws IOException {
    KeyResolver resolver = new KeyResolver(bucket, index, request);
    resolver.walkVersions(prefetcher);
    return resolver.resolution;
  }

  private void walkVersions(VersionPrefetcher prefetcher) throws IOException {
    // Most keys are written once, and need no listing.
    Optional<Description> newest = Optional.empty();
    try {
      if (request.versionIds().size() == 1) {
        newest = prefetcher.describeIfNewest(request.key(), request.versionIds().iterator().next());
      }
    } catch (RefusedException e) {
      // A false token can name an invalid key. The listing tells whether the version exists.
      if (e.getStatusCode() != 400) {
        throw e;
      }
    }
    if (newest.isPresent()) {
      visitVersion(newest.get().version());
    } else {
      listVersions();
    }
    for (Entry entry : resolution.entries()) {
      ObjectVersion version = entry.version();
      if (!request.journaledIds().contains(version.versionId())) {
        Optional<Description> description =
            newest.isPresent() || version.isDeleteMarker()
                ? newest
                : bucket.describeVersion(version.key(), version.versionId());
        resolution
            .metadataTokens()
            .put(version, description.map(Description::token).orElse(MetadataToken.UNKNOWN));
      }
    }
  }

  private void listVersions() throws IOException {
    VersionListing listing = new VersionListing(bucket, request.key(), PAGE_SIZE);
    try {
      while (!listing.isFinished()) {
        for (ObjectVersion version : listing.readPage()) {
          // A key precedes all others that it is a prefix of.
          if (!version.key().equals(request.key())) {
            return;
          }
          if (!version.isDeleteMarker()) {
            resolution.redundantMarkers().clear();
          }
          if (!resolution.missingIds().isEmpty()) {
            visitVersion(version);
          }
          if (resolution.missingIds().isEmpty() && resolution.redundantMarkers().isEmpty()) {
            return;
          }
        }
      }
    } catch (RefusedException e) {
      if (!VersionReference.INVALID_KEY_ERROR_CODES.contains(e.getErrorCode())) {
        throw e;
      }
    }
  }

  /**
   * Visits the key's versions from the newest. The first that the cut has, may have or needs
   * becomes its state. So the state never goes back, and a version that was written after the
   * required ones stays outside, where its dependencies cannot prolong the closure.
   */
  private void visitVersion(ObjectVersion version) {
    boolean isRequired = resolution.missingIds().remove(version.versionId());
    if (index.containsVersion(version)) {
      isStateDecided = true;
      return;
    }
    boolean isState = !isStateDecided && (isRequired || index.mayInclude(version.modifiedSecond()));
    isStateDecided |= isState;
    // An upload that has taken longer than max_upload_s appears after its time was listed.
    boolean isNew =
        !index.isListed(version.modifiedSecond())
            || request.journaledIds().contains(version.versionId());
    if ((isState || isRequired) && isNew) {
      resolution.entries().add(new Entry(version, !isState));
      if (version.isDeleteMarker()) {
        resolution.redundantMarkers().add(version);
      }
    }
  }
}
