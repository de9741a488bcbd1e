package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.coordinator.TopologyRecovery.Report;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.protocol.config.AgentNames;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.EpochProtocol.EpochKeyCommitted;
import io.crosscut.protocol.message.EpochProtocol.EpochKeyStored;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochProtocol.QueryEpoch;
import io.crosscut.protocol.message.EpochProtocol.RequestPromise;
import io.crosscut.protocol.message.EpochProtocol.SourceHint;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochProtocol.WriterStatus;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.TopologyProtocol;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceChange;
import io.crosscut.protocol.topology.TopologyPatch;
import io.crosscut.protocol.topology.TopologyVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the committed topology and records to agents, and collects the state that they report. An
 * agent that the topology does not list stays connected and receives neither, so it starts without
 * a delay when an operator adds its source.
 */
final class AgentSubscriptions {
  /** Receives the agents' requests. */
  interface Listener {
    void onTopologyReported();

    /** Receives only changes that the agent may request. */
    void onChangeRequest(TopologyChange change, Connection connection);

    void onEpochQuery(long epoch, Connection connection);

    /** Follows a change of a {@link ClosureMember}. */
    void onClosureMessage();
  }

  private static final long MAX_QUEUED_BYTES = 256 << 10;
  private static final long FULL_QUEUE_RETRY_NANOS = MILLISECONDS.toNanos(10);
  private static final long TOPOLOGY_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Clock clock;

  /** The values are readings of {@link #getLeadershipNanos}. */
  private final Map<String, Long> closedAtNanosByAgent = new LinkedHashMap<>();

  private final int timeline;
  private final Listener listener;
  private final Map<String, List<Subscription>> subscriptionsByAgent = new LinkedHashMap<>();

  /**
   * The subscribers that may have a newer topology than {@code reportedTopology}. They are asked in
   * turn.
   */
  private final SequencedSet<Subscription> newerSubscriptions = new LinkedHashSet<>();

  private final Map<String, SourceHistory> admittedSourcesByAgent = new HashMap<>();

  /** Whether the first subscription of each agent to this process had no epoch. */
  private final Map<String, Boolean> startedEmptyByAgent = new HashMap<>();

  private CoordinatorState state = CoordinatorState.INITIAL;
  private Optional<TopologyPatch> lastPatch = Optional.empty();
  private Topology reportedTopology = Topology.NONE;
  private long requestedIncarnation;
  private boolean requestingTopology;
  private boolean isLogVerified;
  private boolean isLeader;
  private boolean hasClosureMembers;
  private long roleChangedAtNanos;
  private long earlierLeadershipNanos;

  AgentSubscriptions(EventLoop loop, Clock clock, int timeline, Listener listener) {
    this.clock = clock;
    this.loop = loop;
    this.timeline = timeline;
    this.listener = listener;
  }

  Acceptor.Session openSession(String agentName, Connection connection) {
    String agent = AgentNames.getBaseName(agentName);
    Subscription subscription = new Subscription(agent, connection);
    subscriptionsByAgent.computeIfAbsent(agent, _ -> new ArrayList<>()).add(subscription);
    return subscription;
  }

  void publishState(CoordinatorState committed, boolean isLogVerified) {
    this.isLogVerified = isLogVerified;
    CoordinatorState previous = state;
    state = committed;
    if (!state.topology().equals(previous.topology())) {
      lastPatch = TopologyPatch.compareTopologies(previous.topology(), state.topology());
      updateAdmittedSources();
      listTopologyReports(reportedTopology).forEach(this::confirmReport);
    }
    if (state.incarnation() != previous.incarnation()) {
      // The agents may have accepted another content for the previous version.
      lastPatch = Optional.empty();
    }
    requestPromises(state.incarnation());
  }

  /** Asks all present and future subscribers to promise at least {@code incarnation}. */
  void requestPromises(long incarnation) {
    requestedIncarnation = Math.max(requestedIncarnation, incarnation);
    pushToAllAgents();
  }

  /**
   * Returns the subscription of each open connection from one of {@code agents} that has no
   * topology to report.
   */
  List<SubscribeEpochs> listSubscriptions(Set<String> agents) {
    return agents.stream()
        .flatMap(agent -> subscriptionsByAgent.getOrDefault(agent, List.of()).stream())
        .filter(subscription -> !subscription.hasNewerTopology())
        .flatMap(subscription -> Stream.ofNullable(subscription.request))
        .toList();
  }

