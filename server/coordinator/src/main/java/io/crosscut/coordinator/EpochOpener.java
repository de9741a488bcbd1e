package io.crosscut.coordinator;

import static io.crosscut.protocol.message.CounterLimits.MAX_SKIP_TARGET;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.coordinator.EpochStateMachine.OpenEpoch;
import io.crosscut.coordinator.IncarnationStart.Baseline;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.EpochProtocol.EpochNotOpened;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work during one term: it proposes one epoch at once, and then one at each multiple
 * of the interval. At most one proposal is uncommitted, so a slow commit lengthens an epoch, and
 * never skips an epoch number. An overload of the standbys lengthens epochs too.
 *
 * <p>A service that cannot verify tokens yet, such as one of version 1.0.0, may adopt an epoch that
 * nobody has opened. No marker can pass its records, so the leader continues after that epoch.
 */
final class EpochOpener {
  /** A query for {@code epoch} that arrived when the last proposal was {@code proposedEpoch}. */
  private record Query(long epoch, long proposedEpoch) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(EpochOpener.class);
  private static final long EVIDENCE_POLL_NANOS = MILLISECONDS.toNanos(10);

  /** An agent ships a marker for each skipped epoch. Beyond this, all sources reseed instead. */
  private static final long MAX_SKIPPED_MARKERS = 10_000;

  /** A stand-in of version 1.0.0 refuses every token above twice this epoch. */
  private static final long MAX_SKIP_TARGET_DURING_UPGRADE = 1L << 61;

  /** Overloaded standbys get no new epoch while this many are unsaved. */
  private static final long MAX_UNSAVED_EPOCHS_IN_OVERLOAD = 5;

  private static final long MAX_OVERLOAD_EPOCH_NANOS = MILLISECONDS.toNanos(2000);

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentSubscriptions agents;
  private final StandbyLinks standbys;
  private final CutCloser closer;
  private final Consumer<byte[]> proposer;
  private final ChangeQueue changes;
  private final TimelineSizeCheck sizeCheck;
  private final EpochKeySelector keys;
  private final Map<Connection, Query> queries = new LinkedHashMap<>();
  private CoordinatorState state = CoordinatorState.INITIAL;
  private long proposedEpoch;

  /** The highest epoch that an agent has found in its source since it subscribed. */
  private long reportedSourceEpoch;

  /** See {@link EpochRecord#extraIntervalCount}; includes those of the open epoch. */
  private long extraIntervalCount;

  private long dueAtNanos;
  private long proposedAtNanos;
  private boolean startingIncarnation;
  private boolean hasOpenedEpoch;
  private boolean stopped;
  private List<String> awaitedStandbys = List.of();

  EpochOpener(
      Platform platform,
      ClusterConfig config,
      AgentSubscriptions agents,
      StandbyLinks standbys,
      CutCloser closer,
      Consumer<byte[]> proposer) {
    this.closer = closer;
    this.platform = platform;
    this.config = config;
    this.agents = agents;
    this.standbys = standbys;
    this.proposer = proposer;
    changes = new ChangeQueue(config, agents);
    sizeCheck = new TimelineSizeCheck(config);
    keys = new EpochKeySelector(agents, platform.random());
  }

  /** Continues after {@code committed}, in a new incarnation if the log may lack epochs. */
  void start(CoordinatorState committed, boolean electedAfterRestart) {
    dueAtNanos = platform.clock().getMonotonicNanos();
    extraIntervalCount = committed.history().getExtraIntervalCount();
    proposedAtNanos = dueAtNanos - MAX_OVERLOAD_EPOCH_NANOS;
    scheduleProposal(committed, electedAfterRestart);
  }

  void stop() {
    stopped = true;
  }

  /** Returns whether this term has committed an epoch, and no other node is ahead of the log. */
  boolean hasCurrentLog() {
    return hasOpenedEpoch && !startingIncarnation;
  }

  long getExtraIntervalCount() {
    return extraIntervalCount;
  }

  List<String> getAwaitedStandbys() {
    return awaitedStandbys;
  }

  void submitChange(TopologyChange change, Connection requester) {
    if (change instanceof StartGeneration start) {
      reportedSourceEpoch = Math.max(reportedSourceEpoch, start.highestEpoch());
    }
    changes.addRequest(change, requester);
  }

  /** Tells {@code requester} if {@code epoch} is unopened, once a later commit proves it. */
  void submitQuery(long epoch, Connection requester) {
    reportedSourceEpoch = Math.max(reportedSourceEpoch, epoch);
    if (epoch > proposedEpoch && !startingIncarnation) {
      queries.putIfAbsent(requester, new Query(epoch, proposedEpoch));
    }
  }

  void recordCommit(CoordinatorState committed) {
    if (state.getLastEpoch() < proposedEpoch && committed.getLastEpoch() >= proposedEpoch) {
      hasOpenedEpoch = true;
      answerQueries();
      scheduleProposal(committed, false);
    }
  }

  private void answerQueries() {
    for (var iterator = queries.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Connection, Query> query = iterator.next();
      if (query.getValue().proposedEpoch < proposedEpoch) {
        query.getKey().send(new EpochNotOpened(query.getValue().epoch));
        iterator.remove();
      }
    }
  }

