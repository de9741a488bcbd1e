package io.crosscut.protocol.config;

import static io.crosscut.connector.config.KeyConstraints.require;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.Names;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The constraints on the {@code [[host]]} tables of one region. */
final class HostValidator {
  private static final int MAX_PORT = 65_535;

  private final ClusterConfig config;
  private final String region;
  private final Map<String, HostConfig> hostsByTable = new LinkedHashMap<>();

  private HostValidator(ClusterConfig config, String region) {
    this.config = config;
    this.region = region;
    for (int index = 0; index < config.hosts().size(); index++) {
      if (config.hosts().get(index).getRegion().equals(region)) {
        hostsByTable.put("host[" + index + "]", config.hosts().get(index));
      }
    }
  }

  /** Throws {@link io.crosscut.platform.InvalidKeyException} if a table is invalid. */
  static void validate(ClusterConfig config) {
    require(
        config.hosts().isEmpty() || !config.standbys().isEmpty(),
        "host",
        "needs a backup to follow; add the [[standby]] tables");
    for (String region : config.listRegions()) {
      HostValidator validator = new HostValidator(config, region);
      validator.hostsByTable.forEach(validator::validateHost);
      validator.validatePorts();
    }
  }

  private void validateHost(String table, HostConfig host) {
    require(
        Names.SYNTAX.matcher(region).matches(),
        table + ".region",
        "'%s' is invalid; %s",
        region,
        Names.REMEDY);
    require(
        !host.name().equals(config.getOperatorName()),
        table + ".name",
        "is the operator's name, so both would have one key; choose another");
    for (HostConfig other : config.hosts()) {
      require(
          other.equals(host)
              || !other.address().host().equalsIgnoreCase(host.address().host())
              || !host.dataDirectory().startsWith(other.dataDirectory()),
          table + ".data_directory",
          "overlaps that of '%s' on the same machine; give each host a directory of its own",
          other.name());
    }
  }

  /** Any node can be placed on any host of the region, so its port must be free on all of them. */
  private void validatePorts() {
    Set<String> machines = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    hostsByTable.values().forEach(host -> machines.add(host.address().host()));
    Map<Integer, String> namesByPort = new HashMap<>();
    for (NodeConfig node : config.listNodes()) {
      listAddresses(node).stream()
          .filter(address -> machines.contains(address.host()))
          .forEach(address -> namesByPort.put(address.port(), node.name()));
    }
    config.hosts().stream()
        .filter(host -> machines.contains(host.address().host()))
        .forEach(host -> namesByPort.put(host.address().port(), host.name()));
    Map<String, String> tablesByNode = new HashMap<>();
    hostsByTable.forEach(
        (table, host) ->
            host.ports()
                .forEach(
                    (node, port) -> {
                      String key = table + ".ports." + node;
                      require(
                          port != null && port >= 1 && port <= MAX_PORT,
                          key,
                          "is %s; use a port from 1 to %s",
                          String.valueOf(port),
                          MAX_PORT);
                      String firstTable = tablesByNode.computeIfAbsent(node, _ -> table);
                      require(
                          firstTable.equals(table),
                          key,
                          "repeats a node of %s; give each node one host in region '%s'",
                          firstTable,
                          region);
                      String portOwner = namesByPort.computeIfAbsent(port, _ -> node);
                      require(
                          portOwner.equals(node),
                          key,
                          "is %s, which '%s' uses in region '%s'; use another port",
                          port,
                          portOwner,
                          region);
                    }));
    List<String> missingNames =
        Stream.concat(
                config.sources().stream().map(SourceConfig::name),
                config.coordinators().stream().map(NodeConfig::name))
            .filter(name -> !tablesByNode.containsKey(name))
            .toList();
    require(
        missingNames.isEmpty(),
        hostsByTable.keySet().iterator().next() + ".ports",
        "and the other hosts of region '%s' lack %s; give each a port on one host",
        region,
        missingNames);
  }

  private static List<Address> listAddresses(NodeConfig node) {
    return Stream.concat(
            Stream.of(node.findAddress().orElse(null), node.httpAddress()),
            node instanceof StandbyConfig standby
                ? Stream.of(standby.linkAddress(), standby.waitAddress())
                : Stream.empty())
        .filter(Objects::nonNull)
        .toList();
  }
}
