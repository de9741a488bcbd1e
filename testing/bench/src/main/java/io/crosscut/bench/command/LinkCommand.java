package io.crosscut.bench.command;

import io.crosscut.bench.link.LinkEmulator;
import io.crosscut.cli.NodeCommand;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import io.crosscut.protocol.config.LinkConfig;
import picocli.CommandLine.Command;

/** {@code crosscut link}. */
@Command(name = "link", description = "Runs the emulator of the link between the regions.")
final class LinkCommand extends NodeCommand {
  @Override
  protected Throwable runNode(ClusterConfig config, Clock clock, Disk disk)
      throws InterruptedException {
    LinkConfig link = config.link();
    if (link != null && !link.name().equals(name)) {
      throw new UsageException(
          "the configuration has no [link] named '" + name + "'; use '" + link.name() + "'");
    }
    try (LinkEmulator emulator = LinkEmulator.start(config);
        ConfigWatcher _ = new ConfigWatcher(configOption.file, config, emulator::updateConfig)) {
      // The emulator has no fatal failure: an error closes only the connection that it occurred on.
      while (true) {
        Thread.sleep(Long.MAX_VALUE);
      }
    }
  }
}
