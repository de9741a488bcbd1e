package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.listProcessesUsing;
import static io.crosscut.systemtests.CrosscutProcess.runInProcess;
import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.Json;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code bench} on four hosts, each of which is a process with its own loopback address. */
class BenchHostsTest {
  private static final int OBSERVER = 0;
  private static final int FIRST_LOAD_HOST = 1;
  private static final int SECOND_LOAD_HOST = 2;
  private static final int STANDBY_HOST = 3;

  /** Both load hosts overwrite, read and delete the same few keys of the workload. */
  private static final String SHARED_KEY_CHAIN =
      """

      [initial]
      rows = { key = "merchant", data = "row" }

      [[chain]]
      name = "account"
      arrivals = "even"
      rate = 40
      steps = [
        { id = "read", op = "db.get", key = "same:merchant" },
        { id = "write", op = "db.put", key = "same:merchant", data = "row" },
        { id = "close", op = "db.delete", key = "merchant", probability = 0.2 },
        { id = "audit", op = "object.put", key = "new", data = "row", refs = "write", handoff = true },
      ]
      """;

  private final String addressPrefix = "127.2." + new SecureRandom().nextInt(256) + ".";
  private final List<CrosscutProcess> hosts = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void killHosts() {
    hosts.forEach(host -> host.getHandle().destroyForcibly());
  }

  @Test
  @Tag("latency")
  void eachHostAppliesItsFaultsAndAllWritesAreChecked() throws Exception {
    startHosts(
        24,
        """
        faults = [
          { at_s = 1, do = "add_partitions", topic = "settlement", count = 1 },
          { at_s = 3, for_s = 1, do = "kill", target = "coordinator" },
          { at_s = 6, for_s = 2, do = "partition", target = "source_host:hottest", from = "standby" },
          { at_s = 10, for_s = 2, do = "set_link", mbit_s = 0 },
          { at_s = 13, do = "set_link", rtt_ms = 500 },
          { at_s = 14, do = "power_loss", target = "standby:1" },
          { at_s = 17, for_s = 1, do = "pause_repeatedly", target = "shard:hottest", every_ms = 300, pause_ms = 20 },
          { at_s = 19, do = "rolling_restart", target = "agent:any", count = 1, down_s = 0.2 },
          { at_s = 24, do = "region_loss" },
        ]
        restores = [{ at_s = 25, cuts = ["newest"], resume_consumers = true }]
        """);
    waitUntil(
        "the region is lost",
        () -> hosts.get(STANDBY_HOST).readErrorOutput().contains("Fault: region_loss"));
    hosts.get(STANDBY_HOST).getHandle().destroyForcibly();

    JsonNode report = awaitReport(OBSERVER, 0);
    assertThat(awaitReport(FIRST_LOAD_HOST, 0)).isEqualTo(report);
    assertThat(awaitReport(SECOND_LOAD_HOST, 0)).isEqualTo(report);
    assertThat(report.path("chains").findValues("started").stream().map(JsonNode::asInt))
        .as("each instance of payment and of account starts on one host")
        .contains(24 * 30, 24 * 40);
    assertThat(report.at("/offered_per_s/objects").asDouble()).isBetween(69.0, 71.0);
    assertThat(report.at("/faults/2/max_loss_window_ms").asDouble())
        .as("a source host that is cut off blocks the cut")
        .isGreaterThan(1500);
    assertThat(report.at("/faults/3/max_loss_window_ms").asDouble())
        .as("the link is down")
        .isGreaterThan(1500);
    assertThat(report.at("/faults/4/do").asString()).isEqualTo("power_loss");
    assertThat(report.at("/faults/4/disk_changes").isInt()).isTrue();
    assertThat(report.path("leader_changes").asInt()).isPositive();
    assertThat(report.path("restores")).hasSize(2);
    assertThat(report.at("/restores/0/records").asLong()).isGreaterThan(1000);
    assertThat(report.path("loss_window_error_ms").asDouble()).isPositive();
    assertThat(report.path("hosts").findValues("lost_at_s").stream().map(JsonNode::isNumber))
        .containsExactly(false, false, false, true);
    assertThat(report.path("skipped").findValuesAsString("what"))
        .contains("link", "set_link at 13.0 s", "measurements of host " + getHost(STANDBY_HOST));
    waitUntil("all processes have ended", () -> listProcessesUsing(directory).isEmpty());
  }

  @Test
  void lostLoadHostFailsTheRunWithAReport() throws Exception {
    startHosts(6, "", "--no-restore");
    killDuringLoad(SECOND_LOAD_HOST);

    JsonNode report = awaitReport(OBSERVER, 1);
    assertThat(report.path("errors").toString())
        .contains("the writes of the lost host " + getHost(SECOND_LOAD_HOST));
    assertThat(report.at("/checked/cuts").asInt()).isPositive();
    assertThat(awaitReport(STANDBY_HOST, 1)).isEqualTo(report);
  }

  @Test
  void hostsThatLoseTheObserverStopAndWriteTheirOwnReports() throws Exception {
    startHosts(3600, "faults = [{ at_s = 3000, do = 'kill', target = 'coordinator' }]");
    killDuringLoad(OBSERVER);

    for (int host : List.of(FIRST_LOAD_HOST, STANDBY_HOST)) {
      assertThat(awaitReport(host, 1).path("errors").toString())
          .contains("host " + getHost(OBSERVER) + " was lost");
    }
    waitUntil("all processes have ended", () -> listProcessesUsing(directory).isEmpty());
  }

  private void startHosts(int durationS, String schedule, String... options) throws IOException {
    Path workloadFile = SmallWorkload.writeFile(directory, durationS, schedule + SHARED_KEY_CHAIN);
    Path hostsFile =
        Files.writeString(
            directory.resolve("hosts.toml"),
            """
            observer = "%1$s"
            load = ["%2$s", "%3$s"]
            coordinators = ["%1$s", "%2$s", "%3$s"]
            standbys = ["%1$s", "%2$s", "%4$s"]
            database = ["%2$s"]
            queue = ["%3$s"]
            objects = ["%3$s"]
            external_faults = ["%4$s"]
            """
                .formatted(IntStream.range(0, 4).mapToObj(this::getHost).toArray()));
    List<Object> command = List.of("bench", "--workload", workloadFile, "--hosts", hostsFile);
    runInProcess(Stream.concat(command.stream(), Stream.of("--issue-certificates")))
        .requireSuccess();
    Files.delete(directory.resolve("tls/authority.pem"));
    for (int index = 0; index < 4; index++) {
      List<Object> arguments = new ArrayList<>(command);
      arguments.addAll(List.of("--host", getHost(index), "--report", getReportFile(index)));
      arguments.addAll(List.of("--dir", directory.resolve("run-" + index)));
      arguments.addAll(List.of(options));
      hosts.add(new CrosscutProcess(directory, arguments.toArray()));
    }
  }

  private void killDuringLoad(int index) throws Exception {
    for (CrosscutProcess host : hosts) {
      waitUntil("the load starts", () -> host.readErrorOutput().contains("Running small"));
    }
    hosts.get(index).getHandle().destroyForcibly();
  }

  private JsonNode awaitReport(int index, int expectedExitCode) throws Exception {
    Result result = hosts.get(index).awaitResult();
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    assertThat(getReportFile(index)).as(result.toString()).exists();
    return Json.MAPPER.readTree(getReportFile(index));
  }

  private String getHost(int index) {
    return addressPrefix + (index + 1);
  }

  private Path getReportFile(int index) {
    return directory.resolve("report-" + index + ".json");
  }
}
