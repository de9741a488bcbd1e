package io.crosscut.cli;

import io.crosscut.monitor.NodeMonitor;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.standin.DamagedLogStart;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinServer;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.store.StoreLibrary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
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
          "Discards the acknowledged writes from this log position on, if the server has refused to"
              + " start because of damage there.")
  @Nullable Long discardedPosition;

  /** Set by {@code bench}, which measures how long writes wait on backup. */
  @Option(names = CliExtension.ACCESS_TIMES_OPTION, hidden = true)
  @Nullable Path accessTimesDirectory;

  @Override
  void loadClasses(ClusterConfig otherConfig) throws IOException {
    StoreLibrary.preloadLibrary();
  }

  @Override
  protected Throwable runNode(ClusterConfig config, Clock clock, Disk disk) throws IOException {
    NodeMonitor monitor = new NodeMonitor(config, name);
    ControlBlockDirectory blocks = new MappedControlBlockDirectory(config.getControlDirectory());
    if (accessTimesDirectory != null) {
      blocks =
          Extensions.requireExtension(CliExtension.ACCESS_TIMES_OPTION)
              .timeAccesses(blocks, accessTimesDirectory);
    }
    StandinServer server =
        DamagedLogStart.startServer(config, name, clock, disk, blocks, discardedPosition);
    AtomicLong backlogLimitBytes =
        new AtomicLong(config.getSource(name, StandinConfig.class).getBacklogLimitBytes());
    monitor.observeStandin(server::getBacklogBytes, backlogLimitBytes::get);
    try (ConfigWatcher _ =
        new ConfigWatcher(
            configOption.file,
            config,
            edited -> {
              server.updateConfig(edited);
              backlogLimitBytes.set(
                  edited.getSource(name, StandinConfig.class).getBacklogLimitBytes());
              monitor.updateConfig(edited);
            })) {
      return server.awaitFailure();
    }
  }
}
