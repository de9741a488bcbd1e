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
  /** A peer that falls further behind misses frames, and requests them when it has recovered. */
  private static final long MAX_QUEUED_FORWARD_BYTES = 16 << 20;

  private static final long MAX_QUEUED_STATE_BYTES = 64 << 10;

  private final String name;
  private final Dialer stateDialer;
  private final Dialer forwardDialer;
  private final Dialer repairDialer;

  Peer(
      Platform platform,
      StandbyConfig config,
      Hello hello,
      BiConsumer<Peer, RepairReply> repairListener) {
    name = config.name();
    Endpoint endpoint = Endpoint.ofStandby(name, config.address());
    stateDialer = new Dialer(platform, endpoint, hello, _ -> {});
    forwardDialer = new Dialer(platform, endpoint, hello, _ -> {});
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
    if (forwardDialer.getQueuedBytes() < MAX_QUEUED_FORWARD_BYTES) {
      forwardDialer.send(frame);
    }
  }

  void requestRepair(RepairRequest request) {
    repairDialer.send(request);
  }
}
