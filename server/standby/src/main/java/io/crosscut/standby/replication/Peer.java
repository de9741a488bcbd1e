package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EvidenceProtocol.ShareEpochKey;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ReplicationProtocol.FloorProposal;
import io.crosscut.protocol.message.ReplicationProtocol.PeerAddresses;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.WriterProtocol.MarkerWitnessed;
import io.crosscut.protocol.message.WriterProtocol.ShareMarkers;
import io.crosscut.protocol.message.WriterProtocol.SourceMarker;
import io.crosscut.protocol.message.WriterProtocol.WitnessMarker;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.NodeState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connections to another standby. Each purpose has its own, so that none queues behind another.
 */
public final class Peer implements RepairSource {
  public static final long STATE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_QUEUED_STATE_BYTES = 64 << 10;
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;
  private static final int REPAIR_CONNECTION_COUNT = 3;
  private static final long STATE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private final Clock clock;
  private final String name;
  private final Dialer stateDialer;
  private final LongConsumer witnessListener;
  private final FrameForwarder forwarder;
  private final List<RepairConnection> repairConnections;
  private final Map<Long, Consumer<StoredStart>> startCallbacks = new HashMap<>();
  private long lastRequestId;
  private int repairRotation;
  private final TopologySender topologySender = new TopologySender();
  private boolean catchingUp;
  private boolean sharedDiskSaturated;
  private long savedEpoch;
  private List<SequenceEnd> reportedSequences = List.of();
  private long stateReceivedAtNanos;
  private long activeAtNanos;
  private long connectionId;
  private @Nullable PeerAddresses sentAddresses;
  private final LayerReports layerReports = new LayerReports();
  private boolean hasSentMarkers;
  private List<EpochKey> sentKeys = List.of();

  private long failedAtNanos;
  private long reportedDelayNanos;
  private long reportedOtherDelayNanos;

  /** Passes the request id of each {@link MarkerWitnessed} to {@code witnessListener}. */
  public Peer(
      Platform platform,
      StandbyConfig config,
      Hello hello,
      BiConsumer<Peer, RepairReply> repairListener,
      LongConsumer witnessListener) {
    this.witnessListener = witnessListener;
    clock = platform.clock();
    stateReceivedAtNanos = clock.getMonotonicNanos();
    activeAtNanos = stateReceivedAtNanos;
    failedAtNanos = stateReceivedAtNanos - STATE_TIMEOUT_NANOS;
    connectionId = platform.random().nextLong();
    name = config.name();
    Endpoint endpoint = Endpoint.ofStandby(name, config.address());

    forwarder = new FrameForwarder(platform, endpoint, hello);
    stateDialer = new Dialer(platform, endpoint, hello, new StateListener());
    Consumer<Message> replyListener =
        message -> {
          if (message instanceof RepairReply reply) {
            recordActivity();
            repairListener.accept(this, reply);
          }
        };
    repairConnections =
        Stream.generate(() -> new RepairConnection(platform, endpoint, hello, replyListener))
            .limit(REPAIR_CONNECTION_COUNT)
            .toList();
  }

  @Override
  public String getName() {
    return name;
  }

  /** Returns a value that changes with each connection for {@link #sendState}, and each start. */
  public long getConnectionId() {
    return connectionId;
  }

  /** Sends {@code addresses} unless the present connection has carried them. */
  public void sendAddresses(PeerAddresses addresses) {
    if (!addresses.equals(sentAddresses) && stateDialer.isConnected()) {
      stateDialer.send(addresses);
      sentAddresses = addresses;
    }
  }

  /** Sends {@code markers} once on each connection. Call it before {@link #sendState}. */
  public void sendMarkers(Supplier<List<SourceMarker>> markers) {
    if (!hasSentMarkers && stateDialer.isConnected()) {
      hasSentMarkers = true;
      stateDialer.send(new ShareMarkers(markers.get()));
    }
  }

  /** Sends the keys that verify waits, because no agent of an ended timeline does. */
  public void sendKeys(List<EpochKey> keys) {
    if (!keys.equals(sentKeys) && stateDialer.isConnected()) {
      keys.stream()
          .filter(key -> !sentKeys.contains(key))
          .forEach(key -> stateDialer.send(new ShareEpochKey(key)));
      sentKeys = keys;
    }
  }

  /** Returns false if the connection is congested. */
  public boolean trySendRequest(WitnessMarker request) {
    boolean hasCapacity = stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES;
    if (hasCapacity) {
      stateDialer.send(request);
    }
    return hasCapacity;
  }

  public void sendState(
      DurableState durableState,
      List<StoredCutRange> claims,
      long closedEpoch,
      boolean selfCatchingUp,
      boolean selfSaturated,
      FloorProposal floor,
      ClockReading clockReading,
      Collection<Peer> peers) {
    if (stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES) {
      NodeState state = durableState.getState();
      topologySender.sendIfNewer(durableState.getTopology(), stateDialer::send);
      boolean omitsLayers =
          !layerReports.tryStartReport(durableState.bases().size(), clock.getMonotonicNanos());
      stateDialer.send(
          new PeerState(
              state.timeline(),
              durableState.getTopology().timeline() == state.timeline()
                  ? durableState.getTopology().epoch()
                  : 0,
              state.watermark(),
              claims,
              state.peerWatermarks().getOrDefault(name, 0L),
              omitsLayers ? durableState.listDeltaEnds() : durableState.listSequenceEnds(),
              omitsLayers,
              durableState.getRetention(),
              closedEpoch,
              Math.min(forwarder.getDelayNanos(), FrameForwarder.MAX_QUEUEING_NANOS / 2),
              findOtherPathDelayNanos(peers),
              selfCatchingUp,
              selfSaturated,
              floor,
              clockReading));
    }
  }

