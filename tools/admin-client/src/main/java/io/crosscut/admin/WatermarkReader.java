package io.crosscut.admin;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.Futures;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Reads the announced watermark so that it never goes back: it asks two nodes, takes the maximum,
 * and returns only when two nodes have persisted that. It never blocks, and runs on the event loop.
 */
public final class WatermarkReader {
  /**
   * The result of a read.
   *
   * @param confirmed whether two nodes have the watermark; otherwise newer cuts may exist
   * @param reports the answers that the watermark was taken from
   * @param provenAgesNanos the age of {@code watermark} by each node whose clock proves one, and at
   *     least the age by the reader's clocks
   * @param requestedAtNanos the reader's clock before any of {@code reports} was created
   */
  public record Reading(
      Watermark watermark,
      boolean confirmed,
      List<NodeReport> reports,
      List<Long> provenAgesNanos,
      long requestedAtNanos) {
    /** Acts like {@link #createFlags(Topology, Retention)}, with {@link #getRetention}. */
    public CutFlags createFlags(Topology topology) {
      return createFlags(topology, getRetention());
    }

    /**
     * Returns the flags of {@code topology}, {@code retention} and the standbys' alerts. Every
     * reader takes its flags from here.
     */
    public CutFlags createFlags(Topology topology, Retention retention) {
      return CutFlags.create(topology, retention)
          .removeDroppedBreaks(topology, watermark)
          .addAlerts(topology, retention, watermark, topology.listAlerts())
          .addAlerts(
              topology,
              retention,
              watermark,
              reports.stream().flatMap(report -> report.storage().alerts().stream()).toList());
    }

    /**
     * Returns the newest cut of {@code watermark} that two nodes are known to have persisted. A
     * promotion that the reporting nodes have missed may have dropped later ones.
     */
    public long findAnnouncedEpoch() {
      return confirmed
          ? watermark.epoch()
          : Math.min(
              watermark.epoch(),
              reports.stream()
                  .filter(report -> report.watermark().timeline() == watermark.timeline())
                  .mapToLong(
                      report ->
                          requireNonNullElse(report.announcedEpoch(), report.watermark().epoch()))
                  .reduce(getRetention().floorEpoch(), Math::max));
    }

    /** Returns the newest retention that any of the reports has. */
    public Retention getRetention() {
      return reports.stream()
          .map(report -> report.storage().retention())
          .max(Retention.OLDEST_FIRST)
          .orElseThrow();
    }

    /** Returns the unexpired cuts of which no reachable standby has an intact copy. */
    public LostCuts getLostCuts() {
      LostCuts lost =
          reports.size() < QUORUM ? reports.getFirst().storage().ownLostCuts() : LostCuts.NONE;
      return reports.stream()
          .map(report -> report.storage().lostCuts())
          .reduce(lost, LostCuts::unite)
          .retainEpochs(getRetention().selectRestorable(watermark.savedEpochs()));
    }

    /**
     * Returns an upper bound on the watermark's age at {@code nowNanos}, if two nodes prove one. It
     * is the greatest of their ages, because the monotonic clock of a paused host does not count
     * the pause.
     */
    public OptionalLong computeProvenAgeNanos(long nowNanos) {
      return provenAgesNanos.size() < QUORUM
              || getLostCuts().getEpochs().contains(watermark.epoch())
          ? OptionalLong.empty()
          : OptionalLong.of(
              Collections.max(provenAgesNanos)
                  + ClockReading.addDriftMargin(nowNanos - requestedAtNanos));
    }
  }

  private static final String RECOVERING_DETAIL =
      "still catching up with its peers; start them or, if both are lost, use 'crosscut restore'";

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PERSIST_WAIT = Duration.ofSeconds(1);

  /** The transport's limit for a TLS handshake. */
  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** By how much the reader's wall clock may raise a fresh age without a further read. */
  private static final Duration WALL_CLOCK_TOLERANCE = Duration.ofMillis(50);

  /** How long to wait for the third node's clock. */
  private static final Duration SECOND_PROOF_TIMEOUT = Duration.ofMillis(50);

