package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that could harm a real cluster. */
class ProductionGuardTest {
  private record Result(int exitCode, String output, String errorOutput) {}

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p1,p2,p3        | s1,s1,s1                  | standby-0, standby-1, standby-2 share host s1
          p1,p2,p3        | s1,s2,S1.                 | standby-0, standby-2 share host s1
          p1,p2,p3        | localhost,127.0.0.2,[::1] | standby-0, standby-1, standby-2 share host localhost
          p1,p2,p2        | s1,s2,s3                  | coordinator-1, coordinator-2 share host p2
          p1,p2,p3        | s1,s2,db                  | standby-2 and production's database-0 share host db
          """)
  void initAndCheckNameNodesThatShareAHost(
      String coordinators, String standbys, String expectedWarning) {
    for (Result result : List.of(runInit(coordinators, standbys), runCheck())) {
      assertThat(result.exitCode()).isZero();
      assertThat(result.errorOutput()).contains(expectedWarning);
      assertThat(Json.MAPPER.readTree(result.output()).required("warnings").get(0).asString())
          .contains(expectedWarning);
    }
  }

  @Test
  void standbysOfDifferentGroupsMayShareAHost() {
    assertThat(runInit("p1,p2,db", "s1,s2,s3,s1,s2,s3").errorOutput()).isEmpty();
    assertThat(runCheck().errorOutput()).isEmpty();
  }

  /** The services' addresses are on loopback, as after a promotion. */
  @Test
  @Timeout(60)
  void loadRefusesAClusterOfInit() throws IOException {
    try (PortReservation ports = new PortReservation()) {
      runCommand(
          "init",
          "--dir=" + directory,
          "--database-hosts=" + ports.allocateAddress(),
          "--queue-hosts=" + ports.allocateAddress(),
          "--object-hosts=" + ports.allocateAddress());

      Result load = runCommand("load", getConfigOption(), "--workload=../../workloads/peak.toml");

      assertThat(load.exitCode()).isEqualTo(Main.EXIT_USAGE);
      assertThat(load.errorOutput()).contains("--allow-production").doesNotContain("Connecting");
    }
  }

  private Result runInit(String coordinators, String standbys) {
    return runCommand(
        "init",
        "--json",
        "--dir=" + directory,
        "--coordinators=" + coordinators,
        "--standbys=" + standbys,
        "--database-hosts=db");
  }

  private Result runCheck() {
    return runCommand("config", "check", "--json", getConfigOption());
  }

  private String getConfigOption() {
    return "--config=" + directory.resolve("crosscut.toml");
  }

  private static Result runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(arguments);
    return new Result(exitCode, output.toString(), errorOutput.toString());
  }
}
