package io.crosscut.s3.record;

import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.cut.SourceConnection;
import io.crosscut.s3.log.MarkerNode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads large objects by blob id. The id of a marker's blob names its entry in the topic. */
public final class BlobStore implements BlobAccess {
  private record OpenBlob(UUID id, ObjectVersion version, byte[] header) {}

  private final SourceConnection connection;
  private @Nullable BucketSnapshot snapshot;
  private @Nullable OpenBlob lastBlob;

  public BlobStore(SourceConnection connection) {
    this.connection = connection;
  }

  static UUID createEntryId(MarkerNode node, long nodeOffset, int entryIndex) {
    return new UUID(
        node.progress().generation(), nodeOffset * MarkerNode.MAX_ENTRY_COUNT + entryIndex);
  }

  public void setSnapshot(BucketSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    OpenBlob blob = lastBlob;
    if (blob == null || !blob.id().equals(blobId)) {
      ObjectVersion version = findVersion(blobId).orElse(null);
      if (version == null) {
        return false;
      }
      blob = new OpenBlob(blobId, version, connection.bucket().readHeader(version).encodeHeader());
      lastBlob = blob;
    }
    byte[] header = blob.header();
    if (offset + destination.remaining() > header.length + blob.version().size()) {
      return false;
    }
    if (offset < header.length) {
      destination.put(
          header, (int) offset, Math.min(destination.remaining(), header.length - (int) offset));
    }
    int length = destination.remaining();
    if (length > 0) {
      long contentOffset = Math.max(0, offset - header.length);
      byte[] bytes =
          connection
              .bucket()
              .readObject(
                  blob.version(),
                  contentOffset,
                  length,
                  (_, content) -> content.readNBytes(length));
      if (bytes.length < length) {
        throw new EOFException("the reply for " + blob.version().describeVersion() + " is short");
      }
      destination.put(bytes);
    }
    return true;
  }

  /** S3 has no checksum of a range. */
  @Override
  public boolean verifiesChunks(UUID blobId) {
    return false;
  }

  @Override
  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException {
    List<UUID> obsoleteIds = new ArrayList<>();
    for (BlobObject object : objects) {
      ObjectVersion version = findVersion(object.blob().id()).orElse(null);
      if (version != null && !isNewest(version)) {
        obsoleteIds.add(object.blob().id());
      }
    }
    return obsoleteIds;
  }

  private boolean isNewest(ObjectVersion version) throws IOException {
    return connection
        .bucket()
        .describeVersion(version.key(), null)
        .map(Bucket.Description::version)
        .filter(newest -> newest.versionId().equals(version.versionId()))
        .isPresent();
  }

  private Optional<ObjectVersion> findVersion(UUID blobId) throws IOException {
    // A generation is positive, and a snapshot's prefix is its complement.
    if (blobId.getMostSignificantBits() < 0) {
      return snapshot == null ? Optional.empty() : snapshot.findBlob(blobId);
    }
    long entryNumber = blobId.getLeastSignificantBits();
    MarkerNode node = connection.markers().readNode(entryNumber / MarkerNode.MAX_ENTRY_COUNT);
    int entryIndex = (int) (entryNumber % MarkerNode.MAX_ENTRY_COUNT);
    return node.progress().generation() == blobId.getMostSignificantBits()
            && entryIndex < node.entries().size()
        ? Optional.of(node.entries().get(entryIndex).version())
        : Optional.empty();
  }
}
