package io.crosscut.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.monitor.ReadOnlyHttpServer.Route;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.metrics.AgeHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The dashboard's files and data, which every standby serves. */
final class DashboardRoutes {
  /** The document that the dashboard polls. {@code node} is the standby that serves it. */
  record DashboardData(
      String node,
      UUID clusterId,
      ClusterStatus status,
      List<Notice> notices,
      AgeHistory ageHistory,
      long waitMs) {}

  private static final List<String> SCRIPTS =
      List.of("dashboard.js", "chart.js", "dom.js", "panels.js", "units.js");
  private static final Pattern HISTORY_QUERY = Pattern.compile("history_s=(\\d{1,4})");

  private DashboardRoutes() {}

  static Map<String, Route> createRoutes(String nodeName, UUID clusterId, StatusSource source) {
    Map<String, Route> routes = new HashMap<>();
    routes.put("/", createFileRoute("index.html", "text/html"));
    routes.put("/dashboard.css", createFileRoute("dashboard.css", "text/css"));
    SCRIPTS.forEach(script -> routes.put("/" + script, createFileRoute(script, "text/javascript")));
    routes.put(
        "/status.json",
        query -> {
          Matcher matcher = HISTORY_QUERY.matcher(query.isEmpty() ? "history_s=0" : query);
          if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > AgeHistory.MAX_SECONDS) {
            return Response.ofLine(
                HTTP_BAD_REQUEST,
                "the only parameter is history_s, from 0 to " + AgeHistory.MAX_SECONDS);
          }
          StatusReading reading = source.readStatus(Integer.parseInt(matcher.group(1)));
          ClusterStatus status = PublicStatus.removeSourceDetails(reading.status());
          DashboardData data =
              new DashboardData(
                  nodeName,
                  clusterId,
                  status,
                  Notice.listNotices(status),
                  reading.ageHistory(),
                  reading.waitMs());
          return new Response(HTTP_OK, "application/json", Json.MAPPER.writeValueAsString(data));
        });
    routes.put(
        "/health/backup",
        _ -> {
          ClusterStatus status = PublicStatus.removeSourceDetails(source.readStatus(0).status());
          return Response.ofHealth(status.state().isFresh(), StatusText.formatSummary(status));
        });
    return routes;
  }

  private static Route createFileRoute(String fileName, String mediaType) {
    return _ ->
        new Response(
            HTTP_OK, mediaType + "; charset=utf-8", Resources.readText("dashboard/" + fileName));
  }
}
