package io.crosscut.restore.fleet;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.restore.directory.PlacedConfig;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Finds, before the fence, what would keep a host from starting its nodes. */
final class PlacementCheck {
  private final HostConfig host;
  private final HostNodes nodes;

  PlacementCheck(HostConfig host, HostNodes nodes) {
    this.host = host;
    this.nodes = nodes;
  }

  /** Throws a {@link UsageException} that names the first problem. */
  synchronized void requireStartable(
      ClusterConfig production, int timeline, HostPlacement placement) throws IOException {
    if (Files.exists(host.getTimelineDirectory(timeline))) {
      throw new UsageException(host.getTimelineDirectory(timeline) + " exists; move it elsewhere");
    }
    Path file = host.dataDirectory().resolve("checked-config.tmp");
    ConfigFiles.write(
        new SystemDisk(),
        file,
        new PlacedConfig(production, placement)
            .createConfig(
                timeline,
                UUID.randomUUID(),
                production.sources().stream().map(SourceConfig::toSourceTopology).toList(),
                List.of()));
    // An invalid file stays, because the error names one of its lines.
    ClusterConfig config = ConfigFiles.read(file);
    Connectors.validateSources(config, List.of());
    Files.delete(file);
    Path controlParent = OutputPaths.findExistingPath(config.getControlDirectory());
    if (!Files.isDirectory(controlParent) || !Files.isWritable(controlParent)) {
      throw new UsageException(controlParent + " is not a writable directory");
    }
    for (String name : placement.listNodeNames(host.name())) {
      config.findAgentOf(name).ifPresent(agent -> Credentials.loadNode(config, agent.name()));
      if (config.coordinators().stream().anyMatch(node -> node.name().equals(name))) {
        var _ = Credentials.loadNode(config, name);
      }
      // The nodes of an earlier timeline stop before their successors start.
      if (!nodes.runsNode(name)) {
        requireFreeAddress(name, placement.findAddress(name).orElseThrow());
      }
    }
  }

  private static void requireFreeAddress(String nodeName, Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address.toSocketAddress());
    } catch (IOException e) {
      throw new UsageException(
          "'%s' could not listen on %s: %s".formatted(nodeName, address, e.getMessage()), e);
    }
  }
}
