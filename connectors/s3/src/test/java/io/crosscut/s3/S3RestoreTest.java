package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.restore.BucketLoader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

class S3RestoreTest {
  private static final List<String> RESTORE_ACTIONS =
      List.of(
          "s3:GetBucketVersioning",
          "s3:ListBucket",
          "s3:ListBucketVersions",
          "s3:GetObject",
          "s3:PutObject",
          "s3:AbortMultipartUpload",
          "s3:DeleteObject",
          "s3:DeleteObjectVersion");

  @TempDir Path stateDirectory;
  private TestBucket production;
  private TestBucket destination;

  @BeforeEach
  void createBuckets() throws IOException {
    production = new TestBucket();
    destination = new TestBucket();
    destination.actions = RESTORE_ACTIONS;
  }

  @AfterEach
  void closeBuckets() throws IOException {
    production.close();
    destination.close();
  }

  @Test
  void restoredObjectsHaveTheirContentAndHeaders() throws Exception {
    S3Client client = production.openTrackedClient(production.openTracker());
    List<Integer> sizes = List.of(0, 1000, 1 << 20, (1 << 20) + 1, 17 << 20);
    sizes.forEach(size -> putObject(client, "seeded/" + size, size));
    TestBackup backup = TestBackup.seedBucket(production);
    sizes.forEach(size -> putObject(client, "added/ü +%20\uD83D\uDE00" + size, size));
    backup.cutAllItems();

    assertThat(loadBucket(backup)).isEmpty();

    var listing = destination.plainClient.listObjectVersions(r -> r.bucket(destination.name));
    assertThat(listing.deleteMarkers()).isEmpty();
    assertThat(listing.versions()).hasSize(10);
    for (var version : listing.versions()) {
      var expected = client.getObjectAsBytes(r -> r.bucket(production.name).key(version.key()));
      var restored =
          destination.plainClient.getObjectAsBytes(
              r -> r.bucket(destination.name).key(version.key()));
      assertThat(restored.asByteBuffer().equals(expected.asByteBuffer())).isTrue();
      HeadObjectResponse header =
          destination.plainClient.headObject(r -> r.bucket(destination.name).key(version.key()));
      assertThat(header.metadata()).isEqualTo(Map.of("owner", "ann, bob", "payment-id", "42"));
      assertThat(header.contentType()).isEqualTo("application/pdf");
      assertThat(header.contentEncoding()).isEqualTo("gzip");
      assertThat(header.contentDisposition()).isEqualTo("attachment; filename=\"a.pdf\"");
      assertThat(header.contentLanguage()).isEqualTo("en");
      assertThat(header.cacheControl()).isEqualTo("max-age=60");
      assertThat(header.expiresString()).isEqualTo("Fri, 01 Jan 2100 00:00:00 GMT");
    }
  }

  /** KB2702. The SDK's own HTTP client cannot read such an object. */
  @Test
  void objectWithManyMetadataKeysIsRestored() throws Exception {
    Map<String, String> metadata =
        IntStream.range(0, 120).boxed().collect(Collectors.toMap(index -> "k" + index, _ -> "v"));
    production.plainClient.putObject(
        r -> r.bucket(production.name).key("key").metadata(metadata), RequestBody.fromString("1"));

    assertThat(loadBucket(TestBackup.seedBucket(production))).isEmpty();

    try (Bucket restored = new Bucket(destination.createConfig(), Duration.ofMinutes(1))) {
      assertThat(restored.describeVersion("key", null).orElseThrow().metadata())
          .isEqualTo(metadata);
    }
  }

