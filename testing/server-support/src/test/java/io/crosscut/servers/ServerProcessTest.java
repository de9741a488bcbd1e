package io.crosscut.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ServerProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void serverRunsUnprivilegedAndOutlivesTheThreadThatStartedIt() throws Exception {
    FutureTask<ServerProcess> start = new FutureTask<>(() -> startScript("id -u; exec sleep 600"));
    Thread.ofPlatform().start(start).join();
    try (ServerProcess server = start.get()) {
      assertThat(readNumber(server)).isPositive();
      assertThat(server.waitForExit(Duration.ofMillis(200))).isFalse();
    }
  }

  @Test
  void pauseResumeAndKillReachChildProcesses() throws Exception {
    try (ServerProcess server = startScript("sleep 600 & echo $!; wait")) {
      long childPid = readNumber(server);
      server.pause();
      waitForState(childPid, "T");
      server.resume();
      waitForState(childPid, "S");
      server.kill();
      waitForState(childPid, "Z");
      assertThat(server.isAlive()).isFalse();
    }
  }

  @Test
  void serverEndsWhenItsJvmIsKilled() throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Parent.class.getName(),
            directory.toString());
    try (ServerProcess jvm = ServerProcess.startServer("jvm", command, directory.resolve("jvm"))) {
      long serverPid = readNumber(jvm);
      waitForState(serverPid, "S");
      jvm.sendSignal("KILL");
      waitForState(serverPid, "Z");
    }
  }

  @Test
  void failedStartReportsTheExitCodeAndTheLog() throws Exception {
    try (ServerProcess server = startScript("echo port in use; exit 3")) {
      assertThatThrownBy(() -> server.waitUntilReady(() -> false, TIMEOUT))
          .hasMessageContainingAll("exited with code 3", "port in use");
    }
  }

  static final class Parent {
    public static void main(String[] arguments) throws Exception {
      Path logFile = Path.of(arguments[0], "log");
      ProcessBuilder command =
          ServerUser.createCommand(List.of("sh", "-c", "echo $$; exec sleep 600"));
      System.out.println(readNumber(ServerProcess.startServer("script", command, logFile)));
      Thread.sleep(TIMEOUT);
    }
  }

  private ServerProcess startScript(String script) throws IOException {
    return ServerProcess.startServer(
        "script", ServerUser.createCommand(List.of("sh", "-c", script)), directory.resolve("log"));
  }

  private static long readNumber(ServerProcess server) throws IOException {
    server.waitUntilReady(() -> server.readLogTail().matches("(?s)(.*\n)?\\d+\n"), TIMEOUT);
    return Long.parseLong(server.readLogTail().lines().toList().getLast());
  }

  private static void waitForState(long pid, String expectedState) throws Exception {
    while (!readState(pid).equals(expectedState)) {
      Thread.sleep(10);
    }
  }

  /** A reaped process counts as a zombie. */
  private static String readState(long pid) throws IOException {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/stat")).split(" ", -1)[2];
    } catch (IOException e) {
      if (ProcessHandle.of(pid).isPresent()) {
        throw e;
      }
      return "Z";
    }
  }
}
