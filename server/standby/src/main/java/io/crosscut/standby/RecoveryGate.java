package io.crosscut.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted node from answering readers until it has persisted what its peers know.
 *
 * <p>An announced watermark is on two nodes. If this node's disk is empty or old, either peer may
 * be the only other one that has it, so the node needs both. Otherwise one peer suffices, and the
 * comparison serves to detect an old disk.
 */
final class RecoveryGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryGate.class);

  /** How long the second peer has to show that it is reachable. */
  private static final long SECOND_PEER_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private final EventLoop loop;
  private final StoreWriter writer;
  private final int peerCount;
  private final long recoveredWatermark;
  private final Set<String> comparedPeers = new HashSet<>();
  private boolean needsBothPeers;
  private boolean open;
  private final List<Runnable> waitingTasks = new ArrayList<>();

  RecoveryGate(EventLoop loop, StoreWriter writer, int peerCount) {
    this.loop = loop;
    this.writer = writer;
    this.peerCount = peerCount;
    recoveredWatermark = writer.getDurableState().getState().watermark().epoch();
    needsBothPeers = writer.getDurableState().getState().needsBothPeers();
  }

  boolean isOpen() {
    return open;
  }

  void runWhenOpen(Runnable task) {
    if (open) {
      task.run();
    } else {
      waitingTasks.add(task);
    }
  }

  /** Compares with {@code peer} and passes its state on to the writer. */
  void acceptPeerState(String name, PeerState peer) {
    boolean firstContact = comparedPeers.add(name);
    if (firstContact
        && comparedPeers.size() == 1
        && peer.recipientWatermark() > recoveredWatermark) {
      LOGGER.warn(
          "this disk is old: it has watermark {}, but {} saw {} from it; waiting for both peers",
          recoveredWatermark,
          name,
          peer.recipientWatermark());
      needsBothPeers = true;
    }
    boolean hasAllPeerStates = comparedPeers.size() == peerCount;
    if (firstContact) {
      writer.setNeedsBothPeers(needsBothPeers);
    }
    writer.updatePeer(name, peer);
    if (firstContact && hasAllPeerStates) {
      // The batch that clears needsBothPeers also persists the watermarks that were adopted above.
      writer.setNeedsBothPeers(false);
      openWhenDurable();
    } else if (firstContact && !needsBothPeers) {
      loop.schedule(SECOND_PEER_TIMEOUT_NANOS, this::openWhenDurable);
    }
  }

  private void openWhenDurable() {
    writer.runWhenDurable(
        () -> {
          open = true;
          waitingTasks.forEach(Runnable::run);
          waitingTasks.clear();
        });
  }
}
