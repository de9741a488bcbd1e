package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the state of a busy bucket at {@code endSecond}: the newest older version of each key.
 * Thread-safe.
 */
public final class SnapshotListing {
  private final VersionListing listing;
  private final long endSecond;
  private final VersionIndex index;
  private @Nullable String lastListedKey;
  private @Nullable String lastSelectedKey;

  public SnapshotListing(Bucket bucket, int pageSize, long endSecond, VersionIndex index) {
    listing = new VersionListing(bucket, null, pageSize);
    this.endSecond = endSecond;
    this.index = index;
  }

  public synchronized boolean isFinished() {
    return listing.isFinished();
  }

  /** Returns the next objects of the snapshot, and adds all older versions to the index. */
  public synchronized List<ObjectVersion> readObjects() throws IOException {
    List<ObjectVersion> objects = new ArrayList<>();
    for (ObjectVersion version : listing.readPage()) {
      if (lastListedKey != null && ObjectVersion.compareKeys(version.key(), lastListedKey) < 0) {
        throw new IllegalStateException(
            "the server lists '" + version.key() + "' after '" + lastListedKey + "'");
      }
      lastListedKey = version.key();
      if (version.modifiedSecond() < endSecond) {
        index.addVersion(version);
        if (!version.key().equals(lastSelectedKey) && !version.isDeleteMarker()) {
          objects.add(version);
        }
        lastSelectedKey = version.key();
      }
    }
    return objects;
  }
}
