package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.core.net.Acceptor;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.EventLoop;
import io.crosscut.core.protocol.EpochProtocol.EpochsOpened;
import io.crosscut.core.protocol.EpochProtocol.QueryEpoch;
import io.crosscut.core.protocol.EpochProtocol.RequestPromise;
import io.crosscut.core.protocol.EpochProtocol.SubscribeEpochs;
import io.crosscut.core.protocol.EpochRecord;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.TopologyProtocol.ChangeTopology;
import io.crosscut.core.protocol.TopologyProtocol.TopologyUpdate;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import io.crosscut.core.topology.TopologyChange;
import io.crosscut.core.topology.TopologyChange.RequestReseed;
import io.crosscut.core.topology.TopologyChange.SourceChange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the committed topology and records to agents, and collects what they show. An agent that
 * the topology does not list stays connected and receives neither, so it starts without a delay
 * when an operator adds its source.
 */
final class AgentSubscriptions {
  /** Receives the agents' requests. */
  interface Listener {
    void onTopologyShown();

    /** Receives only changes that the agent may request. */
    void onChangeRequest(TopologyChange change, Connection connection);

    void onEpochQuery(long epoch, Connection connection);
  }

  private static final long MAX_QUEUED_BYTES = 256 << 10;
  private static final long FULL_QUEUE_RETRY_NANOS = MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final int timeline;
  private final Listener listener;
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private CoordinatorState state = CoordinatorState.INITIAL;
  private Topology shownTopology = Topology.NONE;
  private long requestedIncarnation;

  AgentSubscriptions(EventLoop loop, int timeline, Listener listener) {
    this.loop = loop;
    this.timeline = timeline;
    this.listener = listener;
  }

  Acceptor.Session openSession(String agent, Connection connection) {
    Subscription subscription = new Subscription(agent, connection);
    subscriptions.add(subscription);
    return subscription;
  }

  void publishState(CoordinatorState committed) {
    state = committed;
    requestPromises(state.incarnation());
  }

  /** Asks all present and future subscribers to promise at least {@code incarnation}. */
  void requestPromises(long incarnation) {
    requestedIncarnation = Math.max(requestedIncarnation, incarnation);
    subscriptions.forEach(Subscription::pushUpdates);
  }

  /** Returns the subscription of each open connection from one of {@code agents}. */
  List<SubscribeEpochs> listSubscriptions(Set<String> agents) {
    return subscriptions.stream()
        .filter(subscription -> agents.contains(subscription.agent))
        .flatMap(subscription -> Stream.ofNullable(subscription.request))
        .toList();
  }

  /** Returns the newest topology that an agent has stored. */
  Topology getShownTopology() {
    return shownTopology;
  }

  private final class Subscription implements Acceptor.Session {
    private final String agent;
    private final Connection connection;
    private @Nullable SubscribeEpochs request;
    private long sentIncarnation;
    private long sentTopologyEpoch;
    private long sentEpoch;
    private boolean pushScheduled;

    Subscription(String agent, Connection connection) {
      this.agent = agent;
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case SubscribeEpochs subscription -> {
          request = subscription;
          sentIncarnation = subscription.promisedIncarnation();
          sentEpoch = subscription.announcedEpoch();
          pushUpdates();
        }
        case TopologyUpdate(Topology topology)
            when topology.timeline() <= timeline
                && topology.isNewerThan(shownTopology.timeline(), shownTopology.epoch()) -> {
          shownTopology = topology;
          subscriptions.forEach(Subscription::pushUpdates);
          listener.onTopologyShown();
        }
        case ChangeTopology(TopologyChange change) when permitsChange(change) ->
            listener.onChangeRequest(change, connection);
        case QueryEpoch(long epoch) -> listener.onEpochQuery(epoch, connection);
        default -> {}
      }
    }

    @Override
    public void onClose() {
      subscriptions.remove(this);
    }

    private boolean permitsChange(TopologyChange change) {
      return change instanceof SourceChange sourceChange
          && !(change instanceof RequestReseed)
          && findAdmittedSource()
              .filter(source -> source.getName().equals(sourceChange.source()))
              .isPresent();
    }

    /**
     * A source that was added later is admitted once another agent has stored that change. A new
     * incarnation therefore learns of every admitted agent from those that it already knows.
     */
    private Optional<SourceHistory> findAdmittedSource() {
      if (request == null || request.promisedIncarnation() != state.incarnation()) {
        return Optional.empty();
      }
      return state
          .topology()
          .findSourceOfAgent(timeline, agent)
          .filter(
              source ->
                  shownTopology.findSource(timeline, source.getName()).isPresent()
                      || source.getFirstEpoch()
                          == state.topology().listCurrentSources().getFirst().getFirstEpoch());
    }

    private void pushUpdates() {
      if (request != null && sentIncarnation < requestedIncarnation) {
        sentIncarnation = requestedIncarnation;
        connection.send(new RequestPromise(sentIncarnation));
      }
      if (!pushScheduled && subscriptions.contains(this)) {
        findAdmittedSource().ifPresent(this::pushRecords);
      }
    }

    /** Sends one block for each task, so that an agent that catches up does not delay an epoch. */
    private void pushRecords(SourceHistory source) {
      sentEpoch = Math.max(sentEpoch, source.getFirstEpoch() - 1);
      boolean queueFull = connection.getQueuedBytes() >= MAX_QUEUED_BYTES;
      if (!queueFull && sentTopologyEpoch != state.topology().epoch()) {
        sentTopologyEpoch = state.topology().epoch();
        connection.send(new TopologyUpdate(state.topology()));
      }
      if (!queueFull && sentEpoch < state.getLastEpoch()) {
        List<EpochRecord> records = state.history().listRecords(sentEpoch + 1);
        connection.send(new EpochsOpened(records));
        sentEpoch = records.getLast().epoch();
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
