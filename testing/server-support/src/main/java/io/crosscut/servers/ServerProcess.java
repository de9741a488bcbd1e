package io.crosscut.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * One run of a server, which ends with this JVM at the latest. To restart a server, start another.
 *
 * <p>Take its ports from {@link io.crosscut.platform.system.PortReservation}, and its command from
 * {@link ServerUser#createCommand}.
 */
public final class ServerProcess implements Closeable {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int LOG_TAIL_LENGTH = 4_000;

  /**
   * Linux sends the parent-death signal when the <em>thread</em> that forked the process ends. This
   * thread lives as long as the JVM.
   */
  private static final ExecutorService LAUNCHER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("server-launcher").daemon().factory());

  private final String name;
  private final Process process;
  private final Path logFile;
  private volatile boolean isKilled;

  private ServerProcess(String name, Process process, Path logFile) {
    this.name = name;
    this.process = process;
    this.logFile = logFile;
  }

  /** Starts {@code command}, and appends its standard output and error to {@code logFile}. */
  public static ServerProcess startServer(String name, ProcessBuilder command, Path logFile)
      throws IOException {
    List<String> arguments = new ArrayList<>(command.command());
    // A change of user clears the parent-death signal, so the same setpriv call must set both.
    if (!arguments.getFirst().equals("setpriv")) {
      arguments.addFirst("setpriv");
    }
    arguments.add(1, "--pdeathsig=KILL");
    ProcessBuilder builder =
        new ProcessBuilder(arguments)
            .directory(command.directory())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().clear();
    builder.environment().putAll(command.environment());
    try {
      return new ServerProcess(name, LAUNCHER.submit(builder::start).get(), logFile);
    } catch (ExecutionException e) {
      throw new IOException("cannot start " + name + " through util-linux's setpriv", e.getCause());
    } catch (InterruptedException e) {
      throw Commands.restoreInterrupt();
    }
  }

  /**
   * Polls {@code isReady}, whose exceptions count as false.
   *
   * @throws IOException with the end of the log, if the server exits or {@code timeout} expires; it
   *     is then killed
   */
  public void waitUntilReady(Callable<Boolean> isReady, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    Exception lastFailure = null;
    while (process.isAlive() && System.nanoTime() - startNanos < timeout.toNanos()) {
      try {
        if (isReady.call()) {
          return;
        }
      } catch (InterruptedException e) {
        throw Commands.restoreInterrupt();
      } catch (Exception e) {
        lastFailure = e;
      }
      waitForExit(POLL_INTERVAL);
    }
    String problem =
        process.isAlive()
            ? "was not ready after " + timeout.toMillis() + " ms"
            : "exited with code " + process.exitValue();
    kill();
    throw new IOException(
        "%s %s; the end of %s:%n%s".formatted(name, problem, logFile, readLogTail()), lastFailure);
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Describes the exit of a server that was not killed. */
  public Optional<String> findCrash() {
    return process.isAlive() || isKilled
        ? Optional.empty()
        : Optional.of(
            "%s exited with code %d; see %s".formatted(name, process.exitValue(), logFile));
  }

  public long getPid() {
    return process.pid();
  }

  public String readLogTail() throws IOException {
    String log = new String(Files.readAllBytes(logFile), UTF_8);
    return log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH));
  }

  /** Sends SIGSTOP to the server and its descendants. */
  public void pause() throws IOException {
    // The server stops first, so that it forks no child that the second list would miss.
    sendSignal("STOP");
    sendSignal("STOP", listProcessTree());
  }

  public void resume() throws IOException {
    sendSignal("CONT", listProcessTree());
  }

  /** Signals the server alone. {@code signalName} has no prefix: {@code TERM}. */
  public void sendSignal(String signalName) throws IOException {
    sendSignal(signalName, List.of(process.toHandle()));
  }

  /** Returns whether the server has exited within {@code timeout}. */
  public boolean waitForExit(Duration timeout) throws IOException {
    try {
      return process.waitFor(timeout);
    } catch (InterruptedException e) {
      throw Commands.restoreInterrupt();
    }
  }

  /** Sends SIGKILL to the server and its descendants, and waits for the server's exit. */
  public void kill() throws IOException {
    isKilled = true;
    sendSignal("STOP");
    listProcessTree().reversed().forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(SIGNAL_TIMEOUT)) {
      throw new IOException(name + " (process " + getPid() + ") is still alive after SIGKILL");
    }
  }

  @Override
  public void close() throws IOException {
    kill();
  }

  /** Returns the server and then its descendants; nothing after its exit. */
  public List<ProcessHandle> listProcessTree() {
    return process.isAlive()
        ? Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList()
        : List.of();
  }

  private static void sendSignal(String signalName, List<ProcessHandle> targets)
      throws IOException {
    // A target may exit at any time, so kill's failure counts only if the target still exists.
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "for pid; do kill -s \"$0\" $pid || ! kill -0 $pid || exit; done",
                signalName));
    targets.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(target -> arguments.add(Long.toString(target.pid())));
    Commands.runCommand(new ProcessBuilder(arguments), SIGNAL_TIMEOUT);
  }
}
