package io.crosscut.monitor;

import static io.crosscut.monitor.RawHttp.getPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class PublicStatusTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "source objects-0: object 'account-17' in objects/1 is damaged (blob is missing)",
        "source objects-0 fails, and its agent retries: cannot read\naccount-17"
      })
  void endpointsShowTheSourceWithoutTheKey(String reason) throws IOException {
    JsonNode sources = SampleStatus.readDocument().at("/status/sources");
    ((ObjectNode) sources.get(0))
        .put("blocking", true)
        .withArrayProperty("streams")
        .add("objects/1");
    StatusReading reading =
        SampleStatus.createReading(
            Map.of(
                "sources",
                sources,
                "state",
                "stale",
                "blocking_streams",
                List.of(new BlockingStream("objects/1", reason))));
    try (PortReservation ports = new PortReservation();
        ReadOnlyHttpServer server =
            new ReadOnlyHttpServer(
                "localhost",
                DashboardRoutes.createRoutes("standby-0", new UUID(1, 1), _ -> reading))) {
      Address address = ports.allocateAddress();
      server.listen(address);
      for (String path : List.of("/status.json", "/health/backup")) {
        assertThat(getPath(address, path))
            .contains("source objects-0")
            .doesNotContain("account-17");
      }
    }
  }
}
