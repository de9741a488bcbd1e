package io.crosscut.standby.ingest;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.cut.BatchedStore;
import io.crosscut.standby.cut.CutSaver;
import io.crosscut.standby.cut.KnownMetadata;
import io.crosscut.standby.divergence.ClosedCutTracker;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.ContinuityKeys;
import io.crosscut.standby.store.DeltaCheck;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.FrameStore.DeferredWrite;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.RecentEntries;
import io.crosscut.standby.store.RepairPlan;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import io.crosscut.standby.store.StoreSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes frames and the {@link KnownMetadata} in batches, and publishes what is durable. The {@link
 * CutSaver} decides which cuts a batch saves. Bases, checkpoints and deletions have their own
 * thread, so that no cut waits for them.
 */
public final class StoreWriter implements BatchedStore {
  private record BatchResult(
      DurableState durableState, CutSaver.RoundResult cuts, Optional<DeferredWrite> checkpoint) {}

  /** Both limits are part of the heap budget in journal/standby-memory.md. */
  private static final long MAX_QUEUED_DELTA_BYTES = 96 << 20;

  private static final long MAX_QUEUED_BASE_BYTES = 48 << 20;

  private final FrameStore deltaStore;
  private final BaseStores baseStores;
  private final FreeSpaceFilter deltaFilter;
  private final FreeSpaceFilter baseFilter;
  private final KnownMetadata metadata;
  private final CutSaver cutSaver;
  private final BatchQueue<BatchResult> deltaQueue;
  private final BatchQueue<Map<SequenceId, StoreSnapshot>> baseQueue;

  /** Covers the tasks, of either disk thread, that can write a checkpoint. */
  private final WorkerMutex checkpointMutex = new WorkerMutex();

