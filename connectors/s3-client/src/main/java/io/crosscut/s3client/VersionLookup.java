package io.crosscut.s3client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * Finds the versions behind a reply that names none, by listing them after that reply. If it
 * cannot, it records an omission.
 *
 * @param origin the application's request, whose credentials and timeouts the listing takes
 */
record VersionLookup(S3Client client, S3Request origin, DependencyRecorder recorder) {
  /** Marks the requests of this class, which the interceptor must not track. */
  static final ExecutionAttribute<Boolean> IS_LOOKUP = new ExecutionAttribute<>("CrosscutIsLookup");

  /** Bounds the delay of one request in a range with many deleted keys. */
  private static final int MAX_VERSION_COUNT = 32_000;

  /** Every later page of a listing would repeat the lookup of the earlier ones. */
  private static final int MAX_VERSION_COUNT_FROM_UNKNOWN_START = 4000;

  private static final String MAX_CHARACTER = Character.toString(Character.MAX_CODE_POINT);
  private static final int PAGE_SIZE = 1000;

  /** Covers the version that a reply has shown, and those written since. */
  private static final int RECENT_VERSION_COUNT = 16;

  static int compareKeys(String left, String right) {
    return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  /** The SDK decodes a reply's keys only after the wrapper has seen it. */
  static String decodeKey(String key, @Nullable EncodingType encoding) {
    return encoding == EncodingType.URL ? URLDecoder.decode(key, UTF_8) : key;
  }

  static List<VersionReference> listReferences(ListObjectVersionsResponse page) {
    List<VersionReference> versions = new ArrayList<>();
    page.versions()
        .forEach(
            entry ->
                versions.add(
                    VersionReference.createReference(
                        decodeKey(entry.key(), page.encodingType()),
                        entry.versionId(),
                        entry.lastModified())));
    page.deleteMarkers()
        .forEach(
            entry ->
                versions.add(
                    VersionReference.createReference(
                        decodeKey(entry.key(), page.encodingType()),
                        entry.versionId(),
                        entry.lastModified())));
    return versions;
  }

  /** Records the newest versions of {@code key}. */
  void recordKey(String key) {
    try {
      List<VersionReference> versions = listRecentVersions(key);
      String normalizedKey = VersionReference.normalizeKey(key);
      if (versions.isEmpty() && !normalizedKey.equals(key)) {
        versions = listRecentVersions(normalizedKey);
      }
      recorder.recordReads(versions);
      if (versions.isEmpty() && normalizedKey.indexOf('/') > 0) {
        recordHiddenKey(key);
      }
    } catch (SdkException e) {
      recorder.context().recordOmission();
    }
  }

  /**
   * Records a version with its time, without which the agent would take the later deletion of an
   * old version for a loss. If that version is unreadable, records the key's newest ones.
   */
  void recordVersion(String key, String versionId) {
    try {
      recordHead(key, versionId);
    } catch (SdkException e) {
      recordKey(key);
    }
  }

  /**
   * Records the newest version of {@code key}, and returns its id; empty after an omission.
   *
   * @throws NoSuchKeyException if the key is absent or deleted
   */
  Optional<String> recordNewestVersion(String key) {
    try {
      return Optional.of(recordHead(key, null).versionId());
    } catch (NoSuchKeyException e) {
      recordKey(key);
      throw e;
    } catch (SdkException e) {
      recorder.context().recordOmission();
      return Optional.empty();
    }
  }

  /**
   * Records the versions under {@code prefix} in {@code range}. Delete markers count, because a
   * listing also reveals absent keys.
   */
  void recordRange(@Nullable String prefix, ListingTracker.KeyRange range) {
    ListObjectVersionsRequest.Builder request =
        startRequest(prefix).keyMarker(range.startAfter()).maxKeys(PAGE_SIZE);
    int remainingCount =
        range.isStartKnown() ? MAX_VERSION_COUNT : MAX_VERSION_COUNT_FROM_UNKNOWN_START;
    try {
      while (remainingCount > 0) {
        ListObjectVersionsResponse page = readPage(request);
        List<VersionReference> listed = listReferences(page);
        List<VersionReference> versions =
            listed.stream().filter(version -> range.containsKey(version.key())).toList();
        recorder.recordReads(versions);
        if (!Boolean.TRUE.equals(page.isTruncated()) || versions.size() < listed.size()) {
          return;
        }
        remainingCount -= listed.isEmpty() ? PAGE_SIZE : listed.size();
        findSkipMarker(page, listed, range.commonPrefixes())
            .ifPresentOrElse(
                key -> request.keyMarker(key).versionIdMarker(null).maxKeys(RECENT_VERSION_COUNT),
                () ->
                    request
                        .keyMarker(decodeKey(page.nextKeyMarker(), page.encodingType()))
                        .versionIdMarker(page.nextVersionIdMarker())
                        .maxKeys(PAGE_SIZE));
      }
      recorder.context().recordOmission();
    } catch (SdkException e) {
      recorder.context().recordOmission();
    }
  }

  /** Records one version under each common prefix of {@code page}, which shows no more. */
  void recordCommonPrefixes(ListObjectVersionsResponse page) {
    List<VersionReference> versions = new ArrayList<>();
    try {
      for (CommonPrefix entry : page.commonPrefixes()) {
        String prefix = decodeKey(entry.prefix(), page.encodingType());
        // The first entry can be MinIO's placeholder of the directory.
        versions.addAll(listReferences(readPage(startRequest(prefix).maxKeys(2))));
      }
    } catch (SdkException e) {
      recorder.context().recordOmission();
    }
    recorder.recordReads(versions);
  }

  /**
   * Returns the key marker after the last key or common prefix of {@code page}, if the reply cannot
   * depend on its further versions. A common prefix shows only that it has some current object.
   */
  private static Optional<String> findSkipMarker(
      ListObjectVersionsResponse page, List<VersionReference> listed, List<String> commonPrefixes) {
    List<String> keys =
        listed.stream().map(VersionReference::key).sorted(VersionLookup::compareKeys).toList();
    if (keys.size() < RECENT_VERSION_COUNT) {
      return Optional.empty();
    }
    String lastKey = keys.get(keys.size() - 1);
    String earlierKey = keys.get(keys.size() - RECENT_VERSION_COUNT);
    return commonPrefixes.stream()
        .filter(prefix -> earlierKey.startsWith(prefix) && lastKey.startsWith(prefix))
        .filter(prefix -> hasCurrentObject(page, prefix))
        .map(prefix -> prefix + MAX_CHARACTER)
        .filter(marker -> compareKeys(marker, lastKey) > 0)
        .findFirst()
        .or(() -> Optional.of(lastKey).filter(earlierKey::equals));
  }

  private static boolean hasCurrentObject(ListObjectVersionsResponse page, String prefix) {
    return page.versions().stream()
        .filter(entry -> Boolean.TRUE.equals(entry.isLatest()))
        .map(
            entry ->
                VersionReference.createReference(
                    decodeKey(entry.key(), page.encodingType()), entry.versionId(), null))
        .anyMatch(version -> version.key().startsWith(prefix) && !version.isDirectoryPlaceholder());
  }

  /** MinIO serves {@code a/b}, but does not list it while {@code a} has a version. */
  private void recordHiddenKey(String key) {
    try {
      recordHead(key, null);
    } catch (S3Exception e) {
      if (e.statusCode() >= 500 || e.awsErrorDetails() == null) {
        throw e;
      }
      // The key has no version unless the reply names one, such as a delete marker.
      e.awsErrorDetails()
          .sdkHttpResponse()
          .firstMatchingHeader("x-amz-version-id")
          .ifPresent(id -> recorder.recordReads(List.of(new VersionReference(key, id, 0))));
    }
  }

  private VersionReference recordHead(String key, @Nullable String versionId) {
    HeadObjectResponse head =
        client.headObject(
            request ->
                request
                    .bucket(recorder.names().bucket())
                    .key(key)
                    .versionId(versionId)
                    .overrideConfiguration(createOverrides()));
    VersionReference version =
        VersionReference.createReference(key, head.versionId(), head.lastModified());
    recorder.recordReads(List.of(version));
    return version;
  }

  private List<VersionReference> listRecentVersions(String key) {
    try {
      ListObjectVersionsResponse page = readPage(startRequest(key).maxKeys(RECENT_VERSION_COUNT));
      return listReferences(page).stream().filter(version -> version.key().equals(key)).toList();
    } catch (S3Exception e) {
      if (e.awsErrorDetails() != null
          && VersionReference.INVALID_KEY_ERROR_CODES.contains(
              String.valueOf(e.awsErrorDetails().errorCode()))) {
        return List.of();
      }
      throw e;
    }
  }

  private ListObjectVersionsRequest.Builder startRequest(@Nullable String prefix) {
    return ListObjectVersionsRequest.builder()
        .bucket(recorder.names().bucket())
        .prefix(prefix)
        // XML cannot represent every character of a key.
        .encodingType(EncodingType.URL);
  }

  private ListObjectVersionsResponse readPage(ListObjectVersionsRequest.Builder request) {
    AtomicReference<ListObjectVersionsResponse> page = new AtomicReference<>();
    request.overrideConfiguration(
        createOverrides().toBuilder()
            .putExecutionAttribute(LookupInterceptor.SERVER_PAGE, page)
            .build());
    client.listObjectVersions(request.build());
    return requireNonNull(page.get());
  }

  private AwsRequestOverrideConfiguration createOverrides() {
    AwsRequestOverrideConfiguration.Builder overrides =
        AwsRequestOverrideConfiguration.builder().putExecutionAttribute(IS_LOOKUP, true);
    origin
        .overrideConfiguration()
        .ifPresent(
            original -> {
              original.credentialsIdentityProvider().ifPresent(overrides::credentialsProvider);
              original.apiCallTimeout().ifPresent(overrides::apiCallTimeout);
            });
    return overrides.build();
  }
}
