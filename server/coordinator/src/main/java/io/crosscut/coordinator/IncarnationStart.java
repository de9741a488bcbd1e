package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.coordinator.TopologyRecovery.Report;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.CounterLimits;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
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
   * @param needsReseed whether {@code lastEpoch} is too far ahead to ship a marker for each epoch
   */
  record Baseline(
      long incarnation,
      long lastEpoch,
      Topology topology,
      Set<String> agentNames,
      boolean discardsRecords,
      boolean needsReseed) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationStart.class);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long BEACON_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** How long an agent may take to connect, if the configuration does not list it. */
  private static final long UNLISTED_AGENT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The least part of that timeout after the election, before which this node may be cut off. */
  private static final long RECONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A lost log and an outage of an agent can cause such a lead, so the limit is generous. */
  private static final long MAX_UNCONFIRMED_EPOCH_COUNT = 1_000_000;

  /** The step is random, so that two leaders which know nothing of each other differ. */
  private static final long MAX_INCARNATION_STEP = 1L << 32;

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentSubscriptions agents;
  private final StandbyLinks standbys;
  private final CoordinatorState state;
  private final boolean electedAfterRestart;
  private final long startedAtNanos;
  private long warnedAtNanos;
  private long incarnation;
  private List<String> awaitedStandbys = List.of();

  IncarnationStart(
      Platform platform,
      ClusterConfig config,
      AgentSubscriptions agents,
      StandbyLinks standbys,
      CoordinatorState state,
      boolean electedAfterRestart) {
    this.electedAfterRestart = electedAfterRestart;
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
        || !listReports(topology).isEmpty()
        || findIncarnation(listAgents(topology), SubscribeEpochs::promisedIncarnation)
            > state.incarnation();
  }

  /** Returns the baseline of a log that needs no new incarnation. */
  Baseline getCommittedBaseline() {
    Topology topology = state.topology();
    return new Baseline(
        state.incarnation(), state.getLastEpoch(), topology, listAgents(topology), false, false);
  }

  /** Requests the missing promises, and returns the baseline once nothing is missing. */
  Optional<Baseline> pollBaseline() {
    Topology base = state.topology().getNewest(getReportedTopology());
    boolean superseded =
        findIncarnation(listWitnesses(base), SubscribeEpochs::acceptedIncarnation)
            > state.incarnation();
    if (superseded) {
      base = getReportedTopology();
    }
    List<Report> reports = listReports(base);
    Topology topology = recoverTopology(base, reports);
    Set<String> awaitedAgents = listAwaitedAgents(topology, reports);
    Set<String> witnesses = listWitnesses(topology);
    witnesses.addAll(awaitedAgents);
    long promisedIncarnation = findIncarnation(witnesses, SubscribeEpochs::promisedIncarnation);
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
    if (!hasAllEvidence(awaitedAgents, topology)
        || (!reports.isEmpty() && !standbys.pollTopology(base))) {
      return Optional.empty();
    }
    long lastEpoch = computeLastEpoch(topology);
    for (Report report : reports) {
      if (!report.topology().equals(topology) && !topology.isNewerThan(report.topology())) {
        LOGGER.warn(
            "agent '{}' has a topology of epoch {} with changes that no other node confirms;"
                + " replacing it",
            report.agent(),
            report.topology().epoch());
        // Only a newer version replaces it at that agent.
        return createBaseline(
            lastEpoch,
            topology.timeline() == config.getTimeline()
                ? new Topology(
                    topology.timeline(),
                    lastEpoch + 1,
                    topology.sources(),
                    topology.decisions(),
                    topology.skippedCuts())
                : topology,
            superseded);
      }
    }
    return createBaseline(lastEpoch, topology, superseded);
  }

  private Optional<Baseline> createBaseline(long lastEpoch, Topology topology, boolean superseded) {
    Set<String> agentNames = listAgents(topology);
    // An agent without markers reseeds anyway. Of the others, one may be lying.
    boolean needsReseed =
        listMaximaByAgent(agentNames, SubscribeEpochs::announcedEpoch).stream()
            .filter(epoch -> epoch > 0)
            .limit(2)
            .min(Long::compare)
            .filter(
                epoch ->
                    lastEpoch - Math.max(epoch, state.getLastEpoch()) > MAX_UNCONFIRMED_EPOCH_COUNT)
            .isPresent();
    return Optional.of(
        new Baseline(incarnation, lastEpoch, topology, agentNames, superseded, needsReseed));
  }

  /** Returns the agents' topologies of this timeline that are newer than {@code base}. */
  private List<Report> listReports(Topology base) {
    return agents.listTopologyReports(base).stream()
        .filter(report -> report.topology().timeline() == config.getTimeline())
        .filter(report -> CounterLimits.isPlausible(report.topology().epoch(), getTrustedEpoch()))
        .toList();
  }

  /** Returns {@code base} with the proven changes, and the version of the newest report. */
  private Topology recoverTopology(Topology base, List<Report> reports) {
    if (reports.isEmpty()) {
      return base;
    }
    List<SourceHistory> sources =
        TopologyRecovery.mergeSources(
            base,
            reports.stream().filter(report -> mayHaveLostTopology(report.agent())).toList(),
            config);
    long epoch =
        reports.stream().mapToLong(report -> report.topology().epoch()).max().orElseThrow();
    return new Topology(
        sources.isEmpty() ? 0 : sources.getLast().timeline(),
        epoch,
        sources,
        base.decisions(),
        base.timeline() == config.getTimeline() ? base.skippedCuts() : null);
  }

  /** Returns whether anything but the claims of {@code reporter} shows that the log may be old. */
  private boolean mayHaveLostTopology(String reporter) {
    Set<String> otherAgents = listAgents(state.topology());
    otherAgents.remove(reporter);
    return electedAfterRestart
        || isNewTimeline()
        || otherAgents.isEmpty()
        || getReportedTopology().isNewerThan(state.topology())
        || agents.listSubscriptions(otherAgents).stream()
            .anyMatch(
                other ->
                    other.announcedEpoch() > state.getLastEpoch()
                        || other.acceptedIncarnation() > state.incarnation());
  }

  /** Includes the agents of reported sources, which only they can confirm. */
  private Set<String> listAwaitedAgents(Topology topology, List<Report> reports) {
    Set<String> agentNames = listAgents(topology);
    reports.stream()
        .filter(report -> mayHaveLostTopology(report.agent()))
        .flatMap(report -> report.topology().listCurrentSources().stream())
        .filter(source -> topology.findSource(source.timeline(), source.getName()).isEmpty())
        .filter(
            source ->
                agents.isConnected(source.agent())
                    || findConfiguredAgent(source.getName()).equals(Optional.of(source.agent()))
                    || !hasUnlistedAgentTimeoutElapsed())
        .filter(source -> !agents.hasPromisedWithoutTopology(source.agent(), incarnation))
        .forEach(source -> agentNames.add(source.agent()));
    return agentNames;
  }

  /** Returns whether the configuration renames {@code agent}, and the new one has promised. */
  private boolean isReplacedAgent(String agent, Topology topology) {
    return isAbsent(agent)
        && topology
            .findSourceOfAgent(config.getTimeline(), agent)
            .flatMap(this::findSuccessor)
            .filter(successor -> agents.hasSuccessorPromised(successor, incarnation, topology))
            .isPresent();
  }

  /** Counts this leader's earlier terms too, so that frequent elections cannot prevent a rename. */
  private boolean isAbsent(String agent) {
    return hasUnlistedAgentTimeoutElapsed()
        ? !agents.isConnected(agent)
        : agents.getDisconnectedNanos(agent) >= UNLISTED_AGENT_TIMEOUT_NANOS
            && platform.clock().getMonotonicNanos() - startedAtNanos >= RECONNECT_TIMEOUT_NANOS;
  }

  private boolean hasUnlistedAgentTimeoutElapsed() {
    return platform.clock().getMonotonicNanos() - startedAtNanos >= UNLISTED_AGENT_TIMEOUT_NANOS;
  }

  private Optional<String> findSuccessor(SourceHistory source) {
    return findConfiguredAgent(source.getName()).filter(name -> !name.equals(source.agent()));
  }

  private Optional<String> findConfiguredAgent(String source) {
    return config.findAgentOf(source).map(AgentConfig::getBaseName);
  }

  /** Returns the result of the last {@link #pollBaseline}. */
  List<String> getAwaitedStandbys() {
    return awaitedStandbys;
  }

  /** An agent with an empty directory cannot expose a rollback of the log. */
  private boolean mayHaveLostEpochs(Topology topology) {
    return isNewTimeline()
        || findReportedEpoch(topology) > state.getLastEpoch()
        || agents.listSubscriptions(listWitnesses(topology)).stream()
            .anyMatch(subscription -> subscription.acceptedIncarnation() == 0);
  }

  private boolean hasAllEvidence(Set<String> agentNames, Topology topology) {
    long nowNanos = platform.clock().getMonotonicNanos();
    List<String> missingAgents =
        agentNames.stream()
            .filter(agent -> !agents.pollWriterPromise(agent, incarnation, topology))
            .filter(agent -> !isReplacedAgent(agent, topology))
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
        findMaximum(listWitnesses(topology), SubscribeEpochs::announcedEpoch, getTrustedEpoch()),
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
            : config.agents().stream().map(AgentConfig::getBaseName);
    return names.collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the agents, under their committed and their configured names. */
  private Set<String> listWitnesses(Topology topology) {
    Set<String> agentNames = listAgents(topology);
    topology
        .listCurrentSources()
        .forEach(source -> findSuccessor(source).ifPresent(agentNames::add));
    return agentNames;
  }

  private long getTrustedEpoch() {
    return Math.max(state.getLastEpoch(), standbys.getHighestEpoch());
  }

  private long findIncarnation(Set<String> agentNames, ToLongFunction<SubscribeEpochs> field) {
    return findMaximum(agentNames, field, state.incarnation());
  }

  /** Ignores a value that is far above both {@code trustedValue} and all other agents' values. */
  private long findMaximum(
      Set<String> agentNames, ToLongFunction<SubscribeEpochs> field, long trustedValue) {
    long[] values = agents.listSubscriptions(agentNames).stream().mapToLong(field).toArray();
    if (Arrays.stream(values).allMatch(value -> CounterLimits.isPlausible(value, trustedValue))) {
      return Arrays.stream(values).max().orElse(0);
    }
    long secondValue = listMaximaByAgent(agentNames, field).stream().skip(1).findFirst().orElse(0L);
    return Arrays.stream(values)
        .filter(value -> CounterLimits.isPlausible(value, Math.max(trustedValue, secondValue)))
        .max()
        .orElse(0);
  }

  /** Returns each agent's greatest value, in descending order. */
  private List<Long> listMaximaByAgent(
      Set<String> agentNames, ToLongFunction<SubscribeEpochs> field) {
    return agentNames.stream()
        .map(
            agent ->
                agents.listSubscriptions(Set.of(agent)).stream().mapToLong(field).max().orElse(0))
        .sorted(Comparator.reverseOrder())
        .toList();
  }
}
