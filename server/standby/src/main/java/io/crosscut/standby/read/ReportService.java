package io.crosscut.standby.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.AgentNames;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.CatalogProtocol.SourceReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeRecorder;
import io.crosscut.protocol.metrics.RateMeter;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.catalog.CatalogService;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.coordination.CoordinatorService;
import io.crosscut.standby.divergence.AlertService;
import io.crosscut.standby.ingest.AgentService;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.recovery.BackupIdFile;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.recovery.RecoveryIdFile;
import io.crosscut.standby.replication.Peer;
import io.crosscut.standby.scrub.LossDetector;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers {@link ReadReport}: the watermark, its age and the health of the primary region. */
public final class ReportService {
  private static final long MAX_WAIT_MS = 1000;
  private static final long MAX_SHORTENED_EPOCHS = 3;
  private static final long RATE_SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record Waiter(long id, ReadReport query, Consumer<Answer> callback) {}

  private final Platform platform;
  private final String nodeName;
  private final long epochIntervalNanos;
  private final StoreWriter writer;
  private final RecoveryGate gate;
  private final BackupIdFile backupIdFile;
  private final RecoveryIdFile recoveries;
  private final AgentService agents;
  private final CoordinatorService coordinators;
  private final DiskBudget budget;
  private final Compactor compactor;
  private final CatalogService catalog;
  private final LossDetector losses;
  private final AlertService alerts;
  private final Collection<Peer> peers;
  private final GroupView configuredView;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private final AgeRecorder ages;
  private final Map<String, RateMeter> sendRatesByAgent = new HashMap<>();
  private final Map<String, NodeVersion> versionsByPeer = new HashMap<>();
  private long ratesSampledAtNanos;
  private long nextWaiterId;

  public ReportService(
      Platform platform,
      ClusterConfig config,
      String nodeName,
      StoreWriter writer,
      RecoveryGate gate,
      BackupIdFile backupIdFile,
      RecoveryIdFile recoveries,
      AgentService agents,
      CoordinatorService coordinators,
      DiskBudget budget,
      Compactor compactor,
      CatalogService catalog,
      LossDetector losses,
      AlertService alerts,
      Collection<Peer> peers) {
    this.platform = platform;
    this.nodeName = nodeName;
    epochIntervalNanos = config.getEpochInterval().toNanos();
    this.writer = writer;
    this.gate = gate;
    this.backupIdFile = backupIdFile;
    this.recoveries = recoveries;
    this.agents = agents;
    this.coordinators = coordinators;
    this.budget = budget;
    this.compactor = compactor;
    this.catalog = catalog;
    this.losses = losses;
    this.alerts = alerts;
    this.peers = peers;
    configuredView = writer.getView().updateTopology(Topology.fromConfig(config));
    ratesSampledAtNanos = platform.clock().getMonotonicNanos();
    ages = new AgeRecorder(ratesSampledAtNanos);
  }

  /**
   * Answers {@code query} once it is satisfied or has timed out.
   *
   * @param backupId that of the query's known watermark, or 0 from an earlier release
   * @param trustsSender whether to adopt that watermark, which declares cuts as saved
   */
  public void answerQuery(
      ReadReport query, long backupId, boolean trustsSender, Consumer<Answer> callback) {
    // Only a peer can show that this directory is the backup's, and drops no announced cut.
    if (trustsSender
        && gate.isOpen()
        && (backupId == 0 || backupId == backupIdFile.getBackupId())
        && query.knownWatermark().timeline() <= writer.getTimeline()) {
      writer.getMetadata().adoptWatermark(query.knownWatermark());
    }
    Waiter waiter = new Waiter(nextWaiterId++, query, callback);
    waiters.put(waiter.id(), waiter);
    if (isSatisfied(waiter) || query.maxWaitMs() <= 0) {
      answerWaiter(waiter);
    } else {
      platform
          .loop()
          .schedule(
              MILLISECONDS.toNanos(Math.min(query.maxWaitMs(), MAX_WAIT_MS)),
              () -> answerWaiter(waiter));
    }
  }

