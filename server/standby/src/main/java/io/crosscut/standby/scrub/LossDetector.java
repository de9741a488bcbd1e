package io.crosscut.standby.scrub;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheckResult;
import io.crosscut.protocol.message.ReplicationProtocol.MissingCuts;
import io.crosscut.protocol.message.ShippingProtocol.BaseState;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.RecentReports;
import io.crosscut.standby.recovery.RecoveryGate;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.SequenceSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the saved cuts that no standby has any more. Every node tells the catalog nodes which cuts
 * it lacks of each source, and they intersect the reports of each group. After a move, a copy in
 * the source's other group also counts. The result is not stored, so it ends when a copy returns.
 * See journal/lost-cuts.md.
 */
public final class LossDetector {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int INTERVALS_PER_UNCHANGED_REPORT = 4;
  private static final long REPORT_EXPIRY_NANOS = SECONDS.toNanos(3);

  /** Long enough for nodes to complete a base from each other's frames. */
  private static final int INTERVALS_BEFORE_RESEED = 12;

  /**
   * The node's state of a generation has ended at {@code reproducibleEpoch} for {@code
   * intervalCount} intervals.
   */
  private record Stall(BaseState state, long reproducibleEpoch, int intervalCount) {}

  private final String nodeName;
  private final StoreWriter writer;
  private final RecoveryGate gate;
  private final Supplier<List<LossAlert>> alerts;
  private final Supplier<ExpiryCheckResult> expiryCheck;
  private final Consumer<MissingCuts> sender;
  private final RecentReports<MissingCuts> reports;
  private final ChainRepairer chains;
  private Map<SequenceId, Stall> stalls = Map.of();
  private Map<Integer, List<LostCuts>> reportsByGroup = Map.of();
  private LostCuts lostCuts = LostCuts.NONE;
  private @Nullable LostCuts previousCuts;
  private @Nullable MissingCuts sentReport;
  private long intervalCount;

