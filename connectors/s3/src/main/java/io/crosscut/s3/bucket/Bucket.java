package io.crosscut.s3.bucket;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.S3Config;
import io.crosscut.s3client.VersionReference;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningResponse;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One bucket, through whichever of its endpoints answers. Thread-safe. */
public final class Bucket implements Closeable {
  /** A larger object becomes a blob. This is part of what determines a marker's records. */
  public static final int MAX_INLINE_BYTES = 1 << 20;

  /** A request that may be repeated. */
  public interface Request<T> {
    T sendRequest(S3Client client) throws IOException;
  }

  /** Reads an object's content. It may be called again, also concurrently, with another reply. */
  public interface ContentReader<T> {
    T readContent(ObjectHeader header, InputStream content) throws IOException;
  }

  private interface ReplyReader<T> {
    T readReply(ResponseInputStream<SdkHttpResponse> content) throws IOException;
  }

  /**
   * A version, and its user metadata. The time of a delete marker is only an upper bound, because
   * MinIO sends the real one in listings alone.
   */
  public record Description(ObjectVersion version, Map<String, String> metadata) {}

  /** The bucket's versioning state, and the server's clock in Unix seconds. */
  public record Status(boolean isEnabled, List<String> excludedPrefixes, long serverSecond) {
    /** Returns whether every key is versioned. */
    public boolean isVersioned() {
      return isEnabled && excludedPrefixes.isEmpty();
    }

    /** Completes the sentence "versioning is ..." unless {@link #isVersioned}. */
    public String describeProblem() {
      return isEnabled ? "not enabled for the prefixes " + excludedPrefixes : "not enabled";
    }
  }

  /** The server has answered with a status code from 300 to 499, and has not throttled. */
  public static final class RefusedException extends IOException {
    private final int statusCode;
    private final String errorCode;
    private final String serverMessage;
    private final transient Map<String, List<String>> headers;
    private boolean isObjectDenied;

    RefusedException(String message, S3Exception cause) {
      super(message, cause);
      statusCode = cause.statusCode();
      AwsErrorDetails details = cause.awsErrorDetails();
      errorCode = details == null ? "" : "" + details.errorCode();
      serverMessage = details == null ? "" : "" + details.errorMessage();
      headers = details == null ? Map.of() : details.sdkHttpResponse().headers();
    }

    /**
     * Returns whether the server withholds this object's content, and not that of others: it has a
     * customer-provided key, is archived, or a policy denies it. Only a GET can show that.
     */
    public boolean isContentUnreadable() {
      return isObjectDenied
          || errorCode.equals("InvalidObjectState")
          || (errorCode.equals("InvalidRequest")
              && serverMessage.contains("Server Side Encryption"));
    }

    private boolean isDenial() {
      return errorCode.equals("AccessDenied");
    }

    private boolean isAbsence() {
      return statusCode == 404 || statusCode == 405;
    }

    private boolean isDeleteMarker() {
      return findHeader("x-amz-delete-marker").filter("true"::equals).isPresent();
    }

    /** Returns empty unless the reply names a delete marker of {@code key}. */
    private Optional<Description> describeDeleteMarker(String key) {
      String versionId = findHeader("x-amz-version-id").orElse(VersionReference.NULL_VERSION_ID);
      return findHeader("Date")
          .filter(_ -> isDeleteMarker() && !versionId.equals(VersionReference.NULL_VERSION_ID))
          .map(date -> new ObjectVersion(key, versionId, parseSecond(date), 0, true))
          .map(marker -> new Description(marker, Map.of()));
    }

    private Optional<String> findHeader(String name) {
      return headers.entrySet().stream()
          .filter(header -> header.getKey().equalsIgnoreCase(name))
          .flatMap(header -> header.getValue().stream())
          .findFirst();
    }

    public int getStatusCode() {
      return statusCode;
    }

    public String getErrorCode() {
      return errorCode;
    }
  }

  private final S3Config config;
  private final Endpoints endpoints;

  /** By the SDK's client of the same endpoint. */
  private final IdentityHashMap<S3Client, ObjectClient> objectClients = new IdentityHashMap<>();

  private final PrivilegeProbe privilegeProbe = new PrivilegeProbe(this);
  private volatile AwsCredentials credentials;

