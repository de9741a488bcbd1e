package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.admin.ClusterStatus.FailedProcess;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.SourceReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Combines what the working standbys report about one source. */
final class SourceStatusBuilder {
  /**
   * Prefers the writer's report: a standby that cannot reach the writer returns the report of a
   * copy.
   */
  private static final Comparator<AgentReport> REPORT_ORDER =
      Comparator.comparing(
              (AgentReport report) ->
                  report.state() != AgentState.REFUSED && report.state() != AgentState.OUTVOTED)
          .thenComparingLong(AgentReport::markerEpoch);

  /** Zones of one region are up to about 2 ms apart, and the nearest regions about 8 ms. */
  private static final long MIN_REGION_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(4);

  private final SourceHistory history;
  private final Map<Integer, List<IntervalSet>> reproducibleEpochsByGroup = new HashMap<>();
  private final Map<String, AgentState> statesByAgent = new HashMap<>();
  private @Nullable AgentReport agent;
  private long sentBytesPerS;
  private boolean chainBroken;

  SourceStatusBuilder(SourceHistory history) {
    this.history = history;
  }

  /** Adds the report of a node of {@code group}. */
  void addReport(int group, SourceReport report) {
    reproducibleEpochsByGroup
        .computeIfAbsent(group, _ -> new ArrayList<>())
        .add(report.reproducibleEpochs());
    chainBroken |= report.chainBroken();
    statesByAgent.putAll(report.statesByAgent());
    AgentReport reported = report.agent();
    if (reported != null && (agent == null || REPORT_ORDER.compare(reported, agent) > 0)) {
      agent = reported;
      sentBytesPerS = report.sentBytesPerS();
    }
  }

  SourceHistory getHistory() {
    return history;
  }

  Optional<AgentState> findAgentState(String name) {
    return Optional.ofNullable(statesByAgent.get(name));
  }

  /**
   * Returns whether only the closure of {@code epoch} keeps this external source from shipping it.
   */
  boolean awaitsClosure(long epoch) {
    return agent != null
        && agent.markerEpoch() < epoch
        && agent.seeding() == null
        && (agent.state() == AgentState.SHIPPING || agent.state() == AgentState.DISK_STALLED);
  }

  Optional<AgentReport> findAgentReport() {
    return Optional.ofNullable(agent);
  }

  /** Returns how many nodes of the responsible group can reproduce the source at {@code epoch}. */
  long countReproducingNodes(long epoch) {
    return reproducibleEpochsByGroup
        .getOrDefault(history.placement().getGroupAt(epoch), List.of())
        .stream()
        .filter(epochs -> epochs.contains(epoch))
        .count();
  }

  /** Returns the newest epoch that two nodes of one group have reached, or 0. */
  long findReplicatedEpoch() {
    long replicatedEpoch = 0;
    for (List<IntervalSet> nodes : reproducibleEpochsByGroup.values()) {
      long highestEpoch = 0;
      for (IntervalSet epochs : nodes) {
        replicatedEpoch = Math.max(replicatedEpoch, Math.min(highestEpoch, epochs.getLast()));
        highestEpoch = Math.max(highestEpoch, epochs.getLast());
      }
    }
    return replicatedEpoch;
  }

  SourceStatus buildStatus(
      long savedEpoch, @Nullable Long lagMs, long epochIntervalMs, boolean blocking) {
    Placement placement = history.placement();
    long replicatedEpoch = Math.max(savedEpoch, findReplicatedEpoch());
    Long backlogMs = null;
    if (agent != null && agent.markerEpoch() > 0) {
      long sentEpoch = Math.max(replicatedEpoch, agent.sendingEpoch() - 1);
      backlogMs = Math.max(0, agent.markerEpoch() - sentEpoch) * epochIntervalMs;
    }
    return new SourceStatus(
        history.getName(),
        placement.getGroup(),
        placement.isMoving() ? placement.targetGroup() : null,
        replicatedEpoch,
        lagMs,
        backlogMs,
        sentBytesPerS,
        blocking,
        findDivergence().isPresent(),
        agent == null ? null : agent.isSourceEmpty(),
        agent == null ? List.of() : agent.refusedCopies(),
        history.definition().streams());
  }

