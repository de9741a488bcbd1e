package io.crosscut.protocol.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.ForwardingConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.SessionProtocol.InstanceAddress;
import io.crosscut.protocol.message.SessionProtocol.Refusal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a process follow the replacement of a coordinator or standby. Its code keeps the
 * configuration that it started with, and its connections go to the present addresses. A replaced
 * instance has the same name and certificate as its successor, so each instance states the address
 * at which it listens, and only the configured one's messages are accepted.
 */
public final class RedirectingNetwork implements Network {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final Network delegate;
  private final boolean inPrimaryRegion;
  private final @Nullable Instance self;

  /** By node name. Several nodes can have had one address in turn. */
  private final Map<String, Set<Address>> knownDialAddresses = new HashMap<>();

  private final Map<Connection, Instance> connectedInstances = new LinkedHashMap<>();
  private ClusterConfig config;
  private final Set<Connection> refusedConnections = new HashSet<>();
  private Map<String, Instance> instances;

  /** A listening node, and the address at which this process reaches it. */
  private record Instance(String name, Address address, Address dialAddress) {}

  private RedirectingNetwork(Network delegate, ClusterConfig config, @Nullable String nodeName) {
    this.delegate = delegate;
    this.config = config;
    inPrimaryRegion =
        nodeName != null
            && config.standbys().stream().noneMatch(node -> node.name().equals(nodeName));
    instances = listInstances(config, inPrimaryRegion);
    self = instances.get(nodeName);
    addAddresses();
  }

  /**
   * Returns {@code platform} with a network that follows {@code currentConfig}.
   *
   * @param nodeName the node that the process runs; null for an operator's command
   */
  public static Platform decoratePlatform(
      Platform platform,
      ClusterConfig initialConfig,
      @Nullable String nodeName,
      Supplier<ClusterConfig> currentConfig) {
    RedirectingNetwork network =
        new RedirectingNetwork(platform.network(), initialConfig, nodeName);
    network.updateConfig(currentConfig.get());
    platform
        .loop()
        .scheduleRepeatedly(POLL_INTERVAL_NANOS, () -> network.updateConfig(currentConfig.get()));
    return new Platform(
        platform.clock(), platform.loop(), network, platform.disk(), platform.random());
  }

  @Override
  public void listen(Address address, ConnectionHandler handler) {
    delegate.listen(address, new InboundHandler(handler));
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    delegate.connect(address, handler);
  }

  @Override
  public void connectToNode(String name, Address address, ConnectionHandler handler) {
    Instance peer = instances.get(name);
    if (peer == null || !knownDialAddresses.getOrDefault(name, Set.of()).contains(address)) {
      delegate.connect(address, handler);
    } else {
      delegate.connect(peer.dialAddress, new OutboundHandler(handler, peer));
    }
  }

  private static Map<String, Instance> listInstances(ClusterConfig config, boolean fromPrimary) {
    Map<String, Instance> listed = new HashMap<>();
    for (CoordinatorConfig node : config.coordinators()) {
      listed.put(node.name(), new Instance(node.name(), node.address(), node.address()));
    }
    for (StandbyConfig node : config.standbys()) {
      Address dialAddress = fromPrimary ? node.getAddressFromPrimary() : node.address();
      listed.put(node.name(), new Instance(node.name(), node.address(), dialAddress));
    }
    return listed;
  }

  private void addAddresses() {
    instances
        .values()
        .forEach(
            node ->
                knownDialAddresses
                    .computeIfAbsent(node.name, _ -> new HashSet<>())
                    .add(node.dialAddress));
  }

  private void updateConfig(ClusterConfig edited) {
    if (edited.equals(config)) {
      return;
    }
    config = edited;
    instances = listInstances(config, inPrimaryRegion);
    addAddresses();
    connectedInstances.keySet().stream().filter(this::isReplaced).forEach(Connection::close);
  }

  private boolean isReplaced(Connection connection) {
    Instance peer = connectedInstances.get(connection);
    return peer != null && !peer.equals(instances.getOrDefault(peer.name, peer));
  }

  /** Drops the messages of replaced instances. */
  private abstract class InstanceHandler extends ForwardingConnectionHandler {
    InstanceHandler(ConnectionHandler handler) {
      super(handler);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (!isReplaced(connection) && !refusedConnections.contains(connection)) {
        super.onMessage(connection, message);
      }
    }

    @Override
    public void onClose(Connection connection) {
      connectedInstances.remove(connection);
      refusedConnections.remove(connection);
      super.onClose(connection);
    }
  }

  private final class OutboundHandler extends InstanceHandler {
    private final Instance peer;

    OutboundHandler(ConnectionHandler handler, Instance peer) {
      super(handler);
      this.peer = peer;
    }

    @Override
    public void onOpen(Connection connection) {
      connectedInstances.put(connection, peer);
      if (isReplaced(connection)) {
        connection.close();
        return;
      }
      if (self != null) {
        connection.send(new InstanceAddress(self.name, self.address, config.getTimeline()));
      }
      // A relay can still lead to the replaced instance.
      if (!peer.dialAddress.equals(peer.address)) {
        connection.send(new InstanceAddress(peer.name, peer.address, config.getTimeline()));
      }
      super.onOpen(connection);
    }
  }

  private final class InboundHandler extends InstanceHandler {
    InboundHandler(ConnectionHandler handler) {
      super(handler);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof InstanceAddress(String name, Address address, int timeline)) {
        // A promotion starts new coordinators under the old names; the fence excludes the old ones.
        if (timeline == config.getTimeline()
            || config.coordinators().stream().noneMatch(node -> node.name().equals(name))) {
          identifyInstance(connection, name, address);
        }
      } else {
        super.onMessage(connection, message);
      }
    }

    private void identifyInstance(Connection connection, String name, Address address) {
      boolean namesSelf = self != null && self.name.equals(name);
      Instance expected = namesSelf ? self : instances.get(name);
      if (expected == null) {
        return;
      }
      if (!expected.address.equals(address)) {
        refusedConnections.add(connection);
        connection.send(
            new Refusal(
                "it knows '"
                    + name
                    + "' at "
                    + expected.address
                    + ", not at "
                    + address
                    + "; stop the old instance if it was replaced, and give all hosts the same"
                    + " configuration"));
      } else if (!namesSelf) {
        connectedInstances.put(connection, expected);
      }
    }
  }
}
