package io.crosscut.connector.source;

import java.util.UUID;

/**
 * A {@link Source} that commits an upload only after two standbys have it. No cut then waits for
 * its bytes, and another agent can ship its record without them. Each listed upload is complete.
 */
public interface StagedUploads extends UploadListing {
  /** The size of each upload is a multiple of this. */
  int CHUNK_BYTES = 256 << 10;

  /** Reports that two standbys have all of a listed upload. They can still discard it later. */
  void recordStoredUpload(UUID blobId);
}
