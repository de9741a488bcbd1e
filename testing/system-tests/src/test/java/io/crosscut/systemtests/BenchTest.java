package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.listProcessesUsing;
import static io.crosscut.systemtests.CrosscutProcess.runCommand;
import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class BenchTest {
  private static final String SKIPPED_ON_SATURATED_CPUS = "write_stall check of waits below 250 ms";

  @TempDir Path directory;

  @Test
  @Tag("latency")
  void faultsAreAppliedMeasuredAndSurvived() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(
            directory,
            26,
            """
            faults = [
              { at_s = 3, for_s = 1, do = "pause", target = "coordinator" },
              { at_s = 4, for_s = 1, do = "pause", target = "agent:any" },
              { at_s = 6, for_s = 2, do = "pause", target = "source_host:0" },
              { at_s = 9, for_s = 1, do = "kill", target = "partition:hottest" },
              { at_s = 11, do = "reset_link_connections" },
              { at_s = 12, do = "partition", target = "standby:0", from = "client" },
              { at_s = 13, for_s = 1, do = "wipe", target = "previous" },
              { at_s = 16, for_s = 1, do = "pause_repeatedly", target = "coordinator:any", every_ms = 200, pause_ms = [10, 50] },
              { at_s = 18, for_s = 2, do = "set_link", rtt_ms = 1000 },
              { at_s = 21, do = "rolling_restart", target = "agent:any", count = 1, down_s = 0.5 },
              { at_s = 26, do = "region_loss" },
            ]
            restores = [{ at_s = 28, cuts = ["newest", "at:6"], resume_consumers = true }]
            freshness = [{ tier = "target", from_s = 6, to_s = 9, max_ms = 1000 }]
            """);
    runBench(workloadFile).requireSuccess();

    JsonNode report = readReport();
    assertThat(report.path("violations").propertyNames())
        .containsExactlyInAnyOrder(
            "durability",
            "closure",
            "atomicity",
            "ordering",
            "immutability",
            "age_understated",
            "write_stall");
    assertThat(report.path("violations").valueStream().map(JsonNode::asLong)).containsOnly(0L);
    assertThat(report.path("checked").valueStream().map(JsonNode::asLong))
        .hasSize(3)
        .allMatch(count -> count > 50);
    assertThat(report.at("/offered_per_s/objects").asDouble()).isBetween(29.0, 31.0);
    assertThat(report.path("faults")).hasSize(11);
    assertThat(report.at("/faults/2/max_loss_window_ms").asDouble())
        .as("a paused host blocks the cut: %s", report.path("faults"))
        .isGreaterThan(1800);
    assertThat(report.at("/faults/2/requirements").findValuesAsString("name"))
        .containsExactly("streams_named_s", "other_hosts_lag_s", "recovery_after_return_s");
    assertThat(report.at("/faults/6/nodes/0").asString()).isEqualTo("standby-0");
    assertThat(report.at("/faults/8/max_loss_window_ms").asDouble())
        .as("500 ms one way")
        .isGreaterThan(500);
    assertThat(report.at("/loss_window_ms/p50").asDouble()).isGreaterThan(40);
    assertThat(report.at("/reported_age_ms/max").asDouble()).isGreaterThan(1800);
    assertThat(report.path("seconds_above_1s").asDouble()).isGreaterThan(0.8);
    assertThat(report.at("/freshness/0/passed").asBoolean()).isFalse();
    assertThat(report.at("/bandwidth_bound_ms/max").asDouble()).isGreaterThan(500);
    assertThat(report.at("/link/bytes").asLong())
        .isGreaterThan(report.at("/link/compressed_payload_bytes").asLong());
    for (String role : List.of("agent", "coordinator", "standby", "standin")) {
      assertThat(report.path("cpu_cores").path(role).asDouble()).isPositive();
      assertThat(report.path("peak_rss_bytes").path(role).asLong())
          .isBetween(10_000_000L, 2_000_000_000L);
    }
    JsonNode restores = report.path("restores");
    assertThat(restores).hasSize(3);
    assertThat(restores.at("/0/from")).isNotEqualTo(restores.at("/1/from"));
    assertThat(restores.at("/0/digest"))
        .isEqualTo(restores.at("/1/digest"))
        .isNotEqualTo(restores.at("/2/digest"));
    // On saturated CPUs, the killed service can outlast all later faults.
    if (listSkipped(report).contains(SKIPPED_ON_SATURATED_CPUS)) {
      assertThat(listSkipped(report))
          .isSubsetOf("link.mtu", SKIPPED_ON_SATURATED_CPUS, "comparative write_stall check");
    } else {
      assertThat(listSkipped(report)).isSubsetOf("link.mtu");
    }
    assertNothingIsLeft();
  }

  @Test
  @Tag("latency")
  void networkClockAndDiskFaultsTakeEffectAndAreSurvived() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(
            directory,
            30,
            """
            faults = [
              { at_s = 1, do = "add_partitions", topic = "settlement", count = 2 },
              { at_s = 3, do = "step_clock", target = "coordinator:all", by_ms = 3600000 },
              { at_s = 5, for_s = 3, do = "partition", target = "source_host:1", one_way = true },
              { at_s = 10, for_s = 3, do = "delay_backup_traffic", target = "source_host:2", delay_ms = 600 },
              { at_s = 15, for_s = 3, do = "slow_disk", target = "standby:all", iops = 0 },
              { at_s = 20, for_s = 3, do = "fill_disk", target = "standby:0" },
              { at_s = 27, do = "rollback", target = "coordinator:0", to_s = 2 },
              { at_s = 30, do = "power_loss", target = "standby:all" },
            ]
            restores = [{ at_s = 30, cuts = ["newest"] }]

            [clocks]
            offset_ms = [-5000, 5000]
            drift_ppm = [-200, 200]
            """);
    runBench(workloadFile).requireSuccess();

    JsonNode report = readReport();
    JsonNode faults = report.path("faults");
    assertThat(faults).hasSize(8);
    assertThat(report.path("stall_compared_writes").asLong()).isPositive();
    assertThat(faults.at("/2/max_loss_window_ms").asDouble())
        .as("a host that is cut off blocks the cut")
        .isGreaterThan(2000);
    assertThat(faults.at("/3/max_loss_window_ms").asDouble())
        .as("600 ms each way")
        .isGreaterThan(1000);
    assertThat(faults.at("/4/max_loss_window_ms").asDouble())
        .as("no standby syncs")
        .isGreaterThan(2000);
    assertThat(directory.resolve("run/logs/standby-0.log"))
        .content()
        .contains("No space left on device");
    assertThat(faults.at("/6/disk_changes").asInt()).isPositive();
    assertThat(faults.at("/7/disk_changes").asInt())
        .as("the delta indexes are synced rarely")
        .isPositive();
    assertThat(report.path("restores")).hasSize(2);
    assertThat(listSkipped(report))
        .isSubsetOf("link.mtu", "the agents' warm spares", SKIPPED_ON_SATURATED_CPUS);
    assertNothingIsLeft();
  }

  /**
   * The stand-ins stop outside the schedule, so to the runner they wait for the link. The stall
   * must far exceed the p99 of cold JVMs on two cores.
   */
  @Test
  void writesThatBlockWhileTheLinkIsDownAreCountedAsStalls() throws Exception {
    CrosscutProcess bench =
        startBench(
            SmallWorkload.writeFile(
                directory,
                28,
                """
                faults = [
                  { at_s = 16, for_s = 10, do = "set_link", mbit_s = 0 },
                  { at_s = 26, do = "reset_link_connections" },
                ]
                """),
            "--scale",
            "0.3",
            "--no-restore");
    waitUntil("the link is down", () -> bench.readErrorOutput().contains("Fault: set_link"));
    List<ProcessHandle> standins =
        listProcessesUsing(directory).stream()
            .filter(process -> ProcessInspector.readArguments(process).contains("standin"))
            .toList();
    standins.forEach(Signal.STOP::sendTo);
    waitUntil("the link is up", () -> bench.readErrorOutput().contains("Fault: reset_link"));
    standins.forEach(Signal.CONT::sendTo);

    Result result = bench.awaitResult();
    assertThat(result.exitCode()).as(result.output() + result.errorOutput()).isEqualTo(1);
    assertThat(readReport().at("/violations/write_stall").asLong())
        .as(result.output())
        .isPositive();
  }

  @Test
  void lateBackupIsSeededAndKilledRestoreResumes() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(
            directory,
            5,
            """
            faults = [
              { at_s = 2, for_s = 1, do = "kill", target = "client:0" },
            ]
            restores = [{ at_s = 6, resume_consumers = true, kill_restore_at_fraction = 0.2 }]
            """);
    addTopologyKey(workloadFile, "backup_starts_at_s = 1");

    runBench(workloadFile).requireSuccess();

    JsonNode report = readReport();
    assertThat(report.at("/faults/0/nodes/0").asString()).isEqualTo("client-0");
    assertThat(report.at("/restores/1/killed").asBoolean()).isTrue();
    assertThat(report.at("/restores/1/digest")).isEqualTo(report.at("/restores/0/digest"));
    assertThat(report.at("/restores/0/records").asLong()).isGreaterThan(100);
  }

  @Test
  void missedBriefWindowOnTwoReplicaGroupsExitsWithOne() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(
            directory, 3, "freshness = [{ tier = \"brief\", from_s = 1, to_s = 3, max_ms = 40 }]");
    addTopologyKey(workloadFile, "replica_groups = 2");
    Result result = runBench(workloadFile, "--epoch-interval", "50ms");

    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(1);
    JsonNode report = readReport();
    assertThat(report.at("/freshness/0/passed").asBoolean()).isFalse();
    assertThat(report.path("errors")).isEmpty();
    assertThat(report.path("restores")).hasSize(2);
    assertThat(report.at("/restores/1/from").valueStream().map(JsonNode::asString))
        .containsExactly("standby-1", "standby-2", "standby-4", "standby-5");
    assertThat(report.at("/backup_access/access_count").asLong()).isGreaterThan(100);
  }

  @Test
  void runWithoutBackupListsEveryCheckAsSkipped() throws Exception {
    runBench(SmallWorkload.writeFile(directory, 2, ""), "--no-backup", "--scale", "2")
        .requireSuccess();
    JsonNode report = readReport();
    assertThat(report.at("/offered_per_s/objects").asDouble()).isBetween(58.0, 62.0);
    assertThat(report.path("loss_window_ms").isNull()).isTrue();
    assertThat(listSkipped(report))
        .containsAll(
            report.path("violations").propertyNames().stream()
                .map(check -> check + " check")
                .toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"TERM", "KILL"})
  void signalLeavesNoProcess(Signal signal) throws Exception {
    CrosscutProcess bench =
        new CrosscutProcess(
            directory,
            "bench",
            "--workload",
            SmallWorkload.writeFile(directory, 300, ""),
            "--no-backup",
            "--dir",
            directory.resolve("run"));
    waitUntil("the load runs", () -> bench.readErrorOutput().contains("Running small"));
    signal.sendTo(bench.getHandle());
    assertThat(bench.awaitResult().errorOutput()).doesNotContain("Exception");
    if (signal == Signal.TERM) {
      assertNothingIsLeft();
    } else {
      waitUntil("the nodes have exited", () -> listProcessesUsing(directory).isEmpty());
      runCommand(directory, "local", "down", "--dir", directory.resolve("run")).requireSuccess();
    }
  }

  @Test
  void badOptionsAreRefusedBeforeAnythingStarts() throws Exception {
    Path workloadFile = SmallWorkload.writeFile(directory, 2, "");
    for (List<String> option :
        List.of(
            List.of("--scale", "0"),
            List.of("--epoch-interval", "1ms"),
            List.of("--report", directory.toString()),
            List.of("--report", workloadFile.toString()))) {
      Result result =
          runCommand(
              directory,
              "bench",
              "--workload",
              workloadFile,
              "--dir",
              directory.resolve("run"),
              option.get(0),
              option.get(1));
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.errorOutput()).contains(option.get(0)).hasLineCount(1);
      assertThat(directory.resolve("run")).doesNotExist();
    }
  }

  private Result runBench(Path workloadFile, String... options)
      throws IOException, InterruptedException {
    return startBench(workloadFile, options).awaitResult();
  }

  private CrosscutProcess startBench(Path workloadFile, String... options) throws IOException {
    return new CrosscutProcess(
        directory,
        Stream.concat(
                Stream.of(
                    "bench",
                    "--workload",
                    workloadFile,
                    "--report",
                    directory.resolve("report.json"),
                    "--dir",
                    directory.resolve("run")),
                Stream.of(options))
            .toArray());
  }

  private static void addTopologyKey(Path workloadFile, String assignment) throws IOException {
    Files.writeString(
        workloadFile,
        Files.readString(workloadFile).replace("db_shards", assignment + ", db_shards"));
  }

  private JsonNode readReport() {
    return Json.MAPPER.readTree(directory.resolve("report.json"));
  }

  private static List<String> listSkipped(JsonNode report) {
    return report.path("skipped").valueStream().map(item -> item.path("what").asString()).toList();
  }

  private void assertNothingIsLeft() throws IOException {
    Path runDirectory = directory.resolve("run");
    assertThat(listProcessesUsing(directory)).isEmpty();
    ClusterConfig config = ConfigFiles.read(LocalCluster.getConfigFile(runDirectory));
    assertThat(new SystemDisk().listNames(runDirectory))
        .isEqualTo(
            config.standbys().isEmpty()
                ? List.of(ConfigFiles.FILE_NAME, "logs")
                : List.of(ConfigFiles.FILE_NAME, "logs", "tls"));
    assertThat(config.getControlDirectory()).doesNotExist();
  }
}