  public Bucket(S3Config config, Duration timeout) throws IOException {
    this.config = config;
    credentials = S3Clients.readCredentials(config.credentialsFile());
    List<S3Client> clients = S3Clients.createClients(config, () -> credentials, timeout);
    Iterator<S3Client> endpointClients = clients.iterator();
    for (ObjectClient client : S3Clients.createObjectClients(config, () -> credentials, timeout)) {
      objectClients.put(endpointClients.next(), client);
    }
    endpoints = new Endpoints(config, clients, timeout);
  }

  public String getName() {
    return config.bucket();
  }

  public void reloadCredentials() throws IOException {
    credentials = S3Clients.readCredentials(config.credentialsFile());
  }

  /** See {@link Endpoints#sendRequest}. */
  public <T> T callServer(String action, Request<T> request) throws IOException {
    return endpoints.sendRequest(action, request);
  }

  /** See {@link Endpoints#sendHedgedRequest}. */
  <T> T sendRead(String action, Request<T> request) throws IOException {
    return endpoints.sendHedgedRequest(action, request);
  }

  public Status readStatus() throws IOException {
    return sendRead(
        "read the versioning state",
        client -> {
          List<String> excludedPrefixes = new ArrayList<>();
          GetBucketVersioningResponse response =
              client.getBucketVersioning(
                  request ->
                      request
                          .bucket(getName())
                          .overrideConfiguration(
                              overrides ->
                                  overrides.putExecutionAttribute(
                                      ExcludedPrefixes.PREFIXES, excludedPrefixes)));
          String date =
              response
                  .sdkHttpResponse()
                  .firstMatchingHeader("Date")
                  .orElseThrow(() -> new IOException("the reply has no Date header"));
          return new Status(
              response.status() == BucketVersioningStatus.ENABLED,
              excludedPrefixes,
              parseSecond(date));
        });
  }

  /** Returns the enabled rules. */
  public List<LifecycleRule> readLifecycleRules() throws IOException {
    try {
      return callServer(
              "read the lifecycle rules",
              client ->
                  client.getBucketLifecycleConfiguration(request -> request.bucket(getName())))
          .rules()
          .stream()
          .filter(rule -> rule.status() == ExpirationStatus.ENABLED)
          .toList();
    } catch (RefusedException e) {
      if (e.getErrorCode().equals("NoSuchLifecycleConfiguration")) {
        return List.of();
      }
      throw e;
    }
  }

