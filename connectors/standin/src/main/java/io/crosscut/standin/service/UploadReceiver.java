package io.crosscut.standin.service;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The upload of one connection, used by its thread. Closing it deletes an uncommitted blob. */
public final class UploadReceiver implements Closeable {
  private final BlobFiles blobs;
  private final Map<UUID, BlobReference> finishedUploads;
  private final MessageDigest digest = Hashes.createSha256();
  private @Nullable UUID blobId;
  private BlobFiles.@Nullable Writer writer;
  private boolean isFinished;
  private long size;

  UploadReceiver(BlobFiles blobs, Map<UUID, BlobReference> finishedUploads) {
    this.blobs = blobs;
    this.finishedUploads = finishedUploads;
  }

  /** Executes an operation of kind {@code UPLOAD}. Any failure discards the upload. */
  public void executeRequest(Request request, FrameWriter reply) throws IOException {
    try {
      switch (request.operation()) {
        case BEGIN_UPLOAD -> reply.writeUuid(beginUpload());
        case WRITE_CHUNK ->
            writeChunk(
                getWriter(request.arguments().readUuid()), request.arguments().readValueView());
        case FINISH_UPLOAD -> finishUpload(request.arguments().readUuid());
        default -> throw Service.createUnsupportedError(request);
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private UUID beginUpload() throws IOException {
    close();
    UUID id = UUID.randomUUID();
    blobId = id;
    isFinished = false;
    size = 0;
    digest.reset();
    writer = blobs.beginUpload(id);
    return id;
  }

  private void writeChunk(BlobFiles.Writer blobWriter, ByteBuffer chunk) throws IOException {
    Limits.checkRange("object size in bytes", size + chunk.remaining(), 0, Limits.MAX_OBJECT_BYTES);
    blobWriter.writeChunk(size, chunk);
    size += chunk.remaining();
    digest.update(chunk);
  }

  private void finishUpload(UUID id) throws IOException {
    getWriter(id).syncBlob();
    isFinished = true;
    finishedUploads.put(id, new BlobReference(id, size, digest.digest()));
  }

  private BlobFiles.Writer getWriter(UUID id) {
    if (writer == null || isFinished || !id.equals(blobId)) {
      throw createLostError(id);
    }
    return writer;
  }

  static StandinException createLostError(UUID blobId) {
    return new StandinException(
        StandinException.Code.UPLOAD_LOST,
        "upload " + blobId + " ended with its connection; start it again");
  }

  @Override
  public void close() throws IOException {
    UUID id = blobId;
    blobId = null;
    try (BlobFiles.Writer _ = writer) {
      writer = null;
      if (id != null && (!isFinished || finishedUploads.remove(id) != null)) {
        blobs.endUpload(id, false);
      }
    }
  }
}
