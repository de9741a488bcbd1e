package io.crosscut.standby.ingest;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.cut.CutCombiner;
import io.crosscut.standby.cut.CutConfirmer;
import io.crosscut.standby.divergence.ClosedCutTracker;
import io.crosscut.standby.recovery.DroppedCutGuard;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.ContinuityKeys;
import io.crosscut.standby.store.DeltaCheck;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.FrameStore.DeferredWrite;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.RepairPlan;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import io.crosscut.standby.store.StoreSnapshot;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Persists frames and what the node learns from others, and publishes what is durable. Bases,
 * checkpoints and deletions have their own thread, so that no cut waits for them.
 */
public final class StoreWriter {
  private record BatchResult(
      DurableState durableState,
      IntervalSet candidates,
      List<StoredCutRange> claims,
      Confirmation confirmation,
      Optional<DeferredWrite> checkpoint) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreWriter.class);

  /** Both limits are part of the heap budget in journal/standby-memory.md. */
  private static final long MAX_QUEUED_DELTA_BYTES = 96 << 20;

  private static final long MAX_QUEUED_BASE_BYTES = 48 << 20;

  private static final long MAX_ANNOUNCEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final FrameStore deltaStore;
  private final BaseStores baseStores;
  private final FreeSpaceFilter deltaFilter;
  private final FreeSpaceFilter baseFilter;
  private final CutConfirmer confirmer;
  private final CutCombiner combiner = new CutCombiner();
  private final DroppedCutGuard droppedCutGuard = new DroppedCutGuard();
  private final BatchQueue<BatchResult> deltaQueue;
  private final BatchQueue<Map<SequenceId, StoreSnapshot>> baseQueue;

  /** Covers the tasks, of either disk thread, that can write a checkpoint. */
  private final WorkerMutex checkpointMutex = new WorkerMutex();

  private final Runnable durableStateListener;
  private final Map<String, PeerState> peers = new TreeMap<>();
  private final Map<String, GroupProgress> otherGroups = new TreeMap<>();
  private final ContinuityRecord continuity;
  private final int configuredTimeline;

  /** 0 until an empty disk has learned the backup's timeline. */
  private int timeline;

  private long reportedEpoch;
  private Watermark knownWatermark = Watermark.NONE;
  private boolean needsBothPeers;
  private int recoveredTimeline;

  /** Until this is true, the node may have forgotten a fence, and so confirms no cut. */
  private boolean diskCurrent;

  private TopologyVersion checkedVersion = Topology.NONE.getVersion();
  private IntervalSet checkedCuts = IntervalSet.EMPTY;
  private IntervalSet untrackedCuts = IntervalSet.EMPTY;
  private GroupView view;
  private Topology refusedTopology = Topology.NONE;
  private Retention retention;
  private BatchResult lastBatch;
  private DurableState durableState;
  private long savedAtNanos;

  /**
   * Recovers the stores, and calls {@code durableStateListener} on the event loop after each batch.
   *
   * @param configuredTimeline whose nodes may connect until an empty disk has a timeline
   */
  public StoreWriter(
      Platform platform,
      StoreLayout layout,
      UUID clusterId,
      StandbyConfig self,
      int configuredTimeline,
      Runnable durableStateListener)
      throws IOException {
    this.durableStateListener = durableStateListener;
    clock = platform.clock();
    // First, because the recovery of the stores may need this space.
    platform.disk().deleteRecursively(layout.getScratchDirectory());
    deltaFilter = new FreeSpaceFilter(platform.disk(), layout.dataDirectory());
    baseFilter = new FreeSpaceFilter(platform.disk(), layout.dataDirectory());
    deltaStore =
        new FrameStore(platform.disk(), layout.getDeltaDirectory(), DiskBudget.MAX_SEGMENT_BYTES);
    // A whole batch in one write, so that the device's latency does not limit the rate.
    deltaStore.bypassCache(BatchQueue.MAX_BATCH_BYTES);
    baseStores = new BaseStores(platform.disk(), layout);
    confirmer = new CutConfirmer(new StoreReader(platform.disk(), layout));
    durableState =
        new DurableState(
            deltaStore.createSnapshot(), baseStores.createSnapshots(), self.getGroup());
    lastBatch =
        new BatchResult(
            durableState, IntervalSet.EMPTY, List.of(), Confirmation.NONE, Optional.empty());
    this.configuredTimeline = configuredTimeline;
    timeline = durableState.getState().timeline();
    needsBothPeers = durableState.getState().needsBothPeers();
    recoveredTimeline = durableState.getState().recoveredAfterFence() ? timeline : 0;
    continuity =
        new ContinuityRecord(
            platform,
            ContinuityKeys.getStoreKey(clusterId, self),
            layout.getDeltaDirectory(),
            deltaStore.getEndPosition(),
            List.of(WitnessedMarkers.getPath(ContinuityKeys.getStoreKey(clusterId, self))));
    diskCurrent = continuity.isDiskCurrent() && !needsBothPeers;
    view = durableState.view();
    retention = durableState.getRetention();
    savedAtNanos = clock.getMonotonicNanos();
    deltaQueue =
        new BatchQueue<>(
            platform.loop(),
            "delta-writer",
            MAX_QUEUED_DELTA_BYTES,
            this::createDeltaTask,
            this::finishDeltaBatch);
    baseQueue =
        new BatchQueue<>(
            platform.loop(),
            "base-writer",
            MAX_QUEUED_BASE_BYTES,
            this::createBaseTask,
            this::finishBaseBatch);
  }

  /** Sets the size of the segments of the deltas' log. */
  public void setSegmentBytes(long byteCount) {
    deltaStore.setSegmentBytes(byteCount);
  }

  /** Returns what is durable. */
  public DurableState getDurableState() {
    return durableState;
  }

  /** Returns the time since the durable saved epoch last changed, or else since the start. */
  public long getNanosSinceSavedCut() {
    return clock.getMonotonicNanos() - savedAtNanos;
  }

  /** Returns the stored cuts that are not known to be saved. */
  public List<StoredCutRange> getClaims() {
    return diskCurrent
        ? CutConfirmer.selectClaims(
            durableState.view(), lastBatch.claims(), getCheckedCandidates(), untrackedCuts)
        : List.of();
  }

  /** Returns the stored, unsaved cuts whose dependencies are checked (rule 20). */
  private IntervalSet getCheckedCandidates() {
    return durableState.getTopology().getVersion().equals(checkedVersion)
        ? lastBatch.candidates().intersect(checkedCuts)
        : IntervalSet.EMPTY;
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

  /** Returns the latest state of each connected peer. */
  public Map<String, PeerState> getPeerStates() {
    return Collections.unmodifiableMap(peers);
  }

  /** Returns the newest known topology, which may not be durable yet. */
  public GroupView getView() {
    return view;
  }

  /** Returns the unsaved cuts that this node has confirmed with a peer. */
  public Confirmation getConfirmation() {
    return lastBatch.confirmation();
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
    Watermark durable = durableState.getWatermark();
    return durableState
        .getMissingCuts()
        .unite(
            durable
                .getMaximum(knownWatermark)
                .savedEpochs()
                .subtract(IntervalSet.ofRange(0, durable.epoch())));
  }

  /**
   * Returns whether moving the floor to {@code floorEpoch} passes a hold, or causes a provisional
   * one.
   */
  public boolean wouldPassHold(long floorEpoch) {
    return Stream.concat(
            retention.heldEpochs().stream(),
            Stream.of(ClosedCutTracker.findClosedEpoch(durableState)))
        .anyMatch(epoch -> retention.floorEpoch() <= epoch && epoch < floorEpoch);
  }

  boolean isCongested(SequenceId sequence) {
    return getQueue(sequence).isCongested();
  }

  /**
   * Returns whether the newest known topology is not durable yet. It may need data that the durable
   * one does not.
   */
  public boolean hasPendingTopology() {
    return !view.getTopology().equals(durableState.getTopology());
  }

  /** Returns the bytes that only the deltas up to {@code epoch} need. */
  public long getDeltaBytesThrough(long epoch) {
    return deltaStore.getBytesThrough(epoch);
  }

  /** Stores a frame of a running agent, unless its timeline is fenced or the queue is full. */
  public void offerFrame(Frame frame) {
    if (frame.sequence().timeline() >= timeline) {
      getQueue(frame.sequence()).offerFrame(frame);
    }
  }

  /**
   * Lets the next {@code byteCount} bytes of frames like those of {@code sequence} use the reserve
   * file.
   */
  public void exemptFromSpaceCheck(SequenceId sequence, long byteCount) {
    (sequence.isBase() ? baseFilter : deltaFilter).exemptBytes(byteCount);
  }

  /**
   * Stores frames of {@code sequence} unless the file system lacks space for them, and then runs
   * {@code callback}.
   */
  public void storeFrames(SequenceId sequence, List<Frame> frames, Runnable callback) {
    getQueue(sequence).storeFrames(frames, callback);
  }

  /** Runs {@code callback} when all adopted metadata is durable. */
  public void runWhenDurable(Runnable callback) {
    deltaQueue.storeFrames(List.of(), callback);
  }

  /** Refuses data and watermarks of timelines below {@code newTimeline} (rule 16). */
  public void fenceTimeline(int newTimeline) {
    if (newTimeline > timeline) {
      timeline = newTimeline;
      needsBothPeers |= !diskCurrent;
      deltaQueue.requestBatch();
    }
  }

  /** Persists {@code watermark}, which another node has established, unless it is fenced. */
  public void adoptWatermark(Watermark watermark) {
    droppedCutGuard.checkWatermark(durableState, watermark);
    if (!getDroppedCuts().isEmpty()) {
      return;
    }
    // A node that has lost its disk may have announced the watermark before the fence.
    if (watermark.timeline() >= timeline || needsBothPeers) {
      knownWatermark = knownWatermark.getMaximum(watermark);
      timeline = Math.max(timeline, watermark.timeline());
      if (!durableState.getWatermark().includes(watermark)) {
        deltaQueue.requestBatch();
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
    Watermark watermark = durableState.getWatermark();
    long epoch = watermark.epoch();
    // A promotion can drop unannounced cuts, and the next timeline can reuse their epochs.
    if (topology.sources().isEmpty()
        || watermark.topologyVersion().isNewerThan(topology.getVersion())
        || committed.timeline() > watermark.timeline()
        || committed.listSequencesThrough(epoch).equals(topology.listSequencesThrough(epoch))) {
      view = view.updateTopology(committed);
      deltaQueue.requestBatch();
    } else {
      refusedTopology = committed;
      LOGGER.error(
          "refusing the topology of epoch {}, because it redefines saved cuts up to {}",
          committed.epoch(),
          epoch);
    }
  }

  public void adoptRetention(Retention committed) {
    droppedCutGuard.checkRetention(durableState, committed);
    boolean isPromotionPending = timeline > durableState.getWatermark().timeline();
    if (!getDroppedCuts().isEmpty()
        || committed.mayHaveDroppedFloor(retention, isPromotionPending)) {
      return;
    }
    Retention merged = retention.mergeWith(committed);
    if (merged.isNewerThan(retention)) {
      retention = merged;
      deltaQueue.requestBatch();
    }
  }

  /** Persists what another standby has persisted. */
  public void adoptState(int otherTimeline, Watermark watermark, Retention committed) {
    droppedCutGuard.checkRetention(durableState, committed);
    if (!getDroppedCuts().isEmpty()) {
      return;
    }
    reportedEpoch = Math.max(reportedEpoch, watermark.epoch());
    fenceTimeline(otherTimeline);
    adoptWatermark(watermark);
    adoptRetention(committed);
  }

  /**
   * Allows claims of {@code cuts}, for as long as the durable topology has {@code version}.
   *
   * @param untracked has each of {@code cuts} with an untracked write
   */
  public void setCheckedCuts(TopologyVersion version, IntervalSet cuts, IntervalSet untracked) {
    untrackedCuts = untracked;
    IntervalSet newCuts = cuts.subtract(checkedCuts);
    checkedVersion = version;
    checkedCuts = cuts;
    if (newCuts.isEmpty()) {
      return;
    }
    for (StoredCutRange claim : getClaims()) {
      newCuts = newCuts.subtract(IntervalSet.ofRange(claim.first(), claim.last()));
    }
    // A batch computes the hash of a cut at which no claim ends.
    if (!newCuts.isEmpty() || canConfirmClaim()) {
      deltaQueue.requestBatch();
    }
  }

  /** Calls the listener for claims that {@link #setCheckedCuts} has added between two batches. */
  public void publishClaims() {
    durableStateListener.run();
  }

  /** Takes the progress of node {@code name} of another group. */
  public void updateProgress(String name, GroupProgress progress) {
    otherGroups.put(name, progress);
    if (progress.confirmation().cuts().getLast() > durableState.getWatermark().epoch()) {
      deltaQueue.requestBatch();
    }
  }

  public void updatePeer(String name, PeerState peer, boolean ignoresRetention) {
    PeerState previous = peers.put(name, peer);
    droppedCutGuard.recordPeerWatermark(durableState, name, peer.watermark());
    adoptState(peer.timeline(), peer.watermark(), ignoresRetention ? retention : peer.retention());
    // A full node writes no more batches, and the floor reaches only a cut that is known to be
    // announced.
    boolean isAnnouncementOverdue =
        getNanosSinceSavedCut() > MAX_ANNOUNCEMENT_DELAY_NANOS
            && peer.watermark().timeline() == durableState.getWatermark().timeline()
            && peer.watermark().epoch()
                > durableState.getState().peerWatermarks().getOrDefault(name, 0L);
    if (isAnnouncementOverdue
        || canConfirmClaim()
        || previous == null
        || previous.topologyEpoch() != peer.topologyEpoch()) {
      deltaQueue.requestBatch();
    }
  }

  /** Discards a disconnected node's claims, because the node may return without its disk. */
  public void removeNode(String name) {
    otherGroups.remove(name);
    peers.remove(name);
  }

  /** Records with the next batch that the disk has caught up, or that it is known to be old. */
  public void setDiskCurrent(boolean current) {
    if (current && needsBothPeers) {
      recoveredTimeline = timeline;
    }
    diskCurrent = current;
    needsBothPeers = !current;
  }

  public void planRepair(RepairRequest request, Consumer<RepairPlan> callback) {
    getQueue(request.sequence())
        .runBetweenBatches(
            () ->
                request.sequence().isBase()
                    ? baseStores.planRepair(request)
                    : deltaStore.planRepair(request),
            callback);
  }

  /** See {@link FrameStore#reopenDeltas}. */
  public void reopenDeltas(
      SequenceId sequence, List<DeltaCheck> checks, Consumer<List<DeltaCheck>> callback) {
    checkpointMutex.submitTask(
        getQueue(sequence)::modifyStore,
        () ->
            sequence.isBase()
                ? baseStores.reopenParts(sequence, checks)
                : deltaStore.reopenDeltas(checks),
        callback);
  }

  /** Deletes {@code bases}, and the deltas that {@link FrameStore#expireDeltas} describes. */
  public void deleteData(
      List<SequenceId> bases, Map<SequenceId, Long> lastEpochs, Runnable callback) {
    StoreInvariants.checkDeletion(durableState, bases, lastEpochs);
    DurableState atRequest = durableState;
    deltaQueue.modifyStore(
        () -> deltaStore.expireDeltas(lastEpochs),
        expiry ->
            checkpointMutex.submitTask(
                baseQueue::modifyStore,
                () -> {
                  expiry.performWrite();
                  for (SequenceId base : bases) {
                    // A base that has become complete meanwhile may already be part of a saved cut.
                    if (atRequest.getSequence(base).isCompleteBase()
                        || !baseStores.isComplete(base)) {
                      baseStores.deleteBase(base);
                    }
                  }
                  return true;
                },
                _ ->
                    deltaQueue.modifyStore(
                        () -> {
                          deltaStore.trimIndex();
                          return true;
                        },
                        _ -> callback.run())));
  }

  /**
   * Deletes those of {@code bases} that are still incomplete. Unlike {@link #deleteData}, it writes
   * no file.
   */
  public void deleteIncompleteBases(List<SequenceId> bases, Runnable callback) {
    checkpointMutex.submitTask(
        baseQueue::modifyStore,
        () -> {
          for (SequenceId base : bases) {
            if (!baseStores.isComplete(base)) {
              baseStores.deleteBase(base);
            }
          }
          return true;
        },
        _ -> callback.run());
  }

  private BatchQueue<?> getQueue(SequenceId sequence) {
    return sequence.isBase() ? baseQueue : deltaQueue;
  }

  private boolean canConfirmClaim() {
    return peers.values().stream()
        .flatMap(peer -> peer.claims().stream())
        .anyMatch(claim -> lastBatch.candidates().contains(claim.last()));
  }

  private Worker.Task<BatchResult> createDeltaTask(List<Frame> frames) {
    KnownState known =
        new KnownState(
            timeline,
            knownWatermark,
            needsBothPeers,
            recoveredTimeline,
            view.getTopology(),
            retention,
            new TreeMap<>(peers),
            List.copyOf(otherGroups.values()));
    IntervalSet claimableCuts = checkedCuts;
    IntervalSet ownUntrackedCuts = untrackedCuts;
    DurableState previous = durableState;
    boolean isCurrent = diskCurrent;
    IntervalSet openEpochs =
        isCurrent && timeline == previous.getState().timeline()
            ? CutConfirmer.findOpenEpochs(previous)
            : IntervalSet.EMPTY;
    IntervalSet candidates = lastBatch.candidates().intersect(openEpochs);
    List<StoredCutRange> peerClaims =
        known.listPeerClaims(previous.getTopology(), candidates.subtract(getCheckedCandidates()));
    return () -> {
      Confirmation confirmation =
          confirmer.confirmClaims(previous.view(), candidates, peerClaims, ownUntrackedCuts);
      Watermark saved = previous.getWatermark().getMaximum(known.watermark());
      if (previous.view().getGroup() == ClusterConfig.CATALOG_GROUP) {
        Map<Integer, Confirmation> confirmations =
            known.collectConfirmations(previous.getTopology());
        confirmations.put(ClusterConfig.CATALOG_GROUP, confirmation);
        Watermark combined = combiner.saveCuts(previous.view(), openEpochs, confirmations, saved);
        StoreInvariants.checkSavedCuts(
            previous.view(), known.timeline(), confirmations, saved, combined);
        saved = known.finalizeAbandonedCuts(combined);
      }
      StoreInvariants.checkMetadata(
          previous, known.timeline(), saved, known.topology(), known.retention());
      deltaStore.appendMetadata(
          known.createNodeState(previous.getState(), saved), known.topology(), known.retention());
      for (Frame frame : deltaFilter.filterFrames(frames)) {
        deltaStore.appendFrame(frame);
      }
      confirmer.addDeltas(deltaStore.commit());
      if (isCurrent) {
        continuity.recordCounter(deltaStore.getEndPosition());
      }
      DurableState updated = previous.updateDeltas(deltaStore.createSnapshot());
      IntervalSet newCandidates =
          CutConfirmer.findOpenEpochs(updated).intersect(updated.getStoredCuts());
      return new BatchResult(
          updated,
          newCandidates,
          confirmer.createDivisibleClaims(updated.view(), newCandidates, claimableCuts),
          confirmation,
          deltaStore.prepareDueCheckpoint());
    };
  }

  private void finishDeltaBatch(BatchResult result) {
    boolean hasNewCandidates = !result.candidates().equals(lastBatch.candidates());
    lastBatch = result;
    logDroppedCuts(durableState.getWatermark(), result.durableState().getWatermark());
    if (result.durableState().getWatermark().epoch() != durableState.getWatermark().epoch()) {
      savedAtNanos = clock.getMonotonicNanos();
    }
    result
        .checkpoint()
        .ifPresent(
            checkpoint ->
                checkpointMutex.submitTask(
                    baseQueue::runBetweenBatches,
                    () -> {
                      checkpoint.performWrite();
                      return true;
                    },
                    _ -> {}));
    durableState = result.durableState().updateBases(durableState.bases());
    if (hasNewCandidates && canConfirmClaim()) {
      deltaQueue.requestBatch();
    }
    durableStateListener.run();
  }

  private static void logDroppedCuts(Watermark previous, Watermark next) {
    IntervalSet droppedCuts = previous.savedEpochs().subtract(next.savedEpochs());
    if (!droppedCuts.isEmpty()) {
      LOGGER.warn(
          "the promotion to timeline {} has dropped cuts {}, which this node had saved",
          next.timeline(),
          droppedCuts);
    }
  }

  private Worker.Task<Map<SequenceId, StoreSnapshot>> createBaseTask(List<Frame> frames) {
    return () -> {
      baseStores.writeFrames(baseFilter.filterFrames(frames));
      return baseStores.createSnapshots();
    };
  }

  private void finishBaseBatch(Map<SequenceId, StoreSnapshot> bases) {
    DurableState previous = durableState;
    durableState = durableState.updateBases(bases);
    if (bases.keySet().stream()
        .anyMatch(
            base ->
                durableState.getSequence(base).isCompleteBase()
                    != previous.getSequence(base).isCompleteBase())) {
      deltaQueue.requestBatch();
    }
  }
}