  /** Passes the answer to {@code callback}, unless the connection is congested or lost. */
  public void readStart(ReadStart query, Consumer<StoredStart> callback) {
    if (stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES) {
      startCallbacks.put(++lastRequestId, callback);
      startCallbacks.remove(lastRequestId - MAX_PENDING_REQUEST_COUNT);
      stateDialer.send(new Request(lastRequestId, query));
    }
  }

  public void sendLossReport(ProtocolMessage report) {
    if (stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES) {
      stateDialer.send(report);
    }
  }

  /** Returns the sequences of {@code state}, with the last reported layers if it omits them. */
  public List<SequenceEnd> listSequences(PeerState state) {
    return layerReports.completeReport(state.sequences(), state.omitsLayers());
  }

  public void acceptState(PeerState state) {
    long nowNanos = clock.getMonotonicNanos();
    catchingUp = state.catchingUp();
    sharedDiskSaturated = state.sharedDiskSaturated();
    savedEpoch = state.watermark().epoch();
    reportedSequences = state.sequences();
    reportedDelayNanos = state.forwardingDelayNanos();
    reportedOtherDelayNanos = state.otherForwardingDelayNanos();
    if (isInactive() || (hasFailed() && catchingUp)) {
      failedAtNanos = nowNanos;
    }
    stateReceivedAtNanos = nowNanos;
    activeAtNanos = nowNanos;
  }

  /**
   * Records that frames have arrived from the node. Congestion can delay its state, which is no
   * failure (rule 7). Only {@link #acceptState} ends an inactivity, because it records the failure.
   */
  public void recordActivity() {
    if (!isInactive()) {
      activeAtNanos = clock.getMonotonicNanos();
    }
  }

  boolean isInactive() {
    return clock.getMonotonicNanos() - activeAtNanos > STATE_TIMEOUT_NANOS;
  }

  long getQueueingNanos() {
    return forwarder.getQueueingNanos();
  }

  long getForwardingDelayNanos() {
    return Math.min(forwarder.getDelayNanos(), FrameForwarder.MAX_QUEUEING_NANOS);
  }

  boolean isCatchingUp() {
    return catchingUp;
  }

  /** Returns the epoch of the node's last reported durable watermark, or 0. */
  long getSavedEpoch() {
    return savedEpoch;
  }

  /** Returns the epoch of the newest delta in the node's last state, or 0. */
  long findNewestEpoch() {
    return reportedSequences.stream()
        .filter(end -> !end.sequence().isBase())
        .mapToLong(SequenceEnd::newestEpoch)
        .reduce(0, Math::max);
  }

  boolean isSharedDiskSaturated() {
    return sharedDiskSaturated;
  }

  /** Returns whether the node is inactive, or has not caught up since it last was. */
  boolean hasFailed() {
    return isInactive() || clock.getMonotonicNanos() - failedAtNanos < STATE_TIMEOUT_NANOS;
  }

  /** Returns the delay between this node and the other one of {@code peers}. */
  long findOtherPathDelayNanos(Collection<Peer> peers) {
    return peers.stream()
        .filter(other -> !other.equals(this))
        .mapToLong(Peer::getPathDelayNanos)
        .reduce(0, Math::max);
  }

  /** Returns the delay between the two peers that this one has recently reported, or else 0. */
  long getReportedOtherDelayNanos() {
    return isUnresponsive() ? 0 : reportedOtherDelayNanos;
  }

  /** Returns the delay of the slower direction. An overdue state counts as a delay. */
  private long getPathDelayNanos() {
    return Math.max(
        Math.max(forwarder.getDelayNanos(), reportedDelayNanos),
        clock.getMonotonicNanos() - activeAtNanos - STATE_INTERVAL_NANOS);
  }

  /** Returns whether no state was accepted for {@code STATE_TIMEOUT_NANOS}. */
  public boolean isUnresponsive() {
    return clock.getMonotonicNanos() - stateReceivedAtNanos > STATE_TIMEOUT_NANOS;
  }

  void forwardFrame(Frame frame) {
    forwarder.forwardFrame(frame);
    // An inactive peer may still receive, but no frame waits for it.
    if (isInactive()) {
      forwarder.clearQueue();
    }
  }

  @Override
  public boolean isRepairPending(RepairRequest request) {
    return repairConnections.stream().anyMatch(connection -> connection.isPending(request));
  }

  @Override
  public boolean tryRequestRepair(RepairRequest request) {
    return !isRepairPending(request)
        && repairConnections
            .get(Math.floorMod(repairRotation++, REPAIR_CONNECTION_COUNT))
            .trySendRequest(request);
  }

  private final class StateListener implements Dialer.Listener {
    @Override
    public void onConnected() {
      connectionId++;
      sentAddresses = null;
      hasSentMarkers = false;
      sentKeys = List.of();
      topologySender.resetSentTopology();
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Reply(long id, StoredStart start)) {
        Optional.ofNullable(startCallbacks.remove(id))
            .ifPresent(callback -> callback.accept(start));
      } else if (message instanceof MarkerWitnessed(long requestId)) {
        witnessListener.accept(requestId);
      }
    }
  }
}
