package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds nodes that must fail independently, but share a host. It resolves no name. */
public final class SharedHosts {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)localhost\\.?|127(\\.\\d+){3}|\\[?[0:]*:0*1]?");

  private SharedHosts() {}

  /** Returns one warning, with its remedy, for each host and set of nodes. */
  public static List<String> listWarnings(ClusterConfig config) {
    Map<String, String> hostsByNode = config.indexHostsByNode();
    Map<String, List<NodeConfig>> nodesByHost =
        config.listNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> normalizeHost(requireNonNull(hostsByNode.get(node.name()))),
                    TreeMap::new,
                    Collectors.toList()));
    List<String> warnings = new ArrayList<>();
    nodesByHost.forEach((host, nodes) -> addWarnings(warnings, host, nodes, config.sources()));
    return warnings;
  }

  static boolean isLoopback(String host) {
    return LOOPBACK.matcher(host).matches();
  }

  private static void addWarnings(
      List<String> warnings,
      String host,
      List<NodeConfig> nodes,
      List<? extends SourceConfig> sources) {
    List<StandbyConfig> standbys =
        nodes.stream()
            .filter(StandbyConfig.class::isInstance)
            .map(StandbyConfig.class::cast)
            .toList();
    List<NodeConfig> coordinators = selectByRole(nodes, Role.COORDINATOR);
    List<String> sourceNames =
        sources.stream()
            .filter(source -> normalizeHost(source.getHost()).equals(host))
            .map(SourceConfig::name)
            .toList();
    StandbyConfig.indexByGroup(standbys)
        .forEach(
            (group, members) -> {
              if (members.size() > 1) {
                warnings.add(
                    "%s share host %s, whose loss stops the backup and can destroy saved cuts; give each standby of group %s its own host"
                        .formatted(formatNames(members), host, group));
              }
            });
    if (coordinators.size() > 1) {
      warnings.add(
          "%s share host %s, whose loss stops the backup; give each coordinator its own host"
              .formatted(formatNames(coordinators), host));
    }
    if (!standbys.isEmpty() && !sourceNames.isEmpty()) {
      warnings.add(
          "%s and production's %s share host %s, whose loss destroys data together with its backup; move the standbys to another region"
              .formatted(formatNames(standbys), String.join(", ", sourceNames), host));
    }
  }

  private static List<NodeConfig> selectByRole(List<NodeConfig> nodes, Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  private static String normalizeHost(String host) {
    return isLoopback(host)
        ? "localhost"
        : host.toLowerCase(Locale.ROOT).replaceAll("^\\[|[.\\]]$", "");
  }

  private static String formatNames(List<? extends NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::name).collect(Collectors.joining(", "));
  }
}
