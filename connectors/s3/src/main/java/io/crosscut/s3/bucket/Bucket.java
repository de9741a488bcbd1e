package io.crosscut.s3.bucket;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.s3.S3Config;
import io.crosscut.s3client.MetadataToken;
import io.crosscut.s3client.VersionReference;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One bucket, through whichever of its endpoints answers. Thread-safe. */
public final class Bucket implements Closeable {
  /** A request that may be repeated. */
  public interface Request<T> {
    T sendRequest(S3Client client) throws IOException;
  }

  /** Reads an object's content. It may be called again, with another reply. */
  public interface ContentReader<T> {
    T readContent(ObjectHeader header, InputStream content) throws IOException;
  }

  /** A version, and the token in its metadata. */
  public record Description(ObjectVersion version, DependencyToken token) {}

  /** The bucket's versioning state, and the server's clock in Unix seconds. */
  public record Status(boolean isVersioned, long serverSecond) {}

  /** The server has answered with a status code from 300 to 499. */
  public static final class RefusedException extends IOException {
    private final int statusCode;
    private final String errorCode;

    RefusedException(String message, S3Exception cause) {
      super(message, cause);
      statusCode = cause.statusCode();
      errorCode = cause.awsErrorDetails() == null ? "" : "" + cause.awsErrorDetails().errorCode();
    }

    public int getStatusCode() {
      return statusCode;
    }

    public String getErrorCode() {
      return errorCode;
    }
  }

  private final S3Config config;
  private final List<S3Client> clients;
  private final AtomicInteger endpointIndex = new AtomicInteger();
  private volatile AwsCredentials credentials;

  public Bucket(S3Config config, Duration timeout) throws IOException {
    this.config = config;
    credentials = S3Clients.readCredentials(config.credentialsFile());
    clients = S3Clients.createClients(config, () -> credentials, timeout);
  }

  public String getName() {
    return config.bucket();
  }

  public void reloadCredentials() throws IOException {
    credentials = S3Clients.readCredentials(config.credentialsFile());
  }

  /**
   * Sends {@code request} to the endpoint that answered last, and after a failure to each next one.
   * The first is tried twice, because a pooled connection may be from before a restart.
   */
  public <T> T callServer(String action, Request<T> request) throws IOException {
    int firstIndex = endpointIndex.get();
    for (int attempt = 0; ; attempt++) {
      int index = (firstIndex + attempt) % clients.size();
      try {
        T result = request.sendRequest(clients.get(index));
        endpointIndex.compareAndSet(firstIndex, index);
        return result;
      } catch (SourceTrimmedException e) {
        throw e;
      } catch (IOException | SdkException | UncheckedIOException e) {
        String message =
            "cannot %s in bucket '%s' at %s: %s"
                .formatted(action, getName(), config.endpoints().get(index), e.getMessage());
        if (e instanceof S3Exception refusal && refusal.statusCode() < 500) {
          throw new RefusedException(message, refusal);
        }
        if (attempt == clients.size() || Thread.currentThread().isInterrupted()) {
          throw new IOException(message, e);
        }
      }
    }
  }

  public Status readStatus() throws IOException {
    return callServer(
        "read the versioning state",
        client -> {
          GetBucketVersioningResponse response =
              client.getBucketVersioning(request -> request.bucket(getName()));
          String date =
              response
                  .sdkHttpResponse()
                  .firstMatchingHeader("Date")
                  .orElseThrow(() -> new IOException("the reply has no Date header"));
          return new Status(
              response.status() == BucketVersioningStatus.ENABLED,
              DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from).getEpochSecond());
        });
  }

  /**
   * Describes a version, or the newest one if {@code versionId} is null. The result is empty if
   * that is absent or a delete marker.
   */
  public Optional<Description> describeVersion(String key, @Nullable String versionId)
      throws IOException {
    return headObject(key, versionId)
        .map(
            response ->
                new Description(
                    new ObjectVersion(
                        key,
                        VersionListing.getVersionId(response.versionId()),
                        response.lastModified().getEpochSecond(),
                        response.contentLength(),
                        false),
                    MetadataToken.readToken(getName(), key, response.metadata())));
  }

  public ObjectHeader readHeader(ObjectVersion version) throws IOException {
    return ObjectHeader.fromResponse(
        headObject(version.key(), version.versionId())
            .orElseThrow(() -> describeLoss(version))
            .sdkHttpResponse());
  }

  /**
   * Passes {@code length} bytes of {@code version} from {@code offset} to {@code reader}, which
   * must read all of them. The SDK checks a whole object against the checksum of its upload.
   *
   * @throws SourceTrimmedException if the version no longer exists
   */
  public <T> T readObject(ObjectVersion version, long offset, long length, ContentReader<T> reader)
      throws IOException {
    boolean isWhole = length == version.size();
    try {
      return callServer(
          "read " + version.describeVersion(),
          client -> {
            ResponseInputStream<GetObjectResponse> content =
                client.getObject(
                    request ->
                        request
                            .bucket(getName())
                            .key(version.key())
                            .versionId(version.versionId())
                            .checksumMode(isWhole ? ChecksumMode.ENABLED : null)
                            .range(
                                isWhole ? null : "bytes=" + offset + "-" + (offset + length - 1)));
            try {
              verifyReply(version, length, content.response());
              T result =
                  reader.readContent(
                      ObjectHeader.fromResponse(content.response().sdkHttpResponse()), content);
              if (content.read() >= 0) {
                throw new IOException("the reply has more than " + length + " bytes");
              }
              content.close();
              return result;
            } catch (IOException | RuntimeException e) {
              // close() would download the rest.
              content.abort();
              throw e;
            }
          });
    } catch (RefusedException e) {
      throw e.getStatusCode() == 404 ? describeLoss(version) : e;
    }
  }

  @Override
  public void close() {
    clients.forEach(S3Client::close);
  }

  /** The version "null" is overwritten while versioning is suspended. */
  private void verifyReply(ObjectVersion version, long length, GetObjectResponse response)
      throws IOException {
    if (version.versionId().equals(VersionReference.NULL_VERSION_ID)
        && response.lastModified().getEpochSecond() != version.modifiedSecond()) {
      throw describeLoss(version);
    }
    if (response.contentLength() != length) {
      throw new IOException("the reply has " + response.contentLength() + " bytes, not " + length);
    }
  }

  private Optional<HeadObjectResponse> headObject(String key, @Nullable String versionId)
      throws IOException {
    try {
      return Optional.of(
          callServer(
              "read the metadata of '" + key + "'",
              client ->
                  client.headObject(
                      request -> request.bucket(getName()).key(key).versionId(versionId))));
    } catch (RefusedException e) {
      if (e.getStatusCode() == 404 || e.getStatusCode() == 405) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private SourceTrimmedException describeLoss(ObjectVersion version) {
    return new SourceTrimmedException(
        "%s in bucket '%s' was deleted before the backup had read it"
            .formatted(version.describeVersion(), getName()));
  }
}
