package io.crosscut.s3.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.CRC32;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.CRC32C;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.MD5;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA1;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA256;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA512;

import io.crosscut.s3.S3Config;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends the GET and HEAD requests for objects to one endpoint. It uses the SDK's signer, but not
 * its request pipeline, which is too slow for the peak: see journal/s3-at-the-peak.md. Thread-safe.
 */
final class ObjectClient {
  private record SdkDigest(SdkChecksum checksum) implements ValidatingStream.Digest {
    @Override
    public void addBytes(byte[] bytes, int offset, int length) {
      checksum.update(bytes, offset, length);
    }

    @Override
    public byte[] getChecksum() {
      return checksum.getChecksumBytes();
    }
  }

  private static final List<ChecksumAlgorithm> SDK_ALGORITHMS =
      List.of(CRC32, CRC32C, MD5, SHA1, SHA256, SHA512);
  private static final int MAX_ERROR_BYTES = 64 << 10;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([^<]*)");
  private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)");

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final S3Config config;
  private final URI endpoint;
  private final AwsCredentialsProvider credentials;
  private final CloseableHttpClient httpClient;
  private final RequestConfig requestConfig;

  ObjectClient(
      S3Config config,
      URI endpoint,
      AwsCredentialsProvider credentials,
      CloseableHttpClient httpClient,
      Duration timeout) {
    this.config = config;
    this.endpoint = endpoint;
    this.credentials = credentials;
    this.httpClient = httpClient;
    requestConfig = RequestConfig.custom().setConnectionRequestTimeout(Timeout.of(timeout)).build();
  }

  /**
   * Requests a version, or the newest one if {@code versionId} is null. Without a {@code range},
   * the content throws at its end unless it has the checksum of its upload.
   *
   * @throws S3Exception unless the status code is from 200 to 299
   */
  ResponseInputStream<SdkHttpResponse> getObject(
      String key, @Nullable String versionId, @Nullable String range) throws IOException {
    SdkHttpRequest.Builder request = createRequest(SdkHttpMethod.GET, key, versionId);
    return sendRequest(
        range == null
            ? request.putHeader("x-amz-checksum-mode", "ENABLED")
            : request.putHeader("Range", range));
  }

  /** Acts like {@link #getObject} without the content. */
  SdkHttpResponse headObject(String key, @Nullable String versionId) throws IOException {
    try (var reply = sendRequest(createRequest(SdkHttpMethod.HEAD, key, versionId))) {
      return reply.response();
    }
  }

  void close() {
    httpClient.close(CloseMode.IMMEDIATE);
  }

  private SdkHttpRequest.Builder createRequest(
      SdkHttpMethod method, String key, @Nullable String versionId) {
    String path = "/" + config.bucket() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder().method(method).uri(endpoint).encodedPath(path);
    return versionId == null ? request : request.putRawQueryParameter("versionId", versionId);
  }

  private ResponseInputStream<SdkHttpResponse> sendRequest(SdkHttpRequest.Builder unsigned)
      throws IOException {
    SdkHttpRequest signed =
        signer
            .sign(
                signing ->
                    signing
                        .request(unsigned.build())
                        .identity(credentials.resolveCredentials())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, config.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request();
    HttpUriRequestBase request = new HttpUriRequestBase(signed.method().name(), signed.getUri());
    // As in the SDK, this keeps a proxy from merging the slashes. It does not affect the signature.
    request.setPath(request.getPath().replace("//", "/%2F"));
    request.setConfig(requestConfig);
    signed.forEachHeader((name, values) -> values.forEach(value -> request.addHeader(name, value)));
    ClassicHttpResponse response = httpClient.executeOpen(HttpHost.create(endpoint), request, null);
    try {
      SdkHttpResponse head = RawHeaders.convertHead(response);
      InputStream content =
          response.getEntity() == null
              ? InputStream.nullInputStream()
              : response.getEntity().getContent();
      if (!head.isSuccessful()) {
        long contentBytes =
            response.getEntity() == null ? 0 : response.getEntity().getContentLength();
        throw readError(head, content, contentBytes, request);
      }
      boolean isWhole = signed.method() == SdkHttpMethod.GET && head.statusCode() == 200;
      return new ResponseInputStream<>(
          head,
          AbortableInputStream.create(
              isWhole ? wrapContent(head, content) : content, request::abort),
          Duration.ZERO);
    } catch (IOException e) {
      request.abort();
      throw e;
    }
  }

  private static S3Exception readError(
      SdkHttpResponse head, InputStream content, long contentBytes, HttpUriRequestBase request)
      throws IOException {
    // MinIO closes the connection after a denied GET, without announcing that. Reading the end of
    // the content would return the connection to the pool.
    int maxBytes =
        head.statusCode() == 403 && contentBytes > 0
            ? (int) Math.min(contentBytes, MAX_ERROR_BYTES)
            : MAX_ERROR_BYTES;
    byte[] bytes = content.readNBytes(maxBytes);
    if (bytes.length == maxBytes) {
      request.abort();
    } else {
      content.close();
    }
    String body = new String(bytes, UTF_8);
    AwsErrorDetails details =
        AwsErrorDetails.builder()
            .serviceName("S3")
            .errorCode(findElement(ERROR_CODE, body))
            .errorMessage(findElement(ERROR_MESSAGE, body))
            .sdkHttpResponse(head)
            .build();
    return (S3Exception)
        S3Exception.builder()
            .awsErrorDetails(details)
            .statusCode(head.statusCode())
            .requestId(head.firstMatchingHeader("x-amz-request-id").orElse(null))
            .build();
  }

  private static String findElement(Pattern element, String body) {
    Matcher matcher = element.matcher(body);
    return matcher.find() ? matcher.group(1) : "";
  }

  private static InputStream wrapContent(SdkHttpResponse head, InputStream original) {
    InputStream content = original;
    for (ChecksumAlgorithm algorithm : SDK_ALGORITHMS) {
      content =
          ValidatingStream.wrapContent(
              head,
              content,
              algorithm.algorithmId(),
              () -> new SdkDigest(SdkChecksum.forAlgorithm(algorithm)));
    }
    return XxHashValidation.wrapContent(head, Crc64NvmeValidation.wrapContent(head, content));
  }
}