  /** Records the age after a batch, and answers the queries whose awaited epoch it has reached. */
  public void answerSatisfiedWaiters() {
    long nowNanos = platform.clock().getMonotonicNanos();
    recordAge(nowNanos);
    if (nowNanos - ratesSampledAtNanos >= RATE_SAMPLE_INTERVAL_NANOS) {
      ratesSampledAtNanos = nowNanos;
      agents.getReports().forEach((agent, report) -> sampleSendRate(agent, report, nowNanos));
    }
    if (!waiters.isEmpty()) {
      waiters.values().stream().filter(this::isSatisfied).toList().forEach(this::answerWaiter);
    }
  }

  private boolean isSatisfied(Waiter waiter) {
    return gate.isOpen()
        && writer.getDurableState().getWatermark().epoch() >= waiter.query().awaitedEpoch()
        && writer.getDurableState().getWatermark().includes(waiter.query().knownWatermark());
  }

  private void answerWaiter(Waiter waiter) {
    if (waiters.remove(waiter.id()) != null) {
      waiter
          .callback()
          .accept(createReport(waiter.query().detailed(), waiter.query().historySeconds()));
    }
  }

  /** Returns the present report. {@link ReadReport} describes the parameters. */
  public NodeReport createReport(boolean detailed, int historySeconds) {
    return createReport(getUsableWatermark(), losses.getOwnMissingCuts(), detailed, historySeconds);
  }

  /** Answers {@link ReadLocalReport}. */
  public NodeReport createLocalReport() {
    DurableState durableState = writer.getDurableState();
    return createReport(
        durableState.getWatermark(),
        losses.excludeForeignCopies(durableState.getMissingCutsBySource()),
        true,
        0);
  }

  private NodeReport createReport(
      Watermark watermark, LostCuts missingCuts, boolean detailed, int historySeconds) {
    DurableState durableState = writer.getDurableState();
    Topology topology = durableState.getTopology();
    EpochRecord evidence = watermark.ageEvidence();
    long nowNanos = platform.clock().getMonotonicNanos();
    recordAge(nowNanos);
    OptionalLong ageNanos = ages.computeAgeNanos(nowNanos);

    return new NodeReport(
        !gate.isOpen(),
        durableState.getState().timeline(),
        watermark,
        new StorageReport(
            topology.timeline(),
            topology.epoch(),
            durableState.getRetention(),
            detailed ? writer.getMetadata().getMissingCuts() : IntervalSet.EMPTY,
            budget.getUsedBytes(),
            budget.getLimitBytes(),
            budget.isFull(),
            compactor.isCompacting(),
            catalog.isRecovering(),
            losses.getLostCuts(),
            missingCuts,
            alerts.collectAlerts(losses.listReportsByGroup())),
        ageNanos.isPresent() ? ageNanos.getAsLong() : null,
        evidence == null
            ? null
            : TimeUnit.MICROSECONDS.toNanos(
                platform.clock().getWallMicros() - evidence.openedAtMicros()),
        detailed ? listSourceReports(durableState, nowNanos) : List.of(),
        detailed ? coordinators.getReports() : Map.of(),
        detailed ? catalog.findLatestPromotion().orElse(null) : null,
        ages.getHistory(nowNanos, historySeconds),
        detailed ? listVersions() : Map.of(),
        gate.describeObstacle(catalog.isRecovering()).orElse(null),
        peers.stream().collect(Collectors.toMap(Peer::getName, Peer::getConnectionId)),
        durableState.getState().recoveredAfterFence(),
        durableState.getState().findAnnouncedEpoch(),
        backupIdFile.getBackupId(),
        catalog.hasWithdrawnSeal(),
        detailed ? catalog.getFollowerEpochs() : Map.of(),
        recoveries.getIds());
  }

