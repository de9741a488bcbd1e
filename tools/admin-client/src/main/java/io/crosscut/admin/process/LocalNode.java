package io.crosscut.admin.process;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster.
 *
 * @param instance 0 or 1 for the two processes of an agent, one of which is the warm spare
 * @param dataDirectory null for the link emulator and a client
 * @param address where the node listens; null for an agent
 */
public record LocalNode(
    String name, Role role, int instance, @Nullable Path dataDirectory, @Nullable Address address) {
  private static final int PROCESSES_PER_AGENT = 2;

  /** Returns the processes that {@code config} needs, the link emulator included. */
  public static List<LocalNode> listNodes(ClusterConfig config) {
    List<LocalNode> nodes = new ArrayList<>();
    for (NodeConfig node : config.listNodes()) {
      // Several agents of one source are each other's spares.
      int processCount =
          node instanceof NodeConfig.AgentConfig agent
                  && config.listAgentsOf(agent.source()).size() == 1
              ? PROCESSES_PER_AGENT
              : 1;
      for (int instance = 0; instance < processCount; instance++) {
        nodes.add(
            new LocalNode(
                node.name(),
                node.getRole(),
                instance,
                node.dataDirectory(),
                node.findAddress().orElse(null)));
      }
    }
    if (config.link() != null) {
      nodes.add(
          new LocalNode(config.link().name(), Role.LINK, 0, null, config.link().controlAddress()));
    }
    return List.copyOf(nodes);
  }

  /**
   * Returns client process {@code index} of a workload, which like a command has no node's role.
   */
  public static LocalNode createClient(int index) {
    return new LocalNode("client-" + index, Role.OPERATOR, index, null, null);
  }

  public boolean isClient() {
    return role == Role.OPERATOR;
  }

  public boolean isPartOfBackup() {
    return role == Role.COORDINATOR || role == Role.AGENT || role == Role.STANDBY;
  }

  public boolean isInPrimaryRegion() {
    return role == Role.COORDINATOR || role == Role.AGENT || role == Role.STANDIN;
  }
}
