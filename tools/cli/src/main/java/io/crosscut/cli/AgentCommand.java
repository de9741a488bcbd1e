package io.crosscut.cli;

import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.agent.spare.AgentWatchdog;
import io.crosscut.agent.spare.SpareWarmUp;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.source.ScratchStorage;
import io.crosscut.connector.source.Source;
import io.crosscut.monitor.NodeMonitor;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Command;

/** {@code crosscut agent}. */
@Command(
    name = "agent",
    description = "Runs the agent of one source host, or its warm spare if it is already running.")
final class AgentCommand extends NodeCommand {
  @Override
  protected Throwable runNode(ClusterConfig config, Clock clock, Disk disk) throws IOException {
    NodeMonitor monitor = new NodeMonitor(config, name);
    SourceConfig table = config.getSource(config.getAgent(name).source());
    AtomicReference<ClusterConfig> newestConfig = new AtomicReference<>(config);
    Source source =
        Connectors.getByConfig(table).createSource(newestConfig::get, table.name(), clock, disk);
    if (source instanceof ScratchStorage storage) {
      storage.setScratchFile(disk, config.getAgent(name).dataDirectory().resolve("scratch"));
    }
    SourceKinds.requireOneKind(config);
    if (!(source instanceof CutClosure) && config.listAgentsOf(table.name()).size() > 1) {
      throw new UsageException(
          "source '%s' places its own markers, so it can have only one [[agent]]; remove the others"
              .formatted(table.name()));
    }
    HostIdentity host = HostIdentity.readIdentity(Path.of("/"));
    return runEventLoop(
        clock,
        disk,
        monitor,
        platform -> {
          Agent agent = Agent.start(platform, config, name, host, source);
          new AgentWatchdog(platform, config, name).start(agent);
          SpareWarmUp.scheduleWarmUp(
              platform.loop(),
              () -> !agent.isActive() || config.listAgentsOf(table.name()).size() > 1);
          monitor.observeAgent(platform.loop(), agent::createReport);
          new ConfigWatcher(
              configOption.file,
              config,
              edited -> {
                var _ = edited.getAgent(name);
                var _ = edited.getSource(table.name(), table.getClass());
                newestConfig.set(edited);
                platform.loop().execute(() -> agent.updateConfig(edited));
              });
        });
  }
}
