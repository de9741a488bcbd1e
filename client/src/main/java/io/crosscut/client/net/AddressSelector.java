package io.crosscut.client.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the addresses of one server's host name. It keeps an address until a connection to
 * it fails, and then tries each other one. For Crosscut's own clients. Thread-safe.
 */
public final class AddressSelector {
  private final String host;

  // Guarded by this.
  private final Set<InetAddress> failedAddresses = new HashSet<>();
  private @Nullable InetAddress selected;

  public AddressSelector(String host) {
    this.host = host;
  }

  /**
   * Returns the address for the next connection without blocking.
   *
   * @return the address, or an {@link UnknownHostException} if no lookup has succeeded yet
   */
  public CompletableFuture<InetAddress> resolveHost() {
    return HostAddresses.SYSTEM.resolveHost(host).thenApply(this::selectAddress);
  }

  /** Records that the expected server has not answered at {@code address}. */
  public synchronized void recordFailure(InetAddress address) {
    if (address.equals(selected)) {
      failedAddresses.add(address);
      selected = null;
    }
  }

  /** A name server can change the order of {@code addresses} in each answer. */
  synchronized InetAddress selectAddress(List<InetAddress> addresses) {
    if (selected == null || !addresses.contains(selected)) {
      failedAddresses.retainAll(addresses);
      if (failedAddresses.containsAll(addresses)) {
        failedAddresses.clear();
      }
      selected =
          addresses.stream()
              .filter(address -> !failedAddresses.contains(address))
              .findFirst()
              .orElseThrow();
    }
    return selected;
  }
}
