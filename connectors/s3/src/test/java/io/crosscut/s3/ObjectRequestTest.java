package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.ValueCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;

/** The requests for objects bypass the SDK's pipeline, and must keep its behaviour. */
class ObjectRequestTest {
  private static final byte[] CONTENT = "123456789".getBytes(UTF_8);
  private static final ObjectVersion VERSION =
      new ObjectVersion("key", "1", 0, CONTENT.length, false);

  private TestBucket bucket;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @Test
  void pathsEqualThoseOfTheSdk() throws Exception {
    List<String> uris = new CopyOnWriteArrayList<>();
    Bucket client =
        connectTo(
            exchange -> {
              try (exchange) {
                uris.add(exchange.getRequestURI().toString());
                exchange.sendResponseHeaders(200, -1);
              }
            });

    for (String key :
        List.of("a/b", "/a", "//a//b/", "a/../b", "./a/.", "a +%41?#&=*~\u00e9\u0001")) {
      var _ = client.hasVersion(key, "v+/= 1");
      var _ =
          client.callServer(
              "read",
              sdk -> sdk.headObject(r -> r.bucket(bucket.name).key(key).versionId("v+/= 1")));

      assertThat(uris).hasSize(2).containsOnly(uris.getLast());
      uris.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CRC32", "CRC32C", "MD5", "SHA1", "SHA256", "SHA512"})
  void contentIsComparedWithItsChecksum(String algorithm) throws Exception {
    SdkChecksum checksum = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.fromValue(algorithm));
    checksum.update(CONTENT);
    String expected = Base64.getEncoder().encodeToString(checksum.getChecksumBytes());
    AtomicReference<byte[]> sentContent = new AtomicReference<>(CONTENT);
    Bucket client =
        connectTo(
            exchange -> {
              try (exchange) {
                if ("ENABLED"
                    .equals(exchange.getRequestHeaders().getFirst("x-amz-checksum-mode"))) {
                  exchange.getResponseHeaders().add("x-amz-checksum-" + algorithm, expected);
                }
                exchange.getResponseHeaders().add("Last-Modified", "Fri, 01 Jan 2100 00:00:00 GMT");
                exchange.sendResponseHeaders(200, CONTENT.length);
                exchange.getResponseBody().write(sentContent.get());
              }
            });
    assertThat(client.readValue(VERSION)).endsWith(CONTENT);

    sentContent.set("123446789".getBytes(UTF_8));

    assertThatThrownBy(() -> client.readValue(VERSION)).hasMessageContaining(algorithm);
    assertThatThrownBy(() -> client.downloadNewest("key", new ValueCache()))
        .hasMessageContaining(algorithm);
  }

  private Bucket connectTo(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    var _ = bucket.<AutoCloseable>registerResource(() -> server.stop(0));
    bucket.endpoints.set(0, "http://127.0.0.1:" + server.getAddress().getPort());
    return bucket.registerResource(new Bucket(bucket.createConfig(), Duration.ofMinutes(1)));
  }
}