  /** Runs directly after a commit, when other nodes cannot be ahead because of a newer leader. */
  private void scheduleProposal(CoordinatorState committed, boolean mayMissEpochs) {
    state = committed;
    proposedEpoch = state.getLastEpoch();
    IncarnationStart start =
        new IncarnationStart(platform, config, agents, standbys, state, mayMissEpochs);
    startingIncarnation = mayMissEpochs || start.isRequired();
    if (startingIncarnation) {
      pollEvidence(start);
    } else {
      Baseline baseline = start.getCommittedBaseline();
      scheduleTask(
          Math.max(0, dueAtNanos - platform.clock().getMonotonicNanos()),
          () -> proposeUnlessOverloaded(baseline));
    }
  }

  /**
   * An epoch costs the standbys a manifest and a dependency check for each source, however few
   * bytes it has. If that exceeds their CPU time, epochs open only as fast as they are saved.
   * Measurements: journal/overload.md.
   */
  private void proposeUnlessOverloaded(Baseline baseline) {
    long unsavedCount = proposedEpoch - standbys.findOverloadedEpoch().orElse(proposedEpoch);
    if (unsavedCount >= MAX_UNSAVED_EPOCHS_IN_OVERLOAD
        && platform.clock().getMonotonicNanos() - proposedAtNanos < MAX_OVERLOAD_EPOCH_NANOS) {
      scheduleTask(
          config.getEpochInterval().toNanos(),
          () -> {
            extraIntervalCount++;
            proposeUnlessOverloaded(baseline);
          });
    } else {
      proposeEpoch(baseline);
    }
  }

  private void pollEvidence(IncarnationStart start) {
    dueAtNanos = platform.clock().getMonotonicNanos();
    start
        .pollBaseline()
        .filter(baseline -> sizeCheck.findObstacle(baseline.topology()).isEmpty())
        .ifPresentOrElse(
            this::proposeEpoch, () -> scheduleTask(EVIDENCE_POLL_NANOS, () -> pollEvidence(start)));
    awaitedStandbys = start.getAwaitedStandbys();
  }

  private void scheduleTask(long delayNanos, Runnable task) {
    platform
        .loop()
        .schedule(
            delayNanos,
            () -> {
              if (!stopped) {
                task.run();
              }
            });
  }

  private void proposeEpoch(Baseline baseline) {
    EpochKey key =
        keys.selectKey(
            state.topology().timeline() == config.getTimeline() ? state.epochKey() : null,
            baseline,
            startingIncarnation);
    boolean canEnforceKey = keys.isUsedByAllServices(key, baseline);
    proposedEpoch = selectEpoch(baseline, canEnforceKey);
    if (canEnforceKey && !key.isEnforced()) {
      LOGGER.info("all services refuse forged tokens from epoch {}", proposedEpoch);
      key = key.enforceFrom(proposedEpoch);
    }
    long intervalNanos = config.getEpochInterval().toNanos();
    proposedAtNanos = platform.clock().getMonotonicNanos();
    long lateNanos = Math.max(0, proposedAtNanos - dueAtNanos);
    dueAtNanos += (lateNanos / intervalNanos + 1) * intervalNanos;
    Topology topology =
        changes
            .applyChanges(baseline.topology(), proposedEpoch)
            .addDecisions(standbys.getReportedDecisions(), proposedEpoch);
    if (baseline.needsReseed() || proposedEpoch - baseline.lastEpoch() > MAX_SKIPPED_MARKERS) {
      topology = requestReseeds(topology);
    }
    if (!startingIncarnation) {
      topology = closer.updateSkippedCuts(topology, proposedEpoch);
    }
    ProposalInvariants.checkProposal(state, baseline, proposedEpoch, topology);
    OpenEpoch command =
        new OpenEpoch(
            state.incarnation(),
            state.getLastEpoch(),
            baseline.incarnation(),
            new EpochRecord(
                proposedEpoch,
                platform.clock().getWallMicros(),
                topology.epoch(),
                standbys.listClockReadings(),
                extraIntervalCount),
            topology.equals(state.topology()) ? null : topology,
            baseline.discardsRecords());
    CutTrace.recordStage(CutTrace.Stage.PROPOSED, "", proposedEpoch - 1);
    proposer.accept(
        EpochStateMachine.encodeCommand(command, key.equals(state.epochKey()) ? null : key));
  }

  /** Returns the first epoch above those of the log and the sources. */
  private long selectEpoch(Baseline baseline, boolean areServicesUpgraded) {
    long sourceEpoch =
        agents.listSubscriptions(baseline.agentNames()).stream()
            .mapToLong(SubscribeEpochs::sourceEpoch)
            .reduce(reportedSourceEpoch, Math::max);
    if (sourceEpoch <= baseline.lastEpoch()
        || sourceEpoch > (areServicesUpgraded ? MAX_SKIP_TARGET : MAX_SKIP_TARGET_DURING_UPGRADE)) {
      return baseline.lastEpoch() + 1;
    }
    // A new service writes in epoch 1 before any record exists.
    if (sourceEpoch > 1) {
      LOGGER.warn(
          "a source shows epoch {}, but the last opened epoch is {}; proposing to skip the epochs"
              + " between",
          sourceEpoch,
          baseline.lastEpoch());
    }
    return sourceEpoch + 1;
  }

  private Topology requestReseeds(Topology topology) {
    Topology changed = topology;
    for (SourceHistory source : topology.listCurrentSources()) {
      long generation = source.generations().getLast().firstEpoch();
      if (generation < proposedEpoch) {
        changed =
            changed.applyChange(
                new RequestReseed(
                    source.getName(),
                    generation,
                    /* acceptsBreak= */ false,
                    /* followsSkippedEpochs= */ true),
                config.getTimeline(),
                proposedEpoch);
      }
    }
    return changed;
  }
}
