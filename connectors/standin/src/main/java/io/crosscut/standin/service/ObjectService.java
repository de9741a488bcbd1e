package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.standin.service.Service.Read;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions of an object server. */
public final class ObjectService implements Service {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectService.class);

  private final StateStore store;
  private final BlobFiles blobs;

  /** Durable blobs without a record. Whoever removes one either commits or deletes it. */
  private final Map<UUID, BlobReference> finishedUploads = new ConcurrentHashMap<>();

  private final List<UUID> committingBlobIds = new ArrayList<>();

  /** Deletes the uploads that a crash has interrupted. {@code store} must show the whole log. */
  public ObjectService(StateStore store, BlobFiles blobs) throws IOException {
    this.store = store;
    this.blobs = blobs;
    blobs.createDirectories();
    for (UUID blobId : blobs.listUploadIds()) {
      try {
        blobs.endUpload(blobId, store.isBlobCommitted(blobId));
      } catch (IOException e) {
        LOGGER.warn("the upload {} stays until a later start: {}", blobId, e.getMessage());
      }
    }
  }

  /** Returns the upload state for a new connection. */
  public UploadReceiver createUploadReceiver() {
    return new UploadReceiver(blobs, finishedUploads);
  }

  @Override
  public long executeWrite(
      int streamIndex, Request request, BooleanSupplier isClientActive, MutationWriter mutations) {
    FrameReader arguments = request.arguments();
    ByteBuffer key = KeyPages.encodeKey(arguments.readKey());
    switch (request.operation()) {
      case PUT_OBJECT -> mutations.put(key, arguments.readValueView());
      case DELETE_OBJECT -> mutations.delete(key);
      case COMMIT_UPLOAD -> {
        UUID blobId = arguments.readUuid();
        BlobReference blob = finishedUploads.remove(blobId);
        if (blob == null) {
          throw UploadReceiver.createLostError(blobId);
        }
        mutations.putBlob(key, blob);
        committingBlobIds.add(blobId);
      }
      default -> throw Service.createUnsupportedError(request);
    }
    return 0;
  }

  @Override
  public void finishCommit() throws IOException {
    for (UUID blobId : committingBlobIds) {
      blobs.endUpload(blobId, true);
    }
    committingBlobIds.clear();
  }

  @Override
  public Read prepareRead(int streamIndex, Request request) {
    FrameReader arguments = request.arguments();
    return switch (request.operation()) {
      case GET_OBJECT ->
          reply ->
              writeObject(store.findValue(streamIndex, arguments.readKey().getBytes(UTF_8)), reply);
      case LIST_OBJECTS ->
          KeyPages.createRead(
              store,
              streamIndex,
              arguments,
              (reply, value) -> {
                reply.writeLong(value.getSize()).writeValue(value.computeSha256());
                return value instanceof StoredValue.Inline ? value.getSize() : 0;
              });
      case READ_BLOB ->
          reply ->
              reply.writeValue(
                  readChunk(arguments.readUuid(), arguments.readLong(), arguments.readInt()));
      default -> throw Service.createUnsupportedError(request);
    };
  }

  private static void writeObject(@Nullable StoredValue value, FrameWriter reply) {
    reply.writeBoolean(value != null);
    switch (value) {
      case null -> {}
      case StoredValue.Inline(ByteBuffer content) -> reply.writeBoolean(false).writeValue(content);
      case StoredValue.Blob(BlobReference blob) ->
          reply
              .writeBoolean(true)
              .writeUuid(blob.id())
              .writeLong(blob.size())
              .writeValue(blob.sha256());
    }
  }

  private ByteBuffer readChunk(UUID blobId, long offset, int length) throws IOException {
    Limits.checkRange("offset", offset, 0, Limits.MAX_OBJECT_BYTES);
    Limits.checkRange("length", length, 0, Limits.MAX_VALUE_BYTES);
    ByteBuffer chunk = ByteBuffer.allocate(length);
    if (!blobs.readBlob(blobId, offset, chunk)) {
      throw new StandinException(
          StandinException.Code.DOWNLOAD_LOST,
          "blob "
              + blobId
              + " has no "
              + length
              + " bytes at offset "
              + offset
              + "; if its object was overwritten or deleted meanwhile, get the object again");
    }
    return chunk.flip();
  }
}