  @Test
  void interruptedLoadIsMarkedAndOnlyItsOwnRestoreResumesIt(@TempDir Path otherDirectory)
      throws Exception {
    assertThatThrownBy(() -> loadBucket(new GeneratedSource(1010, true)))
        .hasMessage("the restore is killed");

    assertThat(destination.plainClient.listObjectsV2(r -> r.bucket(destination.name)).contents())
        .first()
        .satisfies(object -> assertThat(object.key()).startsWith(".crosscut-restore-incomplete"));
    assertThatThrownBy(() -> validateDestination(destination.createConfig(), otherDirectory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("is not empty");
    loadBucket(new GeneratedSource(1020, false));
    loadBucket(new GeneratedSource(1020, false));

    assertThat(destination.readTexts()).hasSize(1020).containsEntry("key-1019", "1019");
    assertThat(
            destination
                .plainClient
                .listObjectVersions(r -> r.bucket(destination.name).prefix("key-0000"))
                .versions())
        .as("versions of an object before the checkpoint")
        .hasSize(1);
  }

  @Test
  void productionAndNonEmptyBucketsAreRefused() throws Exception {
    assertThatThrownBy(() -> validateDestination(production.createConfig(), stateDirectory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("production's source");

    S3Config config = destination.createConfig();
    destination.plainClient.deleteBucket(request -> request.bucket(destination.name));
    assertThatThrownBy(() -> validateDestination(config, stateDirectory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("does not exist");

    destination.server.createVersionedBucket(destination.name);
    destination.putText(destination.plainClient, "other", "data");
    assertThatThrownBy(() -> loadBucket(new GeneratedSource(1, false)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("'other'");
    assertThat(destination.readTexts()).containsOnlyKeys("other");
  }

  @Test
  void unversionedDestinationGetsAWarning() throws Exception {
    destination.plainClient.deleteBucket(request -> request.bucket(destination.name));
    destination.plainClient.createBucket(request -> request.bucket(destination.name));

    assertThat(loadBucket(new GeneratedSource(1, false)))
        .singleElement()
        .asString()
        .contains("versioning");
    assertThat(destination.readTexts()).isEqualTo(Map.of("key-0000", "0"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17 << 20})
  void headersOutsideAsciiKeepTheirBytes(int contentBytes) throws Exception {
    // The backup stores each byte of a header as one character.
    String utf8 = new String("É\u202F日本  ç.pdf".getBytes(UTF_8), ISO_8859_1);
    Map<String, String> headers =
        Map.of(
            "content-disposition",
            "attachment; filename=\"" + utf8 + "\"",
            "content-type",
            "application/pdf; name=" + utf8,
            "content-language",
            "fr",
            "x-amz-meta-owner",
            utf8,
            "x-amz-meta-latin",
            "Müller");

    assertThat(loadBucket(new StoredObjects(List.of("key"), headers, contentBytes))).isEmpty();

    HeadObjectResponse restored =
        destination.plainClient.headObject(r -> r.bucket(destination.name).key("key"));
    assertThat(restored.contentLength()).isEqualTo(contentBytes);
    headers.forEach(
        (name, value) ->
            assertThat(restored.sdkHttpResponse().firstMatchingHeader(name)).contains(value));
  }

  @Test
  void refusedObjectIsNamedAndTheOthersAreRestored() throws Exception {
    List<String> keys = new ArrayList<>(List.of("a//b"));
    IntStream.range(1000, 2100).forEach(number -> keys.add("key-" + number));
    StagedSource source = new StoredObjects(keys, Map.of(), 1);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> loadBucket(source))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("'a//b'");
    }

    assertThat(
            destination
                .plainClient
                .listObjectsV2Paginator(r -> r.bucket(destination.name).prefix("key-"))
                .contents())
        .hasSize(1100);
  }

  @Test
  void destinationWithADefaultRetentionIsRestored() throws Exception {
    S3Client client = destination.plainClient;
    String name = destination.name;
    client.deleteBucket(request -> request.bucket(name));
    client.createBucket(request -> request.bucket(name).objectLockEnabledForBucket(true));
    client.putObjectLockConfiguration(
        request ->
            request
                .bucket(name)
                .objectLockConfiguration(
                    lock ->
                        lock.objectLockEnabled("Enabled")
                            .rule(r -> r.defaultRetention(d -> d.mode("COMPLIANCE").days(1)))));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(loadBucket(new GeneratedSource(1, false)))
          .singleElement()
          .asString()
          .contains(".crosscut-restore-incomplete-");
    }

    assertThat(destination.readTexts()).isEqualTo(Map.of("key-0000", "0"));
    assertThat(client.listObjectVersions(request -> request.bucket(name)).deleteMarkers())
        .hasSize(1);
  }

  private List<String> loadBucket(StagedSource source) throws IOException {
    validateDestination(destination.createConfig(), stateDirectory);
    return new S3Connector().loadSource(source, destination.createConfig(), stateDirectory);
  }

  private void validateDestination(S3Config config, Path directory) throws IOException {
    BucketLoader.validateDestination(config, List.of(production.createConfig()), directory);
  }

  private void putObject(S3Client client, String key, int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    client.putObject(
        request ->
            request
                .bucket(production.name)
                .key(key)
                .metadata(Map.of("owner", "ann, bob", "payment-id", "42"))
                .contentType("application/pdf")
                .contentEncoding("gzip")
                .contentDisposition("attachment; filename=\"a.pdf\"")
                .contentLanguage("en")
                .cacheControl("max-age=60")
                .expires(Instant.parse("2100-01-01T00:00:00Z")),
        RequestBody.fromBytes(content));
  }

  /** Its values are literal bytes of format 1, which every later release must restore. */
  private record GeneratedSource(int objectCount, boolean isKilled) implements StagedSource {
    @Override
    public SourceTopology getTopology() {
      return new SourceTopology("objects", "s3", List.of("s3/objects"));
    }

    @Override
    public Optional<Instant> getCutEndTime() {
      return Optional.empty();
    }

    @Override
    public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
      for (int index = 0; index < objectCount; index++) {
        ByteBuffer value = UTF_8.encode("\1\0\1\0\14content-type\0\12text/plain" + index);
        visitor.put(UTF_8.encode("key-%04d".formatted(index)), value);
      }
      if (isKilled) {
        throw new IOException("the restore is killed");
      }
    }

    @Override
    public InputStream openBlob(BlobReference blob) {
      throw new AssertionError("no record names a blob");
    }
  }
}
