package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MinIO stores no such checksum, so a stub serves it. The values are those of AWS's library. */
class XxHashTest {
  private static final String CONTENT = "Hello world";

  @ParameterizedTest
  @CsvSource({
    "XXHASH64, c500b0c912b376d8",
    "XXHASH3, b6acb9d84a38ff74",
    "XXHASH128, 7351f89812f97382b91d05b31e04dd7f"
  })
  void onlyADamagedReplyIsRejected(String algorithm, String hexChecksum) throws Exception {
    String checksum = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hexChecksum));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String suffix = path.endsWith("multipart") ? "-2" : "";
            exchange.getResponseHeaders().add("x-amz-checksum-" + algorithm, checksum + suffix);
            exchange.sendResponseHeaders(200, CONTENT.length());
            String content = path.endsWith("intact") ? CONTENT : CONTENT.replace('w', 'W');
            exchange.getResponseBody().write(content.getBytes(UTF_8));
          }
        });
    server.start();
    try (TestBucket bucket = new TestBucket()) {
      bucket.endpoints.set(0, "http://127.0.0.1:" + server.getAddress().getPort());
      try (Bucket client = new Bucket(bucket.createConfig(), Duration.ofMinutes(1))) {
        assertThat(readObject(client, "intact")).endsWith(CONTENT);
        assertThat(readObject(client, "multipart")).endsWith("World");
        assertThatThrownBy(() -> readObject(client, "damaged")).hasMessageContaining(algorithm);
      }
    } finally {
      server.stop(0);
    }
  }

  private static String readObject(Bucket client, String key) throws IOException {
    return new String(
        client.readValue(new ObjectVersion(key, "1", 0, CONTENT.length(), false)), UTF_8);
  }
}
