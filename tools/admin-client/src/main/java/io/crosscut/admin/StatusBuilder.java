package io.crosscut.admin;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;

import io.crosscut.admin.ClusterStatus.AgeEvidence;
import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.admin.ClusterStatus.FailedProcess;
import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.ClusterStatus.GroupStatus;
import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.ClusterStatus.LinkUse;
import io.crosscut.admin.ClusterStatus.LostRange;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.PromotionStatus;
import io.crosscut.admin.ClusterStatus.RestorableRange;
import io.crosscut.admin.ClusterStatus.RetentionStatus;
import io.crosscut.admin.ClusterStatus.SeedingSource;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.ClusterStatus.UnopenedEpoch;
import io.crosscut.admin.ClusterStatus.UntrackedStatus;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.SourceReport;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link ClusterStatus} from a watermark and the standbys' detailed reports. */
final class StatusBuilder {
  /** A cut is overdue when it is this much older than one epoch. */
  static final long OVERDUE_MARGIN_MS = 250;

  private final ClusterConfig config;
  private final int timeline;
  private final Topology topology;
  private final Reading reading;
  private final long savedEpoch;
  private final long epochIntervalMs;
  private final NodeStatusBuilder nodeBuilder;
  private final Map<String, SourceStatusBuilder> sourcesByName = new LinkedHashMap<>();
  private final Map<Integer, List<NodeReport>> workingNodesByGroup = new TreeMap<>();

  /** Creates a builder for the status of the services on {@code timeline}. */
  StatusBuilder(
      ClusterConfig config,
      int timeline,
      Topology topology,
      Reading reading,
      Map<String, NodeReport> reportsByNode) {
    this.config = config;
    this.timeline = timeline;
    this.topology = topology;
    this.reading = reading;
    savedEpoch = reading.watermark().epoch();
    epochIntervalMs = config.getEpochInterval().toMillis();
    nodeBuilder = new NodeStatusBuilder(config, reading.watermark().savedEpochs(), reportsByNode);
    topology
        .listCurrentSources()
        .forEach(source -> sourcesByName.put(source.getName(), new SourceStatusBuilder(source)));
    for (StandbyConfig standby : config.standbys()) {
      List<NodeReport> workingNodes =
          workingNodesByGroup.computeIfAbsent(standby.getGroup(), _ -> new ArrayList<>());
      NodeReport report = reportsByNode.get(standby.name());
      if (report != null && !report.recovering()) {
        if (!NodeStatus.isLagging(
            report, reading.watermark().savedEpochs(), config.getEpochInterval())) {
          workingNodes.add(report);
        }
        for (SourceReport sourceReport : report.sources()) {
          SourceStatusBuilder source = sourcesByName.get(sourceReport.source());
          if (source != null) {
            source.addReport(standby.getGroup(), sourceReport);
          }
        }
      }
    }
  }

  ClusterStatus buildStatus(long nowNanos, List<ItemAge> itemAges) {
    Double ageMs = roundUpToMs(reading.computeProvenAgeNanos(nowNanos));
    Double estimatedAgeMs = ageMs == null ? roundUpToMs(findWallClockAgeNanos()) : null;
    PromotionStatus promotion = findPromotion();
    boolean overdue = ageMs == null || ageMs > epochIntervalMs + OVERDUE_MARGIN_MS;
    Map<String, String> reasonsBySource =
        overdue && promotion == null ? explainOverdueCut(ageMs) : Map.of();
    List<SourceStatus> sources =
        listSources(ageMs == null ? estimatedAgeMs : ageMs, reasonsBySource.keySet());
    List<NodeStatus> nodes = nodeBuilder.listNodes(sourcesByName);
    List<FailedProcess> failedProcesses =
        sourcesByName.values().stream()
            .filter(_ -> promotion == null)
            .flatMap(source -> source.listFailedProcesses().stream())
            .toList();
    RestorableRange restorable = summarizeRestorableCuts();
    List<FollowerStatus> followers = nodeBuilder.listFollowers();
    boolean isFaultFree =
        reading.confirmed()
            && reading.getLostCuts().equals(LostCuts.NONE)
            && restorable.firstFlaggedEpoch() == null
            && Stream.ofNullable(reading.getRetention().getPolicy().archive())
                .allMatch(archive -> archive.alert().isEmpty())
            && nodes.stream().allMatch(NodeStatus::isWorking)
            && failedProcesses.isEmpty()
            && followers.stream().noneMatch(FollowerStatus::lagging)
            && sources.stream().allMatch(source -> source.refusedCopies().isEmpty());
    return new ClusterStatus(
        savedEpoch,
        ageMs,
        estimatedAgeMs,
        ageMs != null
            ? AgeEvidence.MONOTONIC
            : estimatedAgeMs != null ? AgeEvidence.WALL_CLOCK : AgeEvidence.NONE,
        promotion == null ? computeState(ageMs, sources, isFaultFree) : State.PROMOTED,
        !reading.confirmed(),
        listBlockingStreams(sources, reasonsBySource),
        listSeedingSources(),
        listUnopenedEpochs(),
        promotion == null ? nodes : nodes.stream().map(StatusBuilder::fencePrimaryNode).toList(),
        promotion,
        sources,
        listGroups(),
        summarizeLink(sources),
        restorable,
        RetentionStatus.create(reading.getRetention(), config),
        failedProcesses,
        followers,
        summarizeUntrackedWrites(itemAges));
  }

