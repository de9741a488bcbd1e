package io.crosscut.client.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Resolves host names for Crosscut's own clients, and is not for applications. While the lookups of
 * a name fail or are slow, its last good addresses are used. Thread-safe.
 */
public final class HostAddresses {
  /** A blocking lookup. */
  @FunctionalInterface
  interface Lookup {
    List<InetAddress> findAddresses(String host) throws UnknownHostException;
  }

  /** Uses the JVM's resolver. */
  public static final HostAddresses SYSTEM =
      new HostAddresses(host -> List.of(InetAddress.getAllByName(host)));

  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Waiting this long lets a changed record take effect before the next connection. */
  private static final long FALLBACK_DELAY_MS = 200;

  private final Lookup lookup;
  private final Map<String, List<InetAddress>> lastAddresses = new HashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> results = new HashMap<>();

  /** Has no entry for a name whose lookup is running. */
  private final Map<String, Long> finishTimesNanos = new HashMap<>();

  HostAddresses(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Returns the addresses of a host without blocking.
   *
   * @param host a name or an IP literal
   * @return the addresses, or an {@link UnknownHostException} if no lookup has succeeded yet
   */
  public synchronized CompletableFuture<List<InetAddress>> resolveHost(String host) {
    Long finishedAtNanos = finishTimesNanos.get(host);
    if (finishedAtNanos != null && System.nanoTime() - finishedAtNanos > REFRESH_INTERVAL_NANOS) {
      finishTimesNanos.remove(host);
      results.remove(host);
    }
    return results.computeIfAbsent(host, this::startLookup).copy();
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    List<InetAddress> previous = lastAddresses.get(host);
    Thread thread =
        new Thread(
            () -> {
              try {
                List<InetAddress> found = lookup.findAddresses(host);
                recordAddresses(host, found);
                result.complete(found);
              } catch (UnknownHostException | RuntimeException e) {
                if (previous == null) {
                  result.completeExceptionally(e);
                }
              } finally {
                recordFinish(host);
              }
            },
            "crosscut-resolver-" + host);
    thread.setDaemon(true);
    thread.start();
    if (previous != null) {
      ClientThreads.scheduleTimeout(result, FALLBACK_DELAY_MS, () -> result.complete(previous));
    }
    return result;
  }

  private synchronized void recordAddresses(String host, List<InetAddress> addresses) {
    lastAddresses.put(host, addresses);
    results.put(host, CompletableFuture.completedFuture(addresses));
  }

  private synchronized void recordFinish(String host) {
    finishTimesNanos.put(host, System.nanoTime());
  }
}