  /**
   * Returns whether the writer of {@code agent} has promised {@code incarnation}, and reported its
   * topology. Any process counts until this timeline has a topology, because none can be elected.
   *
   * @param topology the newest known one, from which the other processes get a {@link SourceHint}
   */
  boolean pollWriterPromise(String agent, long incarnation, Topology topology) {
    for (Subscription subscription : subscriptionsByAgent.getOrDefault(agent, List.of())) {
      if (subscription.request == null
          || subscription.request.promisedIncarnation() != incarnation
          || subscription.hasNewerTopology()) {
        continue;
      }
      if (subscription.isWriter
          || (topology.timeline() != timeline
              && subscription.storedVersion.timeline() != timeline)) {
        return true;
      }
      topology.findSourceOfAgent(timeline, agent).ifPresent(subscription::sendHint);
    }
    return false;
  }

  /** Returns whether an agent of an external source has ever joined. */
  boolean hasClosureMembers() {
    return hasClosureMembers;
  }

  /** Returns the agents of {@code source} that have joined the closure of its newest generation. */
  List<ClosureMember> listClosureMembers(SourceHistory source) {
    long generation = source.generations().getLast().firstEpoch();
    return subscriptionsByAgent.getOrDefault(source.agent(), List.of()).stream()
        .filter(subscription -> subscription.findAdmittedSource().isPresent())
        .map(subscription -> subscription.closure)
        .filter(member -> member.hasJoined(generation, state.getLastEpoch()))
        .toList();
  }

  /**
   * Returns whether {@code agent} had epochs before it first subscribed to this process. The agent
   * of a new cluster also has some when it reconnects, which can precede the standbys' admission.
   */
  boolean hasEarlierEpochs(String agent) {
    return !startedEmptyByAgent.getOrDefault(agent, false)
        && listSubscriptions(Set.of(agent)).stream()
            .anyMatch(subscription -> subscription.announcedEpoch() > 0);
  }

  /** Returns the key that {@code agent} has reported on each open connection. */
  Stream<EpochKeyStored> streamStoredKeys(String agent) {
    return subscriptionsByAgent.getOrDefault(agent, List.of()).stream()
        .flatMap(subscription -> Stream.ofNullable(subscription.storedKey));
  }

  /**
   * Returns the newest topology that the writer of a source has stored, and that the log or a
   * second agent confirms.
   */
  Topology getReportedTopology() {
    return reportedTopology;
  }

  /** Returns the topologies newer than {@code base} that connected writers have sent. */
  List<Report> listTopologyReports(Topology base) {
    return subscriptionsByAgent.values().stream()
        .flatMap(List::stream)
        .filter(subscription -> subscription.receivedTopology.isNewerThan(base))
        .map(subscription -> new Report(subscription.agent, subscription.receivedTopology))
        .toList();
  }

  /** Returns whether {@code agent} has promised {@code incarnation}, and has no topology. */
  boolean hasPromisedWithoutTopology(String agent, long incarnation) {
    return listSubscriptions(Set.of(agent)).stream()
            .anyMatch(request -> request.promisedIncarnation() == incarnation)
        && subscriptionsByAgent.getOrDefault(agent, List.of()).stream()
            .allMatch(
                subscription -> subscription.storedVersion.equals(Topology.NONE.getVersion()));
  }

  void setLeader(boolean isLeader) {
    earlierLeadershipNanos = getLeadershipNanos();
    roleChangedAtNanos = clock.getMonotonicNanos();
    this.isLeader = isLeader;
  }

  /** Returns the total duration of this process's terms as the leader. */
  private long getLeadershipNanos() {
    return earlierLeadershipNanos + (isLeader ? clock.getMonotonicNanos() - roleChangedAtNanos : 0);
  }

  /**
   * Returns for how long this process has been the leader since its last connection from {@code
   * agent}. At other times the process itself may have been partitioned.
   */
  long getDisconnectedNanos(String agent) {
    return isConnected(agent)
        ? 0
        : getLeadershipNanos() - closedAtNanosByAgent.getOrDefault(agent, 0L);
  }

  boolean isConnected(String agent) {
    return subscriptionsByAgent.containsKey(agent);
  }

