package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.coordinator.EpochStateMachine.OpenEpoch;
import io.crosscut.coordinator.IncarnationStart.Baseline;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.EpochProtocol.EpochNotOpened;
import io.crosscut.core.protocol.EpochRecord;
import io.crosscut.core.topology.Topology;
import io.crosscut.core.topology.TopologyChange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The leader's work during one term: it proposes one epoch at once, and then one at each multiple
 * of the interval. At most one proposal is uncommitted, so a slow commit skips times, never
 * numbers.
 */
final class EpochOpener {
  /** A query for {@code epoch} that arrived when the last proposal was {@code proposedEpoch}. */
  private record Query(long epoch, long proposedEpoch) {}

  private static final long EVIDENCE_POLL_NANOS = MILLISECONDS.toNanos(10);

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentSubscriptions agents;
  private final StandbyLinks standbys;
  private final Consumer<OpenEpoch> proposer;
  private final ChangeQueue changes;
  private final Map<Connection, Query> queries = new LinkedHashMap<>();
  private CoordinatorState state = CoordinatorState.INITIAL;
  private long proposedEpoch;
  private long dueAtNanos;
  private boolean startingIncarnation;
  private boolean stopped;

  EpochOpener(
      Platform platform,
      ClusterConfig config,
      AgentSubscriptions agents,
      StandbyLinks standbys,
      Consumer<OpenEpoch> proposer) {
    this.platform = platform;
    this.config = config;
    this.agents = agents;
    this.standbys = standbys;
    this.proposer = proposer;
    changes = new ChangeQueue(config, agents);
  }

  /** Continues after {@code committed}, in a new incarnation if the log may lack epochs. */
  void start(CoordinatorState committed, boolean electedAfterRestart) {
    dueAtNanos = platform.clock().getMonotonicNanos();
    scheduleProposal(committed, electedAfterRestart);
  }

  void stop() {
    stopped = true;
  }

  void submitChange(TopologyChange change, Connection requester) {
    changes.addRequest(change, requester);
  }

  /** Tells {@code requester} if {@code epoch} is unopened, once a later commit proves it. */
  void submitQuery(long epoch, Connection requester) {
    if (epoch > proposedEpoch && !startingIncarnation) {
      queries.putIfAbsent(requester, new Query(epoch, proposedEpoch));
    }
  }

  void recordCommit(CoordinatorState committed) {
    if (state.getLastEpoch() < proposedEpoch && committed.getLastEpoch() >= proposedEpoch) {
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
  private void scheduleProposal(CoordinatorState committed, boolean mayLackEpochs) {
    state = committed;
    proposedEpoch = state.getLastEpoch();
    IncarnationStart start = new IncarnationStart(platform, config, agents, standbys, state);
    startingIncarnation = mayLackEpochs || start.isRequired();
    if (startingIncarnation) {
      pollEvidence(start);
    } else {
      Baseline baseline = new Baseline(state.incarnation(), proposedEpoch, state.topology(), false);
      scheduleTask(
          Math.max(0, dueAtNanos - platform.clock().getMonotonicNanos()),
          () -> proposeEpoch(baseline));
    }
  }

  private void pollEvidence(IncarnationStart start) {
    dueAtNanos = platform.clock().getMonotonicNanos();
    start
        .pollBaseline()
        .ifPresentOrElse(
            this::proposeEpoch, () -> scheduleTask(EVIDENCE_POLL_NANOS, () -> pollEvidence(start)));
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
    proposedEpoch = baseline.lastEpoch() + 1;
    long intervalNanos = config.getEpochInterval().toNanos();
    long lateNanos = Math.max(0, platform.clock().getMonotonicNanos() - dueAtNanos);
    dueAtNanos += (lateNanos / intervalNanos + 1) * intervalNanos;
    Topology topology = changes.applyChanges(baseline.topology(), proposedEpoch);
    proposer.accept(
        new OpenEpoch(
            state.incarnation(),
            state.getLastEpoch(),
            baseline.incarnation(),
            new EpochRecord(
                proposedEpoch,
                platform.clock().getWallMicros(),
                topology.epoch(),
                standbys.listClockReadings()),
            topology.equals(state.topology()) ? null : topology,
            baseline.discardsRecords()));
  }
}
