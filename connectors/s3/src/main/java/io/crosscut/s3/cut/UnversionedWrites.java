package io.crosscut.s3.cut;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;

/**
 * Detects writes from a time in which versioning was suspended. Each replaces its key's version
 * "null", so neither a token nor the index can tell two of them apart, and only a new snapshot has
 * the right content. A snapshot needs versioning, so its own null versions are final. Thread-safe.
 */
final class UnversionedWrites {
  private static final int PAGE_SIZE = 100;

  private final SourceConnection connection;
  private final VersionIndex index;
  private final Link start;

  /** The snapshot's null versions are older than this; 0 until it is needed. */
  private long snapshotSecond;

  UnversionedWrites(SourceConnection connection, VersionIndex index, Link start) {
    this.connection = connection;
    this.index = index;
    this.start = start;
  }

  /** Throws {@link SourceTrimmedException} if {@code key} has a null version after the snapshot. */
  void checkKey(String key) throws IOException {
    VersionListing listing = new VersionListing(connection.bucket(), key, PAGE_SIZE);
    try {
      while (!listing.isFinished()) {
        for (ObjectVersion version : listing.readPage()) {
          if (!version.key().equals(key) || index.isListed(version.modifiedSecond())) {
            return;
          }
          if (version.hasNullId() && !precedesSnapshot(version.modifiedSecond())) {
            throw describeWrite(version);
          }
        }
      }
    } catch (RefusedException e) {
      if (!VersionReference.INVALID_KEY_ERROR_CODES.contains(e.getErrorCode())) {
        throw e;
      }
    }
  }

  /** Returns whether the cut has the content of a null version of {@code modifiedSecond}. */
  boolean precedesSnapshot(long modifiedSecond) throws IOException {
    return index.isListed(modifiedSecond) || modifiedSecond < readSnapshotSecond();
  }

  SourceTrimmedException describeWrite(ObjectVersion version) {
    return new SourceTrimmedException(
        "'%s' in bucket '%s' was written without versioning"
            .formatted(version.key(), connection.config().bucket()));
  }

  private synchronized long readSnapshotSecond() throws IOException {
    if (snapshotSecond == 0) {
      try {
        MarkerNode node = connection.markers().readNode(start);
        while (node.parent() != null && !index.isListed(node.progress().maxSecond())) {
          node = connection.markers().readNode(node.parent());
        }
        snapshotSecond = node.progress().maxSecond();
      } catch (SourceTrimmedException expired) {
        // A snapshot whose node has expired is older than every version that is not listed.
        snapshotSecond = 1;
      }
    }
    return snapshotSecond;
  }
}
