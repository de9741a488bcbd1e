package io.crosscut.standby;

import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.ReplicationProtocol.PeerState;
import io.crosscut.core.protocol.ReplicationProtocol.RepairReply;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreSnapshot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The connections to another standby. Each purpose has its own, so that none queues behind another.
 */
final class Peer {
  private static final long MAX_QUEUED_STATE_BYTES = 64 << 10;

  private final String name;
  private final Dialer stateDialer;
  private final FrameForwarder forwarder;
  private final Dialer repairDialer;

  Peer(
      Platform platform,
      StandbyConfig config,
      Hello hello,
      BiConsumer<Peer, RepairReply> repairListener) {
    name = config.name();
    Endpoint endpoint = Endpoint.ofStandby(name, config.address());
    stateDialer = new Dialer(platform, endpoint, hello, _ -> {});
    forwarder = new FrameForwarder(platform, endpoint, hello);
    repairDialer =
        new Dialer(
            platform,
            endpoint,
            hello,
            message -> {
              if (message instanceof RepairReply reply) {
                repairListener.accept(this, reply);
              }
            });
  }

  String getName() {
    return name;
  }

  void sendState(StoreSnapshot snapshot) {
    if (stateDialer.getQueuedBytes() < MAX_QUEUED_STATE_BYTES) {
      Map<String, Long> newestMarkerEpochs = new LinkedHashMap<>();
      snapshot
          .sources()
          .forEach(
              (source, content) ->
                  newestMarkerEpochs.put(source, content.inventory().newestMarkerEpoch()));
      NodeState state = snapshot.state();
      stateDialer.send(
          new PeerState(
              state.watermark(),
              snapshot.heldEpoch(),
              snapshot.cutHash(),
              state.peerWatermarks().getOrDefault(name, 0L),
              newestMarkerEpochs));
    }
  }

  void forwardFrame(Frame frame) {
    forwarder.forwardFrame(frame);
  }

  /** Estimates how long a forwarded frame currently takes to reach this peer. */
  long getForwardingDelayNanos() {
    return forwarder.getDelayNanos();
  }

  void requestRepair(RepairRequest request) {
    repairDialer.send(request);
  }
}
