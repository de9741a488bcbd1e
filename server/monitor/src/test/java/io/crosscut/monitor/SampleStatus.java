package io.crosscut.monitor;

import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.monitor.DashboardRoutes.DashboardData;
import io.crosscut.platform.codec.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Statuses derived from the document that the browser tests use. */
final class SampleStatus {
  private SampleStatus() {}

  static JsonNode readDocument() throws IOException {
    return Json.MAPPER.readTree(Resources.readText("healthy.json"));
  }

  /**
   * Returns the healthy reading, with the fields of its status that {@code changes} has replaced.
   */
  static StatusReading createReading(Map<String, ?> changes) throws IOException {
    JsonNode document = readDocument();
    document.withObjectProperty("status").setAll(Json.MAPPER.<ObjectNode>valueToTree(changes));
    DashboardData data = Json.MAPPER.treeToValue(document, DashboardData.class);
    return new StatusReading(data.status(), data.ageHistory(), data.waitMs());
  }

  static StatusReading createStaleReading() throws IOException {
    return createReading(
        Map.of(
            "state",
            "stale",
            "age_ms",
            1200.0,
            "blocking_streams",
            List.of(new BlockingStream("db/0", "its agent is unreachable"))));
  }
}
