package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.workload.FaultTarget;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceType;
import io.crosscut.standin.StandinConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Resolves the target of a fault to the smallest processes that serve it. Thread-safe. */
final class TargetResolver {
  /** One thing that a selector can choose, with the streams that make it busy and its processes. */
  record Candidate(List<String> streams, List<LocalNode> nodes) {}

  private final ClusterConfig config;
  private final SourceTargets sources;
  private final Map<String, List<LocalNode>> nodesByName;
  private final Supplier<Optional<String>> leader;
  private final Supplier<Map<String, Long>> writeCountsByStream;
  private final Random random;

  /**
   * Creates a resolver.
   *
   * @param leader returns the name of the leading coordinator
   * @param writeCountsByStream returns the writes so far by stream name
   */
  TargetResolver(
      ClusterConfig config,
      SourceTargets sources,
      List<LocalNode> nodes,
      int clientCount,
      Supplier<Optional<String>> leader,
      Supplier<Map<String, Long>> writeCountsByStream,
      Random random) {
    this.config = config;
    this.sources = sources;
    this.leader = leader;
    this.writeCountsByStream = writeCountsByStream;
    nodesByName =
        Stream.concat(
                nodes.stream(), IntStream.range(0, clientCount).mapToObj(LocalNode::createClient))
            .collect(
                Collectors.groupingBy(LocalNode::name, LinkedHashMap::new, Collectors.toList()));
    this.random = random;
  }

  /**
   * Returns the processes of each selected target.
   *
   * @param count how many targets {@code any} and {@code hottest} select
   */
  List<List<LocalNode>> resolveTargets(FaultTarget target, int count)
      throws FaultNotApplicableException {
    Kind kind = target.kind();
    List<Candidate> candidates = listCandidates(kind);
    if (candidates.isEmpty()) {
      throw new FaultNotApplicableException("the cluster has no " + kind);
    }
    List<Candidate> selected =
        switch (target.getSelector()) {
          case ALL -> candidates;
          case ANY -> drawCandidates(candidates, count);
          case HALF -> drawCandidates(candidates, Math.max(1, candidates.size() / 2));
          case THIRD -> drawCandidates(candidates, Math.max(1, candidates.size() / 3));
          case HOTTEST -> selectHottest(kind, candidates, count);
          case INDEX -> {
            int index = target.index();
            if (index >= candidates.size()) {
              throw new FaultNotApplicableException(
                  "the highest index of a "
                      + kind
                      + " in this cluster is "
                      + (candidates.size() - 1));
            }
            yield List.of(candidates.get(index));
          }
        };
    return selected.stream().map(Candidate::nodes).toList();
  }

  private List<Candidate> listCandidates(Kind kind) throws FaultNotApplicableException {
    return switch (kind) {
      case SHARD -> sources.listStreams(ServiceType.DATABASE);
      case PARTITION -> sources.listStreams(ServiceType.QUEUE);
      case STREAM ->
          Stream.concat(
                  listCandidates(Kind.SHARD).stream(), listCandidates(Kind.PARTITION).stream())
              .toList();
      case OBJECTS -> sources.listStreams(ServiceType.OBJECTS);
      case AGENT -> sources.listAgents();
      case SOURCE_HOST -> sources.listSourceHosts();
      case COORDINATOR -> listNodes(node -> node.role() == Role.COORDINATOR);
      case STANDBY -> listNodes(node -> node.role() == Role.STANDBY);
      case PRIMARY -> listNodes(LocalNode::isInPrimaryRegion);
      case CLIENT -> listNodes(LocalNode::isClient);
      case FOLLOWER -> sources.listFollowers();
      case PREVIOUS ->
          throw new IllegalArgumentException("only FaultTargets can resolve the target " + kind);
    };
  }

  private List<Candidate> listNodes(Predicate<LocalNode> filter) {
    return nodesByName.values().stream()
        .map(List::getFirst)
        .filter(filter)
        .map(
            node ->
                new Candidate(
                    config.findSource(node.name()).orElse(null) instanceof StandinConfig standin
                        ? standin.streams()
                        : List.of(),
                    getProcesses(node.name())))
        .toList();
  }

  private List<Candidate> drawCandidates(List<Candidate> candidates, int count) {
    List<Candidate> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(count).toList();
  }

  /** The hottest coordinator is the leader. Standbys all store the same data, so they tie. */
  private List<Candidate> selectHottest(Kind kind, List<Candidate> candidates, int count)
      throws FaultNotApplicableException {
    ToLongFunction<Candidate> activity;
    if (kind == Kind.COORDINATOR) {
      String leaderName =
          leader
              .get()
              .orElseThrow(
                  () ->
                      new FaultNotApplicableException(
                          "no coordinator has reported itself as the leader"));
      activity = candidate -> candidate.nodes().equals(getProcesses(leaderName)) ? 1 : 0;
    } else {
      Map<String, Long> writeCounts = writeCountsByStream.get();
      activity =
          candidate ->
              candidate.streams().stream()
                  .mapToLong(stream -> writeCounts.getOrDefault(stream, 0L))
                  .sum();
    }
    return candidates.stream()
        .sorted(Comparator.comparingLong(activity).reversed())
        .limit(count)
        .toList();
  }

  /** Returns all processes of the node {@code name}, which for an agent includes its spare. */
  List<LocalNode> getProcesses(String name) {
    return requireNonNull(nodesByName.get(name));
  }
}
