package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.fault.TargetResolver.Candidate;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.standin.ServiceType;
import io.crosscut.standin.StandinConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The sources of stand-ins, which have no replicas.
 *
 * @param streams all stream names, in the order that an index selects from
 */
record StandinTargets(ClusterConfig config, List<String> streams, Predicate<LocalNode> isSpare)
    implements SourceTargets {
  @Override
  public List<Candidate> listStreams(ServiceType type) {
    Map<String, List<LocalNode>> nodesByStream = new HashMap<>();
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      List<LocalNode> nodes = listProcesses(standin).toList();
      standin.streams().forEach(stream -> nodesByStream.put(stream, nodes));
    }
    return streams.stream()
        .filter(stream -> ServiceType.fromStream(stream) == type)
        .map(stream -> new Candidate(List.of(stream), requireNonNull(nodesByStream.get(stream))))
        .toList();
  }

  @Override
  public List<Candidate> listAgents() {
    return config.agents().stream()
        .map(
            agent ->
                new Candidate(
                    config.getSource(agent.source(), StandinConfig.class).streams(),
                    listProcesses(agent).filter(isSpare.negate()).toList()))
        .toList();
  }

  @Override
  public List<Candidate> listSourceHosts() {
    return config.listSources(StandinConfig.class).stream()
        .map(
            standin ->
                new Candidate(
                    standin.streams(),
                    Stream.concat(Stream.of(standin), config.findAgentOf(standin.name()).stream())
                        .flatMap(this::listProcesses)
                        .toList()))
        .toList();
  }

  @Override
  public List<Candidate> listFollowers() {
    return List.of();
  }

  private Stream<LocalNode> listProcesses(NodeConfig node) {
    return LocalNode.listNodes(config).stream()
        .filter(process -> process.name().equals(node.name()));
  }
}
