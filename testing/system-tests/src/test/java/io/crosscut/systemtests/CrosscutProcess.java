package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.bench.local.Workspace;
import io.crosscut.cli.InProcessCommand;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One run of the launcher script on the classes under test. */
final class CrosscutProcess {
  static final Path LAUNCHER = Path.of("../../crosscut").toAbsolutePath().normalize();
  private static final Duration TIMEOUT = Duration.ofMinutes(8);

  private static final Pattern AGENT_REPLACEMENT =
      Pattern.compile("the active agent process (\\d+) has stopped responding");

  /** How a command ended. */
  record Result(int exitCode, String output, String errorOutput) {
    Result requireSuccess() {
      assertThat(exitCode).as("exit code; output:%n%s%n%s", output, errorOutput).isZero();
      return this;
    }

    JsonNode parseJson() {
      return Json.MAPPER.readTree(requireSuccess().output());
    }
  }

  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  /**
   * Starts {@code crosscut arguments}. Its output and its temporary files go under {@code
   * scratchDirectory}.
   */
  CrosscutProcess(Path scratchDirectory, Object... arguments) throws IOException {
    this(List.of(), scratchDirectory, arguments);
  }

  /** Runs the launcher as the argument of {@code wrapperCommand}. */
  CrosscutProcess(List<String> wrapperCommand, Path scratchDirectory, Object... arguments)
      throws IOException {
    outputFile = Files.createTempFile(scratchDirectory, "stdout-", ".txt");
    errorFile = Files.createTempFile(scratchDirectory, "stderr-", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.of(wrapperCommand, List.of(LAUNCHER), List.of(arguments))
                    .flatMap(List::stream)
                    .map(Object::toString)
                    .toList())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // scripts/test names a build of the same sources, which has the start-up cache.
    if (System.getenv("CROSSCUT_BUILD") == null) {
      builder.environment().put("CROSSCUT_CLASSPATH", System.getProperty("java.class.path"));
    }
    builder
        .environment()
        .merge("CROSSCUT_JAVA_OPTIONS", " -Djava.io.tmpdir=" + scratchDirectory, String::concat);
    process = builder.start();
  }

  static Result runCommand(Path scratchDirectory, Object... arguments)
      throws IOException, InterruptedException {
    return new CrosscutProcess(scratchDirectory, arguments).awaitResult();
  }

  /** Runs a command in this JVM, which saves the start of a process. */
  static Result runInProcess(Stream<?> arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        InProcessCommand.runCommand(
            output, errorOutput, arguments.map(Object::toString).toArray(String[]::new));
    return new Result(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns the output of {@code crosscut dump}. */
  static String runDump(Path scratchDirectory, Path dataDirectory)
      throws IOException, InterruptedException {
    return runCommand(scratchDirectory, "dump", "--data", dataDirectory).requireSuccess().output();
  }

  /** Returns a workspace whose nodes run the classes under test. */
  static Workspace createWorkspace(Path directory) throws IOException {
    System.setProperty("crosscut.launcher", LAUNCHER.toString());
    return new Workspace(directory);
  }

  static void awaitSavedCut(CatalogClient catalog, long epoch) throws Exception {
    waitUntil("cut " + epoch + " is saved", () -> catalog.getStatus().savedEpoch() >= epoch);
  }

  /**
   * Also waits for a cut of the timeline of {@code config}. A promoted service takes writes before
   * its first epoch opens, so their epoch can be that of an earlier timeline's cut.
   */
  static void awaitSavedWrite(CatalogClient catalog, ClusterConfig config, long epoch)
      throws Exception {
    waitUntil(
        "timeline " + config.getTimeline() + " has a saved cut",
        () -> {
          long savedEpoch = catalog.getStatus().savedEpoch();
          return catalog.getTopology().listSourcesAt(savedEpoch).stream()
              .anyMatch(source -> source.timeline() == config.getTimeline());
        });
    awaitSavedCut(catalog, epoch);
  }

  /** Returns the running processes that have a path under {@code directory} as an argument. */
  static List<ProcessHandle> listProcessesUsing(Path directory) {
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                ProcessInspector.readArguments(process).stream()
                    .anyMatch(argument -> argument.startsWith(directory + "/")))
        .toList();
  }

  /** Returns the agent processes that a spare has killed, which any delay of 300 ms can cause. */
  static Set<Long> listReplacedAgentPids(Path clusterDirectory) throws IOException {
    Set<Long> pids = new HashSet<>();
    try (Stream<Path> logFiles = Files.list(clusterDirectory.resolve("logs"))) {
      for (Path logFile : logFiles.toList()) {
        AGENT_REPLACEMENT
            .matcher(Files.readString(logFile))
            .results()
            .forEach(match -> pids.add(Long.valueOf(match.group(1))));
      }
    }
    assertThat(pids).as("replaced agents, of which several show a defect").hasSizeLessThan(2);
    return pids;
  }

  /** Asserts that each of {@code processes} runs, unless a spare has replaced it. */
  static void assertRunningOrReplaced(List<ProcessHandle> processes, Path clusterDirectory)
      throws IOException {
    List<Long> endedPids =
        processes.stream().filter(process -> !process.isAlive()).map(ProcessHandle::pid).toList();
    assertThat(endedPids).as("ended processes").isSubsetOf(listReplacedAgentPids(clusterDirectory));
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until %s", description)
          .isLessThan(Duration.ofMinutes(3));
      Thread.sleep(100);
    }
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  String readErrorOutput() throws IOException {
    return Files.readString(errorFile);
  }

  Result awaitResult() throws IOException, InterruptedException {
    try {
      assertThat(process.waitFor(TIMEOUT))
          .as("exit within %s; output:%n%s", TIMEOUT, readErrorOutput())
          .isTrue();
      return new Result(process.exitValue(), readOutput(), readErrorOutput());
    } finally {
      process.destroyForcibly();
    }
  }
}
