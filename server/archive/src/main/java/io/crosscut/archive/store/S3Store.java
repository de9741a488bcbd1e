package io.crosscut.archive.store;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.CaFiles;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ArchiveConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectLockMode;
import software.amazon.awssdk.services.s3.model.ObjectLockRetention;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** Objects under a prefix of a bucket. It uses none of the SDK's default providers. */
final class S3Store implements ObjectStore, ObjectLocker {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  /**
   * A server that refuses a write closes that connection, which stays in the pool until it is
   * tried.
   */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final int NOT_FOUND = 404;
  private static final int METHOD_NOT_ALLOWED = 405;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final URI url;
  private final String bucket;
  private final String prefix;
  private final S3Client client;
  private final boolean usesObjectLock;

  S3Store(ArchiveConfig config) throws IOException {
    url = URI.create(requireNonNull(config.url()));
    String[] path = (url.getPath().replaceAll("/+$", "") + "/").split("/", 3);
    bucket = path[1];
    prefix = path[2];
    usesObjectLock = config.usesObjectLock();
    Apache5HttpClient.Builder httpClient =
        Apache5HttpClient.builder()
            .connectionTimeout(CONNECTION_TIMEOUT)
            .connectionAcquisitionTimeout(CALL_TIMEOUT)
            .socketTimeout(IDLE_TIMEOUT)
            .proxyConfiguration(
                ProxyConfiguration.builder()
                    .useEnvironmentVariableValues(false)
                    .useSystemPropertyValues(false)
                    .build());
    if (config.caFile() != null) {
      TrustManager[] trustManagers = readTrustManagers(config.caFile());
      httpClient.tlsTrustManagersProvider(() -> trustManagers);
    }
    client =
        S3Client.builder()
            .endpointOverride(url.resolve("/"))
            .forcePathStyle(true)
            .region(Region.of(config.getRegion()))
            .credentialsProvider(
                StaticCredentialsProvider.create(readCredentials(config.credentialsFile())))
            .defaultsMode(DefaultsMode.STANDARD)
            // Not every server has these checksums. Each page is authenticated instead.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(httpClient)
            .overrideConfiguration(
                overrides ->
                    overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(CALL_TIMEOUT)
                        .retryStrategy(
                            retries ->
                                retries
                                    .maxAttempts(MAX_ATTEMPT_COUNT)
                                    .backoffStrategy(
                                        BackoffStrategy.exponentialDelay(
                                            Duration.ofMillis(20), Duration.ofSeconds(1)))))
            .build();
  }

  /** The error omits the SDK's message, which can quote the file. */
  private static AwsCredentials readCredentials(@Nullable Path file) throws IOException {
    try {
      if (file == null) {
        return EnvironmentVariableCredentialsProvider.create().resolveCredentials();
      }
      ProfileFile profiles =
          ProfileFile.builder()
              .type(ProfileFile.Type.CREDENTIALS)
              .content(Files.readString(file).replace("\uFEFF", ""))
              .build();
      Map<String, String> properties =
          profiles.profile("default").map(Profile::properties).orElse(Map.of());
      String keyId = properties.getOrDefault("aws_access_key_id", "");
      String secret = properties.getOrDefault("aws_secret_access_key", "");
      String sessionToken = properties.getOrDefault("aws_session_token", "");
      if (!keyId.isEmpty() && !secret.isEmpty()) {
        return sessionToken.isEmpty()
            ? AwsBasicCredentials.create(keyId, secret)
            : AwsSessionCredentials.create(keyId, secret, sessionToken);
      }
    } catch (NoSuchFileException
        | SdkException
        | IllegalArgumentException
        | IllegalStateException _) {
      // Reported below.
    }
    throw new UsageException(
        file == null
            ? "the archive needs credentials; name a credentials file, or set AWS_ACCESS_KEY_ID and"
                + " AWS_SECRET_ACCESS_KEY"
            : "the archive's credentials file "
                + file
                + " must exist, with aws_access_key_id and aws_secret_access_key in a section"
                + " [default]");
  }

