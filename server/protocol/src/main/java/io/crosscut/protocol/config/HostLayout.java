package io.crosscut.protocol.config;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Creates the {@code [[host]]} tables of a new cluster. */
public final class HostLayout {
  /** Returns a port that no other node of the cluster has. */
  @FunctionalInterface
  public interface PortAllocator {
    int allocatePort() throws IOException;
  }

  private HostLayout() {}

  /**
   * Returns one table of {@code region} for each of {@code addresses}, and assigns the sources and
   * the coordinators of {@code config} to them in turn.
   */
  public static List<HostConfig> createHosts(
      ClusterConfig config,
      String region,
      List<Address> addresses,
      Path dataRoot,
      PortAllocator ports)
      throws IOException {
    List<HostConfig> hosts = new ArrayList<>();
    for (Address address : addresses) {
      Map<String, Integer> portsByNode = new LinkedHashMap<>();
      for (List<String> names :
          List.of(
              config.sources().stream().map(SourceConfig::name).toList(),
              config.coordinators().stream().map(NodeConfig::name).toList())) {
        for (int index = hosts.size(); index < names.size(); index += addresses.size()) {
          portsByNode.put(names.get(index), ports.allocatePort());
        }
      }
      String name = region + "-host-" + hosts.size();
      hosts.add(new HostConfig(name, region, address, dataRoot.resolve(name), portsByNode));
    }
    return hosts;
  }
}