  private UntrackedStatus summarizeUntrackedWrites(List<ItemAge> itemAges) {
    IntervalSet cuts =
        reading.watermark().untrackedCuts().intersect(reading.watermark().savedEpochs());
    Map<String, Long> writeCounts = new TreeMap<>();
    sourcesByName.forEach(
        (name, source) ->
            source
                .findAgentReport()
                .map(AgentReport::untrackedWriteCount)
                .filter(count -> count > 0)
                .ifPresent(count -> writeCounts.put(name, count)));
    return new UntrackedStatus(
        reading
            .getRetention()
            .selectRestorable(reading.watermark().savedEpochs())
            .intersect(cuts)
            .countValues(),
        cuts.isEmpty() ? null : cuts.getLast(),
        writeCounts,
        itemAges);
  }

  /** Rounds up to 0.1 ms, so that the result is still an upper bound. */
  private static @Nullable Double roundUpToMs(OptionalLong nanos) {
    return nanos.isPresent() ? Math.ceilDiv(nanos.getAsLong(), 100_000) / 10.0 : null;
  }

  private OptionalLong findWallClockAgeNanos() {
    return reading.reports().stream()
        .filter(report -> report.watermark().epoch() == savedEpoch)
        .flatMap(report -> Stream.ofNullable(report.wallClockAgeNanos()))
        .mapToLong(nanos -> Math.max(0, nanos))
        .max();
  }

  private State computeState(
      @Nullable Double ageMs, List<SourceStatus> sources, boolean isFaultFree) {
    if (sources.stream().anyMatch(SourceStatus::diverged)) {
      return State.DIVERGED;
    }
    if (savedEpoch == 0) {
      return State.EMPTY;
    }
    if (ageMs == null || ageMs >= AgeHistory.STALE_AGE_MS) {
      return State.STALE;
    }
    return isFaultFree ? State.HEALTHY : State.DEGRADED;
  }

  private @Nullable PromotionStatus findPromotion() {
    List<NodeReport> reports = workingNodesByGroup.values().stream().flatMap(List::stream).toList();
    int newestTimeline =
        Stream.concat(reports.stream(), reading.reports().stream())
            .mapToInt(NodeReport::timeline)
            .max()
            .orElseThrow();
    if (newestTimeline <= timeline) {
      return null;
    }
    return reports.stream()
        .flatMap(report -> Stream.ofNullable(report.promotion()))
        .filter(promotion -> promotion.timeline() == newestTimeline)
        .findFirst()
        .map(
            promotion ->
                new PromotionStatus(
                    timeline, newestTimeline, promotion.getEpoch(), promotion.location()))
        .orElse(new PromotionStatus(timeline, newestTimeline, null, null));
  }

  private static NodeStatus fencePrimaryNode(NodeStatus node) {
    return node.role() == Role.STANDBY
        ? node
        : new NodeStatus(node.name(), node.role(), NodeStatus.FENCED);
  }

  private List<SourceStatus> listSources(@Nullable Double ageMs, Set<String> blockingSources) {
    OptionalLong openEpoch = nodeBuilder.findOpenEpoch();
    return sourcesByName.values().stream()
        .map(
            source ->
                source.buildStatus(
                    savedEpoch,
                    ageMs == null
                        ? null
                        : estimateLagMs(
                            source.findReplicatedEpoch(), (long) Math.ceil(ageMs), openEpoch),
                    epochIntervalMs,
                    blockingSources.contains(source.getHistory().getName())))
        .toList();
  }

  /**
   * Counts back from the open epoch if that is known, because epochs last slightly longer than
   * their interval, and counting forward from an old cut would accumulate the difference.
   */
  private long estimateLagMs(long replicatedEpoch, long ageMs, OptionalLong openEpoch) {
    if (replicatedEpoch <= savedEpoch) {
      return ageMs;
    }
    long lagMs =
        openEpoch.isPresent()
            ? (openEpoch.getAsLong() - replicatedEpoch) * epochIntervalMs
            : ageMs - (replicatedEpoch - savedEpoch) * epochIntervalMs;
    return Math.min(ageMs, Math.max(epochIntervalMs, lagMs));
  }

