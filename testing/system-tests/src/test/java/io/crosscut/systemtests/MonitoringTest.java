package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.link.LinkClient;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.platform.Address;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MonitoringTest {
  private static final Path RULES_FILE = Path.of("../../packaging/prometheus/alerts.yml");
  private static final String METRIC_NAME = "crosscut_\\w+";

  /** These need an archive, a follower or a bucket. {@code OptionalMetricsTest} checks them. */
  private static final Set<String> OPTIONAL_METRICS =
      Set.of(
          "crosscut_archive_failing",
          "crosscut_archived_epoch",
          "crosscut_follower_epoch",
          "crosscut_follower_lagging",
          "crosscut_source_all_objects_age_seconds");

  @TempDir Path directory;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();

  @Test
  void everyAlertHasARunbookEntryAndATest() throws IOException {
    Set<String> alerts = findMatches("(?<=alert: )\\w+", Files.readString(RULES_FILE));
    assertThat(alerts)
        .isNotEmpty()
        .isEqualTo(
            findMatches(
                "(?<=## )Crosscut\\w+", Files.readString(Path.of("../../docs/guides/runbook.md"))))
        .isEqualTo(
            findMatches(
                "Crosscut\\w+",
                Files.readString(
                    Path.of("../../server/monitor/src/test/prometheus/alerts-test.yml"))));
  }

  @Test
  void clusterExportsItsMetricsAndReportsAnOutageAndAPromotion() throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    Path configFile = LocalCluster.getConfigFile(clusterDirectory);
    try {
      runCommand("local", "up", "--dir", clusterDirectory).requireSuccess();
      checkExportedMetrics(configFile);
      checkLinkOutage(ConfigFiles.read(configFile), clusterDirectory.resolve("logs"));
      checkPromotion(configFile);
      checkAddedGroup(configFile);
    } finally {
      runCommand("local", "down", "--dir", clusterDirectory);
    }
  }

  private void checkExportedMetrics(Path configFile) throws Exception {
    StringBuilder metrics = new StringBuilder();
    for (JsonNode group : runCommand("endpoints", "--config", configFile, "--json").parseJson()) {
      for (JsonNode target : group.path("targets")) {
        Address address = Address.parse(target.asString());
        waitUntil(address + " is ready", () -> isSuccessful(address, "/health/ready"));
        String text = getPath(address, "/metrics").body();
        group
            .path("labels")
            .forEachEntry((name, value) -> assertThat(text).contains(name + "=" + value));
        metrics.append(text);
      }
    }
    Set<String> metricNames = findMatches("(?m)^" + METRIC_NAME, metrics);
    assertThat(metricNames).doesNotContainAnyElementsOf(OPTIONAL_METRICS);
    metricNames.addAll(OPTIONAL_METRICS);
    assertThat(metricNames)
        .containsAll(findMatches(METRIC_NAME, Files.readString(RULES_FILE)))
        .isEqualTo(
            findMatches(METRIC_NAME, Files.readString(Path.of("../../docs/guides/monitoring.md"))));
    assertThat(findMatches("crosscut_agent_spare\\{.*} 1", metrics))
        .hasSameSizeAs(ConfigFiles.read(configFile).agents());
    assertThat(metrics)
        .contains("state=\"promoted\"", "state=\"diverged\"", "member=", "source=", "group=");
  }

  private void checkLinkOutage(ClusterConfig config, Path logDirectory) throws Exception {
    StandbyConfig standby = config.standbys().getFirst();
    Path logFile = logDirectory.resolve(standby.name() + ".log");
    try (LinkClient link = new LinkClient(config.link().controlAddress())) {
      link.sendRequest(LinkRequest.TAKE_DOWN);
      waitUntil(
          "the outage is reported",
          () -> {
            HttpResponse<String> response = getPath(standby.httpAddress(), "/health/backup");
            return response.statusCode() == 503
                && response.body().contains("the primary region is unreachable");
          });
      waitUntil("the outage is logged", () -> readIncidentLevels(logFile).endsWith("WARN"));
      assertThat(getPath(standby.httpAddress(), "/metrics").body())
          .containsPattern("crosscut_cut_age_seconds\\{.*} [1-9]");
      link.sendRequest(LinkRequest.BRING_UP);
    }
    waitUntil("the recovery is logged", () -> readIncidentLevels(logFile).endsWith("INFO"));
    // A slow machine can cause further incidents.
    assertThat(readIncidentLevels(logFile)).matches("(WARN INFO ?)+");
    JsonNode data =
        Json.MAPPER.readTree(getPath(standby.httpAddress(), "/status.json?history_s=600").body());
    assertThat(data.at("/age_history/peak_ages_ms").valueStream())
        .hasSize(600)
        .anyMatch(ageMs -> ageMs.asLong() >= 1000);
  }

  private void checkPromotion(Path configFile) throws Exception {
    JsonNode promotion =
        runCommand(
                "promote",
                "--config",
                configFile,
                "--output",
                directory.resolve("promoted"),
                "--no-start",
                "--json")
            .parseJson();
    CrosscutProcess.Result status = runCommand("status", "--config", configFile, "--max-age", "1h");
    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.output())
        .contains(
            "cut "
                + promotion.path("epoch")
                + " was promoted to timeline 2 in "
                + promotion.path("location").asString())
        .doesNotContain("Blocked by");
  }

  private void checkAddedGroup(Path configFile) throws Exception {
    Address dashboard = ConfigFiles.read(configFile).standbys().getFirst().httpAddress();
    CrosscutProcess watch =
        new CrosscutProcess(directory, "status", "--config", configFile, "--watch", "--json");
    try (PortReservation ports = new PortReservation()) {
      waitUntil("the watch runs", () -> !watch.readOutput().isEmpty());
      StringBuilder tables = new StringBuilder();
      for (String name : List.of("added-0", "added-1", "added-2")) {
        tables.append(
            "\n[[standby]]\nname = '%s'\ngroup = 2\naddress = '%s'\nlink_address = '%s'\ndata_directory = '%s'\n"
                .formatted(
                    name,
                    ports.allocateAddress(),
                    ports.allocateAddress(),
                    directory.resolve(name)));
      }
      Files.writeString(configFile, tables, StandardOpenOption.APPEND);
      waitUntil("the watch lists the added group", () -> watch.readOutput().contains("added-2"));
      waitUntil(
          "the dashboard lists the added group",
          () -> getPath(dashboard, "/status.json").body().contains("added-2"));
    } finally {
      watch.getHandle().destroyForcibly();
    }
  }

  private static String readIncidentLevels(Path logFile) throws IOException {
    return Pattern.compile("(WARN|INFO) NodeMonitor - the (age of the )?backup")
        .matcher(Files.readString(logFile))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.joining(" "));
  }

  private static Set<String> findMatches(String regex, CharSequence text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean isSuccessful(Address address, String path) throws InterruptedException {
    try {
      return getPath(address, path).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  private HttpResponse<String> getPath(Address address, String path)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private CrosscutProcess.Result runCommand(Object... arguments)
      throws IOException, InterruptedException {
    return CrosscutProcess.runCommand(directory, arguments);
  }
}