  /** Returns why no standby has the source's delta of {@code nextEpoch}. */
  String explainMissingDelta(long nextEpoch) {
    String source = history.getName();
    Optional<String> divergence = findDivergence();
    if (divergence.isPresent()) {
      return ("source %1$s has diverged: %2$s; to rebuild it from the backup, run 'crosscut restore"
              + " --source %1$s' on its host; to accept its present data instead, run 'crosscut"
              + " reseed --source %1$s'")
          .formatted(source, divergence.get());
    }
    return agent == null
        ? "the agent of "
            + source
            + " is unreachable: it or its host is down, paused, partitioned or delayed; if the host"
            + " is lost, run 'crosscut restore --source "
            + source
            + "' on a new one"
        : describeAgent(source, agent, nextEpoch);
  }

  List<FailedProcess> listFailedProcesses() {
    List<FailedProcess> processes = new ArrayList<>();
    if (agent != null && agent.isServiceUnresponsive()) {
      processes.add(new FailedProcess(FailedProcess.Kind.SERVICE, history.getName()));
    }
    if (agent != null && agent.isSpareMissing()) {
      processes.add(new FailedProcess(FailedProcess.Kind.SPARE, history.agent()));
    }
    return processes;
  }

  /** Queues only lengthen a round trip, so they cause no false positive. */
  boolean isInStandbyRegion() {
    return agent != null
        && agent.roundTripNanos() > 0
        && agent.roundTripNanos() < MIN_REGION_ROUND_TRIP_NANOS;
  }

  Optional<String> findRefusal() {
    return findAgentReport()
        .filter(report -> report.state() == AgentState.REFUSED)
        .map(AgentReport::detail);
  }

  Optional<String> findDivergence() {
    if (history.state() == SourceHistory.State.DIVERGED) {
      return history.findCurrentBreak().map(HistoryBreak::detail);
    }
    if (chainBroken) {
      return Optional.of("its hash chain does not continue the stored one");
    }
    return findAgentReport()
        .filter(report -> report.state() == AgentState.DIVERGED)
        .map(AgentReport::detail);
  }

  private static String describeAgent(String source, AgentReport agent, long nextEpoch) {
    if (agent.seeding() != null && agent.state() == AgentState.SHIPPING) {
      return source + " is being seeded";
    }
    if (agent.seeding() != null && agent.state() == AgentState.STARTING_GENERATION) {
      return source + " is being seeded: its agent takes a snapshot of the server";
    }
    return switch (agent.state()) {
      case SOURCE_NOT_READY ->
          "the service "
              + source
              + " has not published its log where its agent reads it: it has not started, or its"
              + " configuration file and the agent's differ in control_directory or data_directory;"
              + " make them equal, then restart the service";
      case SOURCE_DAMAGED -> "source " + source + ": " + agent.detail();
      case SOURCE_FAILING ->
          "source " + source + " fails, and its agent retries: " + agent.detail();
      case DISK_STALLED ->
          "the disk of "
              + source
              + " is slow or stalled"
              + (agent.detail().isEmpty() ? "" : "; " + agent.detail());
      case EPOCH_NOT_ANNOUNCED ->
          source + " shows an epoch that no coordinator has announced to its agent";
      case RESUMING ->
          "the agent of "
              + source
              + " waits for two standbys to elect it and tell it where to resume";
      case NOT_IN_TOPOLOGY ->
          "the agent of "
              + source
              + " has not received a topology with its source from a coordinator";
      case STARTING_GENERATION ->
          "the agent of "
              + source
              + " must seed it, and waits for two standbys and the coordinators";
      case CANDIDATE -> "no agent of " + source + " has been elected as its writer";
      case DIVERGED, SPARE, OUTVOTED, REFUSED -> agent.detail();
      case SHIPPING ->
          agent.markerEpoch() < nextEpoch
              ? "no coordinator has announced epoch "
                  + (nextEpoch + 1)
                  + " to the agent of "
                  + source
              : source
                  + " is still sending: "
                  + (agent.markerEpoch() - nextEpoch + 1)
                  + " epochs of backlog, round trip "
                  + NANOSECONDS.toMillis(agent.roundTripNanos())
                  + " ms";
    };
  }
}
