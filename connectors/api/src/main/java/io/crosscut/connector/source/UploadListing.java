package io.crosscut.connector.source;

import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** A {@link Source} whose blobs can be shipped before their records are committed. */
public interface UploadListing {
  /** A blob that is being written and that no committed record is known to refer to. */
  record Upload(UUID blobId, long writtenBytes) {}

  /**
   * Lists uploads in progress, as far as {@link BlobAccess#readBlob} verifies their bytes. Written
   * bytes of a blob never change, and no id is reused.
   */
  List<Upload> listUploads() throws IOException;
}
