package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.CatalogClient.TimedStatus;
import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads the status: the watermark and its age for each call, and every standby's detailed report at
 * most ten times a second. Thread-safe.
 */
final class ClusterStatusReader {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SLOW_NODE_TIMEOUT = Duration.ofMillis(500);

  /** Longer, because the TLS handshakes of a new process end far apart. */
  private static final Duration FIRST_POLL_TIMEOUT = Duration.ofMillis(1500);

  /** A status refreshes the detailed reports in the background after this time. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A status waits for new detailed reports after this time. */
  private static final long MAX_POLL_AGE_NANOS = MILLISECONDS.toNanos(240);

  private static final long REPORT_EXPIRY_NANOS = SECONDS.toNanos(2);

  private record ReceivedReport(NodeReport report, long receivedAtNanos) {}

  /** Returns a topology that is at least as new as that of any report in a reading. */
  @FunctionalInterface
  interface TopologyReader {
    Topology readTopology(Reading reading) throws IOException;
  }

  private volatile ClusterConfig config;
  private final Role role;
  private final Clock clock;
  private final WatermarkReader watermarkReader;
  private final Supplier<List<StandbyClient>> allNodes;
  private final TopologyReader topologyReader;
  private final ItemAgeReader itemAgeReader;
  private final Map<String, ReceivedReport> latestReports = new ConcurrentHashMap<>();
  private final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();
  private long polledAtNanos;

  /** Creates a reader for a process with {@code role}. */
  ClusterStatusReader(
      ClusterConfig config,
      Role role,
      Clock clock,
      WatermarkReader watermarkReader,
      Supplier<List<StandbyClient>> allNodes,
      TopologyReader topologyReader,
      DeltaReader deltas) {
    this.config = config;
    this.role = role;
    this.clock = clock;
    this.watermarkReader = watermarkReader;
    this.allNodes = allNodes;
    this.topologyReader = topologyReader;
    itemAgeReader = new ItemAgeReader(deltas);
    polledAtNanos = clock.getMonotonicNanos() - MAX_POLL_AGE_NANOS;
  }

  void updateConfig(ClusterConfig edited) {
    config = edited;
  }

  TimedStatus readStatus() throws IOException {
    long startNanos = clock.getMonotonicNanos();
    long refreshedAtNanos = refreshReports();
    Reading reading = Futures.awaitResult(watermarkReader.awaitWatermark(0, SLOW_NODE_TIMEOUT));
    Topology stored = topologyReader.readTopology(reading);
    List<ItemAge> itemAges = itemAgeReader.readAges(reading, stored);
    // A standby keeps running with its old file when it backs up promoted services.
    int timeline =
        role == Role.STANDBY
            ? Math.max(config.getTimeline(), stored.timeline())
            : config.getTimeline();
    StatusBuilder builder =
        new StatusBuilder(
            config,
            timeline,
            stored.sources().isEmpty() ? Topology.fromConfig(config) : stored,
            reading,
            collectReports(refreshedAtNanos));
    long nowNanos = clock.getMonotonicNanos();
    return new TimedStatus(builder.buildStatus(nowNanos, itemAges), nowNanos - startNanos);
  }

  /**
   * Returns the lowest of the catalog nodes' histories, each of which is an upper bound, so that
   * the outage of one node does not appear as a stale backup.
   */
  AgeHistory readAgeHistory(int secondCount) {
    ReadReport query = new ReadReport(Watermark.NONE, 0, 0, false, secondCount);
    List<StandbyClient> answeringNodes =
        watermarkReader.getNodes().stream()
            .filter(node -> latestReports.containsKey(node.getName()))
            .toList();
    List<CompletableFuture<AgeHistory>> histories =
        (answeringNodes.isEmpty() ? watermarkReader.getNodes() : answeringNodes)
            .stream()
                .map(
                    node ->
                        node.sendQuery(query, NodeReport.class, SLOW_NODE_TIMEOUT)
                            .thenApply(NodeReport::ageHistory)
                            .exceptionally(_ -> AgeHistory.EMPTY))
                .toList();
    return AgeHistory.combineHistories(histories.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the time of the latest poll. */
  private synchronized long refreshReports() throws IOException {
    long pollAgeNanos = clock.getMonotonicNanos() - polledAtNanos;
    if (pollAgeNanos >= POLL_INTERVAL_NANOS) {
      CompletableFuture<Boolean> polls = pollNodes();
      if (pollAgeNanos >= MAX_POLL_AGE_NANOS) {
        Futures.awaitResult(polls);
      }
      polledAtNanos = clock.getMonotonicNanos();
    }
    return polledAtNanos;
  }

  /** Call this after reading the watermark, whose nodes have by then answered the earlier poll. */
  private Map<String, NodeReport> collectReports(long refreshedAtNanos) {
    return latestReports.entrySet().stream()
        .filter(
            entry -> refreshedAtNanos - entry.getValue().receivedAtNanos() <= REPORT_EXPIRY_NANOS)
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().report()));
  }

  /**
   * Queries each node that has no pending query. The timeout for slow nodes starts with the first
   * answer, so it excludes the setup of connections.
   */
  private CompletableFuture<Boolean> pollNodes() {
    Duration timeout = latestReports.isEmpty() ? FIRST_POLL_TIMEOUT : SLOW_NODE_TIMEOUT;
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    List<CompletableFuture<?>> polls = new ArrayList<>();
    for (StandbyClient node : allNodes.get()) {
      if (pendingNodes.add(node.getName())) {
        polls.add(
            pollNode(node)
                .thenRun(
                    () -> {
                      var _ = finished.completeOnTimeout(false, timeout.toMillis(), MILLISECONDS);
                    }));
      }
    }
    var _ =
        CompletableFuture.allOf(polls.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> finished.complete(true));
    return finished;
  }

  private CompletableFuture<NodeReport> pollNode(StandbyClient node) {
    return node.sendQuery(
            new ReadReport(Watermark.NONE, 0, 0, true, 0), NodeReport.class, ANSWER_TIMEOUT)
        .whenComplete(
            (report, failure) -> {
              if (failure == null) {
                latestReports.put(
                    node.getName(), new ReceivedReport(report, clock.getMonotonicNanos()));
              } else {
                latestReports.remove(node.getName());
              }
              pendingNodes.remove(node.getName());
            });
  }
}
