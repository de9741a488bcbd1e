package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The ports and directories that the nodes of one host use. Hosts are compared as they are written,
 * without name resolution.
 */
final class HostResources {
  private record Listener(String key, Address address) {}

  private static final Pattern HOST_SYNTAX =
      Pattern.compile("[\\w.-]+|\\[[\\w:.%]+]|[\\p{XDigit}]*:[\\p{XDigit}]*:[\\w:.%]*");
  private static final int MAX_PORT = 65_535;
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "[::]", "::");

  private final Map<Integer, List<Listener>> listenersByPort = new HashMap<>();

  /** Each path ends with a slash, so a directory sorts immediately before its descendants. */
  private final NavigableMap<String, String> keysByDirectory = new TreeMap<>();

  private HostResources() {}

  /**
   * Throws {@link InvalidKeyException} if an address is unusable, or two nodes share a resource.
   */
  static void requireNoCollision(ClusterConfig config, Map<String, NodeConfig> nodesByTable) {
    Map<String, HostResources> resourcesByHost = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Function<String, HostResources> getResources =
        host -> resourcesByHost.computeIfAbsent(host, _ -> new HostResources());
    listDialedAddresses(config, nodesByTable)
        .forEach(
            listener -> {
              if (WILDCARD_HOSTS.contains(listener.address().host())) {
                throw new InvalidKeyException(
                    listener.key(),
                    "is '"
                        + listener.address()
                        + "', to which other hosts cannot connect; write the name or IP address of"
                        + " the node's host");
              }
              getResources.apply(listener.address().host()).addListener(listener);
            });
    Map<String, String> hostsByNode = config.indexHostsByNode();
    nodesByTable.forEach(
        (table, node) -> {
          HostResources resources =
              getResources.apply(requireNonNull(hostsByNode.get(node.name())));
          resources.addDirectory(table + ".data_directory", node.dataDirectory());
          Address httpAddress = node.httpAddress();
          if (httpAddress != null) {
            String key = table + ".http_address";
            if (node.getRole() == Role.AGENT && httpAddress.port() == MAX_PORT) {
              throw new InvalidKeyException(key, "leaves no port for the spare; use a lower one");
            }
            HttpAddresses.listAddresses(config, node)
                .forEach(address -> resources.addListener(new Listener(key, address)));
          }
        });
  }

  private static List<Listener> listDialedAddresses(
      ClusterConfig config, Map<String, NodeConfig> nodesByTable) {
    List<Listener> listeners = new ArrayList<>();
    nodesByTable.forEach(
        (table, node) -> {
          node.findAddress()
              .ifPresent(address -> listeners.add(new Listener(table + ".address", address)));
          if (node instanceof StandbyConfig standby) {
            Optional.ofNullable(standby.linkAddress())
                .ifPresent(
                    address -> listeners.add(new Listener(table + ".link_address", address)));
            Optional.ofNullable(standby.waitAddress())
                .ifPresent(
                    address -> listeners.add(new Listener(table + ".wait_address", address)));
          }
        });
    for (int index = 0; index < config.hosts().size(); index++) {
      listeners.add(
          new Listener("host[" + index + "].address", config.hosts().get(index).address()));
    }
    if (config.link() != null) {
      listeners.add(new Listener("link.control_address", config.link().controlAddress()));
    }
    return listeners;
  }

  static void validateHost(String key, String host) {
    if (!HOST_SYNTAX.matcher(host).matches()) {
      throw new InvalidKeyException(
          key,
          "has the invalid host '"
              + host
              + "'; write an IP address, or a name of ASCII letters, digits, '.' and '-'");
    }
  }

  private void addListener(Listener listener) {
    String host = listener.address().host();
    validateHost(listener.key(), host);
    List<Listener> listeners =
        listenersByPort.computeIfAbsent(listener.address().port(), _ -> new ArrayList<>());
    for (Listener other : listeners) {
      String otherHost = other.address().host();
      if (host.equalsIgnoreCase(otherHost)
          || WILDCARD_HOSTS.contains(host)
          || WILDCARD_HOSTS.contains(otherHost)) {
        throw new InvalidKeyException(
            listener.key(),
            "'%s' collides with %s on the same host; use another port"
                    .formatted(listener.address(), other.key())
                + (listener.key().startsWith("agent")
                    ? " (an agent also takes the next port, for its spare)"
                    : ""));
      }
    }
    listeners.add(listener);
  }

  private void addDirectory(String key, Path directory) {
    String path = directory + "/";
    Stream.of(keysByDirectory.floorKey(path), keysByDirectory.ceilingKey(path))
        .filter(other -> other != null && (path.startsWith(other) || other.startsWith(path)))
        .findFirst()
        .ifPresent(
            other -> {
              throw new InvalidKeyException(
                  key,
                  "'%s' overlaps %s on the same host; give each node a directory of its own"
                      .formatted(directory, keysByDirectory.get(other)));
            });
    keysByDirectory.put(path, key);
  }
}
