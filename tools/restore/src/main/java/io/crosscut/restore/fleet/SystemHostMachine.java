package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.FollowerLeases;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.restore.BackgroundLease;
import io.crosscut.restore.directory.HostCopy;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link HostMachine} with real storage and processes. */
public final class SystemHostMachine implements HostMachine, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SystemHostMachine.class);

  /** A cut that took longer to apply is followed by the newest one, up to the maximum count. */
  private static final Duration MAX_CATCH_UP_TIME = Duration.ofSeconds(1);

  private static final int MAX_CATCH_UP_COUNT = 4;

  private final HostConfig host;
  private final ClusterConfig clientConfig;
  private final CatalogClient catalog;
  private final DeltaClient deltas;
  private final HostCopy copy;
  private final HostNodes nodes;
  private final PlacementCheck check;
  private final ExecutorService copyThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("warm-copy").daemon().factory());
  private final ExecutorService otherThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("host-task").daemon().factory());
  private volatile ClusterConfig production;
  private Future<?> copyTask = CompletableFuture.completedFuture(null);

  /** Lasts from the first task on the copy until {@link #cancelTask}. */
  private volatile @Nullable BackgroundLease lease;

  public SystemHostMachine(Path configFile, ClusterConfig production, String name) {
    this.production = production;
    host = production.getHost(name);
    clientConfig = production.withOperator(name);
    catalog = new CatalogClient(clientConfig);
    deltas = new DeltaClient(catalog);
    copy = new HostCopy(clientConfig, host, catalog, deltas);
    nodes = new HostNodes(host, configFile.toAbsolutePath());
    check = new PlacementCheck(host, nodes);
  }

  public void updateConfig(ClusterConfig edited) {
    production = edited;
    catalog.updateConfig(edited);
  }

  @Override
  public CompletableFuture<Void> checkPlacement(int timeline, HostPlacement placement) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    otherThreads.execute(
        () ->
            completeWith(
                result,
                () -> {
                  check.requireStartable(production, timeline, placement);
                  return null;
                }));
    return result;
  }

  @Override
  public CompletableFuture<Void> checkEvictedLayers(HostPlacement placement) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    otherThreads.execute(
        () ->
            completeWith(
                result,
                () -> {
                  copy.requireEvictedLayers(placement.listNodeNames(host.name()));
                  return null;
                }));
    return result;
  }

  @Override
  public CompletableFuture<Void> followSources(Set<String> nodeNames) {
    return startCopyTask(
        () -> {
          logConfiguredProblem();
          catalog.declareRead("follow", "into " + host.describeLocation());
          copy.followSources(nodeNames, acquireLease()::advanceTo);
          return null;
        });
  }

  /** Also loads the classes of the check, for which a promotion would otherwise wait. */
  private void logConfiguredProblem() throws IOException {
    try {
      check.requireStartable(
          production,
          Integer.MAX_VALUE,
          new PlacementPlanner(production, host.getRegion())
              .planConfiguredHosts(EpochKey.generate(new SecureRandom())));
    } catch (UsageException e) {
      LOGGER.warn("a promotion to this host would fail: {}", e.getMessage());
    }
  }

  @Override
  public CompletableFuture<Long> applyCut(Set<String> nodeNames, @Nullable Long earlierEpoch) {
    return startCopyTask(
        () ->
            earlierEpoch == null
                ? applyNewestCut(nodeNames)
                : applyEarlierCut(nodeNames, earlierEpoch));
  }

  private long applyNewestCut(Set<String> nodeNames) throws IOException {
    var _ = acquireLease();
    for (int count = 1; ; count++) {
      long startNanos = System.nanoTime();
      long epoch = copy.applyCut(nodeNames, catalog.readWatermark().watermark().epoch()).epoch();
      if (count == MAX_CATCH_UP_COUNT
          || System.nanoTime() - startNanos < MAX_CATCH_UP_TIME.toNanos()) {
        return epoch;
      }
    }
  }

  private long applyEarlierCut(Set<String> nodeNames, long epoch) throws IOException {
    try (DecisionClient decisions = new DecisionClient(clientConfig);
        Lease cutLease = decisions.acquireLease(epoch, PutLease.PROMOTION_PURPOSE)) {
      cutLease.watchProgress(deltas::getReadCount);
      return copy.applyCut(nodeNames, epoch).epoch();
    }
  }

  @Override
  public CompletableFuture<List<SourceDecisions>> applyFinalCut(Set<String> nodeNames, long epoch) {
    return startCopyTask(() -> copy.readDecisions(copy.applyCut(nodeNames, epoch)));
  }

  @Override
  public CompletableFuture<Void> completeCopy(Promotion promotion, TransactionDecisions decisions) {
    return startCopyTask(
        () -> {
          copy.completeCopy(production, promotion, decisions);
          return null;
        });
  }

  @Override
  public void cancelTask() {
    var _ =
        startCopyTask(
            () -> {
              copy.close();
              BackgroundLease acquired = lease;
              lease = null;
              if (acquired != null) {
                otherThreads.execute(acquired::close);
              }
              return null;
            });
  }

  private BackgroundLease acquireLease() {
    BackgroundLease acquired = lease;
    if (acquired == null) {
      acquired =
          new BackgroundLease(
              clientConfig,
              deltas,
              FollowerLeases.formatPurpose(host.describeLocation()),
              () -> catalog.readWatermark().watermark().epoch(),
              LOGGER::warn);
      lease = acquired;
    }
    return acquired;
  }

  private <T> CompletableFuture<T> startCopyTask(Callable<T> task) {
    copyTask.cancel(/* mayInterruptIfRunning= */ true);
    CompletableFuture<T> result = new CompletableFuture<>();
    copyTask = copyThread.submit(() -> completeWith(result, () -> runCopyTask(task)));
    return result;
  }

  /** After a failure of the storage, only opening it again can establish what it contains. */
  private <T> T runCopyTask(Callable<T> task) throws Exception {
    try {
      return task.call();
    } catch (IOException | RuntimeException e) {
      if (!Thread.interrupted() && !(e instanceof DataUnavailableException)) {
        copy.close();
      }
      throw e;
    }
  }

  private static <T> void completeWith(CompletableFuture<T> result, Callable<T> task) {
    try {
      result.complete(task.call());
    } catch (Throwable e) {
      result.completeExceptionally(
          new CompletionException(
              new IOException(requireNonNullElse(e.getMessage(), e.toString()), e)));
    }
  }

  @Override
  public boolean hasTimelineDirectory(int timeline) {
    return Files.isDirectory(host.getTimelineDirectory(timeline));
  }

  @Override
  public void prestartNodes(int timeline, Set<String> nodeNames) {
    nodes.prestartNodes(production, timeline, nodeNames);
  }

  @Override
  public CompletableFuture<Void> startNodes(Promotion promotion) {
    Future<?> start = nodes.startNodes(promotion);
    CompletableFuture<Void> result = new CompletableFuture<>();
    otherThreads.execute(
        () ->
            completeWith(
                result,
                () -> {
                  Futures.awaitResult(start);
                  nodes.awaitServices();
                  return null;
                }));
    return result;
  }

  @Override
  public void stopNodesBefore(int timeline) {
    var _ = nodes.stopNodesBefore(timeline);
  }

  /** Stops the nodes and releases the lease, for the end of the process. */
  @Override
  public void close() {
    nodes.close();
    BackgroundLease acquired = lease;
    if (acquired != null) {
      acquired.releaseLease();
    }
  }
}
