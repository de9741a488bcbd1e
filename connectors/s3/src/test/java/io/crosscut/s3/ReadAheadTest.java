package io.crosscut.s3;

import static io.crosscut.connector.source.BlobSpool.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.record.RecordCursor;
import io.crosscut.s3.record.SpoolSpace;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;

/** The markers are of a real bucket. The content comes from a server that counts its bytes. */
@Timeout(120)
class ReadAheadTest implements MutationVisitor {
  private static final int BLOB_BYTES = (5 << 20) + 123;

  private final Map<String, byte[]> contentsByKey = new ConcurrentHashMap<>();
  private final AtomicLong sentBytes = new AtomicLong();
  private final List<Marker> markers = new ArrayList<>();
  private final List<String> readKeys = new ArrayList<>();
  private final List<BlobReference> blobs = new ArrayList<>();

  /** If set, each request waits for the others. */
  private volatile Phaser requestBarrier;

  private TestBucket bucket;
  private TestBackup backup;
  private Marker start;
  @TempDir private Path spoolDirectory;

  @BeforeEach
  void seedBucket() throws IOException {
    bucket = new TestBucket();
    backup = TestBackup.seedBucket(bucket);
    start = backup.marker;
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @Test
  void downloadsTheObjectsOfLaterDeltasConcurrently() throws IOException {
    int deltaCount = 8;
    writeDeltas(deltaCount, 100);
    requestBarrier = new Phaser(deltaCount);
    SourceCursor cursor = openCursor(spoolDirectory, 0);

    for (Marker marker : markers) {
      assertThat(cursor.needsLaterMarker()).isTrue();
      cursor.addLaterMarker(marker);
    }

    for (int index = 0; index < deltaCount; index++) {
      readDelta(cursor, index);
      assertThat(readKeys).hasSize(index + 1).endsWith("key-" + index);
    }
    assertThat(sentBytes).hasValue(deltaCount * 100L);
  }

  @Test
  void downloadsEachBlobOnceAndOnlyAfterEarlierOnesAreReleased() throws IOException {
    writeDeltas(3, BLOB_BYTES);
    SourceCursor cursor = openCursor(spoolDirectory, 2L * BLOB_BYTES);
    BlobSpool spool = cursor.openBlobSpool();
    for (Marker marker : markers) {
      cursor.addLaterMarker(marker);
    }
    readDelta(cursor, 0);
    readDelta(cursor, 1);
    BlobReference lastBlob = backup.getBlobs().get("key-2");
    assertThat(spool.containsBlob(lastBlob.id())).isFalse();

    assertIntact(spool, 0);
    spool.releaseBlob(blobs.getFirst().id());
    readDelta(cursor, 2);

    assertIntact(spool, 1);
    assertIntact(spool, 2);
    assertThat(sentBytes).hasValue(3L * BLOB_BYTES);
    assertThat(spoolDirectory).as("files that a killed agent would leave").isEmptyDirectory();
    spool.close();
    assertThat(spool.containsBlob(lastBlob.id())).isFalse();
  }

  @Test
  void withoutDiskSpaceVerifiesASecondDownloadAgainstTheFirst() throws IOException {
    writeDeltas(1, BLOB_BYTES);
    SourceCursor cursor = openCursor(spoolDirectory.resolve("absent"), BLOB_BYTES);
    BlobSpool spool = cursor.openBlobSpool();
    readDelta(cursor, 0);

    assertIntact(spool, 0);
    assertThat(sentBytes).hasValue(2L * BLOB_BYTES);

    contentsByKey.get("key-0")[1000] ^= 1;
    assertThat(spool.readChunk(blobs.getFirst().id(), 0, ByteBuffer.allocate(CHUNK_BYTES)))
        .isFalse();
  }

  /** Each delta has one object. */
  private void writeDeltas(int deltaCount, int objectBytes) throws IOException {
    for (int index = 0; index < deltaCount; index++) {
      String key = "key-" + index;
      byte[] content = new byte[objectBytes];
      new Random(index).nextBytes(content);
      contentsByKey.put(key, content);
      String versionId =
          bucket
              .plainClient
              .putObject(put -> put.bucket(bucket.name).key(key), RequestBody.fromBytes(content))
              .versionId();
      backup.cutDependencies(List.of(bucket.createItem(key, versionId)));
      markers.add(backup.marker);
    }
  }

  private SourceCursor openCursor(Path directory, long readAheadBytes) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::sendContent);
    server.start();
    bucket.<AutoCloseable>registerResource(() -> server.stop(0));
    bucket.endpoints.set(0, "http://127.0.0.1:" + server.getAddress().getPort());
    return new RecordCursor(
        bucket.openSource().getConnection(),
        S3Position.fromMarker(start).node(),
        new SpoolSpace(directory, readAheadBytes));
  }

  private void sendContent(HttpExchange exchange) throws IOException {
    if (requestBarrier != null) {
      requestBarrier.arriveAndAwaitAdvance();
    }
    String path = exchange.getRequestURI().getPath();
    byte[] content = contentsByKey.get(path.substring(path.lastIndexOf('/') + 1));
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range != null) {
      String[] parts = range.split("[=-]", -1);
      content =
          Arrays.copyOfRange(content, Integer.parseInt(parts[1]), Integer.parseInt(parts[2]) + 1);
    }
    sentBytes.addAndGet(content.length);
    exchange.getResponseHeaders().set("Content-Type", "application/octet-stream");
    exchange.sendResponseHeaders(range == null ? 200 : 206, content.length);
    exchange.getResponseBody().write(content);
    exchange.close();
  }

  private void readDelta(SourceCursor cursor, int markerIndex) throws IOException {
    boolean isComplete = false;
    while (!isComplete) {
      isComplete =
          cursor.readToMarker(
              markers.get(markerIndex),
              CHUNK_BYTES,
              (_, bytes, offset, length) ->
                  MutationReader.visitMutations(bytes, offset, length, this));
    }
  }

  private void assertIntact(BlobSpool spool, int blobIndex) {
    BlobReference blob = blobs.get(blobIndex);
    byte[] bytes = new byte[(int) blob.size()];
    for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
      ByteBuffer chunk =
          ByteBuffer.wrap(bytes, offset, Math.min(CHUNK_BYTES, bytes.length - offset));
      assertThat(spool.readChunk(blob.id(), offset / CHUNK_BYTES, chunk)).isTrue();
    }
    assertThat(Hashes.createSha256().digest(bytes)).isEqualTo(blob.sha256());
    assertThat(ByteBuffer.wrap(bytes, bytes.length - BLOB_BYTES, BLOB_BYTES))
        .isEqualTo(ByteBuffer.wrap(contentsByKey.get("key-" + blobIndex)));
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    readKeys.add(StandardCharsets.UTF_8.decode(key).toString());
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    blobs.add(blob);
  }

  @Override
  public void delete(ByteBuffer key) {
    throw new AssertionError("no key was deleted");
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    throw new AssertionError("a bucket has no sequence");
  }

  @Override
  public void trim(long startOffset) {
    throw new AssertionError("a bucket has no sequence");
  }
}