  private List<GroupStatus> listGroups() {
    return workingNodesByGroup.entrySet().stream()
        .map(group -> new GroupStatus(group.getKey(), countStoringNodes(group.getValue())))
        .toList();
  }

  private static int countStoringNodes(List<NodeReport> workingNodes) {
    return (int) workingNodes.stream().filter(report -> !report.storage().full()).count();
  }

  private LinkUse summarizeLink(List<SourceStatus> sources) {
    LinkConfig link = config.link();
    return new LinkUse(
        sources.stream().mapToLong(SourceStatus::sentBytesPerS).sum(),
        link == null ? null : Math.round(link.mbitS() * 1e6 / Byte.SIZE),
        sources.stream().anyMatch(source -> source.backlogMs() == null)
            ? null
            : sources.stream()
                .flatMap(source -> Stream.ofNullable(source.backlogMs()))
                .max(Long::compare)
                .orElse(null),
        sourcesByName.values().stream()
            .filter(SourceStatusBuilder::isInStandbyRegion)
            .map(source -> source.getHistory().getName())
            .toList());
  }

  private RestorableRange summarizeRestorableCuts() {
    Retention retention = reading.getRetention();
    RestorableCuts cuts = RestorableCuts.create(reading, topology);
    IntervalSet epochs = cuts.getRestorableEpochs();
    long firstEpoch = Math.min(epochs.getLast(), epochs.findFirstPresent(retention.floorEpoch()));
    List<LostRange> lost = new ArrayList<>();
    cuts.lost()
        .epochsBySource()
        .forEach(
            (source, lostEpochs) ->
                lostEpochs
                    .listRanges()
                    .forEach(
                        range -> lost.add(new LostRange(source, range.first(), range.last()))));
    // The epochs of a gap need not have taken time, because the coordinators can skip epochs.
    long gapEpochCount =
        cuts.listGaps().stream()
            .filter(gap -> gap.first() > firstEpoch && gap.last() < epochs.getLast())
            .mapToLong(gap -> gap.last() - gap.first() + 1)
            .sum();
    return new RestorableRange(
        firstEpoch,
        epochs.getLast(),
        (epochs.getLast() - firstEpoch - gapEpochCount) * epochIntervalMs,
        cuts.listGaps(),
        lost,
        retention.listHolds().stream()
            .filter(epoch -> !cuts.lost().getEpochs().contains(epoch))
            .toList(),
        cuts.flags().listUnacknowledged().stream()
            .map(flag -> flag.historyBreak().lastClosedEpoch() + 1)
            .filter(epoch -> epoch <= savedEpoch)
            .min(Long::compare)
            .orElse(null),
        cuts.flags().listUnacknowledgedAlerts());
  }

  private List<SeedingSource> listSeedingSources() {
    List<SeedingSource> seeding = new ArrayList<>();
    sourcesByName.forEach(
        (name, source) ->
            source
                .findAgentReport()
                .map(AgentReport::seeding)
                .ifPresent(
                    progress ->
                        seeding.add(
                            new SeedingSource(name, progress.sentBytes(), progress.totalBytes()))));
    return seeding;
  }

  private List<UnopenedEpoch> listUnopenedEpochs() {
    List<UnopenedEpoch> unopened = new ArrayList<>();
    sourcesByName.forEach(
        (name, source) ->
            source
                .findAgentReport()
                .filter(agent -> agent.unopenedEpoch() > 0)
                .ifPresent(agent -> unopened.add(new UnopenedEpoch(name, agent.unopenedEpoch()))));
    return unopened;
  }

  private static List<BlockingStream> listBlockingStreams(
      List<SourceStatus> sources, Map<String, String> reasonsBySource) {
    List<BlockingStream> streams = new ArrayList<>();
    for (SourceStatus source : sources) {
      String reason = reasonsBySource.get(source.name());
      if (reason != null) {
        source.streams().forEach(stream -> streams.add(new BlockingStream(stream, reason)));
      }
    }
    return streams;
  }

