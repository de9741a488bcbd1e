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
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a cut must add to include some versions of one key. The order of a key's versions is
 * the server's, which can differ from that of the acknowledgements and of the journal.
 */
final class KeyResolver {
  private static final int PAGE_SIZE = 100;

  /** One listing is faster than more requests for single versions. */
  private static final int MAX_HEAD_COUNT = 8;

  /**
   * The versions of one key that a cut needs.
   *
   * @param listedVersions by id, those that the listing of the bucket has found
   */
  record Request(
      String key,
      Set<String> versionIds,
      Set<String> journaledIds,
      Map<String, ObjectVersion> listedVersions) {
    Request(String key) {
      this(key, new HashSet<>(), new HashSet<>(), new HashMap<>());
    }
  }

  /**
   * The outcome for one key.
   *
   * @param entries at most one of them is not superseded
   * @param metadataTokens of each entry whose token no journal entry of the request has
   * @param redundantMarkers the entries that are delete markers above no object. A lifecycle rule
   *     can remove those at any age
   * @param unlistedMarkers the entries that are delete markers, and may be redundant
   * @param unreadableObjects each has an entry that deletes its key instead
   */
  record Resolution(
      List<Entry> entries,
      Map<ObjectVersion, DependencyToken> metadataTokens,
      Set<String> missingIds,
      Set<ObjectVersion> redundantMarkers,
      Set<ObjectVersion> unlistedMarkers,
      List<ObjectVersion> unreadableObjects) {}

