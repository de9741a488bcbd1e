package io.crosscut.standby;

import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.platform.Worker;
import io.crosscut.core.protocol.ReplicationProtocol.PeerState;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Batches writes to the store, and decides which cuts are saved: those that this node and one peer
 * hold with equal hashes. One batch is on the disk thread at a time; the next one collects
 * meanwhile.
 */
final class StoreWriter {
  /** Beyond this, live frames are dropped and repaired later, so a slow disk delays no sender. */
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** The rest of the queue takes the frames that arrive before the agents have paused. */
  private static final long CONGESTION_BYTES = 24 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private record Batch(
      List<Frame> frames,
      Watermark knownWatermark,
      Map<String, PeerState> peers,
      boolean needsBothPeers) {}

  private final FrameStore store;
  private final Worker diskThread;
  private final Runnable snapshotListener;
  private final Map<String, PeerState> peers = new TreeMap<>();
  private List<Frame> queuedFrames = new ArrayList<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();
  private long queuedBytes;
  private Watermark knownWatermark = Watermark.NONE;
  private boolean needsBothPeers;
  private StoreSnapshot snapshot;
  private boolean writing;
  private boolean batchDue;

  /** Calls {@code snapshotListener} on the event loop after each batch. */
  StoreWriter(FrameStore store, Worker diskThread, Runnable snapshotListener) throws IOException {
    this.store = store;
    this.diskThread = diskThread;
    this.snapshotListener = snapshotListener;
    snapshot = store.createSnapshot();
    needsBothPeers = snapshot.state().needsBothPeers();
  }

  /** Returns what is durable. */
  StoreSnapshot getSnapshot() {
    return snapshot;
  }

  boolean isCongested() {
    return queuedBytes >= CONGESTION_BYTES;
  }

  /** Stores {@code frame} unless the queue is full. */
  void offerFrame(Frame frame) {
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queueFrame(frame);
      requestBatch();
    }
  }

  /** Stores {@code frames}, and runs {@code callback} when the snapshot includes them. */
  void storeFrames(List<Frame> frames, Runnable callback) {
    frames.forEach(this::queueFrame);
    runWhenDurable(callback);
  }

  /** Runs {@code callback} when the snapshot includes everything passed to this writer so far. */
  void runWhenDurable(Runnable callback) {
    queuedCallbacks.add(callback);
    requestBatch();
  }

  /** Persists {@code watermark}, which another node has established, if it is newer. */
  void adoptWatermark(Watermark watermark) {
    knownWatermark = knownWatermark.getMaximum(watermark);
    if (watermark.epoch() > snapshot.state().watermark().epoch()) {
      requestBatch();
    }
  }

  void updatePeer(String name, PeerState peer) {
    peers.put(name, peer);
    adoptWatermark(peer.watermark());
    if (isConfirmable(peer, snapshot.heldEpoch(), snapshot.state().watermark())) {
      requestBatch();
    }
  }

  /** Forgets a disconnected peer's claim, because the peer may return without its disk. */
  void removePeer(String name) {
    peers.remove(name);
  }

  /** Sets the flag for the next batch. */
  void setNeedsBothPeers(boolean value) {
    needsBothPeers = value;
  }

  void planRepair(RepairRequest request, Consumer<FrameStore.RepairPlan> callback) {
    diskThread.submit(() -> store.planRepair(request), callback);
  }

  private void queueFrame(Frame frame) {
    queuedFrames.add(frame);
    queuedBytes += frame.payload().length + FRAME_OVERHEAD_BYTES;
  }

  private void requestBatch() {
    batchDue = writing;
    if (writing) {
      return;
    }
    writing = true;
    Batch batch = new Batch(queuedFrames, knownWatermark, new TreeMap<>(peers), needsBothPeers);
    List<Runnable> callbacks = queuedCallbacks;
    queuedFrames = new ArrayList<>();
    queuedCallbacks = new ArrayList<>();
    queuedBytes = 0;
    diskThread.submit(() -> writeBatch(batch), written -> finishBatch(written, callbacks));
  }

  private void finishBatch(StoreSnapshot written, List<Runnable> callbacks) {
    long previousHeldEpoch = snapshot.heldEpoch();
    snapshot = written;
    callbacks.forEach(Runnable::run);
    snapshotListener.run();
    writing = false;
    if (batchDue || (written.heldEpoch() > previousHeldEpoch && !peers.isEmpty())) {
      requestBatch();
    }
  }

  /** Runs on the disk thread. */
  private StoreSnapshot writeBatch(Batch batch) throws IOException {
    if (store.isCheckpointDue()) {
      store.writeCheckpoint();
    }
    NodeState previous = store.getState();
    Watermark watermark = previous.watermark().getMaximum(batch.knownWatermark());
    Map<String, Long> peerWatermarks = new TreeMap<>(previous.peerWatermarks());
    for (Map.Entry<String, PeerState> peer : batch.peers().entrySet()) {
      watermark = confirmPeerCut(peer.getValue(), watermark);
      peerWatermarks.merge(peer.getKey(), peer.getValue().watermark().epoch(), Math::max);
    }
    NodeState next = new NodeState(watermark, batch.needsBothPeers(), peerWatermarks);
    if (!next.equals(previous)) {
      store.appendState(next);
    }
    for (Frame frame : batch.frames()) {
      store.appendFrame(frame);
    }
    store.commit();
    return store.createSnapshot();
  }

  /**
   * Of two nodes, the one that holds more compares their hashes, and the other adopts its result.
   */
  private Watermark confirmPeerCut(PeerState peer, Watermark current) throws IOException {
    if (!isConfirmable(peer, store.getHeldEpoch(), current)) {
      return current;
    }
    FrameStore.HeldCut cut = store.readHeldCut(peer.heldEpoch());
    if (cut.hash() != peer.cutHash()) {
      return current;
    }
    return new Watermark(
        1,
        IntervalSet.ofRange(1, peer.heldEpoch()),
        cut.nextEpoch() == null ? current.ageEvidence() : cut.nextEpoch());
  }

  private static boolean isConfirmable(PeerState peer, long heldEpoch, Watermark watermark) {
    return peer.heldEpoch() > watermark.epoch() && peer.heldEpoch() <= heldEpoch;
  }
}
