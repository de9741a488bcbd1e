package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.platform.Role;
import io.crosscut.servers.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Presents unmodified servers to the faults as nodes with the role of a stand-in, and the names of
 * their hosts. Methods that take a list ignore its other nodes. Thread-safe.
 */
public final class ServerNodes {
  private record Server(ServerSet set, int index) {
    ServerProcess getProcess() {
      return set.group().getProcess(index);
    }
  }

  private final List<ServerSet> sets;
  private final Map<LocalNode, Server> servers = new LinkedHashMap<>();
  private final Map<LocalNode, List<ProcessHandle>> pausedProcesses = new HashMap<>();

  ServerNodes(List<ServerSet> sets) {
    this.sets = sets;
    for (ServerSet set : sets) {
      for (int index = 0; index < set.group().getServerCount(); index++) {
        servers.put(
            new LocalNode(
                ServerSet.formatHost(set.source(), index),
                Role.STANDIN,
                0,
                set.group().getDataDirectory(index),
                null),
            new Server(set, index));
      }
    }
  }

  /** Returns nothing in a cluster of stand-ins. */
  public List<ServerSet> listSets() {
    return sets;
  }

  public List<LocalNode> listNodes() {
    return List.copyOf(servers.keySet());
  }

  /** Returns the servers of {@code set}, in the order of their indexes. */
  List<LocalNode> listNodes(ServerSet set) {
    return servers.keySet().stream().filter(node -> getSet(node).equals(set)).toList();
  }

  public List<LocalNode> selectServers(List<LocalNode> nodes) {
    return nodes.stream().filter(this::isServer).toList();
  }

  boolean isServer(LocalNode node) {
    return servers.containsKey(node);
  }

  public ServerSet getSet(LocalNode node) {
    return getServer(node).set;
  }

  /** Returns whether there are servers, and each has a replica. */
  public boolean areReplicated() {
    return !sets.isEmpty() && sets.stream().allMatch(set -> set.group().getServerCount() > 1);
  }

  void killNodes(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : selectServers(nodes)) {
      getSet(node).group().killServer(getServer(node).index);
    }
  }

  void startNode(LocalNode node) throws IOException {
    getSet(node).group().startServer(getServer(node).index);
  }

  synchronized void pauseNodes(List<LocalNode> nodes) {
    for (LocalNode node : selectServers(nodes)) {
      // The server stops first, so that it forks no child that the list would miss.
      ProcessHandle.of(getServer(node).getProcess().getPid())
          .filter(_ -> getServer(node).getProcess().isAlive())
          .ifPresent(Signal.STOP::sendTo);
      List<ProcessHandle> processes = getServer(node).getProcess().listProcessTree();
      processes.forEach(Signal.STOP::sendTo);
      pausedProcesses.put(node, processes);
    }
  }

  synchronized void resumeNodes(List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      pausedProcesses.getOrDefault(node, List.of()).forEach(Signal.CONT::sendTo);
      pausedProcesses.remove(node);
    }
  }

  /** Replaces the data of a killed server by its image in {@code directory}. */
  void restoreImage(LocalNode node, Path directory) throws IOException {
    Directories.deleteRecursively(requireNonNull(node.dataDirectory()));
    getSet(node).group().restoreImage(getServer(node).index, directory);
  }

  Optional<String> findFailure(LocalNode node) {
    return getSet(node).group().findFailure(getServer(node).index);
  }

  private Server getServer(LocalNode node) {
    return requireNonNull(servers.get(node));
  }
}
