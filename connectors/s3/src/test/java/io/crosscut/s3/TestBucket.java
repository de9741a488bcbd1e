package io.crosscut.s3;

import static io.crosscut.s3.SharedServers.KAFKA;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.Address;
import io.crosscut.s3client.BucketNames;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.S3Tracker;
import io.crosscut.s3client.TestTrackers;
import io.crosscut.s3client.VersionReference;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A new versioned bucket with its topics. Its agents have only the documented privileges. */
final class TestBucket implements AutoCloseable {
  static final List<String> AGENT_ACTIONS =
      List.of(
          "s3:GetBucketVersioning",
          "s3:GetLifecycleConfiguration",
          "s3:ListBucket",
          "s3:ListBucketVersions",
          "s3:GetObject",
          "s3:GetObjectVersion");

  final String name = "bucket-" + UUID.randomUUID();
  final BucketNames names = new BucketNames(name);
  final S3Server server;

  /** A client without the wrapper. */
  final S3Client plainClient;

  final List<String> endpoints = new ArrayList<>();
  int requestTimeoutS = 20;
  int maxUploadS = 900;
  int listingIntervalS = 3600;
  int listingVersionsPerS = 5000;
  List<String> actions = AGENT_ACTIONS;
  String deniedPrefix;
  List<Address> journalServers = KAFKA.listAddresses();
  Path journalPropertiesFile;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  TestBucket() throws IOException {
    this(SharedServers.S3);
  }

  TestBucket(S3Server server) throws IOException {
    this.server = server;
    endpoints.add(server.getEndpoint().toString());
    server.createVersionedBucket(name);
    KAFKA.createTopic(names.getJournalTopic(), 1, Map.of());
    KAFKA.createTopic(names.getMarkerTopic(), 1, Map.of());
    plainClient = registerResource(server.createClientBuilder().build());
  }

  /** Returns a position in a database, which no test runs. */
  static PositionDependency createRow(long tableId) {
    return new PositionDependency(tableId, 0, 1);
  }

  static DependencyContext createContext(long tableId) {
    DependencyContext context = new DependencyContext();
    context.addDependency(createRow(tableId));
    return context;
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  /** Returns once every earlier write is older than {@code secondCount} on the server's clock. */
  static void waitForSeconds(int secondCount) throws Exception {
    long startSecond = System.currentTimeMillis() / 1000;
    waitUntil(() -> System.currentTimeMillis() / 1000 > startSecond + secondCount);
  }

  void setVersioning(BucketVersioningStatus status) {
    plainClient.putBucketVersioning(
        request -> request.bucket(name).versioningConfiguration(v -> v.status(status)));
  }

  void setLifecycleRule(Consumer<NoncurrentVersionExpiration.Builder> expiration) {
    LifecycleRule rule =
        LifecycleRule.builder()
            .id("trim")
            .status(ExpirationStatus.ENABLED)
            .filter(filter -> filter.prefix(""))
            .noncurrentVersionExpiration(expiration)
            .build();
    plainClient.putBucketLifecycleConfiguration(
        request -> request.bucket(name).lifecycleConfiguration(lifecycle -> lifecycle.rules(rule)));
  }

  S3Config createConfig() throws IOException {
    return new S3Config(
        "objects",
        "127.0.0.1",
        name,
        endpoints,
        S3Server.REGION,
        getCredentialsFile(),
        server.getCertificateFile(),
        journalServers,
        journalPropertiesFile,
        requestTimeoutS,
        listingIntervalS,
        listingVersionsPerS,
        maxUploadS);
  }

  private Path getCredentialsFile() throws IOException {
    Path file = SharedServers.DIRECTORY.resolve(name + "-" + Objects.hash(actions, deniedPrefix));
    return Files.exists(file)
        ? file
        : S3Server.writeCredentialsFile(
            file, server.createRestrictedCredentials(name, actions, deniedPrefix));
  }

  /** Returns a source that shares no state with earlier ones, as in another process. */
  S3Source openSource() throws IOException {
    return registerResource(new S3Source(createConfig()));
  }

  S3Tracker openTracker() {
    return registerResource(TestTrackers.createTracker(KAFKA.getBootstrapServers(), name));
  }

  S3Client openTrackedClient(S3Tracker tracker, ExecutionInterceptor... interceptors) {
    var builder = server.createClientBuilder();
    return registerResource(
        tracker.buildClient(
            builder.overrideConfiguration(
                builder.overrideConfiguration().toBuilder()
                    .executionInterceptors(List.of(interceptors))
                    .build())));
  }

  /** Returns the new version as a dependency. */
  ItemDependency putText(S3Client client, String key, String text) {
    return createItem(
        key,
        client
            .putObject(request -> request.bucket(name).key(key), RequestBody.fromString(text))
            .versionId());
  }

  ItemDependency deleteKey(S3Client client, String key) {
    return createItem(key, client.deleteObject(r -> r.bucket(name).key(key)).versionId());
  }

  void deleteVersion(ItemDependency item) {
    VersionReference version = VersionReference.parseItemId(item.itemId()).orElseThrow();
    plainClient.deleteObject(r -> r.bucket(name).key(version.key()).versionId(version.versionId()));
  }

  ItemDependency createItem(String key, String versionId) {
    return new ItemDependency(
        names.objectStreamId(), new VersionReference(key, versionId, 0).formatItemId());
  }

  /** Journals a write as the wrapper does, at a time that the test chooses. */
  void journalWrite(ItemDependency item, long tableId) throws Exception {
    DependencyToken token = createContext(tableId).getToken();
    publishRecord(
        new JournalEntry(JournalEntry.Kind.WRITE, token, List.of(item.itemId())).encodeEntry());
  }

  void publishRecord(byte[] value) throws Exception {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", KAFKA.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(names.getJournalTopic(), 0, null, value)).get();
    }
  }

  Map<String, String> readTexts() {
    Map<String, String> texts = new TreeMap<>();
    for (S3Object object : plainClient.listObjectsV2Paginator(r -> r.bucket(name)).contents()) {
      texts.put(
          object.key(),
          plainClient.getObjectAsBytes(r -> r.bucket(name).key(object.key())).asString(UTF_8));
    }
    return texts;
  }

  <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() throws IOException {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        throw new IOException(e);
      }
    }
  }
}
