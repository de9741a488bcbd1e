package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves host names off the event loop, each on its own thread. While the lookups of a name fail
 * or are slow, its last good addresses are used; the certificate check rejects a wrong one.
 */
final class HostResolver {
  /** A blocking lookup, such as {@link InetAddress#getAllByName}. */
  @FunctionalInterface
  interface Lookup {
    List<InetAddress> findAddresses(String host) throws UnknownHostException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(HostResolver.class);
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long FALLBACK_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Lookup lookup;
  private final Map<String, HostEntry> entries = new HashMap<>();

  HostResolver(EventLoop loop, Lookup lookup) {
    this.loop = loop;
    this.lookup = lookup;
  }

  /**
   * Passes the addresses of {@code host} to {@code callback} on the event loop, possibly at once.
   * There is none if no lookup has succeeded yet.
   */
  void resolveHost(String host, Consumer<List<InetAddress>> callback) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      callback.accept(List.of(literal));
    } else {
      entries.computeIfAbsent(host, HostEntry::new).addCallback(callback);
    }
  }

  private final class HostEntry {
    private final String host;

    /** Bounded by the concurrent attempts of the dialers. */
    private final Queue<Consumer<List<InetAddress>>> callbacks = new ArrayDeque<>();

    private List<InetAddress> lastAddresses = List.of();
    private boolean lookupDue = true;
    private boolean awaitingLookup;
    private boolean failing;

    HostEntry(String host) {
      this.host = host;
    }

    void addCallback(Consumer<List<InetAddress>> callback) {
      if (lookupDue) {
        startLookup();
      }
      if (awaitingLookup) {
        callbacks.add(callback);
      } else {
        callback.accept(lastAddresses);
      }
    }

    /** Uses no worker, because closing the event loop would wait for it. */
    private void startLookup() {
      lookupDue = false;
      awaitingLookup = true;
      Thread.ofPlatform().name("resolver-" + host).daemon().start(this::runLookup);
      if (!lastAddresses.isEmpty()) {
        loop.schedule(FALLBACK_DELAY_NANOS, this::runCallbacks);
      }
    }

    private void runLookup() {
      try {
        List<InetAddress> found = lookup.findAddresses(host);
        loop.execute(() -> finishLookup(found, ""));
      } catch (UnknownHostException | RuntimeException e) {
        loop.execute(() -> finishLookup(List.of(), e.toString()));
      }
    }

    private void finishLookup(List<InetAddress> found, String failure) {
      if (found.isEmpty() && !failing) {
        LOGGER.warn(
            "cannot resolve '{}' ({}), so using {}; check the name and the DNS servers",
            host,
            failure,
            lastAddresses.isEmpty()
                ? "no address"
                : lastAddresses.stream().map(InetAddress::getHostAddress).toList());
      }
      failing = found.isEmpty();
      lastAddresses = failing ? lastAddresses : found;
      loop.schedule(REFRESH_INTERVAL_NANOS, () -> lookupDue = true);
      runCallbacks();
    }

    private void runCallbacks() {
      awaitingLookup = false;
      while (!callbacks.isEmpty()) {
        callbacks.remove().accept(lastAddresses);
      }
    }
  }
}
