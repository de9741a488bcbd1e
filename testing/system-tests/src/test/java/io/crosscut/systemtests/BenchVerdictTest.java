package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.admin.process.Signal;
import io.crosscut.platform.codec.Json;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Makes the failure conditions occur that the runner itself, and not its checker, has to detect.
 */
class BenchVerdictTest {
  @TempDir Path directory;

  @Test
  void unscheduledExitsAndIncompleteLoadFailTheRun() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(directory, 10, "faults = [{ at_s = 10, do = 'region_loss' }]");
    CrosscutProcess bench =
        new CrosscutProcess(directory, listArguments(workloadFile, "--no-restore").toArray());
    waitUntil("the load runs", () -> bench.readErrorOutput().contains("Running small"));
    Signal.KILL.sendTo(findNode("coordinator-0"));
    Signal.KILL.sendTo(findNode("agent-queue-0"));
    Signal.STOP.sendTo(findNode("objects-0"));

    JsonNode report = requireFailure(bench.awaitResult());
    assertThat(report.path("errors").valueStream().map(JsonNode::asString))
        .anyMatch(error -> error.startsWith("coordinator-0 exited"))
        .anyMatch(error -> error.startsWith("agent-queue-0 exited by SIGKILL"))
        .anyMatch(error -> error.contains("offered writes that no fault targets"));
    assertThat(report.path("skipped").findValuesAsString("what"))
        .contains("comparative write_stall check");
  }

  /**
   * The second restore reports another digest, the third fails, and that of an unsaved cut leaves
   * output.
   */
  @Test
  void faultyRestoresAreViolations() throws Exception {
    Path launcher =
        Files.writeString(
            directory.resolve("launcher"),
            """
            #!/usr/bin/env bash
            launcher="%s"
            [[ $1 == restore ]] || exec "$launcher" "$@"
            echo >>"$0.calls"
            case $(wc -l <"$0.calls") in
              1) exec "$launcher" "$@" ;;
              2) "$launcher" "$@" | sed -E 's/("digest" *: *")/\\10/' ;;
              3) exit 1 ;;
              4) mkdir "$7" && exit 2 ;;
            esac
            """
                .formatted(CrosscutProcess.LAUNCHER));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path workloadFile =
        SmallWorkload.writeFile(
            directory, 2, "restores = [{ at_s = 3, cuts = ['newest', 'newest'] }]");
    System.setProperty("crosscut.launcher", launcher.toString());
    JsonNode report;
    try {
      report = requireFailure(CrosscutProcess.runInProcess(listArguments(workloadFile)));
    } finally {
      System.setProperty("crosscut.launcher", CrosscutProcess.LAUNCHER.toString());
    }

    assertThat(report.path("violation_examples").valueStream().map(JsonNode::asString))
        .anyMatch(example -> example.matches("immutability: cut \\d+ has the digests .*"))
        .anyMatch(example -> example.startsWith("durability: the restore of the saved cut"))
        .anyMatch(example -> example.startsWith("durability: the restore of the unsaved cut"));
  }

  /** The sources still have their whole logs, so the backup has nothing to seed. */
  @Test
  void firstCutAfterTheLoadMissesAStrictRequirement() throws Exception {
    Path workloadFile = SmallWorkload.writeFile(directory, 1, "");
    Files.writeString(
        workloadFile,
        Files.readString(workloadFile).replace("db_shards", "backup_starts_at_s = 1, db_shards"));

    JsonNode report =
        requireFailure(
            CrosscutProcess.runCommand(
                directory, listArguments(workloadFile, "--strict").toArray()));
    assertThat(report.path("errors")).isEmpty();
    assertThat(report.path("violation_examples")).isEmpty();
    assertThat(
            report
                .path("requirements")
                .valueStream()
                .filter(item -> !item.path("passed").asBoolean()))
        .singleElement()
        .satisfies(
            missed -> {
              assertThat(missed.path("name").asString()).isEqualTo("seeding_s");
              assertThat(missed.path("value").asDouble()).isPositive();
            });
  }

  @Test
  @Tag("latency")
  void standbyThatWaitsForALostPeerIsRecoveredBeforeTheRestores() throws Exception {
    Path workloadFile =
        SmallWorkload.writeFile(
            directory,
            5,
            """
            faults = [
              { at_s = 3, do = "destroy", target = "standby:2" },
              { at_s = 4, do = "power_loss", target = "standby:1" },
              { at_s = 5, do = "region_loss" },
            ]
            """);

    Result result = CrosscutProcess.runCommand(directory, listArguments(workloadFile).toArray());
    JsonNode report = Json.MAPPER.readTree(result.output());
    assertThat(report.path("violation_examples")).isEmpty();
    result.requireSuccess();
    assertThat(report.path("restores")).hasSize(2);
    assertThat(report.path("skipped").findValuesAsString("what"))
        .contains("unaided recovery of standby-1")
        .noneMatch(item -> item.startsWith("comparison of cut"));
  }

  private Stream<Object> listArguments(Path workloadFile, String... options) {
    return Stream.concat(
        Stream.of("bench", "--json", "--workload", workloadFile, "--dir", directory.resolve("run")),
        Stream.of(options));
  }

  private ProcessHandle findNode(String name) {
    return CrosscutProcess.listProcessesUsing(directory).stream()
        .filter(process -> ProcessInspector.readArguments(process).contains(name))
        .findFirst()
        .orElseThrow();
  }

  private static JsonNode requireFailure(Result result) {
    assertThat(result.exitCode()).as(result.output() + result.errorOutput()).isOne();
    return Json.MAPPER.readTree(result.output());
  }
}
