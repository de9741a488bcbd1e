package io.crosscut.admin.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Reads the state of other processes from {@code /proc}. */
public final class ProcessInspector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private ProcessInspector() {}

  /**
   * Returns false once {@code process} has released its ports and locks. {@link
   * ProcessHandle#isAlive} stays true for a zombie, which a container may never reap.
   */
  public static boolean isRunning(ProcessHandle process) {
    Map<String, String> status = readStatus(process);
    boolean zombie =
        status.getOrDefault("State", "Z").startsWith("Z")
            && status.getOrDefault("Threads", "1").equals("1");
    return !zombie && process.isAlive();
  }

  /** Returns true if every process has ended within {@code timeout}. */
  public static boolean awaitExit(Collection<ProcessHandle> processes, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (processes.stream().anyMatch(ProcessInspector::isRunning)) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Returns the largest resident set size so far; 0 if the process has ended. */
  public static long readPeakRssBytes(ProcessHandle process) {
    return readByteCount(process, "VmHWM");
  }

  /** Returns the resident set size; 0 if the process has ended. */
  public static long readRssBytes(ProcessHandle process) {
    return readByteCount(process, "VmRSS");
  }

  private static long readByteCount(ProcessHandle process, String field) {
    return 1024 * Long.parseLong(readStatus(process).getOrDefault(field, "0").replace(" kB", ""));
  }

  /** Returns the command line; empty if the process has ended or is not readable. */
  public static List<String> readArguments(ProcessHandle process) {
    return List.of(readFile(process, "cmdline").split("\0"));
  }

  /** Returns {@code path} as {@code process} resolves it, with symbolic links followed. */
  public static Optional<Path> resolvePath(ProcessHandle process, String path) {
    try {
      return Optional.of(getDirectory(process).resolve("cwd").resolve(path).toRealPath());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static Map<String, String> readStatus(ProcessHandle process) {
    return readFile(process, "status")
        .lines()
        .map(line -> line.split(":", 2))
        .filter(fields -> fields.length == 2)
        .collect(
            Collectors.toMap(
                fields -> fields[0], fields -> fields[1].strip(), (first, _) -> first));
  }

  private static String readFile(ProcessHandle process, String name) {
    try {
      return new String(Files.readAllBytes(getDirectory(process).resolve(name)), UTF_8);
    } catch (IOException e) {
      return "";
    }
  }

  private static Path getDirectory(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }
}
