package io.crosscut.monitor;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.monitor.ReadOnlyHttpServer.Route;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HttpAddresses;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.tls.Credentials;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the metrics and health of one node process, and the dashboard of a standby. It runs on its
 * own threads, and no failure of it stops the node.
 */
public final class NodeMonitor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);

  /** Leaves the processor to the node while that starts. */
  private static final long START_DELAY_MS = 2000;

  /** A node with a long recovery serves its state before it has finished. */
  private static final long MAX_START_DELAY_MS = 15_000;

  private static final long LISTEN_RETRY_INTERVAL_MS = 2000;
  private static final long CREDENTIALS_INTERVAL_MS = 1000;
  private static final long AGE_CHECK_INTERVAL_MS = 250;
  private static final long EVENT_LOOP_TIMEOUT_MS = 2000;

  /** Creates a standby's report on its event loop. */
  @FunctionalInterface
  public interface StandbyReporter {
    NodeReport createReport(boolean detailed);
  }

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("monitor").daemon().factory());
  private final ClusterConfig initialConfig;
  private final NodeConfig node;
  private final NodeMetrics nodeMetrics;
  private final StandbyStatusSource statusSource;
  private volatile ClusterConfig config;
  private volatile Supplier<NodeSample> sampler = () -> NodeSample.STARTING;
  private volatile @Nullable ReadOnlyHttpServer server;
  private boolean startAttempted;
  private boolean listenFailureLogged;

  /**
   * Starts monitoring the node {@code name}, which is in the state {@code starting} until it is
   * observed.
   */
  public NodeMonitor(ClusterConfig config, String name) {
    this.config = config;
    initialConfig = config;
    node = config.getNode(name);
    nodeMetrics = new NodeMetrics(node.dataDirectory());
    statusSource = new StandbyStatusSource(config, name);
    scheduleTask(MAX_START_DELAY_MS, this::startServerOnce);
  }

  /** Applies an edited configuration, except for {@code http_address}. */
  public void updateConfig(ClusterConfig edited) {
    config = edited;
    statusSource.updateConfig(edited);
  }

  public void observeCredentials(Credentials credentials) {
    nodeMetrics.setCredentials(credentials);
    statusSource.setCredentials(credentials);
  }

  public void observeStandby(Executor loop, StandbyReporter reporter) {
    observeNode(
        loop, () -> NodeSample.ofStandby(reporter.createReport(true), config.getEpochInterval()));
    if (isCatalogNode()) {
      StalenessLogger staleness = new StalenessLogger(statusSource, LOGGER, System.nanoTime());
      repeatTask(
          AGE_CHECK_INTERVAL_MS,
          () -> {
            Optional<NodeReport> report = callOnLoop(loop, () -> reporter.createReport(false));
            staleness.recordAge(
                System.nanoTime(), report.map(NodeReport::provenAgeNanos).orElse(null));
          });
    }
    repeatTask(CREDENTIALS_INTERVAL_MS, statusSource::reloadCredentials);
    repeatTask(MINUTES.toMillis(1), statusSource::closeIdleClient);
  }

  public void observeAgent(Executor loop, Supplier<AgentReport> reporter) {
    observeNode(loop, () -> NodeSample.ofAgent(reporter.get()));
  }

  public void observeCoordinator(Executor loop, Supplier<CoordinatorReport> reporter) {
    observeNode(loop, () -> NodeSample.ofCoordinator(reporter.get()));
  }

  public void observeStandin(LongSupplier backlogBytes, LongSupplier backlogLimitBytes) {
    setSampler(() -> NodeSample.ofStandin(backlogBytes.getAsLong(), backlogLimitBytes.getAsLong()));
  }

  @Override
  public void close() {
    thread.shutdownNow();
    Optional.ofNullable(server).ifPresent(ReadOnlyHttpServer::close);
  }

  private void observeNode(Executor loop, Supplier<NodeSample> task) {
    setSampler(() -> callOnLoop(loop, task).orElse(NodeSample.UNRESPONSIVE));
  }

  private void setSampler(Supplier<NodeSample> newSampler) {
    sampler = newSampler;
    scheduleTask(START_DELAY_MS, this::startServerOnce);
  }

  /**
   * Returns empty after a timeout. An exception of {@code task} reaches the caller, not the loop.
   */
  private static <T> Optional<T> callOnLoop(Executor loop, Supplier<T> task) {
    return CompletableFuture.supplyAsync(() -> Optional.of(task.get()), loop)
        .completeOnTimeout(Optional.empty(), EVENT_LOOP_TIMEOUT_MS, MILLISECONDS)
        .join();
  }

  private boolean isCatalogNode() {
    return node instanceof StandbyConfig standby
        && standby.getGroup() == ClusterConfig.CATALOG_GROUP;
  }

  private void startServerOnce() {
    if (!startAttempted) {
      startAttempted = true;
      startServer();
    }
  }

  private void startServer() {
    List<String> failures = new ArrayList<>();
    for (Address address : HttpAddresses.listAddresses(initialConfig, node)) {
      try {
        requireNoServiceAt(address);
        if (server == null) {
          server =
              new ReadOnlyHttpServer(ScrapeTargets.getHost(initialConfig, node), createRoutes());
        }
        server.listen(address);
        LOGGER.info("serving {}", ScrapeTargets.formatUrl(node, address));
        return;
      } catch (IOException e) {
        failures.add(address + ": " + e.getMessage());
      }
    }
    if (!listenFailureLogged) {
      listenFailureLogged = true;
      LOGGER.warn(
          "{} runs without metrics and health endpoints until it can listen ({}); free the port or"
              + " set http_address",
          node.name(),
          String.join("; ", failures));
    }
    scheduleTask(LISTEN_RETRY_INTERVAL_MS, this::startServer);
  }

  /** A default address must not keep a node that is configured at it from restarting. */
  private void requireNoServiceAt(Address address) throws IOException {
    for (NodeConfig other : config.listNodes()) {
      if (other.findAddress().equals(Optional.of(address))) {
        throw new IOException("it is the address of " + other.name());
      }
    }
  }

  private Map<String, Route> createRoutes() {
    Map<String, Route> routes = new HashMap<>();
    routes.put("/metrics", _ -> new Response(HTTP_OK, Meters.CONTENT_TYPE, formatMetrics()));
    routes.put("/health/live", _ -> checkHealth(NodeSample::isLive));
    routes.put("/health/ready", _ -> checkHealth(NodeSample::isReady));
    if (node.getRole() == Role.STANDBY) {
      routes.putAll(DashboardRoutes.createRoutes(node.name(), config.clusterId(), statusSource));
    }
    return routes;
  }

  private Response checkHealth(Predicate<NodeSample> isHealthy) {
    NodeSample sample = sampler.get();
    return Response.ofHealth(isHealthy.test(sample), sample.state());
  }

  private String formatMetrics() {
    Meters meters = new Meters(config, node);
    nodeMetrics.addMetrics(meters, sampler.get());
    if (isCatalogNode()) {
      ClusterMetrics.addMetrics(meters, statusSource);
    }
    return meters.formatText();
  }

  /** Repeats {@code task} until it throws. */
  private void repeatTask(long intervalMs, Runnable task) {
    scheduleTask(
        intervalMs,
        () -> {
          task.run();
          repeatTask(intervalMs, task);
        });
  }

  private void scheduleTask(long delayMs, Runnable task) {
    var _ =
        thread.schedule(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                if (!thread.isShutdown()) {
                  LOGGER.error("a monitoring task has failed; the backup is not affected", e);
                }
              }
            },
            delayMs,
            MILLISECONDS);
  }
}
