package io.crosscut.agent.shipping;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNull;

import io.crosscut.agent.election.AgentProcess;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.BaseState;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.Placement.Assignment;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The agent's connections to its source's replica group. During a move it also has them to the
 * target group, and then to the previous group until a cut of the new one is saved.
 */
public final class ReplicaGroups {
  private final Platform platform;
  private final Hello hello;
  private final AgentProcess process;
  private final ClusterProgress progress;
  private final Map<Integer, ReplicaGroup> groups = new TreeMap<>();
  private Map<Integer, List<StandbyConfig>> standbysByGroup = Map.of();
  private int configuredGroup;
  private boolean hasOtherAgents;
  private @Nullable SourceHistory source;

  public ReplicaGroups(
      Platform platform,
      ClusterConfig config,
      Hello hello,
      AgentProcess process,
      ClusterProgress progress) {
    this.process = process;
    this.platform = platform;
    this.hello = hello;
    this.progress = progress;
    updateConfig(config);
  }

  /**
   * Connects to the configured group, so that the connections are warm before the topology names
   * it.
   */
  public void updateConfig(ClusterConfig config) {
    // Sorted, so that an edit of the file keeps the order of a group's links.
    standbysByGroup =
        StandbyConfig.indexByGroup(
            config.standbys().stream().sorted(Comparator.comparing(StandbyConfig::name)).toList());
    configuredGroup = config.getAgent(hello.name()).getGroup();
    hasOtherAgents = config.listAgentsOf(config.getAgent(hello.name()).source()).size() > 1;
    var _ = getGroup(configuredGroup);
  }

  /** Returns whether the newest configuration has further agents of this agent's source. */
  public boolean hasOtherAgents() {
    return hasOtherAgents;
  }

  public AgentProcess getProcess() {
    return process;
  }

  /** Takes the source's entry in a newer topology. */
  public void followSource(SourceHistory committed) {
    source = committed;
    groups.values().forEach(group -> group.setSequence(committed.getCurrentSequence()));
  }

  /** Returns the group that is responsible for new cuts. */
  public ReplicaGroup getCurrentGroup() {
    return getGroup(getCurrentGroupNumber());
  }

  private int getCurrentGroupNumber() {
    return source == null ? configuredGroup : source.placement().getGroup();
  }

  /** Returns the assignment that the last move has ended, unless a later cut is saved. */
  Optional<Assignment> findPreviousAssignment() {
    List<Assignment> assignments = source == null ? List.of() : source.placement().assignments();
    if (assignments.size() < 2
        || findSavedEpoch() < 0
        || progress.getSavedEpoch() >= assignments.getLast().firstEpoch()) {
      return Optional.empty();
    }
    return Optional.of(assignments.get(assignments.size() - 2))
        .filter(previous -> isConfigured(previous.group()));
  }

  /**
   * Returns the groups that may have the source's newest saved marker, in the order of their cuts.
   */
  public List<ReplicaGroup> listResponsibleGroups() {
    return Stream.concat(
            findPreviousAssignment().map(previous -> getGroup(previous.group())).stream(),
            Stream.of(getCurrentGroup()))
        .toList();
  }

  /**
   * Returns the newest cut that a standby has acknowledged as saved; negative before the first
   * acknowledgement.
   */
  public long findSavedEpoch() {
    listAcknowledgements().forEach(ack -> progress.raiseSavedEpoch(ack.savedEpoch()));
    return progress.getSavedEpoch();
  }

  /** Returns the latest acknowledgement of each connected node of any group. */
  public List<Acknowledgement> listAcknowledgements() {
    return groups.values().stream()
        .flatMap(group -> group.listAcknowledgements().stream())
        .toList();
  }

  /** Returns whether two nodes of a group set {@link Acknowledgement#requestsReseed}. */
  public boolean isReseedRequested() {
    return groups.values().stream()
        .anyMatch(
            group ->
                group.listAcknowledgements().stream()
                        .filter(Acknowledgement::requestsReseed)
                        .count()
                    >= QUORUM);
  }

  /**
   * Returns whether two nodes of a responsible group lack a base, and neither the third nor a node
   * of the current group has one for them.
   */
  public boolean isBaseLost() {
    return areAllBasesUnusable(getCurrentGroup())
        && listResponsibleGroups().stream().anyMatch(ReplicaGroups::hasLostBase);
  }

  private static boolean hasLostBase(ReplicaGroup group) {
    return areAllBasesUnusable(group) && countNodes(group, BaseState.MISSING) >= QUORUM;
  }

  private static boolean areAllBasesUnusable(ReplicaGroup group) {
    return group.listAcknowledgements().size() == ClusterConfig.GROUP_SIZE
        && countNodes(group, BaseState.USABLE) == 0;
  }

  private static long countNodes(ReplicaGroup group, BaseState state) {
    return group.listAcknowledgements().stream().filter(ack -> ack.baseState() == state).count();
  }

  public boolean isConfigured(int group) {
    return groups.containsKey(group) || standbysByGroup.containsKey(group);
  }

  /** Returns the shared connections to {@code group}, which this opens if necessary. */
  ReplicaGroup getGroup(int group) {
    return groups.computeIfAbsent(
        group,
        _ -> {
          ReplicaGroup opened = openConnections(group);
          if (source != null) {
            opened.setSequence(source.getCurrentSequence());
          }
          return opened;
        });
  }

  /** Opens further connections to {@code group}, which the caller closes. */
  public ReplicaGroup openConnections(int group) {
    List<StandbyConfig> standbys = standbysByGroup.get(group);
    if (standbys == null) {
      throw new UsageException(
          "the topology assigns the source of '%s' to group %d, which the configuration lacks; add its [[standby]] tables"
              .formatted(hello.name(), group));
    }
    return ReplicaGroup.connect(platform, standbys, hello, process);
  }

  public Collection<ReplicaGroup> listConnectedGroups() {
    return groups.values();
  }

  /** Closes the connections to all but the configured, current, target and previous group. */
  public void closeUnusedGroups() {
    Placement placement = requireNonNull(source).placement();
    Set<Integer> unused = new TreeSet<>(groups.keySet());
    unused.removeAll(List.of(configuredGroup, placement.getGroup(), placement.targetGroup()));
    findPreviousAssignment().ifPresent(previous -> unused.remove(previous.group()));
    unused.forEach(group -> requireNonNull(groups.remove(group)).close());
  }
}
