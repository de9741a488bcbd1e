package io.crosscut.cli;

import io.crosscut.coordinator.Coordinator;
import io.crosscut.monitor.NodeMonitor;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.ClusterConfig;
import picocli.CommandLine.Command;

/** {@code crosscut coordinator}. */
@Command(
    name = "coordinator",
    description = "Runs one of the three coordinators, whose leader opens epochs.")
final class CoordinatorCommand extends NodeCommand {
  @Override
  protected Throwable runNode(ClusterConfig config, Clock clock, Disk disk) {
    NodeMonitor monitor = new NodeMonitor(config, name);
    return runEventLoop(
        clock,
        disk,
        monitor,
        platform ->
            monitor.observeCoordinator(
                platform.loop(), Coordinator.start(platform, config, name)::createReport));
  }
}
