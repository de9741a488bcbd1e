package io.crosscut.bench.emulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Partitions and delays the connections that this node opens, in both directions. Only the opening
 * side knows both hosts, so accepted connections are left to their peer's decorator.
 */
final class EmulatedNetwork implements Network {
  private static final long CONNECT_TIMEOUT_NANOS = MILLISECONDS.toNanos(900);

  private final Platform platform;
  private final EffectTable table;
  private final String host;
  private final Function<Address, String> hostResolver;

  EmulatedNetwork(
      Platform platform, EffectTable table, String host, Function<Address, String> hostResolver) {
    this.platform = platform;
    this.table = table;
    this.host = host;
    this.hostResolver = hostResolver;
  }

  @Override
  public void listen(Address address, ConnectionHandler handler) {
    platform.network().listen(address, handler);
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    emulateConnection(
        address, handler, connection -> platform.network().connect(address, connection));
  }

  @Override
  public void connectToNode(String name, Address address, ConnectionHandler handler) {
    emulateConnection(
        address,
        handler,
        connection -> platform.network().connectToNode(name, address, connection));
  }

  /** A handshake needs both directions. Its lost segment is not repeated within the timeout. */
  private void emulateConnection(
      Address address, ConnectionHandler handler, Consumer<ConnectionHandler> connector) {
    String peer = hostResolver.apply(address);
    EmulatedConnection connection =
        new EmulatedConnection(
            platform.loop(),
            handler,
            new EventQueue(platform, table, host, peer),
            new EventQueue(platform, table, peer, host));
    if (table.isBlocked(host, peer) || table.isBlocked(peer, host)) {
      platform.loop().schedule(CONNECT_TIMEOUT_NANOS, connection::close);
    } else {
      connector.accept(connection);
    }
  }
}
