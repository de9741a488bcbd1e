package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.bench.workload.generator.ClientProcess;
import io.crosscut.standin.ServiceType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The faults that are effects on a host's network, clock or disk speed while its processes run. */
final class HostFaultActions {
  private final FaultContext context;
  private final FaultTargets targets;

  HostFaultActions(FaultContext context, FaultTargets targets) {
    this.context = context;
    this.targets = targets;
  }

  /** Selected hosts still reach each other, unless {@code from} names no other host. */
  Task partitionHosts(AppliedFault applied) throws FaultNotApplicableException, IOException {
    Fault fault = applied.getFault();
    List<String> namedPeers;
    List<String> hosts;
    try {
      namedPeers = targets.resolvePeerHosts(fault);
    } finally {
      // A later fault may refer to this target as previous.
      hosts = targets.selectHosts(applied);
    }
    List<String> otherPeers = namedPeers.stream().filter(peer -> !hosts.contains(peer)).toList();
    List<String> peers = otherPeers.isEmpty() ? namedPeers : otherPeers;
    boolean isOneWay = Objects.equals(fault.oneWay(), true);
    List<HostEffect.Partition> effects = createPartition(hosts, peers, isOneWay);
    List<LocalNode> isolatedServers = findIsolatedServers(applied, peers);
    if (!fault.from().isEmpty()
        && context.nodeFaults().getServers().listSets().isEmpty()
        && Stream.of(hosts, otherPeers)
            .allMatch(
                side ->
                    context.listStreams(side).stream()
                        .anyMatch(
                            stream -> ServiceType.fromStream(stream) == ServiceType.DATABASE))) {
      context
          .skipped()
          .addItem(
              "traffic between database servers in " + fault.formatLabel(),
              "their recovery of abandoned transfers bypasses the emulated network");
    }
    context.effects().addEffects(effects);
    context.nodeFaults().pauseNodes(isolatedServers);
    List<Runnable> clientUndos =
        effects.stream().flatMap(effect -> blockClientTraffic(effect).stream()).toList();
    return applied.scheduleUndo(
        context.clock(),
        () -> {
          context.effects().removeEffects(effects);
          context.nodeFaults().resumeNodes(isolatedServers);
          clientUndos.forEach(Runnable::run);
        });
  }

  /**
   * Returns the unmodified servers that lose all their replicas. They can acknowledge no write, so
   * a pause stands in for their partition.
   */
  private List<LocalNode> findIsolatedServers(AppliedFault applied, List<String> peers) {
    ServerNodes servers = context.nodeFaults().getServers();
    List<LocalNode> isolated = new ArrayList<>();
    for (LocalNode server : servers.selectServers(applied.listNodes())) {
      List<String> replicas =
          servers.listNodes(servers.getSet(server)).stream()
              .filter(node -> !node.equals(server))
              .map(LocalNode::name)
              .toList();
      if (!replicas.isEmpty() && peers.containsAll(replicas)) {
        isolated.add(server);
        applied.markServiceAffected();
      } else if (!replicas.isEmpty()
          && applied.getFault().parsePeers().stream()
              .anyMatch(peer -> peer.kind() != Kind.STANDBY && peer.kind() != Kind.COORDINATOR)) {
        context.skipServerEffect(applied, "partition");
      }
    }
    return isolated;
  }

  /** Applies the {@code delay_ms} and the {@code mbit_s} that the fault has. */
  Task slowBackupTraffic(AppliedFault applied) throws FaultNotApplicableException, IOException {
    List<String> hosts = targets.selectHosts(applied);
    if (!context.hasBackup()) {
      throw new FaultNotApplicableException("the cluster has no backup traffic");
    }
    Fault fault = applied.getFault();
    List<HostEffect> effects = new ArrayList<>();
    for (String host : hosts) {
      if (fault.delayMs() != null) {
        effects.add(new HostEffect.Delay(host, Math.round(fault.delayMs() * 1e6)));
      }
      if (fault.mbitS() != null) {
        effects.add(new HostEffect.BandwidthLimit(host, fault.mbitS() * 1e6 / Byte.SIZE));
      }
    }
    return applyEffects(applied, effects);
  }

  Task stepClocks(AppliedFault applied) throws FaultNotApplicableException, IOException {
    long offsetMicros = Math.round(requireNonNull(applied.getFault().byMs()) * 1000);
    Task undo =
        applyEffects(
            applied,
            targets.selectHosts(applied).stream()
                .map(host -> new HostEffect.ClockOffset(host, offsetMicros))
                .toList());
    context.skipServerEffect(applied, "clock step");
    return applied.getFault().forS() == null ? applied::markUndone : undo;
  }

  Task slowDisks(AppliedFault applied) throws FaultNotApplicableException, IOException {
    Fault fault = applied.getFault();
    List<String> hosts = targets.selectHosts(applied);
    context.skipServerEffect(applied, "disk limit");
    return applyEffects(
        applied,
        hosts.stream()
            .map(host -> new HostEffect.DiskLimit(host, fault.mibS(), fault.iops()))
            .toList());
  }

  static List<HostEffect.Partition> createPartition(
      List<String> hosts, List<String> peers, boolean isOneWay) {
    return Stream.concat(
            hosts.stream().map(host -> new HostEffect.Partition(host, peers)),
            peers.stream()
                .filter(_ -> !isOneWay)
                .map(peer -> new HostEffect.Partition(peer, hosts)))
        .toList();
  }

  /**
   * Applies the part of {@code effect} that concerns clients, and returns the tasks that undo it.
   */
  private List<Runnable> blockClientTraffic(HostEffect.Partition effect) {
    List<Runnable> undos = new ArrayList<>();
    for (int index = 0; index < context.workload().getTopology().getClientProcesses(); index++) {
      ClientProcess client = context.nodeFaults().findClient(index).orElse(null);
      String name = LocalNode.createClient(index).name();
      boolean isSender = effect.host().equals(name);
      if (client != null && (isSender || effect.receivers().contains(name))) {
        ClientProcess.Direction direction =
            isSender ? ClientProcess.Direction.REQUESTS : ClientProcess.Direction.REPLIES;
        List<String> streams =
            context.listStreams(isSender ? effect.receivers() : List.of(effect.host()));
        client.blockTraffic(direction, streams);
        undos.add(() -> client.unblockTraffic(direction, streams));
      }
    }
    return undos;
  }

  private Task applyEffects(AppliedFault applied, List<? extends HostEffect> effects)
      throws IOException {
    context.effects().addEffects(effects);
    return applied.scheduleUndo(context.clock(), () -> context.effects().removeEffects(effects));
  }
}
