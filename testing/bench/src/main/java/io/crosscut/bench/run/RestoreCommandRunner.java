package io.crosscut.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.admin.process.Launcher;
import io.crosscut.bench.local.Directories;
import io.crosscut.platform.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the real {@code crosscut restore} against a local cluster. */
final class RestoreCommandRunner {
  static final int EXIT_USAGE = 2;

  private static final Duration TIMEOUT = Duration.ofHours(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** What a successful restore prints. */
  record Summary(long epoch, String digest, long bytes, double durationS) {}

  /** How one run of the command ended. {@code summary} is null if it failed. */
  record Outcome(int exitCode, @Nullable Summary summary, String errorText) {}

  private final Launcher launcher;
  private final Path configFile;
  private final List<String> destinationOptions;

  RestoreCommandRunner(Launcher launcher, Path configFile, List<String> destinationOptions) {
    this.destinationOptions = destinationOptions;
    this.launcher = launcher;
    this.configFile = configFile;
  }

  /**
   * Restores cut {@code epoch} into {@code outputDirectory}, and keeps the command's output beside
   * it.
   *
   * @param standbys the nodes to read from; empty for all
   */
  Outcome runRestore(long epoch, List<String> standbys, Path outputDirectory)
      throws IOException, InterruptedException {
    return awaitOutcome(startRestore(epoch, standbys, outputDirectory), outputDirectory);
  }

  /**
   * Starts a restore and kills it at {@code outputBytes}. Returns false if it reported a result
   * first.
   */
  boolean interruptRestore(
      long epoch, List<String> standbys, Path outputDirectory, long outputBytes)
      throws IOException, InterruptedException {
    Process process = startRestore(epoch, standbys, outputDirectory);
    long startNanos = System.nanoTime();
    while (process.isAlive()
        && Directories.measureBytes(outputDirectory) < outputBytes
        && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
    }
    boolean wasRunning = process.isAlive();
    process.destroyForcibly().waitFor();
    return wasRunning && Files.size(getOutputFile(outputDirectory)) == 0;
  }

  private Process startRestore(long epoch, List<String> standbys, Path outputDirectory)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "restore",
                "--config",
                configFile.toString(),
                "--cut",
                Long.toString(epoch),
                "--output",
                outputDirectory.toString(),
                "--json"));
    arguments.addAll(destinationOptions);
    Files.deleteIfExists(getOutputFile(outputDirectory));
    if (!standbys.isEmpty()) {
      arguments.addAll(List.of("--from", String.join(",", standbys)));
    }
    return launcher.startCommand(
        arguments, getOutputFile(outputDirectory), getErrorFile(outputDirectory));
  }

  private static Path getOutputFile(Path outputDirectory) {
    return outputDirectory.resolveSibling("stdout");
  }

  private static Path getErrorFile(Path outputDirectory) {
    return outputDirectory.resolveSibling("stderr");
  }

  private static Outcome awaitOutcome(Process process, Path outputDirectory)
      throws IOException, InterruptedException {
    if (!process.waitFor(TIMEOUT)) {
      return new Outcome(
          process.destroyForcibly().waitFor(),
          null,
          "it did not finish within " + TIMEOUT.toMinutes() + " minutes");
    }
    Summary summary =
        process.exitValue() == 0
            ? Json.MAPPER.readValue(getOutputFile(outputDirectory), Summary.class)
            : null;
    String errorText =
        new String(Files.readAllBytes(getErrorFile(outputDirectory)), UTF_8)
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("\t"))
            .reduce((_, last) -> last)
            .orElse("");
    return new Outcome(process.exitValue(), summary, errorText);
  }
}
