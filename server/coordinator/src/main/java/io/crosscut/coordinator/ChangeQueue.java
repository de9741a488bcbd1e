package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosscut.consensus.GroupMember;
import io.crosscut.platform.Connection;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.TopologyProtocol.ChangeDeferred;
import io.crosscut.protocol.message.TopologyProtocol.ChangeRefused;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.RaiseAlert;
import io.crosscut.protocol.topology.TopologyChange.ReportUnclosedCuts;
import io.crosscut.protocol.topology.TopologyChange.SourceChange;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topology changes that wait for the leader's next proposal. Requesters repeat lost ones. */
final class ChangeQueue {
  private record Request(TopologyChange change, Connection requester) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeQueue.class);
  private static final int MAX_REQUESTS = 1024;
  private static final int MAX_TIMELINE_BYTES = GroupMember.MAX_COMMAND_BYTES / 2;

  /** Keeps one agent from filling the topology, after which no other source could change. */
  private static final int MAX_BREAK_DETAIL_CHARACTERS = 128 << 10;

  /** An estimate of the size of a generation, or of a break without its detail. */
  private static final int EVENT_BYTES = 32;

  /** Leaves room for the rest of a command. */
  static final int MAX_TOPOLOGY_BYTES = GroupMember.MAX_COMMAND_BYTES - (256 << 10);

  private final ClusterConfig config;
  private final AgentSubscriptions agents;
  private final Set<Request> requests = new LinkedHashSet<>();

  /** All agents can request a change in the same epoch, for example after a promotion. */
  private final IdentityHashMap<SourceHistory, Integer> encodedSizes = new IdentityHashMap<>();

  ChangeQueue(ClusterConfig config, AgentSubscriptions agents) {
    this.config = config;
    this.agents = agents;
  }

  void addRequest(TopologyChange change, Connection requester) {
    if (requests.size() < MAX_REQUESTS) {
      requests.add(new Request(change, requester));
    }
  }

  /** Empties the queue, and returns the topology of {@code epoch}. */
  Topology applyChanges(Topology previous, long epoch) {
    Topology topology =
        previous.timeline() < config.getTimeline() ? startTimeline(previous, epoch) : previous;
    for (Request request : requests) {
      try {
        topology = applyRequest(topology, request, epoch);
      } catch (UsageException e) {
        request.requester.send(new ChangeRefused(requireNonNull(e.getMessage())));
      }
    }
    requests.clear();
    encodedSizes.clear();
    return topology;
  }

  /**
   * Adds each inherited break that {@code previous} lacks. A continued backup can have one only on
   * its standbys, which an operator may replace.
   */
  private Topology startTimeline(Topology previous, long epoch) {
    int timeline = config.getTimeline();
    Topology topology = previous.applyChange(DefineSources.fromConfig(config), timeline, epoch);
    for (AgentConfig agent : config.agents()) {
      String detail = agent.inheritedBreak();
      if (detail != null && !containsBreak(previous, detail)) {
        long generation =
            topology.findSource(timeline, agent.source()).orElseThrow().getFirstEpoch();
        // This kind of break flags this timeline's cuts and ends no generation.
        topology =
            topology.applyChange(
                new FlagCuts(
                    agent.source(),
                    generation,
                    previous.sources().isEmpty() ? 0 : epoch - 1,
                    detail),
                timeline,
                epoch);
      }
    }
    return topology;
  }

  private static boolean containsBreak(Topology topology, String inheritedBreak) {
    return topology.sources().stream()
        .flatMap(source -> source.breaks().stream())
        .anyMatch(
            known ->
                inheritedBreak.startsWith(known.source() + ",")
                    && inheritedBreak.endsWith(known.detail()));
  }

  private Topology applyRequest(Topology topology, Request request, long epoch) {
    Topology changed = topology.applyChange(request.change, config.getTimeline(), epoch);
    if (changed.equals(topology)) {
      return topology;
    }
    if (request.change instanceof SourceChange change) {
      checkBreaks(topology, changed, change.source());
    }
    long freeBytes =
        Math.min(
            checkSize("the topology", changed.listCurrentSources(), MAX_TIMELINE_BYTES),
            checkSize("the topology of all timelines", changed.sources(), MAX_TOPOLOGY_BYTES));
    if (request.change instanceof StartGeneration
        || request.change instanceof FlagCuts
        || request.change instanceof ReportUnclosedCuts
        || request.change instanceof RaiseAlert) {
      String source = ((SourceChange) request.change).source();
      checkEventQuota(getSource(topology, source), getSource(changed, source), freeBytes);
    }
    Set<String> knownAgents =
        topology.listCurrentSources().stream()
            .map(SourceHistory::agent)
            .collect(Collectors.toSet());
    // A source cannot be removed, and no cut is saved without its agent.
    List<String> absentAgents =
        changed.listCurrentSources().stream()
            .map(SourceHistory::agent)
            .filter(
                agent ->
                    !knownAgents.contains(agent)
                        && agents.listSubscriptions(Set.of(agent)).isEmpty())
            .toList();
    if (!absentAgents.isEmpty()) {
      request.requester.send(new ChangeDeferred(absentAgents));
      return topology;
    }
    LOGGER.info("proposing {} from epoch {}", request.change, epoch);
    return changed;
  }

  private void checkBreaks(Topology previous, Topology changed, String source) {
    long characterCount = countDetailCharacters(changed, source);
    if (characterCount
        > Math.max(MAX_BREAK_DETAIL_CHARACTERS, countDetailCharacters(previous, source))) {
      throw new UsageException(
          "the breaks of source '%s' would take %d characters, above the limit of %d; start a new backup"
              .formatted(source, characterCount, MAX_BREAK_DETAIL_CHARACTERS));
    }
  }

  /**
   * The generations and breaks of one source may take only as much space as they leave free. The
   * generation that an operator has requested is exempt, so that the source stays recoverable.
   */
  private static void checkEventQuota(
      SourceHistory previous, SourceHistory changed, long freeBytes) {
    boolean isRequested =
        previous.state() == SourceHistory.State.RESEED_REQUESTED
            && changed.generations().size() > previous.generations().size();
    if (!isRequested
        && countEvents(changed) > Math.max(countEvents(previous), freeBytes / EVENT_BYTES)) {
      throw new UsageException(
          ("source '%s' has too many generations and breaks (%d) for the topology; run 'crosscut"
                  + " reseed --source %1$s', or start a new backup")
              .formatted(changed.getName(), countEvents(previous)));
    }
  }

  private static int countEvents(SourceHistory source) {
    return source.generations().size() + source.breaks().size() + source.alerts().size();
  }

  private SourceHistory getSource(Topology topology, String source) {
    return topology.findSource(config.getTimeline(), source).orElseThrow();
  }

  private long countDetailCharacters(Topology topology, String source) {
    SourceHistory history = getSource(topology, source);
    return Stream.concat(
            history.breaks().stream().map(HistoryBreak::detail),
            history.alerts().stream().map(LossAlert::detail))
        .mapToLong(String::length)
        .sum();
  }

  /** Returns the bytes that are left. */
  private long checkSize(String description, List<SourceHistory> sources, int maxBytes) {
    long byteCount = 0;
    for (SourceHistory source : sources) {
      byteCount +=
          encodedSizes.computeIfAbsent(
              source, _ -> BinaryCodec.encode(source, SourceHistory.class).length);
    }
    if (byteCount > maxBytes) {
      throw new UsageException(
          description
              + " would take "
              + byteCount
              + " bytes, above the limit of "
              + maxBytes
              + "; use fewer streams, or start a new backup");
    }
    return maxBytes - byteCount;
  }
}
