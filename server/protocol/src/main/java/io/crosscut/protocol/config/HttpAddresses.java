package io.crosscut.protocol.config;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import java.util.List;

/** Where the processes of a node serve metrics and health. */
public final class HttpAddresses {
  private static final int FIRST_DEFAULT_PORT = 9400;

  /** The order of the default ports of one table index. The agent is last, because it takes two. */
  private static final List<Role> ROLES =
      List.of(Role.STANDBY, Role.COORDINATOR, Role.STANDIN, Role.AGENT);

  private HttpAddresses() {}

  /**
   * Returns the node's {@code http_address} or its default, and for an agent also the next port.
   */
  public static List<Address> listAddresses(ClusterConfig config, NodeConfig node) {
    Address address = node.httpAddress();
    if (address == null) {
      address = new Address("127.0.0.1", getDefaultPort(config, node));
    }
    return node.getRole() == Role.AGENT
        ? List.of(address, new Address(address.host(), address.port() + 1))
        : List.of(address);
  }

  /** Returns whether other hosts can reach the metrics of {@code node}. */
  public static boolean isExposed(NodeConfig node) {
    Address address = node.httpAddress();
    return address != null && !SharedHosts.isLoopback(address.host());
  }

  public static int getDefaultPort(ClusterConfig config, NodeConfig node) {
    return getDefaultPort(
        node.getRole(),
        config.listNodes().stream()
            .filter(other -> other.getRole() == node.getRole())
            .toList()
            .indexOf(node));
  }

  /** Returns the default port of the node at {@code index} among the tables of {@code role}. */
  public static int getDefaultPort(Role role, int index) {
    return FIRST_DEFAULT_PORT + (ROLES.size() + 1) * index + ROLES.indexOf(role);
  }
}
