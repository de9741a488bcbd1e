package io.crosscut.historycheck.observer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.support.Json;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs the product's commands, which are the checker's only view of the backup. */
final class CrosscutCli {
  /** A command that exited with an error or timed out. */
  static final class CommandFailedException extends Exception {
    CommandFailedException(String message) {
      super(message);
    }
  }

  /** Consumes a command's standard output to its end. */
  interface OutputReader<T> {
    T readOutput(InputStream output) throws IOException;
  }

  private static final long QUERY_TIMEOUT_SECONDS = 30;
  private static final String STATUS_INTERVAL = "20ms";

  private final String launcher = System.getProperty("crosscut.launcher", "crosscut");
  private final Path configFile;
  private final int niceness;

  /** Runs all commands but {@code status} with {@code niceness}, so that they do not delay it. */
  CrosscutCli(Path configFile, int niceness) {
    this.niceness = niceness;
    this.configFile = configFile;
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
  }

  Process startStatusWatch() throws IOException {
    return createProcessBuilder(
            addCommonOptions("status", "--watch", "--interval=" + STATUS_INTERVAL))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  CutMarkers showCut(long epoch) throws IOException, CommandFailedException {
    return CliOutput.parseMarkers(
        runForJson(QUERY_TIMEOUT_SECONDS, "cuts", "show", Long.toString(epoch)));
  }

  /** Lists the newest {@code limit} cuts. Fails unless two standbys answer. */
  CutListing listCuts(int limit) throws IOException, CommandFailedException {
    long startedUs = MonotonicClock.readMicros();
    JsonNode listing = runForJson(QUERY_TIMEOUT_SECONDS, "cuts", "list", "--limit=" + limit);
    if (listing.required("newer_cuts_may_exist").asBoolean()) {
      throw new CommandFailedException("only one standby answered 'cuts list'");
    }
    return CliOutput.parseListing(listing, startedUs, MonotonicClock.readMicros());
  }

  List<CutMarkers> listMarkers(long firstEpoch, int limit)
      throws IOException, CommandFailedException {
    return runForJson(
            QUERY_TIMEOUT_SECONDS,
            "cuts",
            "list",
            "--markers",
            "--from=" + firstEpoch,
            "--limit=" + limit)
        .required("cuts")
        .valueStream()
        .map(CliOutput::parseMarkers)
        .toList();
  }

  /** Returns the sources that are still moving to another replica group. */
  List<String> applyTopology() throws IOException, CommandFailedException {
    return runForJson(QUERY_TIMEOUT_SECONDS, "topology", "apply")
        .required("moving_sources")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  JsonNode restoreCut(long epoch, String standbys, Path outputDirectory, long timeoutSeconds)
      throws IOException, CommandFailedException {
    return runForJson(
        timeoutSeconds,
        "restore",
        "--cut=" + epoch,
        "--accept-flagged",
        "--from=" + standbys,
        "--output=" + outputDirectory);
  }

  DumpExtract dumpDirectory(Path directory, String runId, long timeoutSeconds)
      throws IOException, CommandFailedException {
    return runCommand(
        List.of("dump", "--data=" + directory),
        timeoutSeconds,
        output -> DumpExtract.readDump(output, runId));
  }

  private JsonNode runForJson(long timeoutSeconds, String... arguments)
      throws IOException, CommandFailedException {
    byte[] output =
        runCommand(addCommonOptions(arguments), timeoutSeconds, InputStream::readAllBytes);
    return Json.MAPPER.readTree(output);
  }

  private <T> T runCommand(List<String> arguments, long timeoutSeconds, OutputReader<T> reader)
      throws IOException, CommandFailedException {
    ProcessBuilder builder = createProcessBuilder(arguments);
    builder
        .command()
        .addAll(
            0,
            List.of(
                "nice",
                "--adjustment=" + niceness,
                "timeout",
                "--foreground",
                "--verbose",
                "--kill-after=5",
                Long.toString(timeoutSeconds)));
    Process process = builder.start();
    CompletableFuture<List<String>> errorLines =
        CompletableFuture.supplyAsync(
            () -> process.errorReader(UTF_8).lines().toList(), Thread.ofPlatform().daemon()::start);
    try (InputStream output = process.getInputStream()) {
      T result = reader.readOutput(output);
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new CommandFailedException(
            "'%s' exited with code %d: %s"
                .formatted(
                    String.join(" ", arguments), exitCode, String.join(" | ", errorLines.join())));
      }
      return result;
    }
  }

  private List<String> addCommonOptions(String... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of("--json", "--config=" + configFile))
        .toList();
  }

  private ProcessBuilder createProcessBuilder(List<String> arguments) {
    var builder = new ProcessBuilder(launcher);
    builder.command().addAll(arguments);
    return builder;
  }
}
