package io.crosscut.s3.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.config.CharCodingConfig;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * An HTTP client that can send header values outside ASCII, one byte for each character. The SDK
 * signs such a value as UTF-8, sends it as ISO 8859-1, and replaces the bytes 0x80 to 0x9F. So
 * these headers are added after the signature, and their requests use other connections.
 */
public final class RawHeaders implements SdkHttpClient {
  private static final ScopedValue<Map<String, String>> HEADERS = ScopedValue.newInstance();

  /** The entity sets the length, and the signature omits the expectation. */
  private static final Set<String> SKIPPED_HEADERS = Set.of("content-length", "expect");

  /** Each metadata key is a header, and 2 KB hold about 1,000. The defaults are 100 and 8 KiB. */
  private static final Http1Config REPLY_LIMITS =
      Http1Config.custom().setMaxHeaderCount(4096).setMaxLineLength(32 << 10).build();

  private final SdkHttpClient sdkClient;
  private final SSLContext tls;
  private final Duration timeout;

  /** Created for the first request that needs it. */
  private @Nullable CloseableHttpClient rawClient;

  RawHeaders(SdkHttpClient sdkClient, SSLContext tls, Duration timeout) {
    this.sdkClient = sdkClient;
    this.tls = tls;
    this.timeout = timeout;
  }

  private synchronized CloseableHttpClient getRawClient() {
    if (rawClient == null) {
      rawClient = createRawClient(tls, timeout);
    }
    return rawClient;
  }

  static CloseableHttpClient createRawClient(SSLContext tls, Duration timeout) {
    return HttpClients.createMinimal(
        PoolingHttpClientConnectionManagerBuilder.create()
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .http1Config(REPLY_LIMITS)
                    .responseParserFactory(new DefaultHttpResponseParserFactory(REPLY_LIMITS))
                    .charCodingConfig(CharCodingConfig.custom().setCharset(ISO_8859_1).build())
                    .build())
            .setTlsSocketStrategy(
                new DefaultClientTlsStrategy(
                    tls, HostnameVerificationPolicy.CLIENT, new DefaultHostnameVerifier()))
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(Timeout.of(timeout))
                    .setSocketTimeout(Timeout.of(timeout))
                    .build())
            .setMaxConnPerRoute(S3Clients.MAX_CONNECTION_COUNT)
            .setMaxConnTotal(S3Clients.MAX_CONNECTION_COUNT)
            .build());
  }

  /** Returns {@code request}, which has a short reply, with the additional {@code headers}. */
  public static <T> Bucket.Request<T> addHeaders(
      Map<String, String> headers, Bucket.Request<T> request) {
    return headers.isEmpty()
        ? request
        : client -> ScopedValue.where(HEADERS, headers).call(() -> request.sendRequest(client));
  }

  /** Removes the SDK's defaults of the raw headers, such as Content-Type, before it signs them. */
  static final class DefaultRemover implements ExecutionInterceptor {
    @Override
    public SdkHttpRequest modifyHttpRequest(
        Context.ModifyHttpRequest execution, ExecutionAttributes attributes) {
      if (!HEADERS.isBound()) {
        return execution.httpRequest();
      }
      SdkHttpRequest.Builder request = execution.httpRequest().toBuilder();
      HEADERS.get().keySet().forEach(request::removeHeader);
      return request.build();
    }
  }

  /** Accept-Encoding must not be signed, because a proxy may rewrite it. */
  private static HttpExecuteRequest addListingCompression(HttpExecuteRequest execution) {
    SdkHttpRequest request = execution.httpRequest();
    if (!request.rawQueryParameters().containsKey("versions")) {
      return execution;
    }
    return HttpExecuteRequest.builder()
        .request(request.toBuilder().putHeader("Accept-Encoding", "gzip").build())
        .contentStreamProvider(execution.contentStreamProvider().orElse(null))
        .metricCollector(execution.metricCollector().orElse(null))
        .build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest execution) {
    if (!HEADERS.isBound()) {
      return sdkClient.prepareRequest(addListingCompression(execution));
    }
    HttpUriRequestBase request = convertRequest(execution);
    HEADERS.get().forEach(request::addHeader);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        return getRawClient().execute(request, RawHeaders::convertResponse);
      }

      @Override
      public void abort() {
        request.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return sdkClient.clientName();
  }

  @Override
  public synchronized void close() {
    sdkClient.close();
    if (rawClient != null) {
      rawClient.close(CloseMode.IMMEDIATE);
    }
  }

  private static HttpUriRequestBase convertRequest(HttpExecuteRequest execution) {
    SdkHttpRequest signed = execution.httpRequest();
    HttpUriRequestBase request = new HttpUriRequestBase(signed.method().name(), signed.getUri());
    signed.forEachHeader(
        (name, values) -> {
          if (!SKIPPED_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            values.forEach(value -> request.addHeader(name, value));
          }
        });
    long contentBytes = signed.firstMatchingHeader("Content-Length").map(Long::valueOf).orElse(0L);
    execution
        .contentStreamProvider()
        .ifPresent(
            content ->
                request.setEntity(new InputStreamEntity(content.newStream(), contentBytes, null)));
    return request;
  }

  static SdkHttpResponse convertHead(ClassicHttpResponse response) {
    SdkHttpResponse.Builder head = SdkHttpResponse.builder().statusCode(response.getCode());
    for (Header header : response.getHeaders()) {
      head.appendHeader(header.getName(), header.getValue());
    }
    return head.build();
  }

  private static HttpExecuteResponse convertResponse(ClassicHttpResponse response)
      throws IOException {
    byte[] body =
        response.getEntity() == null ? new byte[0] : EntityUtils.toByteArray(response.getEntity());
    return HttpExecuteResponse.builder()
        .response(convertHead(response))
        .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body)))
        .build();
  }
}
