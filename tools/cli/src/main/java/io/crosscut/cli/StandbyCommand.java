package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.archive.ArchiveService;
import io.crosscut.monitor.NodeMonitor;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.standby.Standby;
import io.crosscut.standby.store.ReserveDisk;
import io.crosscut.standby.wait.WaitServer;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Command;

/** {@code crosscut standby}. */
@Command(
    name = "standby",
    description = "Runs a standby node, which stores the backup and saves cuts.")
final class StandbyCommand extends NodeCommand {
  /** A node whose writes wait for space still serves its stored cuts. */
  private static final ReserveDisk.Options RESERVE_OPTIONS =
      new ReserveDisk.Options(4 << 20, _ -> Futures.sleepFor(Duration.ofMillis(100)));

  /** Leaves one core each to the event loop and the store's writer. */
  @Override
  int getIoThreadCount() {
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() - 2, 0, SystemEventLoop.MAX_IO_THREAD_COUNT);
  }

  @Override
  protected Throwable runNode(ClusterConfig config, Clock clock, Disk disk) {
    NodeMonitor monitor = new NodeMonitor(config, name);
    return runEventLoop(
        clock,
        disk,
        monitor,
        platform -> {
          Standby standby = Standby.start(platform, config, name, RESERVE_OPTIONS);
          Consumer<ClusterConfig> waitServer = WaitServer.startIfConfigured(config, name);
          monitor.observeStandby(platform.loop(), standby::createReport);
          ArchiveService archive =
              new ArchiveService(
                  config,
                  new StandbyArchiveHost(platform.loop(), standby),
                  current ->
                      CatalogClient.connectAsStandby(
                          current, name, Credentials.loadNode(current, name)));
          new ConfigWatcher(
              configOption.file,
              config,
              edited -> {
                StandbyConfig self = edited.getStandby(name);
                monitor.updateConfig(edited);
                waitServer.accept(edited);
                archive.updateConfig(edited);
                platform.loop().execute(() -> standby.updateConfig(edited, self));
              });
        });
  }
}
