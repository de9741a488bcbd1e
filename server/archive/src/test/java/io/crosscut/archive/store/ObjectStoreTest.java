package io.crosscut.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.TaskScope;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/** The same contract for a directory and for a real MinIO with TLS. */
class ObjectStoreTest {
  @TempDir static Path directory;
  private static S3Server server;

  @BeforeAll
  static void startServer() throws IOException {
    io.crosscut.servers.ServerUser.transferOwnership(directory);
    server = S3Server.startServer(directory.resolve("minio"), true);
    server.createVersionedBucket("backups");
    S3Server.writeCredentialsFile(directory.resolve("credentials"), server.getRootCredentials());
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  private static ObjectStore openStore(String kind, String path) throws IOException {
    Path keyFile = directory.resolve("key");
    return ObjectStore.openStore(
        kind.equals("directory")
            ? ArchiveConfig.forDirectory(directory.resolve(path), keyFile)
            : new ArchiveConfig(
                null,
                server.getEndpoint() + "/" + path,
                null,
                directory.resolve("credentials"),
                server.getCertificateFile(),
                keyFile,
                null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "s3"})
  void createsListsReadsAndDeletesImmutableObjects(String kind) throws IOException {
    try (ObjectStore store = openStore(kind, "backups/a/b/");
        ObjectStore neighbor = openStore(kind, "backups/a/bc")) {
      assertThat(store.tryCreateObject("packs/1/x", new byte[] {1, 2, 3})).isTrue();
      assertThat(store.tryCreateObject("packs/1/x", new byte[] {4})).isFalse();
      assertThat(store.tryCreateObject("packs/10/x", new byte[] {5})).isTrue();

      assertThat(store.listNames("packs/1")).containsExactly("packs/1/x");
      assertThat(neighbor.listNames("packs/1")).isEmpty();
      assertThat(store.readRange("packs/1/x", 1, 1)).containsExactly(2);
      assertThat(store.readRange("packs/1/x", 1, 100)).containsExactly(2, 3);
      assertThat(store.readRange("packs/1/x", 7, 100)).isEmpty();

      store.deleteObject("packs/1/x");
      store.deleteObject("packs/1/x");
      assertThat(store.listNames("packs/1")).isEmpty();
      assertThatThrownBy(() -> store.readRange("packs/1/x", 0, 1))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "s3"})
  void onlyOneOfConcurrentWritersCreatesAnObject(String kind) throws IOException {
    try (ObjectStore store = openStore(kind, "backups/race")) {
      List<Boolean> outcomes =
          TaskScope.mapInParallel(
              IntStream.range(0, 8).boxed().toList(),
              8,
              index -> store.tryCreateObject("index/1", new byte[] {index.byteValue()}));

      assertThat(outcomes).containsOnlyOnce(true);
      assertThat(store.readRange("index/1", 0, 1)).containsExactly(outcomes.indexOf(true));
    }
  }

  @Test
  void namesABucketWithoutObjectLock() throws IOException {
    try (ObjectStore store = openStore("s3", "backups")) {
      assertThatThrownBy(((ObjectLocker) store)::readStoreTime)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("object_lock = true needs a bucket with Object Lock");
    }
  }

  @Test
  void readsLocksAndNamesAnAbsentObjectThatCannotBeLocked() throws IOException {
    try (S3Client client = server.createClientBuilder().build()) {
      client.createBucket(request -> request.bucket("locked").objectLockEnabledForBucket(true));
    }
    try (ObjectStore store = openStore("s3", "locked")) {
      ObjectLocker locker = (ObjectLocker) store;
      Instant endTime = locker.readStoreTime().plusSeconds(3600);
      assertThat(store.tryCreateObject("packs/1/x", new byte[1])).isTrue();
      assertThat(store.readLockEnd("packs/1/x")).isEqualTo(Instant.EPOCH);
      locker.lockObject("packs/1/x", endTime);
      assertThat(store.readLockEnd("packs/1/x")).isEqualTo(endTime);

      store.deleteObject("packs/1/x");
      for (String name : List.of("packs/1/x", "packs/1/absent")) {
        assertThat(store.readLockEnd(name)).isEqualTo(Instant.EPOCH);
        assertThatThrownBy(() -> locker.lockObject(name, endTime))
            .isInstanceOf(NoSuchFileException.class);
      }
      assertThat(new EarlierVersions((S3Store) store, endTime).readLockEnd("packs/1/x"))
          .isEqualTo(endTime);
    }
  }

  @Test
  void namesAnAbsentBucket() throws IOException {
    try (ObjectStore store = openStore("s3", "absent")) {
      assertThatThrownBy(() -> store.listNames("keys"))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("/absent", "bucket does not exist");
    }
  }
}