  /** How often a query is sent while its reports may precede a recovery of their senders. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Platform platform;
  private final List<StandbyClient> nodes;
  private final AgeCalculator ages;
  private final AtomicLong backupId;
  private final boolean readsCatalog;
  private final long createdAtNanos;
  private volatile boolean hasReceivedAnswer;
  private volatile Optional<PromotionHistory> recoveredHistory = Optional.empty();

  /** By node, the {@link NodeReport#peerConnectionIds} of its last report. */
  private final Map<String, Map<String, Long>> connectionIdsByNode = new TreeMap<>();

  /**
   * Creates an operator's reader of the catalog. Call this on the event loop of {@code platform}.
   */
  public WatermarkReader(Platform platform, ClusterConfig config) {
    this(platform, Hello.createOperator(config), config.listStandbys(ClusterConfig.CATALOG_GROUP));
  }

  /**
   * Creates a reader of {@code standbys}, which belong to one group. Only the catalog's watermark
   * is announced.
   */
  public WatermarkReader(Platform platform, Hello hello, List<NodeConfig.StandbyConfig> standbys) {
    this(platform, hello, standbys, new AtomicLong());
  }

  /** The readers of all groups share {@code backupId}, which that of the catalog sets. */
  WatermarkReader(
      Platform platform,
      Hello hello,
      List<NodeConfig.StandbyConfig> standbys,
      AtomicLong backupId) {
    this.backupId = backupId;
    readsCatalog =
        standbys.stream().allMatch(standby -> standby.getGroup() == ClusterConfig.CATALOG_GROUP);
    this.platform = platform;
    ages = new AgeCalculator(platform.clock());
    createdAtNanos = platform.clock().getMonotonicNanos();

    nodes =
        standbys.stream()
            .map(
                standby ->
                    new StandbyClient(
                        platform, standby, hello, backupId::get, this::findRecoveredHistory))
            .toList();
  }

  public List<StandbyClient> getNodes() {
    return nodes;
  }

  /**
   * Returns the backup of the catalog's latest reading, or 0 if that is unknown. Nodes of another
   * backup refuse the queries of {@link #getNodes}. Any thread may call it.
   */
  public long getBackupId() {
    return backupId.get();
  }

  /**
   * Returns the history of the catalog's latest reading, if that includes a recovery. A node whose
   * promotion it has dropped refuses the queries of {@link #getNodes}. Any thread may call it.
   */
  Optional<PromotionHistory> findRecoveredHistory() {
    return recoveredHistory;
  }

