package io.crosscut.cli;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.restore.fleet.HostController;
import io.crosscut.restore.fleet.SystemHostMachine;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut host}. */
@Command(
    name = "host",
    description =
        "Runs one failover host: keeps a warm copy of its sources and, after 'crosscut promote',"
            + " supervises their services, their agents and its coordinators.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut host --config crosscut.toml --name NAME")
final class HostCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The name of a [[host]] table.")
  String name;

  @Override
  public Integer call() throws Exception {
    ClusterConfig config = configOption.readFileConfig();
    SourceKinds.requirePlaceable(config);
    HostConfig host = config.getHost(name);
    Disk disk = new SystemDisk();
    try (Closeable _ =
        DataDirectory.lock(
            disk,
            host.dataDirectory(),
            new DataDirectory.Identity(
                config.clusterId(), Role.OPERATOR, name, DataDirectory.Identity.ANY_TIMELINE))) {
      SystemHostMachine machine = new SystemHostMachine(configOption.file, config, name);
      // Only a signal stops the nodes. They keep serving while this process restarts after a
      // failure.
      Thread stopHook = new Thread(machine::close, "host-stop");
      Runtime.getRuntime().addShutdownHook(stopHook);
      Throwable failure = runController(config, machine);
      Runtime.getRuntime().removeShutdownHook(stopHook);
      throw failure instanceof Exception exception ? exception : new IllegalStateException(failure);
    }
  }

  /** Returns the failure that has ended the event loop. */
  private Throwable runController(ClusterConfig config, SystemHostMachine machine) {
    ClusterConfig clientConfig = config.withOperator(name);
    SystemEventLoop loop = new SystemEventLoop();
    Platform platform = loop.createOperatorPlatform(clientConfig);
    CompletableFuture<HostController> controller = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            controller.complete(new HostController(platform, clientConfig, name, machine));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    try (ConfigWatcher _ =
        new ConfigWatcher(
            configOption.file,
            config,
            edited -> {
              HostConfig host = edited.getHost(name);
              machine.updateConfig(edited);
              loop.execute(() -> controller.resultNow().updateConfig(host));
            })) {
      return loop.awaitFailure();
    }
  }
}
