package io.crosscut.bench.fault;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.fault.TargetResolver.Candidate;
import io.crosscut.bench.run.BackupObserver;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The sources of unmodified servers, whose leaders and shipping agents change during a run. */
final class ServerTargets implements SourceTargets {
  private final FaultContext context;
  private final ServerNodes servers;
  private final ClusterConfig config;

  ServerTargets(FaultContext context) {
    this.context = context;
    servers = context.nodeFaults().getServers();
    config = context.cluster().getConfig();
  }

  @Override
  public List<Candidate> listStreams(ServiceType type) throws FaultNotApplicableException {
    List<Candidate> candidates = new ArrayList<>();
    for (ServerSet set : servers.listSets()) {
      if (set.type() == type) {
        Map<String, Integer> leaders = findLeaders(set);
        for (String stream : listStreams(set)) {
          Integer index = leaders.get(stream);
          if (index != null) {
            candidates.add(
                new Candidate(List.of(stream), List.of(servers.listNodes(set).get(index))));
          }
        }
      }
    }
    return candidates;
  }

  /** Returns the shipping agent of each source, or its first one while status shows none. */
  @Override
  public List<Candidate> listAgents() {
    List<Candidate> candidates = new ArrayList<>();
    for (ServerSet set : servers.listSets()) {
      List<LocalNode> agents =
          context.cluster().listNodes(Role.AGENT).stream()
              .filter(node -> config.getAgent(node.name()).source().equals(set.source()))
              .filter(Predicate.not(context.cluster()::isSpare))
              .toList();
      agents.stream()
          .filter(this::isShipping)
          .findFirst()
          .or(() -> agents.stream().findFirst())
          .ifPresent(agent -> candidates.add(new Candidate(listStreams(set), List.of(agent))));
    }
    return candidates;
  }

  @Override
  public List<Candidate> listSourceHosts() throws FaultNotApplicableException {
    return listHosts(true);
  }

  @Override
  public List<Candidate> listFollowers() throws FaultNotApplicableException {
    return listHosts(false);
  }

  /** Returns each host with the streams that it leads, or else with those that it follows. */
  private List<Candidate> listHosts(boolean isLeader) throws FaultNotApplicableException {
    List<Candidate> candidates = new ArrayList<>();
    for (ServerSet set : servers.listSets()) {
      Map<String, Integer> leaders = findLeaders(set);
      List<LocalNode> nodes = servers.listNodes(set);
      for (LocalNode server : nodes) {
        List<String> streams =
            leaders.entrySet().stream()
                .filter(leader -> nodes.get(leader.getValue()).equals(server) == isLeader)
                .map(Map.Entry::getKey)
                .toList();
        if (!streams.isEmpty() && !context.nodeFaults().isStopped(server)) {
          candidates.add(new Candidate(streams, listProcesses(server.name())));
        }
      }
    }
    return candidates;
  }

  private List<LocalNode> listProcesses(String host) {
    return context.listNodes().stream()
        .filter(node -> HostEffect.getHost(config, node.name()).equals(host))
        .toList();
  }

  private List<String> listStreams(ServerSet set) {
    return context.streams().stream()
        .filter(stream -> ServiceType.fromStream(stream) == set.type())
        .toList();
  }

  private Map<String, Integer> findLeaders(ServerSet set) throws FaultNotApplicableException {
    try {
      return set.leaders().findLeaders(listStreams(set));
    } catch (IOException e) {
      throw new FaultNotApplicableException(
          "the leaders of source " + set.source() + " are unknown: " + e.getMessage());
    }
  }

  private boolean isShipping(LocalNode agent) {
    return Optional.ofNullable(context.observer())
        .flatMap(BackupObserver::findLatestStatus)
        .stream()
        .flatMap(status -> status.nodes().stream())
        .anyMatch(node -> node.name().equals(agent.name()) && node.state().equals("shipping"));
  }
}
