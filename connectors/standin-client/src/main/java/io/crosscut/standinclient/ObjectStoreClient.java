package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The partitioned object store. Methods without a partition use {@link #getPartition} of the key.
 */
public final class ObjectStoreClient {
  /** The largest object that {@link #get} returns as an array. */
  public static final int MAX_GET_BYTES = 256 << 20;

  private final Transport transport;
  private final TransferPool transferThreads;

  ObjectStoreClient(Transport transport) {
    this.transport = transport;
    transferThreads = new TransferPool();
  }

  /** Creates the client of a scope, which shares the threads of {@code parent}. */
  ObjectStoreClient(Transport transport, ObjectStoreClient parent) {
    this.transport = transport;
    transferThreads = parent.transferThreads;
  }

  public int getPartitionCount() {
    return getStreams().size();
  }

  /** Returns the partition that {@code key} routes to. */
  public int getPartition(String key) {
    return transport.getDirectory().routeKey(key, getStreams());
  }

  private List<String> getStreams() {
    return transport.getDirectory().getObjectStreams();
  }

  public String getStream(int partition) {
    return ServiceDirectory.selectStream(getStreams(), partition);
  }

  public CompletableFuture<WriteResult> put(String key, byte[] content) {
    return put(getPartition(key), key, content);
  }

  /**
   * Stores an object. Content above {@link Limits#MAX_VALUE_BYTES} is sent by {@link #upload}, and
   * must not change until the result is complete.
   */
  public CompletableFuture<WriteResult> put(int partition, String key, byte[] content) {
    if (content.length > Limits.MAX_VALUE_BYTES) {
      return upload(partition, key, () -> new ByteArrayInputStream(content));
    }
    return transport.sendWrite(
        Operation.PUT_OBJECT,
        getStream(partition),
        arguments -> arguments.writeKey(key).writeValue(content));
  }

  public CompletableFuture<WriteResult> upload(String key, ContentSource content) {
    return upload(getPartition(key), key, content);
  }

  /**
   * Streams {@code content} into an object, which becomes visible at the end. The stream is read on
   * a thread of its own and may block. To abandon the upload, throw from the stream, or cancel the
   * result before the stream ends.
   */
  public CompletableFuture<WriteResult> upload(int partition, String key, ContentSource content) {
    String stream = getStream(partition);
    new FrameWriter().writeKey(key); // Refuses an invalid key before the content is sent.
    return startTransfer(
        result -> new BlobTransfer(transport, stream, result).uploadObject(key, content));
  }

  public CompletableFuture<Optional<byte[]>> get(String key) {
    return get(getPartition(key), key);
  }

  /** Reads an object of up to {@link #MAX_GET_BYTES}. */
  public CompletableFuture<Optional<byte[]>> get(int partition, String key) {
    String stream = getStream(partition);
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<Optional<byte[]>> content =
        findObject(stream, key).thenCompose(found -> readContent(stream, key, found, cancellation));
    CompletableFuture<?> unused =
        content.whenComplete((value, failure) -> cancellation.cancel(false));
    return content;
  }

  /** Downloads a blob until {@code cancellation} is done. */
  private CompletableFuture<Optional<byte[]>> readContent(
      String stream, String key, Optional<StoredObject> found, CompletableFuture<?> cancellation) {
    if (found.isEmpty() || found.get().blobId() == null) {
      return CompletableFuture.completedFuture(found.map(StoredObject::contentOrSha256));
    }
    Limits.checkRange(
        "size of an object read with get instead of download",
        found.get().size(),
        0,
        MAX_GET_BYTES);
    CompletableFuture<Optional<byte[]>> download =
        startTransfer(
            result -> {
              ByteArrayOutputStream content = new ByteArrayOutputStream((int) found.get().size());
              downloadObject(stream, key, found.get(), content, result);
              return Optional.of(content.toByteArray());
            });
    CompletableFuture<?> unused =
        cancellation.whenComplete((value, failure) -> download.cancel(false));
    return download;
  }

  public CompletableFuture<OptionalLong> download(String key, OutputStream output) {
    return download(getPartition(key), key, output);
  }

  /**
   * Streams an object to {@code output}, on a thread of its own, and does not close {@code output}.
   * No write starts after the result is cancelled, but one that is running can finish.
   *
   * @return the object's size; empty if it does not exist
   */
  public CompletableFuture<OptionalLong> download(int partition, String key, OutputStream output) {
    String stream = getStream(partition);
    new FrameWriter().writeKey(key); // Refuses an invalid key on the caller's thread.
    return startTransfer(
        result -> {
          Optional<StoredObject> found = awaitLookup(stream, key, result);
          if (found.isEmpty()) {
            return OptionalLong.empty();
          }
          downloadObject(stream, key, found.get(), output, result);
          return OptionalLong.of(found.get().size());
        });
  }

  /** Waits for the object of {@code key}, until {@code result} is done. */
  private Optional<StoredObject> awaitLookup(
      String stream, String key, CompletableFuture<?> result) {
    CompletableFuture<Optional<StoredObject>> lookup = findObject(stream, key);
    CompletableFuture<?> unused = result.whenComplete((value, failure) -> lookup.cancel(false));
    return lookup.join();
  }

  /** A blob is deleted only after its key has changed, so any other absent range is damage. */
  private void downloadObject(
      String stream,
      String key,
      StoredObject object,
      OutputStream output,
      CompletableFuture<?> result)
      throws IOException {
    try {
      new BlobTransfer(transport, stream, result).downloadObject(object, output);
    } catch (CompletionException e) {
      if (e.getCause() instanceof StandinException failure
          && failure.getCode() == StandinException.Code.DOWNLOAD_LOST
          && awaitLookup(stream, key, result)
              .filter(current -> Objects.equals(current.blobId(), object.blobId()))
              .isPresent()) {
        throw new StandinException(
            StandinException.Code.STORAGE_FAILURE,
            "the file of blob "
                + object.blobId()
                + " of "
                + stream
                + " is truncated or missing; write the object again");
      }
      throw e;
    }
  }

  public CompletableFuture<WriteResult> delete(String key) {
    return delete(getPartition(key), key);
  }

  public CompletableFuture<WriteResult> delete(int partition, String key) {
    return transport.sendWrite(
        Operation.DELETE_OBJECT, getStream(partition), arguments -> arguments.writeKey(key));
  }

  /**
   * Lists up to {@code maxCount} objects from {@code startKey}, inclusive; "" starts at the first.
   */
  public CompletableFuture<Page<ObjectInfo>> list(int partition, String startKey, int maxCount) {
    return transport.sendRequest(
        Operation.LIST_OBJECTS,
        getStream(partition),
        arguments -> Page.writeRange(arguments, startKey, maxCount),
        reply ->
            Page.decode(
                reply, () -> new ObjectInfo(reply.readKey(), reply.readLong(), reply.readValue())));
  }

  /** Returns the content of an object that is stored in the log, or the reference of a blob. */
  public CompletableFuture<Optional<StoredObject>> findStoredObject(int partition, String key) {
    return findObject(getStream(partition), key);
  }

  void stopTransfers() {
    transferThreads.close();
  }

  private CompletableFuture<Optional<StoredObject>> findObject(String stream, String key) {
    return transport.sendRequest(
        Operation.GET_OBJECT, stream, arguments -> arguments.writeKey(key), StoredObject::decode);
  }

  private <T> CompletableFuture<T> startTransfer(TransferPool.Transfer<T> transfer) {
    return transferThreads.startTransfer(transfer);
  }
}
