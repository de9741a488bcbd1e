package io.crosscut.s3.restore;

import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectHeader;
import io.crosscut.s3.bucket.RawHeaders;
import io.crosscut.s3.bucket.Retries;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/** Uploads objects concurrently, within a bound on the memory of their buffers. */
final class ObjectUploader implements AutoCloseable {
  /** Opens a stored value: an {@link ObjectHeader}, and then the content. */
  interface Value {
    InputStream openValue() throws IOException;
  }

  private static final int MIN_PART_BYTES = 16 << 20;
  private static final int MAX_PART_COUNT = 10_000;
  private static final int MAX_BUFFER_BYTES = 128 << 20;

  /** A small upload counts as this much, which allows 32 at a time. */
  private static final int MIN_RESERVED_BYTES = MAX_BUFFER_BYTES / 32;

  private static final int MAX_NAMED_REFUSAL_COUNT = 20;

  /** The server refuses this object's key, size or headers, and may accept the others. */
  private static final Set<Integer> OBJECT_STATUS_CODES = Set.of(400, 409, 413, 414, 431);

  private final Bucket bucket;
  private final AtomicLong refusedCount = new AtomicLong();
  private final Queue<String> firstRefusals = new ConcurrentLinkedQueue<>();
  private final AtomicLong encodedCount = new AtomicLong();
  private final ExecutorService uploads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore freeBytes = new Semaphore(MAX_BUFFER_BYTES);
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  ObjectUploader(Bucket bucket) {
    this.bucket = bucket;
  }

  void startUpload(String key, long valueBytes, Value value) throws IOException {
    int partBytes = (int) Math.max(MIN_PART_BYTES, Math.ceilDiv(valueBytes, MAX_PART_COUNT));
    int reservedBytes =
        Math.clamp(Math.min(valueBytes, partBytes), MIN_RESERVED_BYTES, MAX_BUFFER_BYTES);
    throwFailure();
    freeBytes.acquireUninterruptibly(reservedBytes);
    uploads.execute(
        () -> {
          try (InputStream input = value.openValue()) {
            uploadObject(key, input, valueBytes, partBytes);
          } catch (RefusedException e) {
            recordRefusal(e);
          } catch (Throwable e) {
            // Also an Error, so that no checkpoint passes an object that is missing.
            firstFailure.compareAndSet(null, e);
          } finally {
            freeBytes.release(reservedBytes);
          }
        });
  }

  /** Waits for the started uploads, and returns whether the server has accepted every object. */
  boolean awaitUploads() throws IOException {
    freeBytes.acquireUninterruptibly(MAX_BUFFER_BYTES);
    freeBytes.release(MAX_BUFFER_BYTES);
    throwFailure();
    return refusedCount.get() == 0;
  }

  IOException describeRefusals() {
    return new IOException(
        "bucket '%s' has refused %d of the cut's objects, and has all others:%n%s"
            .formatted(bucket.getName(), refusedCount.get(), String.join("\n", firstRefusals)));
  }

  List<String> listWarnings() {
    return encodedCount.get() == 0
        ? List.of()
        : List.of(
            "bucket '%s' refuses metadata outside ASCII, so %d objects have it in the encoding of RFC 2047"
                .formatted(bucket.getName(), encodedCount.get()));
  }

  @Override
  public void close() {
    uploads.shutdownNow();
    uploads.close();
  }

  private void recordRefusal(RefusedException refusal) {
    if (!OBJECT_STATUS_CODES.contains(refusal.getStatusCode())) {
      firstFailure.compareAndSet(null, refusal);
    } else if (refusedCount.incrementAndGet() <= MAX_NAMED_REFUSAL_COUNT) {
      firstRefusals.add(String.valueOf(refusal.getMessage()));
    }
  }

  private void throwFailure() throws IOException {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw failure instanceof IOException cause ? cause : new IOException(failure);
    }
  }

  private void uploadObject(String key, InputStream input, long valueBytes, int partBytes)
      throws IOException {
    ObjectHeader header = ObjectHeader.readHeader(input);
    long contentBytes = valueBytes - header.encodeHeader().length;
    UploadHeaders headers = UploadHeaders.splitHeader(header);
    if (contentBytes > partBytes) {
      uploadParts(key, headers, input, contentBytes, partBytes);
      return;
    }
    byte[] content = readBytes(input, contentBytes);
    sendWithHeaders(
        key,
        headers,
        overrides ->
            client ->
                client.putObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(key)
                            .contentMD5(Md5Utils.md5AsBase64(content))
                            .overrideConfiguration(overrides),
                    createBody(content)));
  }

  private void uploadParts(
      String key, UploadHeaders headers, InputStream input, long contentBytes, int partBytes)
      throws IOException {
    String name = bucket.getName();
    String uploadId =
        sendWithHeaders(
                key,
                headers,
                overrides ->
                    client ->
                        client.createMultipartUpload(
                            request ->
                                request.bucket(name).key(key).overrideConfiguration(overrides)))
            .uploadId();
    try {
      List<CompletedPart> parts = new ArrayList<>();
      for (long offset = 0; offset < contentBytes; offset += partBytes) {
        byte[] content = readBytes(input, Math.min(partBytes, contentBytes - offset));
        parts.add(uploadPart(key, uploadId, parts.size() + 1, content));
      }
      callServer(
          key,
          client ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(name)
                          .key(key)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))));
    } catch (IOException e) {
      try {
        bucket.callServer(
            "abort the upload of '" + key + "'",
            client ->
                client.abortMultipartUpload(
                    request -> request.bucket(name).key(key).uploadId(uploadId)));
      } catch (IOException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private CompletedPart uploadPart(String key, String uploadId, int partNumber, byte[] content)
      throws IOException {
    String eTag =
        callServer(
                key,
                client ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(bucket.getName())
                                .key(key)
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(Md5Utils.md5AsBase64(content)),
                        createBody(content)))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(eTag).build();
  }

  private <T> T sendWithHeaders(
      String key,
      UploadHeaders headers,
      Function<AwsRequestOverrideConfiguration, Bucket.Request<T>> request)
      throws IOException {
    try {
      return callServer(
          key,
          RawHeaders.addHeaders(headers.rawValues(), request.apply(headers.createOverrides())));
    } catch (RefusedException e) {
      UploadHeaders encoded = headers.encodeMetadata();
      if (encoded.equals(headers)) {
        throw e;
      }
      T result = sendWithHeaders(key, encoded, request);
      encodedCount.incrementAndGet();
      return result;
    }
  }

  private <T> T callServer(String key, Bucket.Request<T> request) throws IOException {
    return Retries.retryFor(
        Retries.RESTART_DURATION, () -> bucket.callServer("write '" + key + "'", request));
  }

  /** Unlike {@link RequestBody#fromBytes}, makes no copy. */
  private static RequestBody createBody(byte[] content) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
  }

  private static byte[] readBytes(InputStream input, long byteCount) throws IOException {
    byte[] bytes = new byte[(int) byteCount];
    if (input.readNBytes(bytes, 0, bytes.length) < bytes.length) {
      throw new EOFException("a staged object is truncated");
    }
    return bytes;
  }
}
