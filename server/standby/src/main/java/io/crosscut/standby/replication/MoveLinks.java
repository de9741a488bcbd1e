package io.crosscut.standby.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.GroupProtocol.ListSequences;
import io.crosscut.protocol.message.GroupProtocol.SequenceList;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Connects to the other groups that store a source of this group, before and after a move, and
 * offers their nodes to the {@link Repairer}. A move therefore sends nothing across the link a
 * second time.
 */
public final class MoveLinks {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  private final Platform platform;
  private final Hello hello;
  private final StoreWriter writer;
  private final Repairer repairer;
  private final Map<String, Link> links = new TreeMap<>();
  private ClusterConfig config;

  public MoveLinks(
      Platform platform, ClusterConfig config, Hello hello, StoreWriter writer, Repairer repairer) {
    this.platform = platform;
    this.config = config;
    this.hello = hello;
    this.writer = writer;
    this.repairer = repairer;
    platform.loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::pollGroups);
  }

  public void updateConfig(ClusterConfig edited) {
    config = edited;
  }

  private void pollGroups() {
    Set<String> unusedNodes = new TreeSet<>(links.keySet());
    findSharedSources()
        .forEach(
            (group, sources) -> {
              for (StandbyConfig node : config.listStandbys(group)) {
                unusedNodes.remove(node.name());
                Dialer dialer =
                    links.computeIfAbsent(node.name(), _ -> new Link(node)).connection.getDialer();
                if (dialer.getQueuedBytes() == 0) {
                  dialer.send(new ListSequences(sources));
                }
              }
            });
    unusedNodes.forEach(node -> requireNonNull(links.remove(node)).connection.getDialer().close());
  }

  /** Returns, by other group, the sources of which both groups store unexpired cuts. */
  private Map<Integer, List<String>> findSharedSources() {
    DurableState durableState = writer.getDurableState();
    GroupView view = durableState.view();
    Map<Integer, List<String>> sourcesByGroup = new TreeMap<>();
    for (SourceHistory source : view.listSources()) {
      Placement placement = source.placement();
      if (placement.isMoving() || isMissingCutUpToLastMove(durableState, placement)) {
        IntervalSet unexpired =
            view.getTopology()
                .getEpochsOf(source)
                .subtract(IntervalSet.ofRange(0, durableState.getRetention().floorEpoch() - 1));
        Map<Integer, IntervalSet> groups = placement.mapGroupsToEpochs();
        groups.values().removeIf(epochs -> epochs.intersect(unexpired).isEmpty());
        if (groups.remove(view.getGroup()) != null || placement.targetGroup() == view.getGroup()) {
          groups
              .keySet()
              .forEach(
                  group ->
                      sourcesByGroup
                          .computeIfAbsent(group, _ -> new ArrayList<>())
                          .add(source.getName()));
        }
      }
    }
    return sourcesByGroup;
  }

  private static boolean isMissingCutUpToLastMove(DurableState durableState, Placement placement) {
    long moveEpoch = placement.getAssignmentEpoch();
    return placement.assignments().size() > 1
        && (durableState.getWatermark().epoch() < moveEpoch
            || durableState.getMissingCuts().findFirstPresent(0) <= moveEpoch);
  }

  private final class Link implements RepairSource {
    private final String name;
    private final RepairConnection connection;

    Link(StandbyConfig node) {
      name = node.name();
      connection =
          new RepairConnection(
              platform, Endpoint.ofStandby(name, node.address()), hello, this::handleMessage);
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean isRepairPending(RepairRequest request) {
      return connection.isPending(request);
    }

    @Override
    public boolean tryRequestRepair(RepairRequest request) {
      return connection.trySendRequest(request);
    }

    private void handleMessage(Message message) {
      if (message instanceof SequenceList(List<SequenceEnd> sequences)) {
        repairer.updateSource(this, sequences, 0, 0);
      } else if (message instanceof RepairReply reply) {
        repairer.acceptReply(this, reply);
      }
    }
  }
}