  /**
   * If two standbys have the next cut's data, explains the larger part of {@code ageMs}: the lag of
   * the slowest sources, or the delay in saving what they have shipped.
   */
  private Map<String, String> explainOverdueCut(@Nullable Double ageMs) {
    long nextEpoch = findNextEpoch();
    Map<String, String> reasons = findBlockingReasons(nextEpoch);
    if (!reasons.isEmpty() || ageMs == null) {
      return reasons;
    }
    List<SourceStatusBuilder> sources =
        sourcesByName.values().stream()
            .filter(source -> source.getHistory().getFirstEpoch() <= nextEpoch)
            .toList();
    long replicatedEpoch =
        sources.stream()
            .mapToLong(SourceStatusBuilder::findReplicatedEpoch)
            .min()
            .orElse(nextEpoch);
    long lagMs =
        estimateLagMs(replicatedEpoch, (long) Math.ceil(ageMs), nodeBuilder.findOpenEpoch());
    if (lagMs >= ageMs / 2) {
      return findBlockingReasons(replicatedEpoch + 1);
    }
    String reason = "two standbys store epoch " + nextEpoch + ", but have not yet saved its cut";
    sources.forEach(source -> reasons.put(source.getHistory().getName(), reason));
    return reasons;
  }

  private Map<String, String> findBlockingReasons(long nextEpoch) {
    boolean primaryReachable =
        nodeBuilder.isAnyCoordinatorReachable()
            || sourcesByName.values().stream()
                .anyMatch(source -> source.findAgentReport().isPresent());
    String sealNote =
        reading.reports().stream().anyMatch(NodeReport::hasWithdrawnSeal)
            ? "; after a cancelled switchover, its service may still be sealed and refuse writes"
            : "";
    Map<String, String> reasons = new HashMap<>();
    sourcesByName.forEach(
        (name, source) ->
            findBlockingReason(source, nextEpoch, primaryReachable)
                .ifPresent(reason -> reasons.put(name, reason + sealNote)));
    return reasons;
  }

  /** Skips the gap before a new generation, once every cut of the previous generation is saved. */
  private long findNextEpoch() {
    ToLongFunction<SourceStatusBuilder> getGenerationStart =
        source -> source.getHistory().generations().getLast().firstEpoch();
    long unskippedEpoch = topology.getSkippedCuts().findFirstAbsent(savedEpoch + 1);
    long epoch = unskippedEpoch > Topology.MAX_EPOCH ? savedEpoch + 1 : unskippedEpoch;
    for (SourceStatusBuilder source :
        sourcesByName.values().stream()
            .sorted(Comparator.comparingLong(getGenerationStart))
            .toList()) {
      if (source.getHistory().generations().size() > 1
          && source.countReproducingNodes(epoch) == 0) {
        epoch = Math.max(epoch, getGenerationStart.applyAsLong(source));
      }
    }
    return Math.max(
        epoch,
        sourcesByName.values().stream()
            .mapToLong(source -> source.getHistory().getFirstEpoch())
            .min()
            .orElse(0));
  }

  private Optional<String> findBlockingReason(
      SourceStatusBuilder source, long nextEpoch, boolean primaryReachable) {
    long reproducingNodeCount = source.countReproducingNodes(nextEpoch);
    if (source.getHistory().getFirstEpoch() > nextEpoch) {
      return Optional.empty();
    }
    if (reproducingNodeCount >= QUORUM) {
      // A refused agent blocks a later cut, even if its predecessor has shipped nextEpoch.
      return source.findRefusal();
    }
    Optional<String> groupProblem =
        findGroupProblem(source.getHistory().placement().getGroupAt(nextEpoch))
            .or(nodeBuilder::findCoordinatorObstacle);
    if (groupProblem.isPresent()) {
      return groupProblem;
    }
    if (reproducingNodeCount > 0) {
      return Optional.of("a standby is still fetching epoch " + nextEpoch + " from its peer");
    }
    String name = source.getHistory().getName();
    List<String> awaitedSources = nodeBuilder.listAwaitedSources();
    if (!awaitedSources.isEmpty() && source.awaitsClosure(nextEpoch)) {
      return Optional.of(
              "the coordinators wait for a marker of "
                  + name
                  + ": its server answers slowly, or its agent is taking a snapshot")
          .filter(_ -> awaitedSources.contains(name));
    }
    return Optional.of(
        primaryReachable || source.findDivergence().isPresent()
            ? source.explainMissingDelta(nextEpoch)
            : "the primary region is unreachable: the link is down, or all agents and coordinators"
                + " are down");
  }

  private Optional<String> findGroupProblem(int group) {
    List<NodeReport> workingNodes = workingNodesByGroup.get(group);
    if (workingNodes == null) {
      return Optional.of(
          "unknown, because the configuration lacks the [[standby]] tables of group " + group);
    }
    if (workingNodes.size() < QUORUM) {
      return Optional.of(
          "%s standby of group %d is working, and a cut needs two"
              .formatted(workingNodes.isEmpty() ? "no" : "only one", group));
    }
    return countStoringNodes(workingNodes) < QUORUM
        ? Optional.of(
            "the standbys are full in group "
                + group
                + "; add disk space, raise disk_limit_bytes, lower the retention or release holds")
        : Optional.empty();
  }
}
