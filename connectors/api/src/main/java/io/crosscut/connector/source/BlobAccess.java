package io.crosscut.connector.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/** A {@link Source} whose records refer to blobs. */
public interface BlobAccess {
  /**
   * Fills {@code destination} with a blob's bytes from {@code offset}.
   *
   * @return false if the blob or that range does not exist, as after an abandoned upload
   * @throws SourceDamagedException if the range is unreadable, or fails the service's checksums
   */
  boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException;

  /**
   * Returns whether {@link #readBlob} checks each range of this blob against a checksum (rule 17).
   * Otherwise the caller first reads all of the blob, to check its SHA-256.
   */
  boolean verifiesChunks(UUID blobId) throws IOException;

  /**
   * Returns the blob ids of those {@code objects} that were overwritten or deleted, so that no
   * later snapshot has them.
   */
  List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException;
}
