package io.crosscut.monitor;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HttpAddresses;
import io.crosscut.protocol.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * How clients reach and identify the processes of one node. Its JSON is an entry of a Prometheus
 * {@code file_sd_configs} file.
 */
public record ScrapeTargets(List<Address> targets, Map<String, String> labels) {
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "[::]");

  public static ScrapeTargets ofNode(ClusterConfig config, NodeConfig node) {
    return new ScrapeTargets(
        HttpAddresses.listAddresses(config, node).stream()
            .map(
                address ->
                    WILDCARD_HOSTS.contains(address.host())
                        ? new Address(getHost(config, node), address.port())
                        : address)
            .toList(),
        getLabels(config, node));
  }

  /** Returns the URL of a standby's dashboard, or of another node's metrics. */
  public static String formatUrl(NodeConfig node, Address address) {
    return "http://" + address + (node.getRole() == Role.STANDBY ? "/" : "/metrics");
  }

  static Map<String, String> getLabels(ClusterConfig config, NodeConfig node) {
    return new TreeMap<>(
        Map.of(
            "cluster_id",
            config.clusterId().toString(),
            "role",
            node.getRole().toString(),
            "node",
            node.name()));
  }

  /** Returns the host in the {@code address} of {@code node}, or of an agent's source. */
  static String getHost(ClusterConfig config, NodeConfig node) {
    return requireNonNull(config.indexHostsByNode().get(node.name()));
  }
}
