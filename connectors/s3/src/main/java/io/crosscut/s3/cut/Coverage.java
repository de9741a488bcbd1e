package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3client.VersionReference;
import org.jspecify.annotations.Nullable;

/**
 * What this process knows of the versions that its newest marker includes.
 *
 * @param snapshot null unless this process has opened the generation's snapshot
 */
public record Coverage(VersionIndex index, @Nullable SnapshotListing snapshot) {
  /** Returns whether a record or the snapshot is known to have {@code version} or a newer one. */
  boolean hasRecent(ObjectVersion version) {
    // In this order, because the snapshot adds a key's versions to the index as it passes the key.
    return (snapshot != null && snapshot.willInclude(version))
        || index.containsVersion(version.key(), version.versionId());
  }

  boolean includesVersion(ObjectVersion version) {
    return index.isListed(version.modifiedSecond()) || hasRecent(version);
  }

  /** Decides without the server. A client that states a false time only harms its own write. */
  boolean includesReference(VersionReference reference) {
    return reference.isDirectoryPlaceholder()
        || (reference.modifiedSecond() > 0 && index.isListed(reference.modifiedSecond()))
        || index.containsVersion(reference.key(), reference.versionId());
  }
}