  private final Runnable durableStateListener;
  private final ContinuityRecord continuity;
  private DurableState durableState;
  private boolean areDeltasPaused;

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
    // First, because the recovery of the stores may need this space.
    platform.disk().deleteRecursively(layout.getScratchDirectory());
    deltaFilter = new FreeSpaceFilter(platform.disk(), layout.dataDirectory());
    baseFilter = new FreeSpaceFilter(platform.disk(), layout.dataDirectory());
    deltaStore =
        new FrameStore(platform.disk(), layout.getDeltaDirectory(), DiskBudget.MAX_SEGMENT_BYTES);
    // A whole batch in one write, so that the device's latency does not limit the rate.
    deltaStore.bypassCache(BatchQueue.MAX_BATCH_BYTES);
    baseStores = new BaseStores(platform.disk(), layout);
    durableState =
        new DurableState(
            deltaStore.createSnapshot(), baseStores.createSnapshots(), self.getGroup());
    continuity =
        new ContinuityRecord(
            platform,
            ContinuityKeys.getStoreKey(clusterId, self),
            layout.getDeltaDirectory(),
            deltaStore.getEndPosition(),
            List.of(WitnessedMarkers.getPath(ContinuityKeys.getStoreKey(clusterId, self))));
    metadata = new KnownMetadata(this, configuredTimeline, continuity.isDiskCurrent());
    cutSaver =
        new CutSaver(platform.clock(), this, metadata, new StoreReader(platform.disk(), layout));
    deltaQueue =
        new BatchQueue<>(
            platform,
            "delta-writer",
            MAX_QUEUED_DELTA_BYTES,
            epoch -> getView().listSequencesAt(epoch).size(),
            this::createDeltaTask,
            this::finishDeltaBatch);
    baseQueue =
        new BatchQueue<>(
            platform,
            "base-writer",
            MAX_QUEUED_BASE_BYTES,
            _ -> 1,
            this::createBaseTask,
            this::finishBaseBatch);
  }

  /** Sets the size of the segments of the deltas' log. */
  public void setSegmentBytes(long byteCount) {
    deltaStore.setSegmentBytes(byteCount);
  }

  @Override
  public DurableState getDurableState() {
    return durableState;
  }

  @Override
  public void requestBatch() {
    deltaQueue.requestBatch();
  }

  public KnownMetadata getMetadata() {
    return metadata;
  }

  public CutSaver getCutSaver() {
    return cutSaver;
  }

  /** See {@link KnownMetadata#getTimeline}. */
  public int getTimeline() {
    return metadata.getTimeline();
  }

  /** See {@link KnownMetadata#getView}. */
  public GroupView getView() {
    return metadata.getView();
  }

  /** See {@link KnownMetadata#getRetention}. */
  public Retention getRetention() {
    return metadata.getRetention();
  }

  /**
   * Returns whether moving the floor to {@code floorEpoch} passes a hold, or causes a provisional
   * one.
   */
  public boolean wouldPassHold(long floorEpoch) {
    return Stream.concat(
            getRetention().heldEpochs().stream(),
            Stream.of(ClosedCutTracker.findClosedEpoch(durableState)))
        .anyMatch(epoch -> getRetention().floorEpoch() <= epoch && epoch < floorEpoch);
  }

  public RecentEntries getRecentEntries() {
    return deltaStore.getRecentEntries();
  }

  /** Returns the age of the oldest accepted frame of a delta that is not durable yet, or 0. */
  public long getWriteDelayNanos() {
    return deltaQueue.getWriteDelayNanos();
  }

  /** See {@link BatchQueue#hasBacklog}. */
  public boolean hasDeltaBacklog() {
    return deltaQueue.hasBacklog();
  }

  /** While {@code value} is true, no frame of a delta is accepted or repaired. */
  public void setDeltasPaused(boolean value) {
    areDeltasPaused = value;
  }

  /** See {@link #setDeltasPaused}. */
  public boolean isPaused(SequenceId sequence) {
    return areDeltasPaused && !sequence.isBase();
  }

  boolean isCongested(SequenceId sequence) {
    return isPaused(sequence) || getQueue(sequence).isCongested();
  }

  /** Returns the bytes that only the deltas up to {@code epoch} need. */
  public long getDeltaBytesThrough(long epoch) {
    return deltaStore.getBytesThrough(epoch);
  }

  /**
   * Stores a frame of a running agent, unless its timeline is fenced, its sequence is paused or the
   * queue is full.
   */
  public void offerFrame(Frame frame) {
    if (frame.set().kind() == FrameSetId.Kind.MANIFEST && !frame.sequence().isBase()) {
      CutTrace.recordStage(
          CutTrace.Stage.RECEIVED, frame.sequence().source(), frame.set().getEpoch());
    }
    if (!metadata.isFenced(frame.sequence().timeline()) && !isPaused(frame.sequence())) {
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

  /**
   * Calls the listener for claims that {@link CutSaver#setCheckedCuts} has added between two
   * batches.
   */
  public void publishClaims() {
    durableStateListener.run();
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

  /** See {@link FrameStore#discardBrokenLink}. */
  public void discardBrokenLink(SequenceId sequence, long epoch, Consumer<Boolean> callback) {
    checkpointMutex.submitTask(
        deltaQueue::modifyStore, () -> deltaStore.discardBrokenLink(sequence, epoch), callback);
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

  private Worker.Task<BatchResult> createDeltaTask(List<Frame> frames) {
    CutSaver.Round round = cutSaver.startRound();
    DurableState previous = durableState;
    boolean isCurrent = metadata.isDiskCurrent();
    return () -> {
      long startNanos = CutTrace.readNanos();
      CutSaver.StoredMetadata stored = round.saveCuts();
      deltaStore.appendMetadata(stored.state(), stored.topology(), stored.retention());
      for (Frame frame : deltaFilter.filterFrames(frames)) {
        deltaStore.appendFrame(frame);
      }
      List<DeltaEntry> newDeltas = deltaStore.commit();
      if (isCurrent) {
        continuity.recordCounter(deltaStore.getEndPosition());
      }
      DurableState updated = previous.updateDeltas(deltaStore.createSnapshot());
      traceBatch(startNanos, newDeltas, previous.getWatermark(), updated.getWatermark());
      return new BatchResult(
          updated, round.findCandidates(updated, newDeltas), deltaStore.prepareDueCheckpoint());
    };
  }

  private static void traceBatch(
      long startNanos, List<DeltaEntry> newDeltas, Watermark previous, Watermark saved) {
    for (DeltaEntry entry : newDeltas) {
      String source = entry.sequence().source();
      CutTrace.recordStage(
          CutTrace.Stage.WRITING, source, entry.delta().manifest().getEpoch(), startNanos);
      CutTrace.recordStage(CutTrace.Stage.STORED, source, entry.delta().manifest().getEpoch());
    }
    if (saved.epoch() > previous.epoch()) {
      CutTrace.recordStage(CutTrace.Stage.SAVED, "", saved.epoch());
    }
  }

  private void finishDeltaBatch(BatchResult result) {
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
    Watermark previousWatermark = durableState.getWatermark();
    durableState = result.durableState().updateBases(durableState.bases());
    cutSaver.finishRound(result.cuts(), previousWatermark);
    durableStateListener.run();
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
