package io.crosscut.protocol.epoch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.EpochProtocol.EpochKeyCommitted;
import io.crosscut.protocol.message.EpochProtocol.EpochKeyStored;
import io.crosscut.protocol.message.EpochProtocol.EpochNotOpened;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochProtocol.QueryEpoch;
import io.crosscut.protocol.message.EpochProtocol.RequestPromise;
import io.crosscut.protocol.message.EpochProtocol.SourceHint;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochProtocol.WriterStatus;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.ChangeRefused;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.PatchTopology;
import io.crosscut.protocol.message.TopologyProtocol.RequestTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyStored;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyPatch;
import io.crosscut.protocol.topology.TopologyVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An agent's subscription to all coordinators. Any of them can announce, so a failover needs no
 * reconnection.
 *
 * <p>Coordinators that may have lost part of their log start a new incarnation, and first obtain
 * every agent's promise to accept nothing more from earlier ones. So no epoch and no topology
 * version gets a second content. See journal/coordinator-incarnations.md.
 */
public final class EpochFeed {
  /** The agent. All calls happen on the event loop. */
  public interface Listener {
    /** Passes the source's highest epoch to {@code callback}, or 0 if it cannot be read. */
    void readSourceEpoch(LongConsumer callback);

    /**
     * Passes {@code key} to the service, and the result of {@code Source.installEpochKey} to {@code
     * callback}. The first call precedes any topology or record.
     */
    default void installKey(EpochKey key, Consumer<Boolean> callback) {}

    /** Passes the service's key, if it has one, to {@code callback} before any later callback. */
    default void readKey(Consumer<EpochKey> callback) {}

    /** Receives each newer topology, once it is durable and before any record that refers to it. */
    void onTopology(Topology topology);

    /** Receives each record once, in order. Those that no coordinator has are omitted. */
    void onRecords(List<EpochRecord> records);

    /** See {@link WriterStatus}. */
    default boolean isWriter() {
      return true;
    }

    /** See {@link SourceHint}. */
    default void onSourceHint(SourceHistory source) {}

    /** Follows the subscription on each new connection, to which {@code coordinator} sends. */
    default void onSubscribed(Consumer<Message> coordinator) {}

    /** Receives each message after the topologies and records that preceded it. */
    default void onClosureMessage(ClosureProtocol message, Consumer<Message> coordinator) {}
  }

