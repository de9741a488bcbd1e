package io.crosscut.standby.cut;

import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.recovery.DroppedCutGuard;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The timeline, watermark, topology and retention that this node has learned, and whether its disk
 * is current. Each can be ahead of the {@link DurableState} until the next batch. For the event
 * loop.
 */
public final class KnownMetadata {
  private static final Logger LOGGER = LoggerFactory.getLogger(KnownMetadata.class);

  private final BatchedStore store;
  private final DroppedCutGuard droppedCutGuard = new DroppedCutGuard();
  private final int configuredTimeline;

  /** 0 until an empty disk has learned the backup's timeline. */
  private int timeline;

  private long reportedEpoch;
  private Watermark knownWatermark = Watermark.NONE;
  private boolean needsBothPeers;
  private int recoveredTimeline;

  /** Until this is true, the node may have forgotten a fence, and so confirms no cut. */
  private boolean diskCurrent;

  private GroupView view;
  private Topology refusedTopology = Topology.NONE;
  private Retention retention;

  /**
   * @param configuredTimeline whose nodes may connect until an empty disk has a timeline
   * @param isDiskProven see {@link ContinuityRecord#isDiskCurrent}
   */
  public KnownMetadata(BatchedStore store, int configuredTimeline, boolean isDiskProven) {
    this.store = store;
    this.configuredTimeline = configuredTimeline;
    DurableState recovered = store.getDurableState();
    timeline = recovered.getState().timeline();
    needsBothPeers = recovered.getState().needsBothPeers();
    recoveredTimeline = recovered.getState().recoveredAfterFence() ? timeline : 0;
    diskCurrent = isDiskProven && !needsBothPeers;
    view = recovered.view();
    retention = recovered.getRetention();
  }

  /** Returns the timeline from which the node accepts data, which may not be durable yet. */
  public int getTimeline() {
    return hasTimeline() ? timeline : configuredTimeline;
  }

  public boolean hasTimeline() {
    return timeline != 0;
  }

  public boolean isDiskCurrent() {
    return diskCurrent;
  }

  /** Returns the newest known topology, which may not be durable yet. */
  public GroupView getView() {
    return view;
  }

  /** Returns the newest known retention, which may not be durable yet. */
  public Retention getRetention() {
    return retention;
  }

  /** See {@link DroppedCutGuard#getDroppedCuts}. */
  public IntervalSet getDroppedCuts() {
    return droppedCutGuard.getDroppedCuts();
  }

  /** Returns the newest cut that another standby has reported as saved, even after a fence. */
  public long getReportedEpoch() {
    return reportedEpoch;
  }

  /**
   * Returns the durable state's missing cuts, and the saved cuts whose watermark is not durable.
   */
  public IntervalSet getMissingCuts() {
    Watermark durable = store.getDurableState().getWatermark();
    return store
        .getDurableState()
        .getMissingCuts()
        .unite(
            durable
                .getMaximum(knownWatermark)
                .savedEpochs()
                .subtract(IntervalSet.ofRange(0, durable.epoch())));
  }

  /**
   * Returns whether the newest known topology is not durable yet. It may need data that the durable
   * one does not.
   */
  public boolean hasPendingTopology() {
    return !view.getTopology().equals(store.getDurableState().getTopology());
  }

  /** Refuses data and watermarks of timelines below {@code newTimeline} (rule 16). */
  public void fenceTimeline(int newTimeline) {
    if (newTimeline > timeline) {
      timeline = newTimeline;
      needsBothPeers |= !diskCurrent;
      store.requestBatch();
    }
  }

  /** Persists {@code watermark}, which another node has established, unless it is fenced. */
  public void adoptWatermark(Watermark watermark) {
    droppedCutGuard.checkWatermark(store.getDurableState(), watermark);
    if (!getDroppedCuts().isEmpty()) {
      return;
    }
    // A node that has lost its disk may have announced the watermark before the fence.
    if (watermark.timeline() >= timeline || needsBothPeers) {
      knownWatermark = knownWatermark.getMaximum(watermark);
      timeline = Math.max(timeline, watermark.timeline());
      if (!store.getDurableState().getWatermark().includes(watermark)) {
        store.requestBatch();
      }
    }
  }

  /**
   * Persists {@code committed} unless it changes the generations of a saved cut. Coordinators that
   * have lost their log recover the topology from an agent, and an agent must not be able to do
   * that.
   */
  public void adoptTopology(Topology committed) {
    Topology topology = view.getTopology();
    if (!committed.isNewerThan(topology) || committed.equals(refusedTopology)) {
      return;
    }
    Watermark watermark = store.getDurableState().getWatermark();
    long epoch = watermark.epoch();
    // A promotion can drop unannounced cuts, and the next timeline can reuse their epochs.
    if (topology.sources().isEmpty()
        || watermark.topologyVersion().isNewerThan(topology.getVersion())
        || committed.timeline() > watermark.timeline()
        || committed.listSequencesThrough(epoch).equals(topology.listSequencesThrough(epoch))) {
      view = view.updateTopology(committed);
      store.requestBatch();
    } else {
      refusedTopology = committed;
      LOGGER.error(
          "refusing the topology of epoch {}, because it redefines saved cuts up to {}",
          committed.epoch(),
          epoch);
    }
  }

  public void adoptRetention(Retention committed) {
    droppedCutGuard.checkRetention(store.getDurableState(), committed);
    boolean isPromotionPending = timeline > store.getDurableState().getWatermark().timeline();
    if (!getDroppedCuts().isEmpty()
        || committed.mayHaveDroppedFloor(retention, isPromotionPending)) {
      return;
    }
    Retention merged = retention.mergeWith(committed);
    if (merged.isNewerThan(retention)) {
      retention = merged;
      store.requestBatch();
    }
  }

  /** Persists what another standby has persisted. */
  public void adoptState(int otherTimeline, Watermark watermark, Retention committed) {
    droppedCutGuard.checkRetention(store.getDurableState(), committed);
    if (!getDroppedCuts().isEmpty()) {
      return;
    }
    reportedEpoch = Math.max(reportedEpoch, watermark.epoch());
    fenceTimeline(otherTimeline);
    adoptWatermark(watermark);
    adoptRetention(committed);
  }

  /** Records with the next batch that the disk has caught up, or that it is known to be old. */
  public void setDiskCurrent(boolean current) {
    if (current && needsBothPeers) {
      recoveredTimeline = timeline;
    }
    diskCurrent = current;
    needsBothPeers = !current;
  }

  /** Returns whether this node has fenced {@code frameTimeline} (rule 16). */
  public boolean isFenced(int frameTimeline) {
    return frameTimeline < timeline;
  }

  /** See {@link DroppedCutGuard#recordPeerWatermark}. */
  void recordPeerWatermark(String name, Watermark watermark) {
    droppedCutGuard.recordPeerWatermark(store.getDurableState(), name, watermark);
  }

  /** Returns an immutable copy for the disk thread. */
  KnownState createSnapshot(Map<String, PeerState> peers, Map<String, GroupProgress> otherGroups) {
    return new KnownState(
        timeline,
        knownWatermark,
        needsBothPeers,
        recoveredTimeline,
        view.getTopology(),
        retention,
        new TreeMap<>(peers),
        List.copyOf(otherGroups.values()));
  }
}
