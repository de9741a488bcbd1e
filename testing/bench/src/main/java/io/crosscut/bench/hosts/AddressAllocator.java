package io.crosscut.bench.hosts;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Assigns the addresses of a cluster's nodes. With a hosts file, the same sequence of calls gives
 * the same addresses on every host.
 */
public final class AddressAllocator implements Closeable {
  private final Placement placement;
  private final PortReservation loopbackPorts = new PortReservation();
  private final Map<String, Integer> portCountsByHost = new HashMap<>();

  public AddressAllocator(Placement placement) {
    this.placement = placement;
  }

  public Placement getPlacement() {
    return placement;
  }

  /** Returns an unused address on the host of the node {@code nodeName}. */
  public Address allocateAddress(String nodeName) throws IOException {
    HostsFile file = placement.file();
    if (file == null) {
      return allocateLoopbackAddress();
    }
    String host = placement.getHost(nodeName);
    return new Address(host, file.getPort() + portCountsByHost.merge(host, 1, Integer::sum));
  }

  /** Returns an unused address that only this host can reach. */
  public Address allocateLoopbackAddress() throws IOException {
    return loopbackPorts.allocateAddress();
  }

  @Override
  public void close() throws IOException {
    loopbackPorts.close();
  }
}
