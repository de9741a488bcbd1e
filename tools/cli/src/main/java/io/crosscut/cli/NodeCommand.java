package io.crosscut.cli;

import io.crosscut.connector.Connectors;
import io.crosscut.monitor.NodeMonitor;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.restore.fleet.PrestartedNodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until it fails or the process is stopped. */
@Command(
    footerHeading = "%nExample:%n",
    footer = "  ${COMMAND-FULL-NAME} --config crosscut.toml --name NAME")
public abstract class NodeCommand implements Callable<Integer> {
  /** Starts a node on the event loop. */
  @FunctionalInterface
  interface NodeStarter {
    void start(Platform platform) throws IOException;
  }

  @Mixin protected ConfigOption configOption;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The node's name in the configuration.")
  protected String name;

  /** Set by {@code bench} for a workload with network, clock or disk faults. */
  @Option(names = CliExtension.EMULATION_OPTION, hidden = true)
  @Nullable Path emulationDirectory;

  /** Set by {@code host}; see {@link PrestartedNodes}. */
  @Option(names = PrestartedNodes.OPTION, hidden = true)
  @Nullable Path prestartConfigFile;

  private HostDecorator host = new HostDecorator() {};

  /** Runs the node, and returns the failure that ended it. */
  protected abstract Throwable runNode(ClusterConfig config, Clock clock, Disk disk)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws Exception {
    if (prestartConfigFile != null) {
      ClusterConfig otherConfig = ConfigFiles.read(prestartConfigFile);
      Connectors.validateSources(otherConfig, List.of());
      loadClasses(otherConfig);
      if (System.in.read() < 0) {
        return Main.EXIT_SUCCESS;
      }
    }
    ClusterConfig config = configOption.readConfig(name);
    if (emulationDirectory != null) {
      host =
          Extensions.requireExtension(CliExtension.EMULATION_OPTION)
              .emulateHost(emulationDirectory, config, name);
    }
    Throwable failure =
        runNode(config, host.decorateClock(new SystemClock()), host.decorateDisk(new SystemDisk()));
    throw failure instanceof Exception exception ? exception : new IllegalStateException(failure);
  }

  /** Does the part of the start that has no effect, with the configuration of another timeline. */
  void loadClasses(ClusterConfig otherConfig) throws IOException {
    var _ = Credentials.loadNode(otherConfig, name);
  }

  /** Returns the number of threads that take the socket work off the event loop. */
  int getIoThreadCount() {
    return 0;
  }

  /** Runs {@code starter} on a new event loop, and returns the failure that ended the loop. */
  final Throwable runEventLoop(Clock clock, Disk disk, NodeMonitor monitor, NodeStarter starter) {
    Credentials credentials = Credentials.loadNode(configOption.readConfig(), name);
    monitor.observeCredentials(credentials);
    SystemEventLoop loop = new SystemEventLoop(getIoThreadCount(), host.createSocketDecorator());
    loop.execute(
        () -> {
          try {
            starter.start(host.decorateNetwork(loop.createPlatform(clock, disk, credentials)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return loop.awaitFailure();
  }
}