  /** Like {@link #awaitWatermark}, but with detailed reports. */
  public CompletableFuture<Reading> readWatermark(long awaitedEpoch, Duration maxWait) {
    long requestedAtNanos = platform.clock().getMonotonicNanos();
    return readWatermark(new ReadReport(Watermark.NONE, awaitedEpoch, maxWait.toMillis(), true, 0))
        .thenCompose(
            reading ->
                isContradictedByWallClock(reading)
                    ? readWatermark(reading.watermark().epoch() + 1, PERSIST_WAIT)
                    : CompletableFuture.completedFuture(reading))
        .exceptionallyCompose(
            failure ->
                mayHaveTimedOutInHandshakes(requestedAtNanos)
                    ? readWatermark(awaitedEpoch, maxWait)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A process's first TLS handshakes can exceed {@link #ANSWER_TIMEOUT} on a loaded host. */
  private boolean mayHaveTimedOutInHandshakes(long requestedAtNanos) {
    long nowNanos = platform.clock().getMonotonicNanos();
    return !hasReceivedAnswer
        && nowNanos - requestedAtNanos >= ANSWER_TIMEOUT.toNanos()
        && nowNanos - createdAtNanos < FIRST_ANSWER_TIMEOUT.toNanos();
  }

  /** Returns whether only a later cut can distinguish a pause of the nodes from wall-clock skew. */
  private boolean isContradictedByWallClock(Reading reading) {
    long reportedAgeNanos =
        reading.reports().stream()
            .flatMap(report -> Stream.ofNullable(report.provenAgeNanos()))
            .reduce(Long.MAX_VALUE, Math::min);
    return !ages.followsFirstReport(reading.watermark())
        && Duration.ofNanos(reportedAgeNanos).toMillis() < AgeHistory.STALE_AGE_MS
        && reading.provenAgesNanos().stream()
            .anyMatch(ageNanos -> ageNanos > reportedAgeNanos + WALL_CLOCK_TOLERANCE.toNanos());
  }

  /** Reads the watermark, giving the nodes up to {@code maxWait} to reach {@code awaitedEpoch}. */
  public CompletableFuture<Reading> awaitWatermark(long awaitedEpoch, Duration maxWait) {
    return readWatermark(
        new ReadReport(Watermark.NONE, awaitedEpoch, maxWait.toMillis(), false, 0));
  }

  /**
   * Returns the highest watermark on the disks of the reachable nodes, which need not have
   * recovered. It is unconfirmed. Empty if none has a saved cut, or if they may belong to different
   * backups.
   */
  CompletableFuture<Optional<Reading>> readLastStandby() {
    long requestedAtNanos = platform.clock().getMonotonicNanos();
    CompletableFuture<List<NodeReport>> answers = CompletableFuture.completedFuture(List.of());
    for (StandbyClient node : nodes) {
      answers =
          answers.thenCombine(
              node.sendQuery(new ReadLocalReport(), NodeReport.class, ANSWER_TIMEOUT)
                  .handle((report, _) -> Stream.ofNullable(report)),
              (earlier, report) -> Stream.concat(earlier.stream(), report).toList());
    }
    return answers.thenApply(
        reports ->
            reports.stream()
                .filter(
                    report ->
                        report.watermark().epoch() > 0
                            && listBackupIds(reports).size() <= 1
                            && haveExchangedStates(reports))
                .reduce(
                    (first, second) ->
                        first.watermark().includes(second.watermark()) ? first : second)
                .map(
                    report -> {
                      backupId.set(report.backupId());
                      recoveredHistory = Optional.empty();
                      return new Reading(
                          report.watermark(), false, List.of(report), List.of(), requestedAtNanos);
                    }));
  }

  private static List<Long> listBackupIds(Collection<NodeReport> reports) {
    return reports.stream().map(NodeReport::backupId).filter(id -> id != 0).distinct().toList();
  }

  private static long findBackupId(Map<String, NodeReport> reports) {
    return listBackupIds(reports.values()).stream().findFirst().orElse(0L);
  }

  private static boolean mayBelongToBackup(NodeReport report, long id) {
    return id == 0 || report.backupId() == 0 || report.backupId() == id;
  }

  /** Connected nodes of one backup have the same saved cuts, unless they are fenced. */
  private static boolean haveExchangedStates(List<NodeReport> reports) {
    return reports.stream().map(report -> report.watermark().savedEpochs()).distinct().count() == 1
        || reports.stream().allMatch(report -> report.timeline() > report.watermark().timeline());
  }

  private CompletableFuture<Reading> readWatermark(ReadReport query) {
    long requestedAtNanos = platform.clock().getMonotonicNanos();
    return collectReports(query, 0, MAX_ATTEMPT_COUNT)
        .thenCompose(reports -> confirmReports(reports, requestedAtNanos));
  }

  private CompletableFuture<Reading> confirmReports(
      Map<String, NodeReport> reports, long requestedAtNanos) {
    Watermark newest =
        reports.values().stream()
            .map(NodeReport::watermark)
            .reduce(Watermark.NONE, Watermark::getMaximum);
    if (reports.size() < QUORUM
        || reports.values().stream().allMatch(report -> report.watermark().includes(newest))) {
      return CompletableFuture.completedFuture(
          createReading(newest, reports, reports, requestedAtNanos));
    }
    // A later timeline confirms nothing, because its promotion may have dropped the newest cuts.
    return collectReports(
            new ReadReport(newest, newest.epoch(), PERSIST_WAIT.toMillis(), false, 0),
            findBackupId(reports),
            MAX_ATTEMPT_COUNT)
        .thenCompose(
            confirmations ->
                confirmations.values().stream()
                        .anyMatch(report -> report.watermark().timeline() > newest.timeline())
                    ? confirmReports(confirmations, requestedAtNanos)
                    : CompletableFuture.completedFuture(
                        createReading(newest, reports, confirmations, requestedAtNanos)));
  }

  /** Prefers the age in a node's confirmation. */
  private Reading createReading(
      Watermark watermark,
      Map<String, NodeReport> reports,
      Map<String, NodeReport> confirmations,
      long requestedAtNanos) {
    if (readsCatalog) {
      backupId.set(findBackupId(reports));
      recoveredHistory =
          reports.values().stream()
              .filter(report -> !report.recoveryIds().isEmpty())
              .map(NodeReport::createPromotionHistory)
              .reduce((first, second) -> first.includes(second) ? first : second);
    }
    long readerAgeNanos = ages.computeReaderAgeNanos(watermark, requestedAtNanos);
    Map<String, Long> agesByNode = new TreeMap<>();
    for (Map<String, NodeReport> answers : List.of(reports, confirmations)) {
      answers.forEach(
          (node, report) ->
              AgeCalculator.computeNodeAgeNanos(node, report, watermark)
                  .ifPresent(ageNanos -> agesByNode.put(node, Math.max(ageNanos, readerAgeNanos))));
    }
    return new Reading(
        watermark,
        countConfirmations(confirmations) >= QUORUM,
        List.copyOf(reports.values()),
        List.copyOf(agesByNode.values()),
        requestedAtNanos);
  }

  private static long countConfirmations(Map<String, NodeReport> reports) {
    return reports.values().stream().filter(report -> !report.recoveredAfterFence()).count();
  }

  /**
   * Repeats {@code query} if a node may have lost its reported watermark, and recovered from a peer
   * before that peer had it. After the last attempt, returns one report, which confirms nothing.
   * See journal/stale-reports.md.
   *
   * @param queryBackupId the backup of the query's known watermark, or 0
   */
  private CompletableFuture<Map<String, NodeReport>> collectReports(
      ReadReport query, long queryBackupId, int attemptCount) {
    ReportCollector collector = new ReportCollector(query, queryBackupId);
    // Composed before the queries are sent, so that only the event loop reads the collector.
    CompletableFuture<Map<String, NodeReport>> result =
        collector.result.thenCompose(
            reports -> {
              if (Collections.disjoint(reports.keySet(), collector.reconnectedNodes)) {
                return CompletableFuture.completedFuture(reports);
              }
              return attemptCount > 1
                  ? collectReports(collector.createRepeatedQuery(), queryBackupId, attemptCount - 1)
                  : CompletableFuture.completedFuture(
                      Map.ofEntries(reports.entrySet().iterator().next()));
            });
    platform.loop().execute(collector::sendQueries);
    return result;
  }

  /**
   * Collects the first two usable answers of one backup that include the query's known watermark,
   * or fewer when all nodes have answered or failed. Fails if there is none.
   */
  private final class ReportCollector {
    final CompletableFuture<Map<String, NodeReport>> result = new CompletableFuture<>();

    /** The nodes to which a reporting peer may have connected after {@code startedAtNanos}. */
    final Set<String> reconnectedNodes = new HashSet<>();

    private final long startedAtNanos = platform.clock().getMonotonicNanos();
    private final ReadReport query;
    private final long queryBackupId;
    private final Map<String, NodeReport> reports = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();
    private final Map<String, Map<String, Long>> earlierConnectionIds = new TreeMap<>();

    ReportCollector(ReadReport query, long queryBackupId) {
      this.queryBackupId = queryBackupId;
      this.query = query;
    }

    void sendQueries() {
      earlierConnectionIds.putAll(connectionIdsByNode);
      for (StandbyClient node : nodes) {
        var _ =
            node.sendQuery(
                    query,
                    queryBackupId,
                    NodeReport.class,
                    ANSWER_TIMEOUT.plusMillis(query.maxWaitMs()))
                .whenComplete(
                    (report, failure) -> {
                      if (failure == null) {
                        hasReceivedAnswer = true;
                      }
                      if (failure != null) {
                        failures.add(Futures.describeFailure(failure));
                      } else if (!mayBelongToBackup(report, queryBackupId)) {
                        failures.add(node.getName() + ": belongs to another backup");
                      } else if (report.recovering()
                          || !report.watermark().includes(query.knownWatermark())) {
                        failures.add(
                            node.getName()
                                + ": "
                                + requireNonNullElse(report.obstacle(), RECOVERING_DETAIL));
                      } else {
                        addReport(node.getName(), report);
                      }
                      completeIfSufficient();
                    });
      }
    }

    /** Returns the query with the rest of its {@code maxWaitMs}. */
    ReadReport createRepeatedQuery() {
      return new ReadReport(
          query.knownWatermark(),
          query.awaitedEpoch(),
          Math.max(0, query.maxWaitMs() - Duration.ofNanos(getElapsedNanos()).toMillis()),
          query.detailed(),
          query.historySeconds());
    }

    private long getElapsedNanos() {
      return platform.clock().getMonotonicNanos() - startedAtNanos;
    }

    private void addReport(String nodeName, NodeReport report) {
      reports.put(nodeName, report);
      ages.recordReport(nodeName, report);
      connectionIdsByNode.put(nodeName, report.peerConnectionIds());
      Map<String, Long> earlierIds = earlierConnectionIds.getOrDefault(nodeName, Map.of());
      // The ids need no clock, which can omit a pause.
      report
          .peerConnectionIds()
          .forEach(
              (peer, connectionId) -> {
                if (!connectionId.equals(earlierIds.get(peer))) {
                  reconnectedNodes.add(peer);
                }
              });
    }

    /** A node that resumes can answer before its peers have told it of their recovery. */
    private boolean hasDroppedPromotion(String nodeName) {
      Map<String, PromotionHistory> histories = new TreeMap<>();
      reports.forEach((name, report) -> histories.put(name, report.createPromotionHistory()));
      return readsCatalog
          && histories.keySet().stream()
              .anyMatch(name -> PromotionHistory.isDroppedBy(nodeName, name, histories));
    }

    private void completeIfSufficient() {
      if (failures.size() == nodes.size()) {
        result.completeExceptionally(
            new IOException("no standby can answer (" + String.join("; ", failures) + ")"));
      } else if (reports.size() + failures.size() == nodes.size()) {
        completeResult();
      } else if (countConfirmations(selectLargestBackup()) == QUORUM) {
        if (reports.values().stream().filter(report -> report.provenAgeNanos() != null).count() == 1
            || (query.detailed()
                && mayThirdNodeAnswer()
                && reports.values().stream()
                    .allMatch(
                        report ->
                            report.provenAgeNanos() != null && report.coordinators().isEmpty()))) {
          platform.loop().schedule(SECOND_PROOF_TIMEOUT.toNanos(), this::completeResult);
        } else {
          completeResult();
        }
      }
    }

    /** During a reader's first query, the third node can still be in its handshake. */
    private boolean mayThirdNodeAnswer() {
      return earlierConnectionIds.isEmpty()
          || nodes.stream().allMatch(StandbyClient::hasConnection);
    }

    private void completeResult() {
      Map<String, NodeReport> selected = selectLargestBackup();
      if (selected.size() < Math.min(QUORUM, reports.size())) {
        result.completeExceptionally(new MixedBackupsException(reports.keySet()));
      } else {
        result.complete(selected);
      }
    }

    /** Returns a copy of the reports of the backup that has the most. */
    private Map<String, NodeReport> selectLargestBackup() {
      return listBackupIds(reports.values()).stream()
          .map(this::selectReports)
          .max(Comparator.comparingInt(Map::size))
          .orElseGet(() -> selectReports(0));
    }

    private Map<String, NodeReport> selectReports(long id) {
      Map<String, NodeReport> selected = new LinkedHashMap<>(reports);
      selected.values().removeIf(report -> !mayBelongToBackup(report, id));
      selected.keySet().removeIf(this::hasDroppedPromotion);
      return selected;
    }
  }
}
