package io.crosscut.testkit.fault;

import io.crosscut.core.config.Role;
import io.crosscut.link.LinkClient;
import io.crosscut.testkit.bench.BackupObserver;
import io.crosscut.testkit.bench.SkippedItems;
import io.crosscut.testkit.bench.Timeline;
import io.crosscut.testkit.emulation.EffectTable;
import io.crosscut.testkit.local.LocalCluster;
import io.crosscut.testkit.local.LocalNode;
import io.crosscut.workload.Workload;
import io.crosscut.workload.generator.LoadGenerator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What faults act on. {@code observer} and {@code link} are null in a run without backup.
 *
 * @param streams all stream names, in the order that an index selects from
 */
public record FaultContext(
    Workload workload,
    Timeline timeline,
    LocalCluster cluster,
    NodeFaults nodeFaults,
    EffectTable effects,
    @Nullable BackupObserver observer,
    @Nullable LinkClient link,
    List<String> streams,
    LoadGenerator generator,
    SkippedItems skipped) {
  /** Returns the names of the standbys that run, are not paused and hear a peer. */
  public List<String> listWorkingStandbys() {
    return cluster.listNodes(Role.STANDBY).stream()
        .filter(node -> nodeFaults.isUnaffected(node) && cluster.findProcess(node).isPresent())
        .map(LocalNode::name)
        .filter(this::hearsPeer)
        .toList();
  }

  public boolean isLoadRunning() {
    return System.nanoTime() < generator.getEndNanos();
  }

  /** Returns the streams of those of {@code hosts} that have a stand-in. */
  public List<String> listStreams(List<String> hosts) {
    return cluster.getConfig().standins().stream()
        .filter(standin -> hosts.contains(standin.name()))
        .flatMap(standin -> standin.streams().stream())
        .toList();
  }

  private boolean hearsPeer(String standby) {
    return cluster.listNodes(Role.STANDBY).stream()
        .anyMatch(peer -> !peer.name().equals(standby) && !effects.isBlocked(peer.name(), standby));
  }
}
