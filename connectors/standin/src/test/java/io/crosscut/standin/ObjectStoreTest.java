package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.createRandomBytes;
import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.Hashes;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.standinclient.wire.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class ObjectStoreTest {
  private static final int FIRST_PART_BYTES = 3 << 20;
  private static final byte[] CONTENT = createRandomBytes(20_000_001);

  @TempDir Path directory;
  private final CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private TestCluster cluster;
  private ObjectStoreClient objects;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory).startServers("objects");
    objects = cluster.createClient().getObjectStore();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void storesListsAndDeletesObjectsOfAnySize() throws IOException {
    List<byte[]> contents =
        List.of(new byte[0], createRandomBytes(Limits.MAX_VALUE_BYTES), CONTENT);
    for (int index = 0; index < contents.size(); index++) {
      objects.put(1, "../" + index, contents.get(index)).join();
    }
    objects.upload(0, "empty", InputStream::nullInputStream).join();
    cluster.restartServer("objects");

    List<ObjectInfo> listing = objects.list(1, "", 9).join().entries();
    assertThat(listing).hasSize(3);
    for (int index = 0; index < contents.size(); index++) {
      byte[] content = contents.get(index);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      assertThat(objects.download(1, "../" + index, output).join()).hasValue(content.length);
      assertThat(Arrays.mismatch(output.toByteArray(), content)).isEqualTo(-1);
      assertThat(Arrays.mismatch(objects.get(1, "../" + index).join().orElseThrow(), content))
          .isEqualTo(-1);
      assertThat(listing.get(index).sha256()).isEqualTo(Hashes.createSha256().digest(content));
    }
    assertThat(objects.get(0, "empty").join()).contains(new byte[0]);
    objects.delete(1, "../2").join();
    assertThat(objects.download(1, "../2", OutputStream.nullOutputStream()).join()).isEmpty();
  }

  @Test
  void absentRangeIsDamageUnlessTheObjectWasReplaced() throws Exception {
    byte[] content = new byte[5 << 20];
    objects.put("k", content).join();
    Path blobFile;
    try (Stream<Path> files = Files.list(cluster.getDirectory("objects").resolve("blobs"))) {
      blobFile = files.findFirst().orElseThrow();
    }
    try (FileChannel file = FileChannel.open(blobFile, StandardOpenOption.WRITE)) {
      file.truncate(content.length / 2);
    }
    TestCluster.assertFailsWith(objects.get("k"), Code.STORAGE_FAILURE);

    OutputStream replacingOutput =
        new ByteArrayOutputStream() {
          @Override
          public void write(byte[] chunk) {
            objects.put("k", new byte[1]).join();
          }
        };
    TestCluster.assertFailsWith(objects.download("k", replacingOutput), Code.DOWNLOAD_LOST);
  }

  @Test
  void unfinishedUploadIsVisibleToSourceOnlyAndAbandonedOneIsDeleted() throws Exception {
    StandinSource source = cluster.openSource("objects");
    CompletableFuture<WriteResult> upload = objects.upload("k", this::openPausingStream);
    UUID blobId = awaitFirstPart(source);
    byte[] part = new byte[100];
    assertThat(source.readBlob(blobId, 5, ByteBuffer.wrap(part))).isTrue();
    assertThat(part).isEqualTo(Arrays.copyOfRange(CONTENT, 5, 105));
    assertThat(source.readBlob(blobId, FIRST_PART_BYTES - 1, ByteBuffer.wrap(part))).isFalse();
    assertThat(objects.get("k").join()).isEmpty();

    upload.cancel(false);
    resumeSignal.complete(null);
    waitUntil(() -> source.listUploads().isEmpty());
    assertThat(source.readBlob(blobId, 5, ByteBuffer.wrap(part))).isFalse();
    assertThat(objects.get("k").join()).isEmpty();
  }

  @Test
  void uploadRestartsWithNewBlobIdAfterServerRestart() throws Exception {
    StandinSource source = cluster.openSource("objects");
    CompletableFuture<WriteResult> upload = objects.upload("k", this::openPausingStream);
    UUID firstBlobId = awaitFirstPart(source);
    cluster.restartServer("objects");
    resumeSignal.complete(null);
    upload.join();

    assertThat(attemptCount).hasValue(2);
    assertThat(Arrays.mismatch(objects.get("k").join().orElseThrow(), CONTENT)).isEqualTo(-1);
    assertThat(cluster.disk.listNames(cluster.getDirectory("objects").resolve("blobs")))
        .hasSize(1)
        .doesNotContain(firstBlobId.toString());
  }

  @Test
  void recoveryKeepsBlobOfUnacknowledgedCommitAndDeletesOthers() throws Exception {
    cluster.disk.beforeLogSync =
        () -> {
          throw new IOException("injected failure");
        };
    resumeSignal.complete(null);
    CompletableFuture<WriteResult> upload = objects.upload("k", this::openPausingStream);
    assertThat(cluster.getServer("objects").awaitFailure()).hasMessage("injected failure");
    cluster.stopServer("objects");
    new BlobFiles(cluster.disk, cluster.getDirectory("objects"))
        .beginUpload(UUID.randomUUID())
        .close();
    cluster.disk.beforeLogSync = () -> {};
    cluster.startServers("objects");
    upload.join();

    assertThat(attemptCount).hasValue(1);
    assertThat(Arrays.mismatch(objects.get("k").join().orElseThrow(), CONTENT)).isEqualTo(-1);
    assertThat(cluster.disk.listNames(cluster.getDirectory("objects").resolve("blobs"))).hasSize(1);
    assertThat(cluster.openSource("objects").listUploads()).isEmpty();
  }

  private static UUID awaitFirstPart(StandinSource source) throws Exception {
    waitUntil(
        () ->
            source.listUploads().stream()
                .anyMatch(upload -> upload.writtenBytes() == FIRST_PART_BYTES));
    return source.listUploads().getFirst().blobId();
  }

  /** Returns {@link #CONTENT}, with a pause after the first part until {@link #resumeSignal}. */
  private InputStream openPausingStream() {
    attemptCount.incrementAndGet();
    return new SequenceInputStream(
        new ByteArrayInputStream(CONTENT, 0, FIRST_PART_BYTES) {
          @Override
          public void close() {
            resumeSignal.join();
          }
        },
        new ByteArrayInputStream(CONTENT, FIRST_PART_BYTES, CONTENT.length));
  }
}
