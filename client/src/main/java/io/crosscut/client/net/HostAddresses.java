package io.crosscut.client.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Resolves host names for Crosscut's own clients, and is not for applications. While the lookups of
 * a name fail or are slow, its last good address is used. Thread-safe.
 */
public final class HostAddresses {
  /** A blocking lookup. */
  @FunctionalInterface
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  /** Uses the JVM's resolver. */
  public static final HostAddresses SYSTEM = new HostAddresses(InetAddress::getByName);

  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Waiting this long lets a changed record take effect before the next connection. */
  private static final long FALLBACK_DELAY_MS = 200;

  private final Lookup lookup;
  private final Map<String, InetAddress> lastAddresses = new HashMap<>();
  private final Map<String, CompletableFuture<InetAddress>> results = new HashMap<>();

  /** Has no entry for a name whose lookup is running. */
  private final Map<String, Long> finishTimesNanos = new HashMap<>();

  HostAddresses(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Returns the address of a host without blocking.
   *
   * @param host a name or an IP literal
   * @return the address, or an {@link UnknownHostException} if no lookup has succeeded yet
   */
  public synchronized CompletableFuture<InetAddress> resolveHost(String host) {
    Long finishedAtNanos = finishTimesNanos.get(host);
    if (finishedAtNanos != null && System.nanoTime() - finishedAtNanos > REFRESH_INTERVAL_NANOS) {
      finishTimesNanos.remove(host);
      results.remove(host);
    }
    return results.computeIfAbsent(host, this::startLookup).copy();
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> result = new CompletableFuture<>();
    InetAddress lastAddress = lastAddresses.get(host);
    Thread thread =
        new Thread(
            () -> {
              try {
                InetAddress found = lookup.findAddress(host);
                recordAddress(host, found);
                result.complete(found);
              } catch (UnknownHostException | RuntimeException e) {
                if (lastAddress == null) {
                  result.completeExceptionally(e);
                }
              } finally {
                recordFinish(host);
              }
            },
            "crosscut-resolver-" + host);
    thread.setDaemon(true);
    thread.start();
    if (lastAddress != null) {
      ClientThreads.scheduleTimeout(result, FALLBACK_DELAY_MS, () -> result.complete(lastAddress));
    }
    return result;
  }

  private synchronized void recordAddress(String host, InetAddress address) {
    lastAddresses.put(host, address);
    results.put(host, CompletableFuture.completedFuture(address));
  }

  private synchronized void recordFinish(String host) {
    finishTimesNanos.put(host, System.nanoTime());
  }
}
