package io.crosscut.bench.fault;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.ClientProcess;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops and pauses processes. Faults can overlap, so a node restarts or resumes only when the last
 * fault that affects it is undone. Thread-safe.
 */
public final class NodeFaults {
  private final LocalCluster cluster;
  private final ServerNodes servers;
  private final List<LocalNode> stoppedNodes = new ArrayList<>();
  private final List<LocalNode> pausedNodes = new ArrayList<>();

  private final @Nullable LoadGenerator generator;
  private final Map<String, Integer> groupsBySource = new HashMap<>();
  private final List<String> earlierCrashes = new ArrayList<>();
  private final List<Interval> quorumOutages = new ArrayList<>();

  public NodeFaults(LocalCluster cluster, @Nullable LoadGenerator generator) {
    this.generator = generator;
    this.cluster = cluster;
    servers = new ServerNodes(cluster.getServices().listServerSets());
    cluster
        .getConfig()
        .agents()
        .forEach(agent -> groupsBySource.put(agent.source(), agent.getGroup()));
  }

  public ServerNodes getServers() {
    return servers;
  }

  /** Records a group without which no new write of {@code source} can be saved. */
  synchronized void setRequiredGroup(String source, int group) {
    groupsBySource.put(source, group);
    trackQuorum();
  }

  public synchronized void killNodes(List<LocalNode> nodes)
      throws IOException, InterruptedException {
    earlierCrashes.addAll(describeCrashes(nodes));
    suspendNodeRestarts(nodes);
  }

  /** Acts like {@link #killNodes} on nodes whose exit a fault has caused, which is no crash. */
  synchronized void suspendNodeRestarts(List<LocalNode> nodes)
      throws IOException, InterruptedException {
    stoppedNodes.addAll(nodes);
    selectClients(nodes).forEach(ClientProcess::killProcess);
    // A host fails at once, although its processes exit one by one.
    servers.pauseNodes(nodes);
    cluster.killNodes(nodes);
    servers.killNodes(nodes);
    trackQuorum();
  }

  /** Undoes one {@link #killNodes}. */
  public synchronized void restartNodes(List<LocalNode> nodes) throws IOException {
    List<LocalNode> releasedNodes = releaseNodes(stoppedNodes, nodes);
    trackQuorum();
    selectClients(releasedNodes).forEach(ClientProcess::restartProcess);
    cluster.startNodes(releasedNodes.stream().filter(cluster.listNodes()::contains).toList());
    for (LocalNode server : servers.selectServers(releasedNodes)) {
      servers.startNode(server);
    }
    List<LocalNode> stillPaused = releasedNodes.stream().filter(pausedNodes::contains).toList();
    cluster.sendSignal(stillPaused, Signal.STOP);
    servers.pauseNodes(stillPaused);
  }

  synchronized void pauseNodes(List<LocalNode> nodes) {
    pausedNodes.addAll(nodes);
    cluster.sendSignal(nodes, Signal.STOP);
    servers.pauseNodes(nodes);
    selectClients(nodes).forEach(client -> client.setPaused(true));
    trackQuorum();
  }

  /** Undoes one {@link #pauseNodes}. */
  synchronized void resumeNodes(List<LocalNode> nodes) {
    List<LocalNode> releasedNodes = releaseNodes(pausedNodes, nodes);
    trackQuorum();
    cluster.sendSignal(releasedNodes, Signal.CONT);
    servers.resumeNodes(releasedNodes);
    selectClients(releasedNodes).forEach(client -> client.setPaused(false));
  }

  /** Describes each exit that no fault caused, even if a later fault has restarted the node. */
  public synchronized List<String> listCrashes() throws IOException {
    return Stream.of(
            earlierCrashes,
            describeCrashes(cluster.listNodes()),
            describeCrashes(servers.listNodes()))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns when faults disabled two standbys of a replica group that new cuts needed. */
  public synchronized List<Interval> listQuorumOutages() {
    return List.copyOf(quorumOutages);
  }

  synchronized boolean isStopped(LocalNode node) {
    return stoppedNodes.contains(node);
  }

  /** Returns client {@code index}, if it runs on this host. */
  Optional<ClientProcess> findClient(int index) {
    return generator == null ? Optional.empty() : generator.findClientProcess(index);
  }

  /** Returns whether no fault affects {@code node}. */
  public synchronized boolean isUnaffected(LocalNode node) {
    return !stoppedNodes.contains(node) && !pausedNodes.contains(node);
  }

  /** Removes one occurrence of each of {@code nodes}, and returns those that have none left. */
  private static List<LocalNode> releaseNodes(
      List<LocalNode> affectedNodes, List<LocalNode> nodes) {
    nodes.forEach(affectedNodes::remove);
    return nodes.stream().filter(node -> !affectedNodes.contains(node)).toList();
  }

  private Stream<ClientProcess> selectClients(List<LocalNode> nodes) {
    return nodes.stream()
        .filter(LocalNode::isClient)
        .flatMap(node -> findClient(node.instance()).stream());
  }

  /** Call it after stopping processes and before releasing them. */
  private void trackQuorum() {
    List<Integer> workingNodeGroups =
        cluster.listNodes(Role.STANDBY).stream()
            .filter(this::isUnaffected)
            .map(node -> cluster.getConfig().getStandby(node.name()).getGroup())
            .toList();
    boolean hasQuorum =
        Stream.concat(Stream.of(ClusterConfig.CATALOG_GROUP), groupsBySource.values().stream())
            .allMatch(group -> Collections.frequency(workingNodeGroups, group) >= 2);
    boolean hadQuorum =
        quorumOutages.isEmpty() || quorumOutages.getLast().toNanos() != Long.MAX_VALUE;
    if (hasQuorum != hadQuorum) {
      quorumOutages.add(
          hasQuorum
              ? new Interval(quorumOutages.removeLast().fromNanos(), System.nanoTime())
              : new Interval(System.nanoTime(), Long.MAX_VALUE));
    }
  }

  private List<String> describeCrashes(List<LocalNode> nodes) throws IOException {
    List<String> crashes = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (servers.isServer(node)) {
        servers.findFailure(node).ifPresent(crashes::add);
      } else if (cluster.hasCrashed(node)) {
        crashes.add(cluster.describeCrash(node));
      }
    }
    return crashes;
  }
}
