package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that take {@code --services real}. */
class RealServicesCommandsTest {
  private static final Path LAUNCHER = Path.of("../../crosscut").toAbsolutePath().normalize();
  private static final Path WORKLOAD = Path.of("../bench/src/test/resources/all-operations.toml");
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @TempDir Path directory;

  @Test
  void demoLosesTheRegionRestoresAndCleansUp() throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));

    assertThat(runCommand("demo", "--services", "real"))
        .contains("Starting PostgreSQL, Kafka and an S3 server", "The primary region is lost")
        .containsPattern("Restored +cut \\d+: [1-9][\\d,]* records")
        .containsPattern("Dangling references +0\n")
        .containsPattern("Violations +0 in [1-9][\\d,]* cuts and [1-9][\\d,]* dependencies");
    assertThat(listProcesses()).isEmpty();
    assertThat(new SystemDisk().listNames(directory))
        .noneMatch(name -> name.startsWith("crosscut-"));
  }

  @Test
  void localClusterResumesOnItsDataAndRunsEveryOperation() throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    Path cluster = directory.resolve("a cluster; $(x)");
    try {
      assertThat(
              runCommand(
                  "local", "up", "--dir", cluster, "--services", "real", "--workload", WORKLOAD))
          .containsPattern("database\\S* +server");
      runCommand("local", "down", "--dir", cluster);
      assertThat(listProcesses()).isEmpty();
      assertThatThrownBy(
              () ->
                  runCommand(
                      "local", "up", "--dir", cluster, "--workload", "../../workloads/peak.toml"))
          .hasMessageContainingAll("exited with code 2", "has other streams");

      // It returns once the backup is healthy, which needs the same servers as before.
      runCommand("local", "up", "--dir", cluster);
      assertThat(
              runCommand(
                  "load",
                  "--config",
                  cluster.resolve("crosscut.toml"),
                  "--workload",
                  WORKLOAD,
                  "--scale",
                  0.2))
          .containsPattern("Achieved +[1-9][\\d,]* rows/s");
    } finally {
      runCommand("local", "down", "--dir", cluster);
    }
  }

  /** The run fails on a lost write, a dangling reference, an understated age or a flagged cut. */
  @Test
  void replicatedServicesLoseNoWriteWithOneMachineOfEach() throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));

    assertThat(
            runCommand(
                "bench", "--services", "real", "--workload", "src/test/resources/replicas.toml"))
        .containsPattern("kill .*database-\\d")
        .containsPattern("kill .*queue-\\d")
        .containsPattern("kill .*objects-\\d")
        .containsPattern("Restore +cut \\d+ .newest.")
        .containsPattern("Result +passed");
    assertThat(listProcesses()).isEmpty();
  }

  private String runCommand(Object... arguments) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
            Stream.concat(Stream.of(LAUNCHER), Stream.of(arguments))
                .map(Object::toString)
                .toList());
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    if (System.getenv("CROSSCUT_BUILD") == null) {
      command.environment().put("CROSSCUT_CLASSPATH", System.getProperty("java.class.path"));
    }
    command
        .environment()
        .merge("CROSSCUT_JAVA_OPTIONS", " -Djava.io.tmpdir=" + directory, String::concat);
    return Commands.runCommand(command, TIMEOUT);
  }

  private List<String> listProcesses() {
    return ProcessHandle.allProcesses()
        .map(process -> String.join(" ", ProcessInspector.readArguments(process)))
        .filter(commandLine -> commandLine.contains(directory.toString()))
        .toList();
  }
}