  /**
   * Returns whether a process of {@code agent}, which is the new name of a source's agent, has
   * promised {@code incarnation}. It cannot be elected before the rename is committed. A process
   * with an older topology than {@code topology} may have a former name, and does not count.
   */
  boolean hasSuccessorPromised(String agent, long incarnation, Topology topology) {
    return subscriptionsByAgent.getOrDefault(agent, List.of()).stream()
        .anyMatch(
            subscription ->
                subscription.request != null
                    && subscription.request.promisedIncarnation() == incarnation
                    && !subscription.hasNewerTopology()
                    && (subscription.storedVersion.equals(Topology.NONE.getVersion())
                        || !topology.getVersion().isNewerThan(subscription.storedVersion)));
  }

  private void confirmReport(Report report) {
    if (report.topology().equals(state.topology())
        || listTopologyReports(reportedTopology).stream()
            .anyMatch(
                other ->
                    !other.agent().equals(report.agent())
                        && other.topology().equals(report.topology()))) {
      recordReportedTopology(report.topology());
    }
  }

  private void pushToAllAgents() {
    subscriptionsByAgent
        .values()
        .forEach(subscriptions -> subscriptions.forEach(Subscription::pushUpdates));
  }

  private void recordReportedTopology(Topology topology) {
    if (topology.timeline() <= timeline
        && topology.getVersion().isNewerThan(reportedTopology.getVersion())) {
      reportedTopology = topology;
      subscriptionsByAgent.values().stream()
          .flatMap(List::stream)
          .filter(subscription -> !subscription.receivedTopology.isNewerThan(topology))
          .forEach(subscription -> subscription.receivedTopology = Topology.NONE);
      updateAdmittedSources();
      pushToAllAgents();
      listener.onTopologyReported();
    }
  }

  /**
   * A source that was added later is admitted once another agent has stored that change. A new
   * incarnation therefore learns of every admitted agent from those that it already knows.
   */
  private void updateAdmittedSources() {
    Set<String> reportedSources =
        listOwnSources(reportedTopology).stream()
            .map(SourceHistory::getName)
            .collect(Collectors.toSet());
    List<SourceHistory> sources = listOwnSources(state.topology());
    admittedSourcesByAgent.clear();
    for (SourceHistory source : sources) {
      if (reportedSources.contains(source.getName())
          || source.getFirstEpoch() == sources.getFirst().getFirstEpoch()) {
        admittedSourcesByAgent.putIfAbsent(source.agent(), source);
      }
    }
  }

  private List<SourceHistory> listOwnSources(Topology topology) {
    return topology.timeline() == timeline ? topology.listCurrentSources() : List.of();
  }

  private void requestNewerTopology() {
    newerSubscriptions.removeIf(
        subscription -> subscription.closed || !subscription.hasNewerTopology());
    requestingTopology = !newerSubscriptions.isEmpty();
    if (requestingTopology) {
      // A topology that the log lacks needs two reports.
      for (Subscription next : newerSubscriptions.stream().limit(2).toList()) {
        newerSubscriptions.addLast(next);
        next.connection.send(new TopologyProtocol.RequestTopology());
      }
      loop.schedule(TOPOLOGY_REQUEST_INTERVAL_NANOS, this::requestNewerTopology);
    }
  }

  private final class Subscription implements Acceptor.Session {
    private final String agent;
    private final Connection connection;
    private final ClosureMember closure;
    private @Nullable SubscribeEpochs request;
    private @Nullable EpochKeyStored storedKey;
    private @Nullable EpochKey sentKey;

    private TopologyVersion storedVersion = Topology.NONE.getVersion();
    private Topology sentTopology = Topology.NONE;
    private Topology receivedTopology = Topology.NONE;
    private @Nullable SourceHistory sentHint;
    private long sentIncarnation;
    private long sentEpoch;
    private boolean isWriter;
    private boolean pushScheduled;
    private boolean closed;

    Subscription(String agent, Connection connection) {
      this.agent = agent;
      this.connection = connection;
      closure = new ClosureMember(connection);
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case SubscribeEpochs subscription -> {
          request = subscription;
          startedEmptyByAgent.putIfAbsent(agent, subscription.announcedEpoch() == 0);
          sentIncarnation = subscription.promisedIncarnation();
          sentEpoch = subscription.announcedEpoch();
          pushUpdates();
        }
        case TopologyProtocol.TopologyStored(TopologyVersion version) -> acceptVersion(version);
        case TopologyUpdate(Topology topology) when isWriter -> acceptTopology(topology);
        case WriterStatus status -> {
          isWriter = status.isWriter();
          acceptVersion(storedVersion);
        }
        case ChangeTopology(TopologyChange change) when permitsChange(change) ->
            listener.onChangeRequest(change, connection);

        case EpochKeyStored stored -> storedKey = stored;
        case QueryEpoch(long epoch) -> listener.onEpochQuery(epoch, connection);
        case ClosureProtocol closureMessage -> {
          hasClosureMembers = true;
          closure.acceptMessage(closureMessage);
          pushUpdates();
          listener.onClosureMessage();
        }
        default -> {}
      }
    }

