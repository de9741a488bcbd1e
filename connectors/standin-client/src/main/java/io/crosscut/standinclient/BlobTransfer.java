package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.CausalContext;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** A blocking upload or download on a connection of its own, with a fixed window of chunks. */
final class BlobTransfer {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WINDOW_CHUNKS = 16;
  private static final int MAX_UPLOAD_ATTEMPTS = 20;
  private static final int CONNECTION_CHECK_INTERVAL_MS = 2000;

  private final Transport transport;
  private final String stream;
  private final CompletableFuture<?> result;

  /**
   * Observes the dedicated connection, whose proof would count towards a token's limit. Its
   * successful replies reveal no write beyond the commit or the lookup on the shared connection.
   */
  private final CausalContext chunkContext;

  /** Creates a transfer that stops when {@code result} is completed or cancelled. */
  BlobTransfer(Transport transport, String stream, CompletableFuture<?> result) {
    this.transport = transport;
    this.stream = stream;
    this.result = result;
    chunkContext =
        new CausalContext(
            transport.getDirectory().getClusterId(), transport.getDirectory().getTimeline());
  }

  WriteResult uploadObject(String key, ContentSource content) throws IOException {
    for (int attempt = 1; ; attempt++) {
      // The server deletes an uncommitted blob when its connection closes.
      ServerSession session = openSession();
      try {
        UUID blobId;
        // Closing can fail, so it precedes the commit.
        try (InputStream input = content.openStream()) {
          blobId = uploadBlob(session, input);
        }
        checkNotCancelled();
        return awaitCommit(
            session,
            transport.sendWrite(
                Operation.COMMIT_UPLOAD,
                stream,
                arguments -> arguments.writeKey(key).writeUuid(blobId)));
      } catch (CompletionException e) {
        boolean isLost =
            e.getCause() instanceof StandinException failure
                && failure.getCode() == StandinException.Code.UPLOAD_LOST;
        if (!isLost || attempt == MAX_UPLOAD_ATTEMPTS) {
          throw e;
        }
      } finally {
        transport.sessions().closeDedicatedSession(session);
      }
    }
  }

  /**
   * The commit needs the shared connection, which a server refuses while uploads have all its
   * connections. Releasing this one makes an unapplied commit fail with {@code UPLOAD_LOST}.
   */
  private WriteResult awaitCommit(ServerSession session, CompletableFuture<WriteResult> commit) {
    while (true) {
      try {
        return commit.get(CONNECTION_CHECK_INTERVAL_MS, MILLISECONDS);
      } catch (TimeoutException e) {
        if (!transport.sessions().getSession(stream).isConnected()) {
          transport.sessions().closeDedicatedSession(session);
        }
      } catch (ExecutionException e) {
        return commit.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return commit.join();
      }
    }
  }

  private UUID uploadBlob(ServerSession session, InputStream input) throws IOException {
    UUID blobId =
        session
            .sendRequest(
                chunkContext,
                Operation.BEGIN_UPLOAD,
                stream,
                arguments -> {},
                FrameReader::readUuid)
            .join();
    Deque<CompletableFuture<?>> window = new ArrayDeque<>();
    byte[] buffer = new byte[CHUNK_BYTES];
    for (int byteCount; (byteCount = readChunk(input, buffer)) >= 0; ) {
      checkNotCancelled();
      ByteBuffer chunk = ByteBuffer.wrap(buffer, 0, byteCount);
      window.add(
          session.sendRequest(
              chunkContext,
              Operation.WRITE_CHUNK,
              stream,
              arguments -> arguments.writeUuid(blobId).writeValue(chunk),
              reply -> reply));
      if (window.size() == WINDOW_CHUNKS) {
        window.remove().join();
      }
    }
    window.add(
        session.sendRequest(
            chunkContext,
            Operation.FINISH_UPLOAD,
            stream,
            arguments -> arguments.writeUuid(blobId),
            reply -> reply));
    window.forEach(CompletableFuture::join);
    return blobId;
  }

  /** The application can use its stream for another transfer once it has cancelled this one. */
  private int readChunk(InputStream input, byte[] buffer) throws IOException {
    checkNotCancelled();
    return input.read(buffer);
  }

  void downloadObject(StoredObject object, OutputStream output) throws IOException {
    UUID blobId = object.blobId();
    if (blobId == null) {
      checkNotCancelled();
      output.write(object.contentOrSha256());
      return;
    }
    MessageDigest digest = createSha256();
    ServerSession session = openSession();
    try {
      Deque<CompletableFuture<byte[]>> window = new ArrayDeque<>();
      long requestedBytes = 0;
      while (requestedBytes < object.size() || !window.isEmpty()) {
        checkNotCancelled();
        if (requestedBytes < object.size() && window.size() < WINDOW_CHUNKS) {
          long offset = requestedBytes;
          int length = (int) Math.min(CHUNK_BYTES, object.size() - offset);
          window.add(
              session.sendRequest(
                  chunkContext,
                  Operation.READ_BLOB,
                  stream,
                  arguments -> arguments.writeUuid(blobId).writeLong(offset).writeInt(length),
                  FrameReader::readValue));
          requestedBytes += length;
        } else {
          byte[] chunk = window.remove().join();
          digest.update(chunk);
          checkNotCancelled();
          output.write(chunk);
        }
      }
    } catch (CompletionException e) {
      // DOWNLOAD_LOST reveals an overwrite or a deletion.
      transport.context().importToken(chunkContext.exportToken());
      throw e;
    } finally {
      transport.sessions().closeDedicatedSession(session);
    }
    if (!MessageDigest.isEqual(digest.digest(), object.contentOrSha256())) {
      throw new StandinException(
          StandinException.Code.STORAGE_FAILURE,
          "blob " + blobId + " of " + stream + " fails its SHA-256 check");
    }
  }

  /** The session ends with {@link #result}, even while the application's stream blocks. */
  private ServerSession openSession() {
    ServerSession session = transport.sessions().openDedicatedSession(stream);
    CompletableFuture<?> unused =
        result.whenComplete(
            (value, failure) -> transport.sessions().closeDedicatedSession(session));
    return session;
  }

  private void checkNotCancelled() {
    if (result.isDone()) {
      throw new CancellationException("the transfer was abandoned");
    }
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }
}
