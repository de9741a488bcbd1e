package io.crosscut.bench.command;

import io.crosscut.bench.local.ServerHost;
import io.crosscut.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The process that {@code local up --services real} starts for its servers. */
@Command(name = ServerHost.COMMAND, hidden = true)
final class ServerHostCommand implements Callable<Integer> {
  @Parameters Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new ServerHost(directory).runServers();
    return Main.EXIT_SUCCESS;
  }
}
