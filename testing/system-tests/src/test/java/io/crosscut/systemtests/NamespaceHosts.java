package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.TaskScope;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Calls scripts/lib/namespaces.sh, in a process that {@link #UNSHARE_COMMAND} has started. */
record NamespaceHosts(Path directory) {
  /**
   * The end of the PID namespace ends every process of the cluster. The shell is its init process,
   * and reaps orphans, without which a killed host could not end.
   */
  static final List<String> UNSHARE_COMMAND =
      List.of(
          "unshare",
          "--map-root-user",
          "--net",
          "--pid",
          "--fork",
          "--kill-child",
          "--mount-proc",
          "--",
          "bash",
          "-c",
          "\"$@\"; exit",
          "init");

  static final String HOST_UNIT = "^crosscut-host@";

  /** Calls the shell function that is the first argument, and requires its success. */
  void callFunction(Object... arguments) throws IOException {
    Path logFile = directory.resolve("namespaces.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(
                            "bash",
                            "-euo",
                            "pipefail",
                            "-c",
                            "source \"$0\" && \"$@\"",
                            CrosscutProcess.LAUNCHER.resolveSibling("scripts/lib/namespaces.sh")),
                        Stream.of(arguments))
                    .map(Object::toString)
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("crosscut", CrosscutProcess.LAUNCHER.toString());
    builder.environment().put("directory", directory.toString());
    assertThat(Futures.awaitResult(builder.start().onExit()).exitValue())
        .as("exit code of %s; see %s", List.of(arguments), logFile)
        .isZero();
  }

  /** Calls {@code function} for all {@code hosts} at once, with the host as its first argument. */
  void callForEach(List<String> hosts, String function, String... arguments) throws IOException {
    var _ =
        TaskScope.mapInParallel(
            hosts,
            hosts.size(),
            host -> {
              callFunction(
                  Stream.concat(Stream.of(function, host), Stream.of(arguments)).toArray());
              return host;
            });
  }

  void startHosts(List<String> hosts, String unitPattern) throws IOException {
    callForEach(hosts, "boot_host");
    callForEach(hosts, "start_units", unitPattern);
  }

  /** Kills the {@code crosscut host} process of {@code host}, and starts another. */
  void restartHostProcess(String host) throws Exception {
    for (ProcessHandle process : CrosscutProcess.listProcessesUsing(directory.resolve(host))) {
      if (ProcessInspector.readArguments(process).contains("host")) {
        process.destroyForcibly();
        CrosscutProcess.waitUntil(host + " has exited", () -> !ProcessInspector.isRunning(process));
      }
    }
    callFunction("start_units", host, HOST_UNIT);
  }

  /**
   * Returns how often the {@code crosscut host} processes of {@code host} have logged {@code task}.
   */
  long countStartedTasks(String host, String task) throws IOException {
    Path hostDirectory = directory.resolve(host);
    String unit =
        Files.readAllLines(hostDirectory.resolve("units")).stream()
            .filter(Pattern.compile(HOST_UNIT).asPredicate())
            .findFirst()
            .orElseThrow();
    Path logFile = hostDirectory.resolve(unit + ".log");
    return Files.exists(logFile)
        ? Files.readAllLines(logFile).stream()
            .filter(line -> line.endsWith("the next task is " + task))
            .count()
        : 0;
  }

  Path getConfigFile(String host) {
    return directory.resolve(host).resolve("crosscut.toml");
  }
}
