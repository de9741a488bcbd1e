package io.crosscut.standin;

import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs one stand-in in a JVM of its own, until it fails or its standard input ends. */
final class ServerProcess {
  private ServerProcess() {}

  static Process startProcess(Path configFile, String name, String... jvmOptions)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of(jvmOptions));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            ServerProcess.class.getName(),
            configFile.toString(),
            name));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(configFile.resolveSibling(name + ".out").toFile()))
        .start();
  }

  static void main(String[] arguments) throws IOException {
    StandinServer server =
        StandinServer.start(
            ConfigFiles.read(Path.of(arguments[0])),
            arguments[1],
            new SystemClock(),
            new SystemDisk());
    Thread.ofPlatform()
        .start(
            () -> {
              System.err.println(server.awaitFailure());
              System.exit(1);
            });
    System.in.readAllBytes();
    System.exit(0);
  }
}
