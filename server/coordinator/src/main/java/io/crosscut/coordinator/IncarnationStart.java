package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's preparation for a new incarnation, when its log may lack committed epochs. It obtains
 * the promise of every source's writer, and continues after the highest epoch that the agents and
 * two standbys report. Waiting for an absent agent delays no cut, because every cut needs that
 * agent's markers. If the log or an agent has lost epochs, any single standby may have their only
 * record, so it waits for all standbys. See journal/coordinator-incarnations.md.
 */
final class IncarnationStart {
  /**
   * What the next epoch follows.
   *
   * @param agentNames the agents of the next epoch's timeline
   * @param discardsRecords whether an agent has accepted records that may contradict the log's
   */
  record Baseline(
      long incarnation,
      long lastEpoch,
      Topology topology,
      Set<String> agentNames,
      boolean discardsRecords) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationStart.class);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long BEACON_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The step is random, so that two leaders which know nothing of each other differ. */
  private static final long MAX_INCARNATION_STEP = 1L << 32;

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentSubscriptions agents;
  private final StandbyLinks standbys;
  private final CoordinatorState state;
  private final long startedAtNanos;
  private long warnedAtNanos;
  private long incarnation;
  private List<String> awaitedStandbys = List.of();

  IncarnationStart(
      Platform platform,
      ClusterConfig config,
      AgentSubscriptions agents,
      StandbyLinks standbys,
      CoordinatorState state) {
    this.platform = platform;
    this.config = config;
    this.agents = agents;
    this.standbys = standbys;
    this.state = state;
    startedAtNanos = platform.clock().getMonotonicNanos();
    warnedAtNanos = startedAtNanos;
  }

  /** Returns whether the timeline is new to the log, or another node is ahead of the log. */
  boolean isRequired() {
    Topology topology = state.topology();
    return isNewTimeline()
        || standbys.getHighestEpoch() > state.getLastEpoch()
        || getReportedTopology().isNewerThan(topology)
        || findMaximum(listAgents(topology), SubscribeEpochs::promisedIncarnation)
            > state.incarnation();
  }

  /** Returns the baseline of a log that needs no new incarnation. */
  Baseline getCommittedBaseline() {
    Topology topology = state.topology();
    return new Baseline(
        state.incarnation(), state.getLastEpoch(), topology, listAgents(topology), false);
  }

  /** Requests the missing promises, and returns the baseline once nothing is missing. */
  Optional<Baseline> pollBaseline() {
    Topology topology = state.topology().getNewest(getReportedTopology());
    boolean superseded =
        findMaximum(listAgents(topology), SubscribeEpochs::acceptedIncarnation)
            > state.incarnation();
    if (superseded) {
      topology = getReportedTopology();
    }
    Set<String> agentNames = listAgents(topology);
    long promisedIncarnation = findMaximum(agentNames, SubscribeEpochs::promisedIncarnation);
    if (incarnation == 0 || promisedIncarnation > incarnation) {
      incarnation =
          Math.max(promisedIncarnation, state.incarnation())
              + platform.random().nextLong(1, MAX_INCARNATION_STEP);
      agents.requestPromises(incarnation);
    }
    awaitedStandbys =
        topology.timeline() == config.getTimeline() && (superseded || mayHaveLostEpochs(topology))
            ? standbys.listUnreportedStandbys(startedAtNanos)
            : List.of();
    return hasAllEvidence(agentNames, topology)
        ? Optional.of(
            new Baseline(incarnation, computeLastEpoch(topology), topology, agentNames, superseded))
        : Optional.empty();
  }

  /** Returns the result of the last {@link #pollBaseline}. */
  List<String> getAwaitedStandbys() {
    return awaitedStandbys;
  }

  /** An agent with an empty directory cannot expose a rollback of the log. */
  private boolean mayHaveLostEpochs(Topology topology) {
    return isNewTimeline()
        || findReportedEpoch(topology) > state.getLastEpoch()
        || agents.listSubscriptions(listAgents(topology)).stream()
            .anyMatch(subscription -> subscription.acceptedIncarnation() == 0);
  }

  private boolean hasAllEvidence(Set<String> agentNames, Topology topology) {
    long nowNanos = platform.clock().getMonotonicNanos();
    List<String> missingAgents =
        agentNames.stream()
            .filter(agent -> !agents.pollWriterPromise(agent, incarnation, topology))
            .sorted()
            .toList();
    boolean awaitsBeacons =
        !standbys.hasBeaconMajority()
            && (isNewTimeline() || nowNanos - startedAtNanos < BEACON_TIMEOUT_NANOS);
    boolean complete = missingAgents.isEmpty() && !awaitsBeacons && awaitedStandbys.isEmpty();
    if (!complete && nowNanos - warnedAtNanos >= WARNING_INTERVAL_NANOS) {
      warnedAtNanos = nowNanos;
      LOGGER.warn(
          "no epoch opens until these nodes report their highest epoch: the elected writers of"
              + " agents {}{}",
          missingAgents,
          !awaitedStandbys.isEmpty()
              ? " and " + awaitedStandbys
              : awaitsBeacons ? " and two standbys" : "");
    }
    return complete;
  }

  private long findReportedEpoch(Topology topology) {
    return Math.max(
        findMaximum(listAgents(topology), SubscribeEpochs::announcedEpoch),
        Math.max(standbys.getHighestEpoch(), topology.epoch()));
  }

  private long computeLastEpoch(Topology topology) {
    long reportedEpoch = findReportedEpoch(topology);
    if (reportedEpoch > state.getLastEpoch()) {
      LOGGER.warn(
          "an agent or standby shows epoch {}, but the log ends at epoch {}; proposing to skip the"
              + " epochs between",
          reportedEpoch,
          state.getLastEpoch());
    }
    return Math.max(reportedEpoch, state.getLastEpoch());
  }

  private boolean isNewTimeline() {
    return state.topology().timeline() < config.getTimeline();
  }

  private Topology getReportedTopology() {
    return agents.getReportedTopology().getNewest(standbys.getReportedTopology());
  }

  private Set<String> listAgents(Topology topology) {
    Stream<String> names =
        topology.timeline() == config.getTimeline()
            ? topology.listCurrentSources().stream().map(SourceHistory::agent)
            : config.agents().stream().map(NodeConfig::name);
    return names.collect(Collectors.toSet());
  }

  private long findMaximum(Set<String> agentNames, ToLongFunction<SubscribeEpochs> field) {
    return agents.listSubscriptions(agentNames).stream().mapToLong(field).max().orElse(0);
  }
}
