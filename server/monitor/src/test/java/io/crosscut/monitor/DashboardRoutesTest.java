package io.crosscut.monitor;

import static io.crosscut.monitor.RawHttp.getPath;
import static io.crosscut.monitor.RawHttp.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DashboardRoutesTest {
  @AutoClose private final PortReservation ports = new PortReservation();
  @AutoClose private ReadOnlyHttpServer server;
  private Address address;
  private volatile StatusSource source = _ -> SampleStatus.createReading(Map.of());

  @BeforeEach
  void startServer() throws IOException {
    UUID clusterId = UUID.fromString(SampleStatus.readDocument().path("cluster_id").asString());
    address = ports.allocateAddress();
    server =
        new ReadOnlyHttpServer(
            "Standby.example",
            DashboardRoutes.createRoutes(
                "standby-0", clusterId, seconds -> source.readStatus(seconds)));
    server.listen(address);
  }

  @Test
  void servesTheDocumentThatTheBrowserTestsUse() throws IOException {
    String response = getPath(address, "/status.json?history_s=6");
    assertThat(Json.MAPPER.readTree(response.substring(response.indexOf('{'))))
        .isEqualTo(SampleStatus.readDocument());
  }

  @Test
  void servesEveryFileThatThePageNeeds() throws IOException {
    Pattern reference = Pattern.compile("\"(?:\\./)?(\\w+\\.(?:js|css))\"");
    List<String> paths = new ArrayList<>(List.of("/"));
    for (int index = 0; index < paths.size(); index++) {
      String response = getPath(address, paths.get(index));
      assertThat(response)
          .startsWith("HTTP/1.1 200")
          .containsIgnoringCase("Content-Security-Policy: default-src 'none'");
      reference
          .matcher(response)
          .results()
          .map(match -> "/" + match.group(1))
          .filter(path -> !paths.contains(path))
          .forEach(paths::add);
    }
    assertThat(paths).contains("/dashboard.css", "/units.js");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /, localhost:8080, 200",
    "GET, /, [::1]:8080, 200",
    "HEAD, /, standby.example, 200",
    "GET, /status.json, other.example:9400, 403",
    "GET, /status.json, 127.0.0.1.other.example, 403",
    "GET, /status.json, localhost.other.example, 403",
    "GET, /status.json, '', 403",
    "POST, /status.json, localhost, 405",
    "GET, /../response-headers.properties, localhost, 404",
    "GET, /status.json?history_s=3601, localhost, 400",
    "GET, /status.json?history_s=-1, localhost, 400"
  })
  void checksHostMethodAndPath(String method, String path, String host, int expectedCode)
      throws IOException {
    assertThat(sendRequest(address, method, path, host)).startsWith("HTTP/1.1 " + expectedCode);
  }

  @Test
  void backupIsHealthyOnlyWhileItIsProvenFresh() throws IOException {
    assertThat(getPath(address, "/health/backup")).startsWith("HTTP/1.1 200");
    source = _ -> SampleStatus.createStaleReading();
    assertThat(getPath(address, "/health/backup"))
        .startsWith("HTTP/1.1 503")
        .contains("db/0: its agent is unreachable");
    source =
        _ -> {
          throw new IOException("no standby can answer");
        };
    assertThat(getPath(address, "/health/backup"))
        .startsWith("HTTP/1.1 503")
        .contains("no standby can answer");
  }
}
