package io.crosscut.cli;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.ConfigWatcher;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Disk;
import io.crosscut.standins.StandinServer;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code crosscut standin}. */
@Command(
    name = "standin",
    description = "Runs one server of the stand-in database, queue or object store.")
final class StandinCommand extends NodeCommand {
  @Override
  Throwable runNode(ClusterConfig config, Clock clock, Disk disk) throws IOException {
    StandinServer server = StandinServer.start(config, name, clock, disk);
    try (ConfigWatcher _ = new ConfigWatcher(configOption.file, config, server::updateConfig)) {
      return server.awaitFailure();
    }
  }
}