  /** The content of the file {@value #FILE_NAME} in the agent's data directory. */
  record StoredState(
      long promisedIncarnation,
      long acceptedIncarnation,
      Topology topology,
      @Nullable EpochKey epochKey) {
    StoredState removeTopology() {
      return new StoredState(promisedIncarnation, acceptedIncarnation, Topology.NONE, epochKey);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(EpochFeed.class);
  private static final long WRITER_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  private static final String FILE_NAME = "subscription";
  private static final FileFormat FORMAT = new FileFormat("XSUB", 2, 1);

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentConfig self;
  private final Listener listener;
  private final Worker worker;
  private final List<CoordinatorLink> links = new ArrayList<>();
  private StoredState state = new StoredState(0, 0, Topology.NONE, null);
  private long announcedEpoch;
  private long announcedAtNanos;
  private long queriedEpoch;
  private long unopenedEpoch;
  private int pendingTaskCount;
  private int pendingInstallCount;
  private boolean isWriter;

  /**
   * Whether the topology of the existing markers was lost with the file. A coordinator that lags
   * can send an older one, so none is stored or passed on before a record that follows the markers.
   */
  private boolean isRebuilding;

  /**
   * Subscribes to the records that the markers after {@code markerEpoch} need. The caller must have
   * locked the agent's data directory.
   */
  public EpochFeed(
      Platform platform,
      ClusterConfig config,
      AgentConfig self,
      long markerEpoch,
      Listener listener) {
    this.platform = platform;
    this.config = config;
    this.self = self;
    this.listener = listener;
    announcedEpoch = markerEpoch == 0 ? 0 : markerEpoch + 1;
    announcedAtNanos = platform.clock().getMonotonicNanos();
    worker = platform.loop().createWorker("subscription");
    worker.submit(
        this::readState,
        stored -> {
          state = stored.orElse(state);
          isRebuilding = markerEpoch > 0 && state.topology.equals(Topology.NONE);
          installKey(state.epochKey);
          if (!state.topology.equals(Topology.NONE)) {
            listener.onTopology(state.topology);
          }
          connectToCoordinators();
          updateWriterStatus();
          platform
              .loop()
              .scheduleRepeatedly(
                  WRITER_POLL_NANOS,
                  () -> {
                    updateWriterStatus();
                    updateRelays();
                  });
        });
  }

  /** Returns the topology in an agent's data directory, unless it is absent or damaged. */
  public static Optional<Topology> readStoredTopology(Disk disk, Path agentDirectory)
      throws IOException {
    try {
      return AtomicFiles.readValue(
              disk, agentDirectory.resolve(FILE_NAME), FORMAT, StoredState.class)
          .map(StoredState::topology)
          .filter(topology -> !topology.equals(Topology.NONE));
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  /** Sends {@code change} once. Repeat it until a topology shows the result. */
  public void sendChange(TopologyChange change) {
    broadcastMessage(new ChangeTopology(change));
  }

  /** Asks the leader whether it has opened {@code sourceEpoch}, unless that is already known. */
  public void checkSourceEpoch(long sourceEpoch) {
    if (sourceEpoch > Math.max(announcedEpoch, queriedEpoch)) {
      queriedEpoch = sourceEpoch;
      broadcastMessage(new QueryEpoch(sourceEpoch));
    }
  }

  /** Returns the last epoch that the source certainly showed before it was opened, or 0. */
  public long getUnopenedEpoch() {
    return unopenedEpoch;
  }

  private Path getPath() {
    return self.dataDirectory().resolve(FILE_NAME);
  }

  private Optional<StoredState> readState() throws IOException {
    try {
      return AtomicFiles.readValue(platform.disk(), getPath(), FORMAT, StoredState.class);
    } catch (CorruptDataException e) {
      LOGGER.error("{}; fetching its content from the coordinators", e.getMessage());
      return Optional.empty();
    }
  }

  private void connectToCoordinators() {
    Hello hello = Hello.create(config, Role.AGENT, self.name());
    for (CoordinatorConfig coordinator : config.coordinators()) {
      links.add(new CoordinatorLink(platform, config, hello, coordinator, Subscription::new));
    }
  }

  private void updateRelays() {
    boolean isStalled =
        platform.clock().getMonotonicNanos() - announcedAtNanos
            > config.getEpochInterval().toNanos() + STALL_TIMEOUT_NANOS;
    links.forEach(link -> link.updateRelay(isStalled));
  }

  private void updateWriterStatus() {
    if (isWriter != listener.isWriter()) {
      isWriter = !isWriter;
      broadcastMessage(new WriterStatus(isWriter));
    }
  }

  /** Sends {@code message} to each connected coordinator. */
  public void broadcastMessage(Message message) {
    links.forEach(link -> link.sendMessage(message));
  }

  /** Closing the connections discards what earlier incarnations still have in flight. */
  private void promiseIncarnation(long incarnation) {
    if (incarnation > state.promisedIncarnation) {
      renewSubscriptions(
          new StoredState(incarnation, state.acceptedIncarnation, state.topology, state.epochKey));
    }
  }

  private void renewSubscriptions(StoredState newState) {
    links.forEach(CoordinatorLink::close);
    links.clear();
    storeState(newState, this::connectToCoordinators);
  }

  /** A follower that lags can send the same secret without its enforcement. */
  private void acceptKey(EpochKey key) {
    EpochKey stored = state.epochKey;
    if (stored == null || key.supersedes(stored)) {
      storeState(
          new StoredState(
              state.promisedIncarnation, state.acceptedIncarnation, state.topology, key),
          () -> installKey(key));
    }
  }

  private void installKey(@Nullable EpochKey key) {
    if (key == null) {
      return;
    }
    pendingInstallCount++;
    listener.installKey(
        key,
        isInUse -> {
          pendingInstallCount--;
          if (isInUse && !key.isEnforced() && key.equals(state.epochKey)) {
            broadcastMessage(new EpochKeyStored(key, true));
          }
        });
  }

  private void acceptTopology(Topology topology) {
    if (topology.isNewerThan(state.topology)) {
      storeAcceptance(topology, isRebuilding ? () -> {} : () -> listener.onTopology(topology));
    }
  }

  private void acceptRecords(List<EpochRecord> records) {
    List<EpochRecord> newRecords =
        records.stream().filter(record -> record.epoch() > announcedEpoch).toList();
    if (!newRecords.isEmpty()) {
      if (isRebuilding) {
        isRebuilding = false;
        Topology current = state.topology;
        state = state.removeTopology();
        acceptTopology(current);
      }
      announcedEpoch = newRecords.getLast().epoch();
      announcedAtNanos = platform.clock().getMonotonicNanos();
      // An unanswered query may have been lost, so it is repeated once in each epoch.
      queriedEpoch = unopenedEpoch;
      EpochKey key = state.epochKey;
      storeAcceptance(
          state.topology,
          () -> {
            listener.onRecords(newRecords);
            // The service may have been upgraded, or have lost its copy.
            if (pendingInstallCount == 0) {
              installKey(key);
            }
          });
    }
  }

  private void reportUnopenedEpoch(long epoch) {
    if (epoch > unopenedEpoch) {
      unopenedEpoch = epoch;
      LOGGER.warn(
          "source '{}' showed epoch {} before the coordinators opened it, so a client has sent a"
              + " forged causal token to a service that did not verify it; the coordinators skip"
              + " that epoch",
          self.source(),
          epoch);
    }
  }

  private void storeAcceptance(Topology topology, Runnable callback) {
    storeState(
        new StoredState(
            state.promisedIncarnation, state.promisedIncarnation, topology, state.epochKey),
        callback);
  }

  /** Runs {@code callback} when {@code newState} is durable, and after all earlier callbacks. */
  private void storeState(StoredState newState, Runnable callback) {
    boolean changed = !newState.equals(state);
    state = newState;
    if (!changed && pendingTaskCount == 0) {
      callback.run();
      return;
    }
    StoredState stored = isRebuilding ? newState.removeTopology() : newState;
    pendingTaskCount++;
    worker.submit(
        () -> {
          if (changed) {
            AtomicFiles.writeValue(platform.disk(), getPath(), FORMAT, stored);
          }
          return newState;
        },
        _ -> {
          pendingTaskCount--;
          callback.run();
        });
  }

  private final class Subscription implements Dialer.Listener {
    private final Consumer<Message> sender;

    Subscription(Consumer<Message> sender) {
      this.sender = sender;
    }

    @Override
    public void onConnected() {
      if (state.epochKey == null) {
        // With another secret, the services would refuse each other's tokens until all have it.
        listener.readKey(key -> sender.accept(new EpochKeyStored(key, false)));
      }
      listener.readSourceEpoch(this::sendSubscription);
    }

    private void sendSubscription(long sourceEpoch) {
      StoredState shown = state;
      storeState(
          shown,
          () -> {
            sender.accept(new WriterStatus(isWriter));
            sender.accept(new TopologyStored(shown.topology.getVersion()));
            if (shown.epochKey != null) {
              sender.accept(new EpochKeyStored(shown.epochKey, false));
            }
            sender.accept(
                new SubscribeEpochs(
                    announcedEpoch,
                    sourceEpoch,
                    shown.promisedIncarnation,
                    shown.acceptedIncarnation));
            listener.onSubscribed(sender);
          });
    }

    private void acceptPatch(TopologyPatch patch) {
      TopologyVersion version = new TopologyVersion(patch.base().timeline(), patch.epoch());
      if (patch.base().equals(state.topology.getVersion())) {
        acceptTopology(patch.applyTo(state.topology));
      }
      if (version.isNewerThan(state.topology.getVersion())) {
        // Another coordinator has sent a version that this one has skipped.
        renewSubscriptions(state);
      } else {
        sendWhenDurable(new TopologyStored(version));
      }
    }

    private void sendWhenDurable(Message message) {
      storeState(state, () -> sender.accept(message));
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case RequestPromise(long incarnation) -> promiseIncarnation(incarnation);
        case SourceHint(SourceHistory source) -> listener.onSourceHint(source);
        case TopologyUpdate(Topology topology) -> {
          acceptTopology(topology);
          sendWhenDurable(new TopologyStored(topology.getVersion()));
        }
        case PatchTopology(TopologyPatch patch) -> acceptPatch(patch);
        case RequestTopology() -> sendWhenDurable(new TopologyUpdate(state.topology));
        case EpochsOpened(List<EpochRecord> records) -> acceptRecords(records);

        case ClosureProtocol closure ->
            storeAcceptance(state.topology, () -> listener.onClosureMessage(closure, sender));
        case EpochKeyCommitted(EpochKey key) -> acceptKey(key);
        case EpochNotOpened(long epoch) -> reportUnopenedEpoch(epoch);
        case ChangeRefused(String reason) ->
            LOGGER.error("the coordinators refuse a topology change: {}", reason);
        default -> {}
      }
    }
  }
}
