package io.crosscut.bench.fault;

import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.emulation.EffectTable;
import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.link.LinkClient;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.run.BackupObserver;
import io.crosscut.bench.run.SkippedItems;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.standin.ServiceType;
import io.crosscut.standin.StandinConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What faults act on. Every host has one for the whole cluster, and runs the whole schedule; an
 * operation on another host's process or disk does nothing here.
 *
 * @param observer null without backup, and on all hosts but the observer
 * @param link null without a link emulator on this host
 * @param generator null on a host without load
 * @param streams all stream names, in the order that an index selects from
 */
public record FaultContext(
    Workload workload,
    ScheduleClock clock,
    LocalCluster cluster,
    NodeFaults nodeFaults,
    EffectTable effects,
    @Nullable BackupObserver observer,
    @Nullable LinkClient link,
    List<String> streams,
    @Nullable LoadGenerator generator,
    SkippedItems skipped,
    HostExchange exchange) {
  public FaultContext withClock(ScheduleClock newClock) {
    return new FaultContext(
        workload,
        newClock,
        cluster,
        nodeFaults,
        effects,
        observer,
        link,
        streams,
        generator,
        skipped,
        exchange);
  }

  /** Returns the processes of the configuration, and the unmodified servers. */
  List<LocalNode> listNodes() {
    return Stream.concat(nodeFaults.getServers().listNodes().stream(), cluster.listNodes().stream())
        .toList();
  }

  /** Reports that the unmodified servers among the nodes of {@code applied} lack {@code effect}. */
  void skipServerEffect(AppliedFault applied, String effect) {
    if (!nodeFaults.getServers().selectServers(applied.listNodes()).isEmpty()) {
      skipped.addItem(
          "the server's " + effect + " in " + applied.getFault().formatLabel(),
          "only the host's agent uses the emulated disk, clock and network");
    }
  }

  public boolean hasBackup() {
    return !cluster.getConfig().standbys().isEmpty();
  }

  /**
   * Of another host's node, this host knows only the faults. If that host is lost, the user may
   * have started the node again, which status shows.
   */
  public boolean isRunning(LocalNode node) {
    if (cluster.isOwnNode(node)) {
      return cluster.findProcess(node).isPresent();
    }
    if (exchange.findLoss(exchange.getPlacement().getHost(node.name())).isEmpty()) {
      return !nodeFaults.isStopped(node);
    }
    return Optional.ofNullable(observer).flatMap(BackupObserver::findLatestStatus).stream()
        .flatMap(status -> status.nodes().stream())
        .anyMatch(
            status -> status.name().equals(node.name()) && status.state().equals(NodeStatus.UP));
  }

  /** Returns the scheduled end of load, which the loss of the region can bring forward. */
  public double getLoadEndS() {
    return Math.min(workload.durationS(), workload.getSchedule().findRegionLossS());
  }

  /**
   * Returns, for each replica group, the names of the standbys that run, are not paused and can
   * reach a peer.
   */
  public List<List<String>> listWorkingStandbys() {
    List<String> running =
        cluster.listNodes(Role.STANDBY).stream()
            .filter(node -> nodeFaults.isUnaffected(node) && isRunning(node))
            .map(LocalNode::name)
            .toList();
    return StandbyConfig.indexByGroup(cluster.getConfig().standbys()).values().stream()
        .map(
            group ->
                group.stream()
                    .filter(this::canReachPeer)
                    .map(StandbyConfig::name)
                    .filter(running::contains)
                    .toList())
        .toList();
  }

  /** Returns whether two standbys of every replica group work. */
  public boolean hasStandbyQuorum() {
    return listWorkingStandbys().stream().allMatch(group -> group.size() >= 2);
  }

  public boolean isLoadRunning() {
    return clock.getElapsedS() < getLoadEndS();
  }

  /** Returns the streams that have no server apart from those on {@code hosts}. */
  public List<String> listStreams(List<String> hosts) {
    List<String> hostStreams = new ArrayList<>();
    cluster.getConfig().listSources(StandinConfig.class).stream()
        .filter(standin -> hosts.contains(standin.name()))
        .forEach(standin -> hostStreams.addAll(standin.streams()));
    ServerNodes servers = nodeFaults.getServers();
    for (ServerSet set : servers.listSets()) {
      if (servers.listNodes(set).stream().map(LocalNode::name).allMatch(hosts::contains)) {
        streams.stream()
            .filter(stream -> ServiceType.fromStream(stream) == set.type())
            .forEach(hostStreams::add);
      }
    }
    return hostStreams;
  }

  private boolean canReachPeer(StandbyConfig standby) {
    return cluster.getConfig().listPeers(standby).stream()
        .anyMatch(peer -> !effects.isBlocked(peer.name(), standby.name()));
  }
}
