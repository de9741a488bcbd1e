package io.crosscut.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link RunbookRun} in new namespaces. A failure keeps the hosts' directories and logs. */
class RunbookTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  @Timeout(value = 20, unit = MINUTES)
  void recoversFromALostHostALostRegionAndABadDeploy() throws Exception {
    assumeTrue(
        runInNamespaces(
                "sh",
                "-c",
                "mount -t tmpfs tmpfs /dev/shm && ip link add type bridge && ip link add type veth")
            == 0,
        "needs unprivileged user namespaces and ip");

    int exitCode =
        runInNamespaces(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            RunbookRun.class.getName(),
            directory.toString());

    assertThat(exitCode)
        .as("exit code in %s; output:%n%s", directory, Files.readString(getOutputFile()))
        .isZero();
  }

  private int runInNamespaces(String... command) throws Exception {
    List<String> arguments =
        Stream.concat(NamespaceHosts.UNSHARE_COMMAND.stream(), Stream.of(command)).toList();
    ProcessBuilder builder =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(getOutputFile().toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    if (System.getenv("CROSSCUT_BUILD") == null) {
      builder.environment().put("CROSSCUT_CLASSPATH", System.getProperty("java.class.path"));
    }
    // The hosts' processes have equal ids, and would share files in the default directory.
    builder
        .environment()
        .merge("CROSSCUT_JAVA_OPTIONS", " -Djava.io.tmpdir=" + directory, String::concat);
    Process process = builder.start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  private Path getOutputFile() {
    return directory.resolve("output.txt");
  }
}
