package io.crosscut.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * The network between all hosts, and the controls for its faults. Arguments are host names. By
 * default a message takes 0.1 to 0.2 ms and bandwidth is unlimited.
 */
public final class SimulatedNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private record HostPair(String source, String destination) {}

  private record Listener(
      SimulatedProcess process, ConnectionHandler handler, SendQueues sendQueues) {}

  private final Simulation simulation;
  private final Map<HostPair, Route> routes = new LinkedHashMap<>();
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private boolean serializationEnabled = true;
  private BiFunction<SimulatedProcess, Message, List<Message>> messageFilter =
      (_, message) -> List.of(message);

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Without serialization, messages are passed by reference and count as 100 bytes plus their
   * frames' payload. That makes a run faster, but hides encoding bugs; see journal/simulation.md.
   */
  public void setSerializationEnabled(boolean enabled) {
    serializationEnabled = enabled;
  }

  /** Replaces each message that a process sends with those that {@code filter} returns. */
  public void setMessageFilter(BiFunction<SimulatedProcess, Message, List<Message>> filter) {
    messageFilter = filter;
  }

  /** Sets the one-way delay, in both directions, to {@code latency} plus up to {@code jitter}. */
  public void setLatency(
      Collection<String> hosts, Collection<String> otherHosts, Duration latency, Duration jitter) {
    for (Route route : listRoutesBothWays(hosts, otherHosts)) {
      route.latencyNanos = latency.toNanos();
      route.jitterNanos = jitter.toNanos();
    }
  }

  /** Makes all traffic from {@code sources} to {@code destinations} share one bandwidth limit. */
  public SharedLink limitBandwidth(
      Collection<String> sources, Collection<String> destinations, long bytesPerSecond) {
    SharedLink link = createLink(bytesPerSecond);
    routeThroughLink(sources, destinations, link);
    return link;
  }

  /**
   * Limits the traffic between {@code host} and all of {@code otherHosts}, in each direction, and
   * returns the action that ends the limit.
   */
  public Runnable limitHostBandwidth(
      String host, Collection<String> otherHosts, long bytesPerSecond) {
    SharedLink outbound = createLink(bytesPerSecond);
    SharedLink inbound = createLink(bytesPerSecond);
    listRoutes(List.of(host), otherHosts).forEach(route -> route.hostLinks.add(outbound));
    listRoutes(otherHosts, List.of(host)).forEach(route -> route.hostLinks.add(inbound));
    return () -> {
      for (SharedLink link : List.of(outbound, inbound)) {
        link.setBytesPerSecond(Long.MAX_VALUE);
        routes.values().forEach(route -> route.hostLinks.remove(link));
      }
    };
  }

  public SharedLink createLink(long bytesPerSecond) {
    return new SharedLink(simulation, bytesPerSecond);
  }

  public void routeThroughLink(
      Collection<String> sources, Collection<String> destinations, SharedLink link) {
    listRoutes(sources, destinations).forEach(route -> route.link = link);
  }

  /** Returns the encoded bytes that have left {@code sources} for {@code destinations}. */
  public long getSentBytes(Collection<String> sources, Collection<String> destinations) {
    return listRoutes(sources, destinations).stream().mapToLong(route -> route.sentBytes).sum();
  }

  /** Blocks all traffic between the two sets until it is healed. */
  public void partition(Collection<String> hosts, Collection<String> otherHosts) {
    listRoutesBothWays(hosts, otherHosts).forEach(Route::block);
  }

  /**
   * Blocks the traffic from {@code sources} to {@code destinations}. No new connection completes in
   * either direction.
   */
  public void partitionOneWay(Collection<String> sources, Collection<String> destinations) {
    listRoutes(sources, destinations).forEach(Route::block);
  }

  public void heal(Collection<String> hosts, Collection<String> otherHosts) {
    listRoutesBothWays(hosts, otherHosts).forEach(Route::unblock);
  }

  public void healAll() {
    routes.values().forEach(Route::unblock);
  }

  /** Closes the connections between the two sets, losing a random suffix of their messages. */
  public void resetConnections(Collection<String> hosts, Collection<String> otherHosts) {
    List<Route> resetRoutes = listRoutesBothWays(hosts, otherHosts);
    abortConnections(connection -> resetRoutes.stream().anyMatch(connection::usesRoute));
  }

  Network createProcessNetwork(SimulatedProcess process) {
    SendQueues sendQueues = new SendQueues();
    return new Network() {
      @Override
      public void listen(Address address, ConnectionHandler handler) {
        if (!address.host().equals(process.getHost().getName())
            || listeners.putIfAbsent(address, new Listener(process, handler, sendQueues)) != null) {
          throw new UncheckedIOException(
              new BindException(
                  address
                      + " is in use or does not belong to host "
                      + process.getHost().getName()));
        }
      }

      @Override
      public void connect(Address address, ConnectionHandler handler) {
        Route route = getRoute(process.getHost().getName(), address.host());
        SimulatedConnection client =
            new SimulatedConnection(
                SimulatedNetwork.this, process, handler, route, sendQueues, true);
        connections.add(client);
        route.transmit(() -> answerConnectionAttempt(client, address));
        process.scheduleTask(CONNECT_TIMEOUT_NANOS, client::closeUnlessOpened);
      }
    };
  }

  List<Message> filterMessage(SimulatedProcess sender, Message message) {
    return messageFilter.apply(sender, message);
  }

  boolean isSerializationEnabled() {
    return serializationEnabled;
  }

  void closeSockets(SimulatedProcess process) {
    listeners.values().removeIf(listener -> listener.process.equals(process));
    abortConnections(connection -> connection.getProcess().equals(process));
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  private void answerConnectionAttempt(SimulatedConnection client, Address address) {
    Route returnRoute = getRoute(address.host(), client.getProcess().getHost().getName());
    Listener listener = listeners.get(address);
    if (listener != null) {
      SimulatedConnection server =
          new SimulatedConnection(
              this, listener.process, listener.handler, returnRoute, listener.sendQueues, false);
      connections.add(server);
      server.accept(client);
    } else if (simulation.getHost(address.host()).isPoweredOn()) {
      returnRoute.transmit(client::close);
    }
  }

  private void abortConnections(Predicate<SimulatedConnection> filter) {
    for (SimulatedConnection connection : connections.stream().filter(filter).toList()) {
      connection.abort(simulation.getRandom());
    }
  }

  private Route getRoute(String source, String destination) {
    return routes.computeIfAbsent(new HostPair(source, destination), _ -> new Route(simulation));
  }

  /** Sorts the names, because the iteration order of {@code Set.of} differs between JVM runs. */
  private List<Route> listRoutes(Collection<String> sources, Collection<String> destinations) {
    List<Route> selected = new ArrayList<>();
    for (String source : new TreeSet<>(sources)) {
      for (String destination : new TreeSet<>(destinations)) {
        if (!source.equals(destination)) {
          selected.add(getRoute(source, destination));
        }
      }
    }
    return selected;
  }

  private List<Route> listRoutesBothWays(Collection<String> hosts, Collection<String> otherHosts) {
    List<Route> selected = listRoutes(hosts, otherHosts);
    selected.addAll(listRoutes(otherHosts, hosts));
    return selected;
  }
}
