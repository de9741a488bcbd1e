package io.crosscut.cli;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.ConfigWatcher;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Disk;
import io.crosscut.monitor.NodeMonitor;
import io.crosscut.standins.DamagedLogStart;
import io.crosscut.standins.StandinServer;
import io.crosscut.standins.log.ControlBlockDirectory;
import io.crosscut.standins.log.MappedControlBlockDirectory;
import io.crosscut.testkit.stall.TimedControlBlocks;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut standin}. */
@Command(
    name = "standin",
    description = "Runs one server of the stand-in database, queue or object store.")
final class StandinCommand extends NodeCommand {
  @Option(
      names = DamagedLogStart.OPTION,
      paramLabel = "POSITION",
      description =
          "Gives up the acknowledged writes from this log position on, if the server has refused to"
              + " start because of damage there.")
  @Nullable Long discardedPosition;

  /** Set by {@code bench}, which measures how long writes wait on backup. */
  @Option(names = TimedControlBlocks.OPTION, hidden = true)
  @Nullable Path accessTimesDirectory;

  @Override
  Throwable runNode(ClusterConfig config, Clock clock, Disk disk) throws IOException {
    NodeMonitor monitor = new NodeMonitor(config, name);
    ControlBlockDirectory blocks = new MappedControlBlockDirectory(config.getControlDirectory());
    if (accessTimesDirectory != null) {
      blocks = new TimedControlBlocks(blocks, accessTimesDirectory);
    }
    StandinServer server =
        DamagedLogStart.startServer(config, name, clock, disk, blocks, discardedPosition);
    monitor.observeStandin(server::getBacklogBytes);
    try (ConfigWatcher _ =
        new ConfigWatcher(
            configOption.file,
            config,
            edited -> {
              server.updateConfig(edited);
              monitor.updateConfig(edited);
            })) {
      return server.awaitFailure();
    }
  }
}
