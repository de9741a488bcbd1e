package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ReplicationProtocol.FloorProposal;
import io.crosscut.protocol.message.ReplicationProtocol.PeerAddresses;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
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
  private static final long MAX_QUEUED_STATE_BYTES = 64 << 10;
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;
  private static final int REPAIR_CONNECTION_COUNT = 3;
  private static final long SATURATION_NANOS = MILLISECONDS.toNanos(100);

  private static final long STATE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
  private static final long FAILURE_EXPIRY_NANOS = SECONDS.toNanos(1);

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
  private long stateReceivedAtNanos;
  private long activeAtNanos;
  private long connectedAtNanos;
  private long connectionId;
  private @Nullable PeerAddresses sentAddresses;
  private boolean hasSentMarkers;

  private long failedAtNanos;
  private long failedAtEpoch;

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
    failedAtNanos = stateReceivedAtNanos;
    connectedAtNanos = stateReceivedAtNanos;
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

  /** Returns the time since the last connection for {@link #sendState}, or else since the start. */
  public long getConnectionAgeNanos() {
    return clock.getMonotonicNanos() - connectedAtNanos;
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
      FloorProposal floor,
      ClockReading clockReading,
      Collection<Peer> peers) {
    if (stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES) {
      NodeState state = durableState.getState();
      topologySender.sendIfNewer(durableState.getTopology(), stateDialer::send);
      stateDialer.send(
          new PeerState(
              state.timeline(),
              durableState.getTopology().timeline() == state.timeline()
                  ? durableState.getTopology().epoch()
                  : 0,
              state.watermark(),
              claims,
              state.peerWatermarks().getOrDefault(name, 0L),
              durableState.listSequenceEnds(),
              durableState.getRetention(),
              closedEpoch,
              forwarder.getDelayNanos(),
              peers.stream()
                  .filter(other -> !other.equals(this))
                  .mapToLong(other -> other.forwarder.getDelayNanos())
                  .reduce(0, Math::max),
              selfCatchingUp,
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

  public void acceptState(PeerState state) {
    long nowNanos = clock.getMonotonicNanos();
    catchingUp = state.catchingUp();
    // A node reports that it is catching up only while cuts are saved without it.
    if (isInactive()
        || (hasFailed() && (catchingUp || state.watermark().epoch() == failedAtEpoch))) {
      failedAtNanos = nowNanos;
      failedAtEpoch = state.watermark().epoch();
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

  private boolean isInactive() {
    return clock.getMonotonicNanos() - activeAtNanos > STATE_TIMEOUT_NANOS;
  }

  /**
   * Returns whether one of {@code peers} has failed, and forwarding to the other delays the next
   * cut. See journal/direct-frames.md.
   */
  public static boolean isOverloadedByFailure(Collection<Peer> peers) {
    return peers.stream()
        .anyMatch(
            peer ->
                peers.stream().anyMatch(other -> !other.equals(peer) && other.hasFailed())
                    && peer.isDelayedByForwarding());
  }

  /** Forwarding competes with repair, so a shorter queue already delays a node that has failed. */
  private boolean isDelayedByForwarding() {
    return !isUnresponsive()
        && (forwarder.isOverloaded()
            || (hasFailed() && forwarder.getDelayNanos() > Repairer.TARGET_FORWARDING_DELAY_NANOS));
  }

  /** Returns whether the node is inactive, or has not caught up since it last was. */
  private boolean hasFailed() {
    return isInactive() || clock.getMonotonicNanos() - failedAtNanos < FAILURE_EXPIRY_NANOS;
  }

  /** Returns whether no state was accepted for {@code STATE_TIMEOUT_NANOS}. */
  public boolean isUnresponsive() {
    return clock.getMonotonicNanos() - stateReceivedAtNanos > STATE_TIMEOUT_NANOS;
  }

  /**
   * Forwards {@code frame} to {@code peers}. While frames queue for a peer that cuts wait for, one
   * that is catching up is left to fetch it later.
   */
  public static void forwardFrame(Frame frame, Collection<Peer> peers) {
    boolean saturated =
        peers.stream()
            .anyMatch(
                peer -> !peer.catchingUp && peer.forwarder.getQueueingNanos() > SATURATION_NANOS);
    for (Peer peer : peers) {
      if (!peer.catchingUp || !saturated) {
        peer.forwarder.forwardFrame(frame);
      }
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
      connectedAtNanos = clock.getMonotonicNanos();
      connectionId++;
      sentAddresses = null;
      hasSentMarkers = false;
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