  /** Records the version of the agent or coordinator that has opened a connection. */
  public void recordVersion(Hello peer) {
    versionsByPeer.put(peer.name(), peer.version());
  }

  private Map<String, NodeVersion> listVersions() {
    Set<String> reportingPeers = new HashSet<>(agents.getAgentStates().keySet());
    reportingPeers.addAll(coordinators.getReports().keySet());
    Map<String, NodeVersion> versions = new TreeMap<>(versionsByPeer);
    versions.keySet().retainAll(reportingPeers);
    versions.put(nodeName, NodeVersion.CURRENT);
    return versions;
  }

  private List<SourceReport> listSourceReports(DurableState durableState, long nowNanos) {
    Map<String, AgentReport> agentReports = agents.getReports();
    Map<String, Map<String, AgentState>> statesByBaseName = new HashMap<>();
    agents
        .getAgentStates()
        .forEach(
            (name, state) ->
                statesByBaseName
                    .computeIfAbsent(AgentNames.getBaseName(name), _ -> new TreeMap<>())
                    .put(name, state));
    GroupView view =
        durableState.getTopology().sources().isEmpty() ? configuredView : durableState.view();
    List<SourceReport> reports = new ArrayList<>();
    for (SourceHistory source : view.listSources()) {
      if (source.timeline() == view.getTopology().timeline()) {
        AgentReport agent = agentReports.get(source.agent());
        reports.add(
            new SourceReport(
                source.getName(),
                durableState.getReproducibleEpochs(source),
                !durableState.getSequence(source.getCurrentSequence()).brokenEpochs().isEmpty(),
                agent,
                agent == null ? 0 : sampleSendRate(source.agent(), agent, nowNanos),
                statesByBaseName.getOrDefault(source.agent(), Map.of())));
      }
    }
    return reports;
  }

  /** Returns the bytes per second that {@code agent} has sent up to {@code report}. */
  private long sampleSendRate(String agent, AgentReport report, long nowNanos) {
    RateMeter meter =
        sendRatesByAgent.computeIfAbsent(agent, _ -> new RateMeter(nowNanos, report.sentBytes()));
    meter.addSample(nowNanos, report.sentBytes());
    return meter.getRatePerSecond();
  }

  private Watermark getUsableWatermark() {
    return gate.isOpen() ? writer.getDurableState().getWatermark() : Watermark.NONE;
  }

  /** The epoch was opened after this node's clock showed the reading that its record echoes. */
  private void recordAge(long nowNanos) {
    EpochRecord evidence = getUsableWatermark().ageEvidence();
    ages.setOrigin(
        nowNanos,
        evidence == null || losses.getLostCuts().getEpochs().contains(getUsableWatermark().epoch())
            ? OptionalLong.empty()
            : evidence.findReading(nodeName, platform.clock().getBootId()).stream()
                .mapToLong(ClockReading::monotonicNanos)
                .filter(originNanos -> isConsistentAge(nowNanos - originNanos, evidence))
                .findAny());
  }

  /**
   * Returns false if the age is below the time that the coordinators have counted since {@code
   * evidence}, which means that this node's clock was paused. Each epoch has lasted one interval
   * and its extra ones, except that a late proposal or a new leader shortens one.
   */
  private boolean isConsistentAge(long elapsedNanos, EpochRecord evidence) {
    long intervalCount = 0;
    for (CoordinatorReport report : coordinators.getReports().values()) {
      if (report.openEpoch() >= evidence.epoch()) {
        // Coordinators that have lost their log count the extra intervals from 0 again.
        long extraCount = Math.max(0, report.extraIntervalCount() - evidence.extraIntervalCount());
        intervalCount = Math.max(intervalCount, report.openEpoch() - evidence.epoch() + extraCount);
      }
    }
    return elapsedNanos >= 0
        && ClockReading.addDriftMargin(elapsedNanos) / epochIntervalNanos
            >= intervalCount - MAX_SHORTENED_EPOCHS;
  }
}