    @Override
    public void onClose() {
      closed = true;
      closedAtNanosByAgent.put(agent, getLeadershipNanos());
      requireNonNull(subscriptionsByAgent.get(agent)).remove(this);
      subscriptionsByAgent.remove(agent, List.of());
    }

    private void sendHint(SourceHistory source) {
      if (!source.equals(sentHint)) {
        sentHint = source;
        connection.send(new SourceHint(source));
      }
    }

    private boolean hasNewerTopology() {
      return isWriter
          && storedVersion.isNewerThan(reportedTopology.getNewest(receivedTopology).getVersion());
    }

    private void acceptTopology(Topology topology) {
      if (topology.timeline() > timeline) {
        connection.close();
      } else if (topology.isNewerThan(reportedTopology.getNewest(receivedTopology))) {
        receivedTopology = topology;
        confirmReport(new Report(agent, topology));
      }
    }

    private void acceptVersion(TopologyVersion version) {
      storedVersion = version.isNewerThan(storedVersion) ? version : storedVersion;
      if (isWriter && version.equals(sentTopology.getVersion())) {
        recordReportedTopology(sentTopology);
      } else if (hasNewerTopology()) {
        newerSubscriptions.add(this);
        if (!requestingTopology) {
          requestNewerTopology();
        }
      }
    }

    private boolean permitsChange(TopologyChange change) {
      return change instanceof SourceChange sourceChange
          && !(change instanceof RequestReseed)
          && findAdmittedSource()
              .filter(source -> source.getName().equals(sourceChange.source()))
              .isPresent();
    }

    /**
     * An agent with an empty directory gets nothing from a log that may be old, because {@link
     * IncarnationStart} must still see its {@code acceptedIncarnation} of 0.
     */
    private Optional<SourceHistory> findAdmittedSource() {
      return request == null
              || request.promisedIncarnation() != state.incarnation()
              || (request.acceptedIncarnation() == 0 && !isLogVerified)
          ? Optional.empty()
          : Optional.ofNullable(admittedSourcesByAgent.get(agent));
    }

    private void pushUpdates() {
      if (request != null && sentIncarnation < requestedIncarnation) {
        sentIncarnation = requestedIncarnation;
        connection.send(new RequestPromise(sentIncarnation));
      }
      if (!pushScheduled && !closed) {
        findAdmittedSource().ifPresent(this::pushRecords);
      }
    }

    private void pushKey() {
      EpochKey key = state.epochKey();
      if (key != null && !key.equals(sentKey)) {
        sentKey = key;
        connection.send(new EpochKeyCommitted(key));
      }
    }

    private void pushTopology() {
      TopologyVersion sentVersion = sentTopology.getVersion();
      TopologyVersion knownVersion =
          sentVersion.isNewerThan(storedVersion) ? sentVersion : storedVersion;
      if (state.topology().getVersion().isNewerThan(knownVersion)) {
        sentTopology = state.topology();
        connection.send(
            lastPatch
                .filter(patch -> patch.base().equals(knownVersion))
                .<Message>map(TopologyProtocol.PatchTopology::new)
                .orElse(new TopologyUpdate(sentTopology)));
      }
    }

    /** Sends one block for each task, so that an agent that catches up does not delay an epoch. */
    private void pushRecords(SourceHistory source) {
      sentEpoch = Math.max(sentEpoch, source.getFirstEpoch() - 1);
      boolean queueFull = connection.getQueuedBytes() >= MAX_QUEUED_BYTES;
      if (!queueFull) {
        pushKey();
        pushTopology();
      }
      if (!queueFull && sentEpoch < state.getLastEpoch()) {
        List<EpochRecord> records = state.history().listRecords(sentEpoch + 1);
        connection.send(new EpochsOpened(records));
        sentEpoch = records.getLast().epoch();
      }
      if (!queueFull) {
        closure.pushMarkers(source.getName(), state.getClosedCuts());
      }
      if (sentEpoch < state.getLastEpoch()) {
        pushScheduled = true;
        loop.schedule(
            queueFull ? FULL_QUEUE_RETRY_NANOS : 0,
            () -> {
              pushScheduled = false;
              pushUpdates();
            });
      }
    }
  }
}