  private static TrustManager[] readTrustManagers(Path file) throws IOException {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(CaFiles.readTrustStore(file));
      return factory.getTrustManagers();
    } catch (GeneralSecurityException e) {
      throw new UsageException(
          "the archive's CA file " + file + " is not a file of PEM certificates", e);
    }
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    try {
      return client
          .listObjectsV2Paginator(
              request -> request.bucket(bucket).prefix(prefix + directory + "/"))
          .contents()
          .stream()
          .map(object -> object.key().substring(prefix.length()))
          .toList();
    } catch (SdkException e) {
      throw convertFailure("list", directory, e);
    }
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    return readVersion(name, null, offset, maxLength);
  }

  /** Returns the id of the newest version up to {@code time}, for each name with the prefix. */
  Map<String, String> listVersionIds(String namePrefix, Instant time) throws IOException {
    Map<String, String> idsByName = new TreeMap<>();
    try {
      // The versions of a key are listed newest first, and without its delete markers.
      for (ObjectVersion version :
          client
              .listObjectVersionsPaginator(
                  request -> request.bucket(bucket).prefix(prefix + namePrefix))
              .versions()) {
        if (!version.lastModified().isAfter(time)) {
          idsByName.putIfAbsent(version.key().substring(prefix.length()), version.versionId());
        }
      }
    } catch (SdkException e) {
      throw convertFailure("list the versions of", namePrefix, e);
    }
    return idsByName;
  }

  /** Acts like {@link #readRange}. A null {@code versionId} selects the current version. */
  byte[] readVersion(String name, @Nullable String versionId, long offset, int maxLength)
      throws IOException {
    String range = "bytes=" + offset + "-" + (offset + maxLength - 1);
    try {
      return client
          .getObjectAsBytes(
              request ->
                  request.bucket(bucket).key(prefix + name).versionId(versionId).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(name);
    } catch (SdkException e) {
      if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
        return new byte[0];
      }
      throw convertFailure("read", name, e);
    }
  }

  @Override
  public boolean tryCreateObject(String name, byte[] content) throws IOException {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(content), content.length, "application/octet-stream"));
      return true;
    } catch (SdkException e) {
      if (hasStatus(e, PRECONDITION_FAILED)) {
        return false;
      }
      throw convertFailure("write", name, e);
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
    } catch (SdkException e) {
      throw convertFailure("delete", name, e);
    }
  }

  @Override
  public Optional<ObjectLocker> findLocker() {
    return usesObjectLock ? Optional.of(this) : Optional.empty();
  }

  @Override
  public Instant readStoreTime() throws IOException {
    try {
      return DateUtils.parseRfc1123Date(
          client
              .getObjectLockConfiguration(request -> request.bucket(bucket))
              .sdkHttpResponse()
              .firstMatchingHeader("Date")
              .orElseThrow(() -> new IOException(url + " has answered without a Date header")));
    } catch (SdkException e) {
      throw new IOException(
          "object_lock = true needs a bucket with Object Lock, and cannot read that setting of "
              + url
              + ": "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public void lockObject(String name, Instant endTime) throws IOException {
    try {
      client.putObjectRetention(
          request ->
              request
                  .bucket(bucket)
                  .key(prefix + name)
                  .retention(
                      retention ->
                          retention
                              .mode(ObjectLockRetentionMode.COMPLIANCE)
                              .retainUntilDate(endTime)));
    } catch (SdkException e) {
      if (hasStatus(e, NOT_FOUND) || hasStatus(e, METHOD_NOT_ALLOWED)) {
        // Throws for an absent object or a delete marker. Both statuses have other causes too.
        var _ = readRange(name, 0, 1);
      }
      // The store refuses to shorten a lock.
      if (!(e instanceof S3Exception && isLockedThrough(name, endTime))) {
        throw convertFailure("lock", name, e);
      }
    }
  }

  @Override
  public Instant readLockEnd(String name) throws IOException {
    return readVersionLockEnd(name, null);
  }

  /** Acts like {@link #readLockEnd}. A null {@code versionId} selects the current version. */
  Instant readVersionLockEnd(String name, @Nullable String versionId) throws IOException {
    try {
      HeadObjectResponse response =
          client.headObject(
              request -> request.bucket(bucket).key(prefix + name).versionId(versionId));
      return response.objectLockMode() == ObjectLockMode.COMPLIANCE
          ? response.objectLockRetainUntilDate()
          : Instant.EPOCH;
    } catch (SdkException e) {
      if (hasStatus(e, NOT_FOUND)) {
        return Instant.EPOCH;
      }
      throw convertFailure("read the lock of", name, e);
    }
  }

  private boolean isLockedThrough(String name, Instant endTime) {
    try {
      ObjectLockRetention retention =
          client
              .getObjectRetention(request -> request.bucket(bucket).key(prefix + name))
              .retention();
      return retention.mode() == ObjectLockRetentionMode.COMPLIANCE
          && !retention.retainUntilDate().isBefore(endTime);
    } catch (SdkException _) {
      return false;
    }
  }

  private static boolean hasStatus(SdkException failure, int status) {
    return failure instanceof S3Exception response && response.statusCode() == status;
  }

  private IOException convertFailure(String verb, String name, SdkException failure) {
    return new IOException(
        "cannot " + verb + " " + name + " in " + url + ": " + failure.getMessage(), failure);
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
