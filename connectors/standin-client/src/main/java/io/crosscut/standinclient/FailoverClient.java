package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.standinclient.wire.DirectoryQuery;
import io.crosscut.standinclient.wire.FrameSocket;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cluster's production from the addresses of some of its stand-ins, in any region, and
 * follows each promotion. It asks every seed twice a second, and uses the highest timeline that any
 * has reported, so it never returns to an old primary. Thread-safe.
 *
 * <p>A promotion closes the preceding {@link StandinClient}, which fails its unanswered operations.
 * They are not repeated, because the new timeline may lack the writes that they depend on.
 */
public final class FailoverClient implements Closeable {
  private static final int POLL_INTERVAL_MS = 500;
  private static final int QUERY_TIMEOUT_MS = 1000;
  private static final int MAX_SEED_COUNT = 64;

  private final UUID clusterId;
  private final Duration outageTimeout;
  private final ScheduledExecutorService threads;

  /** The outcome of each seed's last query. Guarded by this, like the fields below. */
  private final Map<InetSocketAddress, String> outcomesBySeed = new LinkedHashMap<>();

  private @Nullable StandinClient client;
  private int timeline;
  private boolean isClosed;

  private FailoverClient(UUID clusterId, int seedCount, Duration outageTimeout) {
    this.clusterId = clusterId;
    this.outageTimeout = outageTimeout;
    threads =
        Executors.newScheduledThreadPool(
            seedCount,
            task -> {
              Thread thread = new Thread(task, "crosscut-seed");
              thread.setDaemon(true);
              return thread;
            });
  }

  /**
   * Returns once every seed has been asked, and one has answered.
   *
   * @param outageTimeout limits that wait, and is passed to each {@link StandinClient}
   * @throws IOException if no seed answers in time
   */
  public static FailoverClient connect(
      UUID clusterId, List<InetSocketAddress> seeds, Duration outageTimeout)
      throws IOException, InterruptedException {
    Set<InetSocketAddress> distinctSeeds = Set.copyOf(seeds);
    if (distinctSeeds.isEmpty() || distinctSeeds.size() > MAX_SEED_COUNT) {
      throw new IllegalArgumentException(
          "seeds has " + distinctSeeds.size() + " addresses; pass 1 to " + MAX_SEED_COUNT);
    }
    FailoverClient created = new FailoverClient(clusterId, distinctSeeds.size(), outageTimeout);
    for (InetSocketAddress seed : distinctSeeds) {
      created.startPolling(seed);
    }
    try {
      created.awaitFirstAnswers(distinctSeeds.size());
      return created;
    } catch (IOException | InterruptedException e) {
      created.close();
      throw e;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // querySeed records its own failures.
  private void startPolling(InetSocketAddress seed) {
    threads.scheduleWithFixedDelay(() -> querySeed(seed), 0, POLL_INTERVAL_MS, MILLISECONDS);
  }

  private synchronized void awaitFirstAnswers(int seedCount)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (client == null || outcomesBySeed.size() < seedCount) {
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(outageTimeout) > 0) {
        if (client != null) {
          return;
        }
        throw new IOException(
            "no seed has a stand-in of cluster " + clusterId + ": " + outcomesBySeed);
      }
      wait(POLL_INTERVAL_MS);
    }
  }

  private void querySeed(InetSocketAddress seed) {
    String outcome = "answers";
    try (Socket socket = new Socket()) {
      // The name is resolved for each query, because a failover can change its addresses.
      socket.connect(new InetSocketAddress(seed.getHostString(), seed.getPort()), QUERY_TIMEOUT_MS);
      socket.setSoTimeout(QUERY_TIMEOUT_MS);
      Optional<ServiceDirectory> directory =
          new DirectoryQuery(clusterId, getTimeline()).performOn(new FrameSocket(socket));
      directory.map(this::adoptDirectory).ifPresent(StandinClient::close);
    } catch (IOException | RuntimeException e) {
      outcome = e.toString();
    }
    synchronized (this) {
      outcomesBySeed.put(seed, outcome);
      notifyAll();
    }
  }

  /** Returns the client that {@code directory} has replaced, if there is one. */
  private synchronized @Nullable StandinClient adoptDirectory(ServiceDirectory directory) {
    if (isClosed || directory.getTimeline() <= timeline) {
      return null;
    }
    StandinClient replaced = client;
    client = new StandinClient(directory, outageTimeout);
    timeline = directory.getTimeline();
    return replaced;
  }

  /**
   * Returns the client of the newest timeline. Call it for each unit of work, and do not close it.
   */
  public synchronized StandinClient getClient() {
    return requireNonNull(client);
  }

  public synchronized int getTimeline() {
    return timeline;
  }

  @Override
  public void close() {
    StandinClient last;
    synchronized (this) {
      isClosed = true;
      last = client;
    }
    threads.shutdownNow();
    if (last != null) {
      last.close();
    }
  }
}
