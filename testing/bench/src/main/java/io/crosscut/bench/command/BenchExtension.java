package io.crosscut.bench.command;

import io.crosscut.bench.emulation.EmulatedHost;
import io.crosscut.bench.stall.TimedControlBlocks;
import io.crosscut.cli.CliExtension;
import io.crosscut.cli.HostDecorator;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Adds the commands of the test rig, and its instrumentation of nodes, to the CLI. */
public final class BenchExtension implements CliExtension {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        LocalCommand.class,
        LoadCommand.class,
        BenchCommand.class,
        LinkCommand.class,
        ServerHostCommand.class,
        StartupTraining.class);
  }

  @Override
  public HostDecorator emulateHost(Path directory, ClusterConfig config, String nodeName)
      throws IOException {
    return new EmulatedHost(directory, config, nodeName);
  }

  @Override
  public ControlBlockDirectory timeAccesses(ControlBlockDirectory blocks, Path outputDirectory)
      throws IOException {
    return new TimedControlBlocks(blocks, outputDirectory);
  }
}