  /**
   * Describes a version, or the newest one if {@code versionId} is null. The result is empty if
   * that is absent, is unreadable, or is a delete marker that the reply does not identify.
   */
  public Optional<Description> describeVersion(String key, @Nullable String versionId)
      throws IOException {
    try {
      return Optional.of(parseDescription(key, sendHeadRequest(key, versionId)));
    } catch (RefusedException e) {
      if (e.isAbsence()) {
        return e.describeDeleteMarker(key);
      }
      if (isCausedByObject(e, key, versionId)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** See {@link RefusedException#isContentUnreadable}. {@code version} is no delete marker. */
  public boolean isContentUnreadable(ObjectVersion version) throws IOException {
    try {
      var _ =
          readObject(
              version, 0, Math.min(1, version.size()), (_, content) -> content.readAllBytes());
      return false;
    } catch (RefusedException e) {
      if (e.isContentUnreadable()) {
        return true;
      }
      throw e;
    }
  }

  /**
   * Acts like {@link #describeVersion} for the newest version, and adds its value to {@code values}
   * unless it is a blob.
   */
  public Optional<Description> downloadNewest(String key, ValueCache values) throws IOException {
    Request<Description> download =
        client ->
            consumeReply(
                getObjectClient(client).getObject(key, null, null),
                content -> cacheValue(key, content, values));
    try {
      return Optional.of(classifyDenial(() -> sendRead("read '" + key + "'", download)));
    } catch (RefusedException e) {
      if (e.isAbsence()) {
        return e.describeDeleteMarker(key);
      }
      throw e;
    }
  }

  /** Returns the header and the content of {@code version}, which is no blob. */
  public byte[] readValue(ObjectVersion version) throws IOException {
    return readObject(
        version, 0, version.size(), (header, content) -> header.readValue(content, version.size()));
  }

  public ObjectHeader readHeader(ObjectVersion version) throws IOException {
    Optional<SdkHttpResponse> response = headObject(version.key(), version.versionId());
    if (response.isEmpty()) {
      throw explainAbsence(version);
    }
    return ObjectHeader.fromResponse(response.get());
  }

  /**
   * Returns whether {@code key} has that version or delete marker; any, if {@code versionId} is
   * null.
   */
  public boolean hasVersion(String key, @Nullable String versionId) throws IOException {
    try {
      var _ = sendHeadRequest(key, versionId);
      return true;
    } catch (RefusedException e) {
      if (e.isAbsence()) {
        return e.getStatusCode() == 405 || e.isDeleteMarker();
      }
      if (isCausedByObject(e, key, versionId)) {
        return true;
      }
      throw e;
    }
  }

  /** Throws {@link SourceDivergedException} unless {@code version} exists or can have expired. */
  public void verifyVersion(ObjectVersion version) throws IOException {
    if (!hasVersion(version.key(), version.versionId()) && isLost(version)) {
      throw describeDivergence(version);
    }
  }

  /**
   * Passes {@code length} bytes of {@code version} from {@code offset} to {@code reader}, which
   * must read all of them. A whole object is checked against the checksum of its upload.
   *
   * @throws SourceTrimmedException if the version has expired
   * @throws SourceDivergedException if the server has lost it
   */
  public <T> T readObject(ObjectVersion version, long offset, long length, ContentReader<T> reader)
      throws IOException {
    boolean isWhole = length == version.size();
    Request<T> download =
        client ->
            consumeReply(
                getObjectClient(client)
                    .getObject(
                        version.key(),
                        version.versionId(),
                        isWhole ? null : "bytes=" + offset + "-" + (offset + length - 1)),
                content -> {
                  verifyReply(version, length, content.response());
                  T result =
                      reader.readContent(ObjectHeader.fromResponse(content.response()), content);
                  requireEnd(content);
                  return result;
                });
    String action = "read " + version.describeVersion();
    try {
      return classifyDenial(
          () ->
              length <= MAX_INLINE_BYTES
                  ? sendRead(action, download)
                  : callServer(action, download));
    } catch (RefusedException e) {
      throw e.getStatusCode() == 404 ? explainAbsence(version) : e;
    }
  }

  @Override
  public void close() {
    endpoints.close();
    objectClients.values().forEach(ObjectClient::close);
  }

  /** The reply to a HEAD has no error code, so this repeats the request as a GET. */
  private boolean isCausedByObject(RefusedException refusal, String key, @Nullable String versionId)
      throws IOException {
    if (refusal.getStatusCode() != 400 && refusal.getStatusCode() != 403) {
      return false;
    }
    try {
      return classifyDenial(() -> requestContent(key, versionId));
    } catch (RefusedException e) {
      return e.isContentUnreadable();
    }
  }

  /** Sends a GET, discards its content, and returns false. */
  boolean requestContent(String key, @Nullable String versionId) throws IOException {
    return sendRead(
        "read '" + key + "'",
        client -> {
          getObjectClient(client).getObject(key, versionId, null).abort();
          return false;
        });
  }

  /**
   * Runs a GET. Its denial is that of one object if it occurs between two successful reads of
   * another. Otherwise the agent lacks a privilege, and must omit nothing.
   */
  private <T> T classifyDenial(Retries.Attempt<T> download) throws IOException {
    try {
      return download.runAttempt();
    } catch (RefusedException e) {
      if (!e.isDenial() || !privilegeProbe.canReadAnyObject()) {
        throw e;
      }
    }
    try {
      return download.runAttempt();
    } catch (RefusedException e) {
      e.isObjectDenied = e.isDenial() && privilegeProbe.canReadAnyObject();
      throw e;
    }
  }

  private ObjectClient getObjectClient(S3Client client) {
    return requireNonNull(objectClients.get(client));
  }

  private static Description parseDescription(String key, SdkHttpResponse head) throws IOException {
    Map<String, String> metadata = new HashMap<>();
    head.forEachHeader(
        (name, values) -> {
          int prefixLength = ObjectHeader.METADATA_PREFIX.length();
          if (name.regionMatches(true, 0, ObjectHeader.METADATA_PREFIX, 0, prefixLength)) {
            metadata.put(name.substring(prefixLength), values.getFirst());
          }
        });
    return new Description(
        new ObjectVersion(
            key,
            VersionListing.getVersionId(head.firstMatchingHeader("x-amz-version-id").orElse(null)),
            parseHeader(head, "Last-Modified", Bucket::parseSecond),
            parseHeader(head, "Content-Length", Long::parseLong),
            false),
        metadata);
  }

  private static long parseHeader(SdkHttpResponse head, String name, ToLongFunction<String> parser)
      throws IOException {
    String value = head.firstMatchingHeader(name).orElse("");
    try {
      return parser.applyAsLong(value);
    } catch (DateTimeException | NumberFormatException e) {
      throw new IOException("the reply's header %s is '%s'".formatted(name, value), e);
    }
  }

  private static Description cacheValue(
      String key, ResponseInputStream<SdkHttpResponse> content, ValueCache values)
      throws IOException {
    Description description = parseDescription(key, content.response());
    ObjectVersion version = description.version();
    if (version.size() > MAX_INLINE_BYTES) {
      content.abort();
    } else {
      byte[] value =
          ObjectHeader.fromResponse(content.response()).readValue(content, version.size());
      requireEnd(content);
      values.addValue(version, value);
    }
    return description;
  }

  private static long parseSecond(String httpDate) {
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(httpDate, Instant::from).getEpochSecond();
  }

  private static <T> T consumeReply(
      ResponseInputStream<SdkHttpResponse> content, ReplyReader<T> reader) throws IOException {
    try {
      return reader.readReply(content);
    } catch (IOException | RuntimeException e) {
      // close() would download the rest.
      content.abort();
      throw e;
    }
  }

  /** The checksum is compared at the end of the content. */
  private static void requireEnd(InputStream content) throws IOException {
    if (content.read() >= 0) {
      throw new IOException("the reply is longer than its Content-Length");
    }
    content.close();
  }

  /** The version "null" is overwritten while versioning is suspended. */
  private void verifyReply(ObjectVersion version, long length, SdkHttpResponse response)
      throws IOException {
    if (version.versionId().equals(VersionReference.NULL_VERSION_ID)
        && parseHeader(response, "Last-Modified", Bucket::parseSecond)
            != version.modifiedSecond()) {
      throw describeLoss(version);
    }
    long contentBytes = parseHeader(response, "Content-Length", Long::parseLong);
    if (contentBytes != length) {
      throw new IOException("the reply has " + contentBytes + " bytes, not " + length);
    }
  }

  private Optional<SdkHttpResponse> headObject(String key, @Nullable String versionId)
      throws IOException {
    try {
      return Optional.of(sendHeadRequest(key, versionId));
    } catch (RefusedException e) {
      if (e.isAbsence()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private SdkHttpResponse sendHeadRequest(String key, @Nullable String versionId)
      throws IOException {
    return sendRead(
        "read the metadata of '" + key + "'",
        client -> getObjectClient(client).headObject(key, versionId));
  }

  private IOException explainAbsence(ObjectVersion version) throws IOException {
    return isLost(version) ? describeDivergence(version) : describeLoss(version);
  }

  /** Asks again after another request has succeeded, because a divergence needs an operator. */
  private boolean isLost(ObjectVersion absent) throws IOException {
    boolean isExpired = canHaveExpired(absent);
    if (hasVersion(absent.key(), absent.versionId())) {
      throw new IOException(
          "bucket '%s' was briefly without %s".formatted(getName(), absent.describeVersion()));
    }
    return !isExpired;
  }

  /**
   * Only an old version may be deleted: one that a newer version has replaced, or a delete marker
   * that was the last of its key.
   */
  private boolean canHaveExpired(ObjectVersion absent) throws IOException {
    return readStatus().serverSecond() - absent.modifiedSecond() > config.getMaxUploadS()
        && VersionListing.findFirstVersion(this, absent.key())
            .filter(newest -> newest.key().equals(absent.key()))
            .map(newest -> newest.modifiedSecond() >= absent.modifiedSecond())
            .orElse(absent.isDeleteMarker());
  }

  private SourceDivergedException describeDivergence(ObjectVersion version) {
    return new SourceDivergedException(
        "bucket '%s' no longer has %s: the server has lost data, or the version was deleted by its id"
            .formatted(getName(), version.describeVersion()));
  }

  private SourceTrimmedException describeLoss(ObjectVersion version) {
    return new SourceTrimmedException(
        "%s in bucket '%s' was deleted before the backup had read it"
            .formatted(version.describeVersion(), getName()));
  }
}
