package io.crosscut.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs programs that end by themselves, such as installers and {@code initdb}. */
public final class Commands {
  private Commands() {}

  /**
   * Returns the merged standard output and error.
   *
   * @throws IOException with that output, if the exit code is not 0 or {@code timeout} expires
   */
  public static String runCommand(ProcessBuilder command, Duration timeout) throws IOException {
    Path outputFile = Files.createTempFile("crosscut-command", ".log");
    try {
      Process process =
          command.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
      try {
        process.getOutputStream().close();
        boolean hasExited = process.waitFor(timeout);
        String output = new String(Files.readAllBytes(outputFile), UTF_8);
        if (hasExited && process.exitValue() == 0) {
          return output;
        }
        throw new IOException(
            "%s %s:%n%s"
                .formatted(
                    String.join(" ", command.command()),
                    hasExited
                        ? "exited with code " + process.exitValue()
                        : "exceeded its timeout of " + timeout.toMillis() + " ms",
                    output));
      } finally {
        process.destroyForcibly();
      }
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    } finally {
      Files.delete(outputFile);
    }
  }

  static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for a process");
  }
}
