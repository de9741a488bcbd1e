package io.crosscut.realservices;

import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.s3.S3Config;
import io.crosscut.s3client.S3Tracker;
import io.crosscut.standinclient.ContentSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Clients of one bucket, which move to the next endpoint after a failure. An acknowledgement names
 * its version; {@link ObjectPositions} turns that into a position after the run.
 */
final class ObjectDriver implements AutoCloseable {
  private static final int THREAD_COUNT = 32;

  /** A paced upload occupies its thread, so uploads have their own. */
  private static final int UPLOAD_THREAD_COUNT = 256;

  private static final int PART_BYTES = 5 << 20;

  private final String bucket;
  private final @Nullable S3Tracker tracker;
  private final List<S3Client> clients;
  private final AtomicInteger endpointIndex = new AtomicInteger();
  private final RequestRunner runner =
      new RequestRunner("objects", THREAD_COUNT, ObjectDriver::isTransient);
  private final RequestRunner uploader =
      new RequestRunner("uploads", UPLOAD_THREAD_COUNT, ObjectDriver::isTransient);

  @FunctionalInterface
  private interface Request<T> {
    T sendRequest(S3Client client) throws IOException;
  }

  ObjectDriver(S3Config config, boolean isTracked) {
    bucket = config.bucket();
    S3Tracker newTracker =
        isTracked
            ? new S3Tracker(
                QueueDriver.createClientSettings(config.journalServers()), Set.of(bucket))
            : null;
    tracker = newTracker;
    clients =
        config.endpoints().stream()
            .map(endpoint -> createClientBuilder(config, endpoint))
            .map(builder -> newTracker == null ? builder.build() : newTracker.buildClient(builder))
            .toList();
  }

  static String formatKey(int partition, String key) {
    return partition + "/" + key;
  }

  CompletableFuture<Acknowledgement> putObject(
      DependencyContext context, String key, byte[] payload) {
    return writeVersion(
        runner,
        context,
        key,
        client ->
            client
                .putObject(
                    request -> request.bucket(bucket).key(key), RequestBody.fromBytes(payload))
                .versionId());
  }

  CompletableFuture<Acknowledgement> deleteObject(DependencyContext context, String key) {
    return writeVersion(
        runner,
        context,
        key,
        client -> client.deleteObject(request -> request.bucket(bucket).key(key)).versionId());
  }

  /** Leaves a failed upload incomplete, as a killed client would. */
  CompletableFuture<Acknowledgement> uploadObject(
      DependencyContext context, String key, ContentSource content) {
    return writeVersion(
        uploader,
        context,
        key,
        client -> {
          String uploadId =
              client.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
          List<CompletedPart> parts = new ArrayList<>();
          try (InputStream input = content.openStream()) {
            for (byte[] part = input.readNBytes(PART_BYTES);
                part.length > 0;
                part = part.length < PART_BYTES ? new byte[0] : input.readNBytes(PART_BYTES)) {
              int partNumber = parts.size() + 1;
              String entityTag =
                  client
                      .uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(key)
                                  .uploadId(uploadId)
                                  .partNumber(partNumber),
                          RequestBody.fromBytes(part))
                      .eTag();
              parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
            }
          }
          return client
              .completeMultipartUpload(
                  request ->
                      request
                          .bucket(bucket)
                          .key(key)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts)))
              .versionId();
        });
  }

  CompletableFuture<Optional<byte[]>> getObject(DependencyContext context, String key) {
    return runner.submitRequest(
        context,
        _ ->
            sendToEndpoint(
                client -> {
                  try {
                    return Optional.of(
                        client
                            .getObjectAsBytes(request -> request.bucket(bucket).key(key))
                            .asByteArrayUnsafe());
                  } catch (NoSuchKeyException _) {
                    return Optional.empty();
                  }
                }));
  }

  /** Fails if the connection breaks after {@code output} has received a byte. */
  CompletableFuture<OptionalLong> downloadObject(
      DependencyContext context, String key, OutputStream output) {
    return runner.submitRequest(
        context,
        _ ->
            sendToEndpoint(
                client -> {
                  try (InputStream content =
                      client.getObject(request -> request.bucket(bucket).key(key))) {
                    return OptionalLong.of(content.transferTo(output));
                  } catch (NoSuchKeyException _) {
                    return OptionalLong.empty();
                  }
                }));
  }

  @Override
  public void close() {
    uploader.close();
    // The tracker may wait for Kafka, and the end of load must not.
    runner.close(
        () -> {
          clients.forEach(S3Client::close);
          if (tracker != null) {
            tracker.close();
          }
        });
  }

  private CompletableFuture<Acknowledgement> writeVersion(
      RequestRunner threads, DependencyContext context, String key, Request<String> write) {
    return threads.submitRequest(
        context, isRetry -> ObjectPositions.encodeVersion(key, sendToEndpoint(write), isRetry));
  }

  private <T> T sendToEndpoint(Request<T> request) throws IOException {
    int index = endpointIndex.get();
    try {
      return request.sendRequest(clients.get(index));
    } catch (SdkException e) {
      endpointIndex.compareAndSet(index, (index + 1) % clients.size());
      throw e;
    }
  }

  /** Uses none of the SDK's default providers, so it reads nothing from the environment. */
  private static S3ClientBuilder createClientBuilder(S3Config config, String endpoint) {
    Duration timeout = RequestRunner.selectTimeout(config.endpoints().size());
    ProfileFile credentials =
        ProfileFile.builder()
            .type(ProfileFile.Type.CREDENTIALS)
            .content(config.credentialsFile())
            .build();
    Map<String, String> keys = credentials.profile("default").orElseThrow().properties();
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .forcePathStyle(true)
        .region(Region.of(config.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    keys.get("aws_access_key_id"), keys.get("aws_secret_access_key"))))
        .defaultsMode(DefaultsMode.STANDARD)
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .maxConnections(THREAD_COUNT + UPLOAD_THREAD_COUNT)
                .connectionTimeout(timeout)
                .socketTimeout(timeout)
                .proxyConfiguration(
                    ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .useSystemPropertyValues(false)
                        .build()))
        .overrideConfiguration(
            overrides ->
                overrides
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  private static boolean isTransient(Exception failure) {
    return failure instanceof SdkClientException
        || (failure instanceof S3Exception refusal
            && (refusal.statusCode() >= 500 || refusal.isThrottlingException()));
  }
}
