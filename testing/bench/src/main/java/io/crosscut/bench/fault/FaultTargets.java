package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.run.BackupObserver;
import io.crosscut.bench.workload.FaultTarget;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.platform.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Selects the processes and hosts of each fault, and remembers them for {@code previous}. All hosts
 * select the same: they draw from the same seed, and share what a dynamic target depends on.
 */
final class FaultTargets {
  private static final FaultTarget LEADER = FaultTarget.parse("coordinator");
  private static final FaultTarget ALL_COORDINATORS = FaultTarget.parse("coordinator:all");

  record Leader(@Nullable String name) {}

  record WriteCounts(Map<String, Long> countsByStream) {}

  private final LocalCluster cluster;
  private final FaultContext context;
  private final Random random;
  private volatile List<List<LocalNode>> previousTargets = List.of();
  private volatile Map<String, Long> earlierWriteCounts = Map.of();

  FaultTargets(FaultContext context, long seed) {
    cluster = context.cluster();
    this.context = context;
    random = new Random(seed);
  }

  /** Returns the smallest processes that serve the target, and records them in {@code applied}. */
  List<LocalNode> selectNodes(AppliedFault applied) throws FaultNotApplicableException {
    List<LocalNode> nodes =
        resolveTargets(applied.getFault()).stream().flatMap(List::stream).distinct().toList();
    applied.markApplied();
    applied.addNodes(nodes);
    return nodes;
  }

  /** Selects the target of a running fault again, which does not change {@code previous}. */
  List<LocalNode> redrawNodes(AppliedFault applied, Random faultRandom) {
    Fault fault = applied.getFault();
    if (fault.parseTarget().kind() == Kind.PREVIOUS) {
      return applied.listNodes();
    }
    try {
      List<LocalNode> nodes =
          createResolver("-" + applied.getIndex(), faultRandom)
              .resolveTargets(fault.parseTarget(), requireNonNullElse(fault.count(), 1))
              .stream()
              .flatMap(List::stream)
              .distinct()
              .toList();
      applied.addNodes(nodes);
      return nodes;
    } catch (FaultNotApplicableException e) {
      context
          .skipped()
          .addItem("a pause of " + fault.formatLabel(), String.valueOf(e.getMessage()));
      return List.of();
    }
  }

  void resetWriteCounts() {
    earlierWriteCounts = countOwnWrites();
  }

  private Map<String, Long> countOwnWrites() {
    return context.generator() == null ? Map.of() : context.generator().getWriteCountsByStream();
  }

  private WriteCounts countRecentWrites() {
    Map<String, Long> counts = new HashMap<>(countOwnWrites());
    earlierWriteCounts.forEach((stream, count) -> counts.merge(stream, -count, Long::sum));
    return new WriteCounts(counts);
  }

  private WriteCounts shareWriteCounts(String key) throws IOException, InterruptedException {
    HostExchange exchange = context.exchange();
    Map<String, Long> total = new HashMap<>();
    for (WriteCounts counts :
        exchange
            .gatherValues(
                key,
                exchange.getPlacement().listLoadHosts(),
                WriteCounts.class,
                this::countRecentWrites)
            .values()) {
      counts.countsByStream().forEach((stream, count) -> total.merge(stream, count, Long::sum));
    }
    return exchange.shareValue(key, WriteCounts.class, () -> new WriteCounts(total));
  }

  private Leader shareLeader(String key) throws IOException, InterruptedException {
    return context
        .exchange()
        .shareValue(
            key,
            Leader.class,
            () ->
                new Leader(
                    Optional.ofNullable(context.observer())
                        .flatMap(BackupObserver::findLeader)
                        .orElse(null)));
  }

  private static <T> T awaitObservation(HostExchange.Producer<T> observation) {
    try {
      return observation.produceValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the wait for an observation was interrupted", e);
    }
  }

  /** An agent's spare shares its disk, and a service's disk is that of its host. */
  void selectDiskUsers(AppliedFault applied) throws FaultNotApplicableException {
    List<String> names = selectNodes(applied).stream().map(LocalNode::name).toList();
    applied.addNodes(
        context.listNodes().stream()
            .filter(node -> names.contains(node.name()) || names.contains(getHost(node)))
            .toList());
  }

  /** Returns the target's hosts, and records all their processes in {@code applied}. */
  List<String> selectHosts(AppliedFault applied) throws FaultNotApplicableException {
    List<String> hosts = listHosts(selectNodes(applied));
    applied.addNodes(
        context.listNodes().stream().filter(node -> hosts.contains(getHost(node))).toList());
    return hosts;
  }

  /**
   * Returns the hosts of a partition's {@code from}; all if it is empty. Call this before selecting
   * the target.
   */
  List<String> resolvePeerHosts(Fault fault) throws FaultNotApplicableException {
    List<LocalNode> nodes = new ArrayList<>();
    for (FaultTarget peer : fault.parsePeers()) {
      // The leader can be cut off only from the other coordinators.
      boolean meansAll = peer.equals(LEADER) && peer.equals(fault.parseTarget());
      (peer.kind() == Kind.PREVIOUS
              ? previousTargets
              : createResolver("", random).resolveTargets(meansAll ? ALL_COORDINATORS : peer, 1))
          .forEach(nodes::addAll);
    }
    return fault.from().isEmpty() ? listAllHosts() : listHosts(nodes);
  }

  List<String> listAllHosts() {
    return listHosts(context.listNodes());
  }

  /** Returns the processes of each selected target. */
  List<List<LocalNode>> resolveTargets(Fault fault) throws FaultNotApplicableException {
    FaultTarget target = fault.parseTarget();
    if (target.kind() != Kind.PREVIOUS) {
      previousTargets = List.of();
      // The count of flip_stored_bits is that of the bits.
      int count =
          fault.action() == Schedule.Action.FLIP_STORED_BITS
              ? 1
              : requireNonNullElse(fault.count(), 1);
      List<List<LocalNode>> targets = createResolver("", random).resolveTargets(target, count);
      previousTargets = targets;
      return targets;
    }
    List<List<LocalNode>> targets = previousTargets;
    if (targets.isEmpty()) {
      throw new FaultNotApplicableException("the previous fault's target does not exist");
    }
    return targets;
  }

  private List<String> listHosts(List<LocalNode> nodes) {
    return nodes.stream()
        .filter(node -> node.role() != Role.LINK)
        .map(this::getHost)
        .distinct()
        .toList();
  }

  private String getHost(LocalNode node) {
    return HostEffect.getHost(cluster.getConfig(), node.name());
  }

  /**
   * The configuration can change between faults. Each thread needs its own {@code keySuffix} and
   * {@code drawRandom}, because the order of threads differs between hosts.
   */
  private TargetResolver createResolver(String keySuffix, Random drawRandom) {
    return new TargetResolver(
        cluster.getConfig(),
        context.nodeFaults().getServers().listSets().isEmpty()
            ? new StandinTargets(cluster.getConfig(), context.streams(), cluster::isSpare)
            : new ServerTargets(context),
        context.listNodes(),
        context.workload().getTopology().getClientProcesses(),
        () -> Optional.ofNullable(awaitObservation(() -> shareLeader("leader" + keySuffix)).name()),
        () -> awaitObservation(() -> shareWriteCounts("write-counts" + keySuffix)).countsByStream(),
        drawRandom);
  }
}