  /** {@code sender} passes a report to the peers and the catalog nodes. */
  public LossDetector(
      Platform platform,
      String nodeName,
      StoreWriter writer,
      RecoveryGate gate,
      Supplier<List<LossAlert>> alerts,
      Supplier<ExpiryCheckResult> expiryCheck,
      Consumer<MissingCuts> sender) {
    this.nodeName = nodeName;
    this.writer = writer;
    this.gate = gate;
    this.alerts = alerts;
    this.expiryCheck = expiryCheck;
    this.sender = sender;
    chains = new ChainRepairer(writer);
    reports = new RecentReports<>(platform.clock(), REPORT_EXPIRY_NANOS);
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::runInterval);
  }

  /**
   * Applies {@code report} to the floor limit at once, because another catalog node may already
   * report the loss.
   */
  public void acceptReport(String node, MissingCuts report) {
    reports.addReport(node, report);
    if (!report.cuts().equals(LostCuts.NONE)) {
      combineReports();
    }
  }

  /**
   * Returns the cuts that the reporting nodes of a group lack even together, if at least two
   * report. A saved cut was on two nodes, so two that lack it prove a loss, whereas one may only be
   * behind. A node outside the catalog's group knows only the losses of its own group.
   */
  public LostCuts getLostCuts() {
    return lostCuts;
  }

  /**
   * Sends a changed alert or check result before the next interval. Only catalog nodes use them.
   */
  public void publishChanges() {
    if (sentReport != null) {
      publishReport(sentReport.cuts(), sentReport.foreignCopies(), false);
    }
  }

  /** Returns the recent reports, this node's included, in a map that the caller may change. */
  public Map<Integer, List<MissingCuts>> listReportsByGroup() {
    return reports.listRecent().values().stream()
        .collect(Collectors.groupingBy(MissingCuts::group, TreeMap::new, Collectors.toList()));
  }

  /** Returns the cuts that this node has lacked for an interval. */
  public LostCuts getOwnMissingCuts() {
    return sentReport == null ? LostCuts.NONE : excludeForeignCopies(sentReport.cuts());
  }

  /** Returns {@code cuts} without those that a node of another group reports to have. */
  public LostCuts excludeForeignCopies(LostCuts cuts) {
    LostCuts remaining = cuts;
    if (!cuts.equals(LostCuts.NONE)) {
      for (MissingCuts report : reports.listRecent().values()) {
        remaining = remaining.subtract(report.foreignCopies());
      }
    }
    return remaining;
  }

  /**
   * Returns the highest floor that keeps a cut which some node of every group has (rules 14 and
   * 19).
   */
  public long getFloorLimit() {
    long firstEpoch = Math.max(1, writer.getDurableState().getRetention().floorEpoch());
    return findIntactCuts()
        .map(intact -> intact.getLast() < firstEpoch ? Long.MAX_VALUE : intact.getLast())
        .orElse(0L);
  }

  /** Returns the newest restorable cut that some node of every group reports to have, or 0. */
  public long findNewestIntactEpoch() {
    return findIntactCuts().map(IntervalSet::getLast).orElse(0L);
  }

  /** Returns whether every reporting node of a responsible group lacks cut {@code epoch}. */
  public boolean needsForeignCopy(long epoch) {
    return reportsByGroup.values().stream()
        .map(nodes -> nodes.stream().reduce(LostCuts::intersect).orElseThrow())
        .anyMatch(missing -> missing.getEpochs().contains(epoch));
  }

  /** Returns the intact restorable cuts; empty if no node reports of a group of the newest one. */
  private Optional<IntervalSet> findIntactCuts() {
    DurableState durableState = writer.getDurableState();
    IntervalSet retained =
        durableState.getRetention().selectRestorable(durableState.getWatermark().savedEpochs());
    IntervalSet intact = retained;
    for (Map.Entry<Integer, IntervalSet> share :
        durableState.view().getEpochsByGroup().entrySet()) {
      List<LostCuts> nodes = reportsByGroup.get(share.getKey());
      if (nodes != null) {
        intact = intact.subtract(intersectReports(nodes).getEpochs());
      } else if (share.getValue().contains(retained.getLast())) {
        return Optional.empty();
      }
    }
    return Optional.of(intact);
  }

  /**
   * Ignores a delta that two nodes lack: the agent detects that from the inventories, and
   * retransmits it if it can.
   */
  public BaseState getBaseState(SequenceId generation) {
    Stall stall = stalls.get(generation);
    return stall != null && stall.intervalCount() >= INTERVALS_BEFORE_RESEED
        ? stall.state()
        : BaseState.USABLE;
  }

  private void runInterval() {
    DurableState durableState = writer.getDurableState();
    // Without the watermark and its topology, this node cannot compute its missing cuts.
    if (gate.isOpen()
        && !durableState
            .getWatermark()
            .topologyVersion()
            .isNewerThan(durableState.getTopology().getVersion())) {
      sendReport(durableState);
      updateStalls(durableState);
      chains.discardBrokenLinks(reports.listRecent());
    }
    combineReports();
  }

  /** Omits the newest cuts, which a node lacks only for a moment. */
  private void sendReport(DurableState durableState) {
    LostCuts current = durableState.getMissingCutsBySource();
    publishReport(
        previousCuts == null ? current : selectPersistentRanges(current, previousCuts),
        durableState.getForeignCopiesBySource(),
        intervalCount++ % INTERVALS_PER_UNCHANGED_REPORT == 0);
    previousCuts = current;
  }

  private void publishReport(
      LostCuts cuts, Map<String, IntervalSet> foreignCopies, boolean sendsUnchanged) {

    MissingCuts report =
        new MissingCuts(
            writer.getView().getGroup(),
            cuts,
            CombinedCopies.listIntactDeltas(writer.getDurableState(), cuts),
            foreignCopies,
            alerts.get(),
            expiryCheck.get());
    reports.addReport(nodeName, report);
    if (sendsUnchanged || !report.equals(sentReport)) {
      sentReport = report;
      sender.accept(report);
    }
  }

  /**
   * Returns each whole range of {@code current} that overlaps {@code previous}, because the cuts
   * saved since then also depend on the damaged delta.
   */
  private static LostCuts selectPersistentRanges(LostCuts current, LostCuts previous) {
    Map<String, IntervalSet> persistent = new TreeMap<>();
    current
        .intersect(previous)
        .epochsBySource()
        .forEach(
            (source, common) -> {
              for (IntervalSet.Range range :
                  requireNonNull(current.epochsBySource().get(source)).listRanges()) {
                if (common.findFirstPresent(range.first()) <= range.last()) {
                  persistent.merge(
                      source, IntervalSet.ofRange(range.first(), range.last()), IntervalSet::unite);
                }
              }
            });
    return new LostCuts(persistent);
  }

  private void combineReports() {
    reportsByGroup = new TreeMap<>();
    reports
        .listRecent()
        .values()
        .forEach(
            report ->
                reportsByGroup
                    .computeIfAbsent(report.group(), _ -> new ArrayList<>())
                    .add(report.cuts()));
    lostCuts =
        listReportsByGroup().values().stream()
            .filter(nodes -> nodes.size() >= ClusterConfig.QUORUM)
            .map(
                nodes ->
                    intersectReports(nodes.stream().map(MissingCuts::cuts).toList())
                        .subtract(CombinedCopies.findRestorableCuts(nodes)))
            .reduce(LostCuts.NONE, LostCuts::unite);
  }

  private LostCuts intersectReports(List<LostCuts> nodes) {
    return excludeForeignCopies(nodes.stream().reduce(LostCuts::intersect).orElseThrow());
  }

  private void updateStalls(DurableState durableState) {
    Map<SequenceId, Stall> updated = new HashMap<>();
    for (SourceHistory source : listResponsibleSources(durableState)) {
      SequenceId generation = source.getCurrentSequence();
      long reproducibleEpoch =
          Math.max(
              durableState.getReproducibleEpochs(source).getLast(), generation.generation() - 1);
      BaseState state = computeBaseState(durableState, generation, reproducibleEpoch);
      if (state != BaseState.USABLE) {
        Stall previous = stalls.get(generation);
        boolean unchanged =
            previous != null
                && previous.state() == state
                && previous.reproducibleEpoch() == reproducibleEpoch;
        updated.put(
            generation,
            new Stall(
                state,
                reproducibleEpoch,
                unchanged ? requireNonNull(previous).intervalCount() + 1 : 1));
      }
    }
    stalls = updated;
  }

  /** Includes a source that has moved away, until a cut of its new group is saved. */
  private static List<SourceHistory> listResponsibleSources(DurableState durableState) {
    GroupView view = durableState.view();
    long savedEpoch = durableState.getWatermark().epoch();
    return view.listSources().stream()
        .filter(source -> source.timeline() == view.getTopology().timeline())
        .filter(
            source ->
                source.placement().getGroup() == view.getGroup()
                    || source.placement().getGroupAt(savedEpoch) == view.getGroup())
        .toList();
  }

  private static BaseState computeBaseState(
      DurableState durableState, SequenceId generation, long reproducibleEpoch) {
    SequenceSnapshot content = durableState.getSequence(generation);
    boolean hadBase =
        durableState.getWatermark().epoch() >= generation.generation()
            || !content.corruptEpochs().isEmpty();
    // A broken chain is a divergence, which only an operator may accept.
    if (!hadBase || !content.brokenEpochs().isEmpty()) {
      return BaseState.USABLE;
    }
    if (reproducibleEpoch < durableState.getCompleteThrough(generation)) {
      return BaseState.MISSING;
    }
    return reproducibleEpoch < durableState.getRetention().floorEpoch()
        ? BaseState.BELOW_FLOOR
        : BaseState.USABLE;
  }
}