  private final Bucket bucket;
  private final VersionIndex index;
  private final Request request;
  private final Resolution resolution;
  private final Map<String, Description> descriptionsById = new HashMap<>();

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
            new HashSet<>(),
            new HashSet<>(),
            new ArrayList<>());
  }

  /**
   * Avoids a listing if it can, because MinIO reads the key's whole directory for one. See
   * journal/kb1605-flat-bucket-deletions.md.
   */
  static Resolution resolveKey(
      Bucket bucket, VersionPrefetcher prefetcher, VersionIndex index, Request request)
      throws IOException {
    KeyResolver resolver = new KeyResolver(bucket, index, request);
    List<ObjectVersion> versions = List.of();
    try {
      versions = resolver.describeVersions(prefetcher);
    } catch (RefusedException e) {
      // A false token can name an invalid key. The listing tells whether the version exists.
      if (e.getStatusCode() != 400 && !e.isContentUnreadable()) {
        throw e;
      }
    }
    if (versions.isEmpty()) {
      Resolution listed = resolveByListing(bucket, index, request);
      return listed.missingIds().isEmpty() ? listed : resolver.resolveHiddenKey(listed);
    }
    return resolver.resolveWithoutListing(versions);
  }

  static Resolution resolveByListing(Bucket bucket, VersionIndex index, Request request)
      throws IOException {
    KeyResolver resolver = new KeyResolver(bucket, index, request);
    resolver.listVersions();
    resolver.replaceUnreadableObjects();
    return resolver.readTokens();
  }

  /** {@code versions} starts with the key's newest. */
  private Resolution resolveWithoutListing(List<ObjectVersion> versions) throws IOException {
    versions.forEach(this::visitVersion);
    resolution.unlistedMarkers().addAll(resolution.redundantMarkers());
    resolution.redundantMarkers().clear();
    return readTokens();
  }

  /**
   * Returns {@code listed} unless the key is hidden. No request shows the order of such a key's
   * older versions, so the cut takes the newest.
   */
  private Resolution resolveHiddenKey(Resolution listed) throws IOException {
    List<ObjectVersion> versions = new ArrayList<>();
    try {
      // A shared cache could be older than the object that hides this key.
      Description newest =
          new HiddenKeys(bucket).findHidingKey(request.key()) == null
              ? null
              : bucket.describeVersion(request.key(), null).orElse(null);
      // An old version counts as listed, which a hidden one may never have been.
      if (newest == null || !isNew(newest.version())) {
        return listed;
      }
      versions.add(newest.version());
      for (String versionId : request.versionIds()) {
        if (!versionId.equals(newest.version().versionId())) {
          bucket
              .describeVersion(request.key(), versionId)
              .map(Description::version)
              .filter(version -> version.versionId().equals(versionId))
              .ifPresent(versions::add);
        }
      }
    } catch (RefusedException e) {
      // A false token can name an invalid key or version id.
      if (e.getStatusCode() != 400) {
        throw e;
      }
      return listed;
    }
    resolution.missingIds().add(versions.getFirst().versionId());
    return resolveWithoutListing(versions);
  }

  /**
   * Returns the key's newest version and then the other required ones, whose order does not matter
   * if the cut has or needs the newest. Otherwise the result is empty.
   */
  private List<ObjectVersion> describeVersions(VersionPrefetcher prefetcher) throws IOException {
    Description newest =
        prefetcher.describeNewest(request.key(), request.versionIds()).orElse(null);
    if (newest == null
        || !(request.versionIds().contains(newest.version().versionId())
            || index.containsVersion(newest.version()))) {
      return List.of();
    }
    descriptionsById.put(newest.version().versionId(), newest);
    List<String> undescribedIds = new ArrayList<>();
    for (String versionId : request.versionIds()) {
      if (!descriptionsById.containsKey(versionId)) {
        prefetcher
            .findDescription(request.key(), versionId)
            .ifPresentOrElse(
                found -> descriptionsById.put(versionId, found),
                () -> undescribedIds.add(versionId));
      }
    }
    if (undescribedIds.size() > MAX_HEAD_COUNT) {
      return List.of();
    }
    for (String versionId : undescribedIds) {
      Description found = bucket.describeVersion(request.key(), versionId).orElse(null);
      if (found == null || !found.version().versionId().equals(versionId)) {
        return List.of();
      }
      descriptionsById.put(versionId, found);
    }
    List<ObjectVersion> versions = new ArrayList<>();
    for (Description description : descriptionsById.values()) {
      ObjectVersion version =
          description.version().isDeleteMarker()
              ? findMarkerTime(description.version(), newest.version(), prefetcher)
              : description.version();
      if (version == null) {
        return List.of();
      }
      versions.add(description.equals(newest) ? 0 : versions.size(), version);
    }
    return versions;
  }

  /**
   * Returns {@code marker} with its time, or an upper bound. The result is null if only the real
   * time can tell whether the cut has it.
   */
  private @Nullable ObjectVersion findMarkerTime(
      ObjectVersion marker, ObjectVersion newest, VersionPrefetcher prefetcher) {
    String versionId = marker.versionId();
    if (request.listedVersions().containsKey(versionId)) {
      return request.listedVersions().get(versionId);
    }
    boolean isRecent =
        request.journaledIds().contains(versionId)
            || prefetcher.isJournaled(marker.key(), versionId)
            || index.containsVersion(marker);
    long second = Math.min(marker.modifiedSecond(), newest.modifiedSecond());
    return isRecent ? new ObjectVersion(marker.key(), versionId, second, 0, true) : null;
  }

  /** A listing also shows the objects whose content and metadata the server withholds. */
  private void replaceUnreadableObjects() throws IOException {
    for (ListIterator<Entry> entries = resolution.entries().listIterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      ObjectVersion version = entry.version();
      boolean isRead =
          !entry.isSuperseded() || !request.journaledIds().contains(version.versionId());
      if (isRead && !version.isDeleteMarker() && bucket.isContentUnreadable(version)) {
        // An older version must not pass for the key's state.
        ObjectVersion deletion =
            new ObjectVersion(
                version.key(), version.versionId(), version.modifiedSecond(), 0, true);
        entries.set(new Entry(deletion, entry.isSuperseded()));
        resolution.redundantMarkers().add(deletion);
        if (!entry.isSuperseded()) {
          resolution.unreadableObjects().add(version);
        }
      }
    }
  }

  private Resolution readTokens() throws IOException {
    for (Entry entry : resolution.entries()) {
      ObjectVersion version = entry.version();
      if (!request.journaledIds().contains(version.versionId())) {
        Description description = descriptionsById.get(version.versionId());
        if (description == null && !version.isDeleteMarker()) {
          description = bucket.describeVersion(version.key(), version.versionId()).orElse(null);
        }
        resolution
            .metadataTokens()
            .put(
                version,
                description == null
                    ? MetadataToken.UNKNOWN
                    : MetadataToken.readToken(
                        bucket.getName(), version.key(), description.metadata()));
      }
    }
    return resolution;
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
    if ((isState || isRequired) && isNew(version)) {
      resolution.entries().add(new Entry(version, !isState));
      if (version.isDeleteMarker()) {
        resolution.redundantMarkers().add(version);
      }
    }
  }

  private boolean isNew(ObjectVersion version) {
    // An upload that has taken longer than max_upload_s appears after its time was listed.
    return !index.isListed(version.modifiedSecond())
        || request.journaledIds().contains(version.versionId());
  }
}
