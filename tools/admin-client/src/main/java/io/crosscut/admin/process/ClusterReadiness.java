package io.crosscut.admin.process;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Waits for started nodes. */
public final class ClusterReadiness {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private ClusterReadiness() {}

  /** Starts all nodes and calls {@link #awaitReady}. */
  public static void startAndAwait(NodeSupervisor cluster)
      throws IOException, InterruptedException {
    startAndAwait(cluster, cluster.listNodes());
  }

  /** Starts {@code nodes} and calls {@link #awaitReady}. */
  public static void startAndAwait(NodeSupervisor cluster, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    cluster.startNodes(nodes);
    awaitReady(cluster, nodes);
  }

  /**
   * Waits until {@code nodes} listen and, if they include a part of the backup, the cluster is
   * healthy. Fails with a node's own error as soon as that node exits.
   */
  public static void awaitReady(NodeSupervisor cluster, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    Optional<String> problem = pollUntilReady(cluster, nodes, TIMEOUT);
    if (problem.isPresent()) {
      throw new IOException("the cluster is not ready: " + problem.get());
    }
  }

  /** Like {@link #awaitReady}, but returns what is still wrong after {@code timeout}. */
  public static Optional<String> pollUntilReady(
      NodeSupervisor cluster, List<LocalNode> nodes, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean hasBackup = nodes.stream().anyMatch(LocalNode::isPartOfBackup);
    try (CatalogClient catalog = hasBackup ? new CatalogClient(cluster.getConfig()) : null) {
      List<LocalNode> unresponsiveNodes = new ArrayList<>(nodes);
      while (true) {
        unresponsiveNodes.removeIf(node -> node.address() == null || isListening(node.address()));
        Optional<String> problem =
            unresponsiveNodes.stream()
                .findFirst()
                .map(
                    node ->
                        node.name()
                            + " does not listen on "
                            + node.address()
                            + " (log: "
                            + cluster.getLogFile(node)
                            + ")")
                .or(
                    () ->
                        catalog == null
                            ? Optional.empty()
                            : findBackupProblem(cluster, catalog, nodes));
        cluster.restartReplacedAgents();
        List<LocalNode> crashedNodes = cluster.listCrashedNodes();
        if (!crashedNodes.isEmpty()) {
          return Optional.of(cluster.describeCrash(crashedNodes.getFirst()));
        }
        if (problem.isEmpty() || System.nanoTime() - startNanos > timeout.toNanos()) {
          return problem.map(text -> "after " + timeout.toSeconds() + " s, " + text);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static Optional<String> findBackupProblem(
      NodeSupervisor cluster, CatalogClient catalog, List<LocalNode> nodes) {
    try {
      ClusterStatus status = catalog.getStatus();
      // After a promotion, an inherited standby may be down, and seeding takes as long as a
      // restore.
      if (isBackupWorking(status, nodes)
          || (cluster.listNodes(Role.STANDBY).isEmpty()
              && (status.state() == ClusterStatus.State.DEGRADED || !status.seeding().isEmpty()))) {
        return Optional.empty();
      }
      return Optional.of(
          "the state is "
              + status.state()
              + " with nodes "
              + status.nodes().stream().map(node -> node.name() + ": " + node.state()).toList()
              + ", failed processes "
              + status.failedProcesses()
              + " and blocking reasons "
              + status.blockingStreams().stream()
                  .map(ClusterStatus.BlockingStream::reason)
                  .distinct()
                  .toList());
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns whether {@code status} is healthy, or degraded only by flags, followers, or services
   * and spares outside {@code nodes}.
   */
  private static boolean isBackupWorking(ClusterStatus status, List<LocalNode> nodes) {
    List<String> startedNames = nodes.stream().map(LocalNode::name).toList();
    return status.state().isFresh()
        && !status.newerCutsMayExist()
        && status.restorable().lost().isEmpty()
        && status.nodes().stream().allMatch(ClusterStatus.NodeStatus::isWorking)
        && status.sources().stream().allMatch(source -> source.refusedCopies().isEmpty())
        && status.failedProcesses().stream()
            .allMatch(
                process ->
                    Collections.frequency(startedNames, process.name())
                        < (process.kind() == ClusterStatus.FailedProcess.Kind.SPARE ? 2 : 1));
  }

  private static boolean isListening(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.toSocketAddress(), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
