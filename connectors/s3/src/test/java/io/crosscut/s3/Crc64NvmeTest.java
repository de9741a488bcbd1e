package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.ValueCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;

/** AWS gives an object this checksum unless its upload has another. */
class Crc64NvmeTest {
  private static final String CONTENT = "123456789";

  /** The check value of the algorithm, 0xAE8B14860A799888. */
  private static final String CHECKSUM = "rosUhgp5mIg=";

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
  void intactObjectIsBackedUp() throws Exception {
    bucket.plainClient.putObject(
        request -> request.bucket(bucket.name).key("key").checksumCRC64NVME(CHECKSUM),
        RequestBody.fromString(CONTENT));

    assertThat(TestBackup.seedBucket(bucket).getTexts()).isEqualTo(Map.of("key", CONTENT));
    assertThat(
            bucket
                .plainClient
                .headObject(r -> r.bucket(bucket.name).key("key").checksumMode("ENABLED"))
                .checksumCRC64NVME())
        .isEqualTo(CHECKSUM);
  }

  @Test
  void damagedReplyIsRejected() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("x-amz-checksum-crc64nvme", CHECKSUM);
            exchange.getResponseHeaders().add("Last-Modified", "Fri, 01 Jan 2100 00:00:00 GMT");
            exchange.sendResponseHeaders(200, CONTENT.length());
            exchange.getResponseBody().write(CONTENT.replace('5', '4').getBytes(UTF_8));
          }
        });
    server.start();
    bucket.endpoints.set(0, "http://127.0.0.1:" + server.getAddress().getPort());
    try (Bucket client = new Bucket(bucket.createConfig(), Duration.ofMinutes(1))) {
      ObjectVersion version = new ObjectVersion("key", "1", 0, CONTENT.length(), false);

      assertThatThrownBy(() -> client.readValue(version)).hasMessageContaining("CRC64NVME");
      assertThatThrownBy(() -> client.downloadNewest("key", new ValueCache()))
          .hasMessageContaining("CRC64NVME");
    } finally {
      server.stop(0);
    }
  }
}
