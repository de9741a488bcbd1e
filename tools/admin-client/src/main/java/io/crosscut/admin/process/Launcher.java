package io.crosscut.admin.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.UsageException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts {@code crosscut} commands through the launcher script, so that they get the same JVM
 * options as on a real host. An interrupt at the terminal does not end them.
 */
public final class Launcher implements AutoCloseable {
  private static final String SCRIPT_PROPERTY = "crosscut.launcher";
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /** How long started processes live. */
  public enum Lifetime {
    /** Until the launcher is closed or this process ends, even by SIGKILL. */
    ATTACHED,
    /** Until they are stopped explicitly. */
    DETACHED
  }

  private final Lifetime lifetime;
  private final List<Process> children = new ArrayList<>();

  /**
   * The kernel sends the parent-death signal when the spawning thread ends, so one thread spawns.
   */
  private final ExecutorService spawningThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("launcher").daemon().factory());

  public Launcher(Lifetime lifetime) {
    this.lifetime = lifetime;
  }

  /** Returns the path of the launcher script that started this process. */
  public static Path getScript() {
    String script = System.getProperty(SCRIPT_PROPERTY);
    if (script == null) {
      throw new UsageException(
          "the system property " + SCRIPT_PROPERTY + " is not set; run the CLI through ./crosscut");
    }
    return Path.of(script);
  }

  /** Starts {@code crosscut arguments}, appending its output to the two files. */
  public Process startCommand(List<String> arguments, Path outputFile, Path errorFile)
      throws IOException {
    return startCommand(arguments, Redirect.from(new File("/dev/null")), outputFile, errorFile);
  }

  /** Also takes the command's standard input. */
  public synchronized Process startCommand(
      List<String> arguments, Redirect input, Path outputFile, Path errorFile) throws IOException {
    if (spawningThread.isShutdown()) {
      throw new IOException("cannot start crosscut " + arguments.getFirst() + " while stopping");
    }
    // Linux divides the CPU equally among sessions. With one for each node, the runner's many
    // threads would get the share of one idle spare.
    List<String> command =
        new ArrayList<>(
            lifetime == Lifetime.ATTACHED
                ? List.of("env", "--ignore-signal=INT,HUP", "setpriv", "--pdeathsig", "KILL")
                : List.of("setsid"));
    command.add(getScript().toString());
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(input)
            .redirectOutput(Redirect.appendTo(outputFile.toFile()))
            .redirectError(Redirect.appendTo(errorFile.toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    if (System.getenv("CROSSCUT_BUILD") == null) {
      builder.environment().put("CROSSCUT_CLASSPATH", System.getProperty("java.class.path"));
    }
    CompletableFuture<Process> child = new CompletableFuture<>();
    spawningThread.execute(
        () -> {
          try {
            child.complete(builder.start());
          } catch (IOException | RuntimeException e) {
            child.completeExceptionally(e);
          }
        });
    try {
      children.removeIf(process -> !process.isAlive());
      children.add(child.join());
      return children.getLast();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot run " + command + "; it needs bash, coreutils and util-linux", e.getCause());
    }
  }

  /** Kills the attached processes and waits for their exit. */
  @Override
  public synchronized void close() {
    spawningThread.shutdown();
    if (lifetime == Lifetime.ATTACHED) {
      children.forEach(Process::destroyForcibly);
      children.forEach(child -> child.onExit().orTimeout(KILL_TIMEOUT.toSeconds(), SECONDS).join());
    }
  }
}
