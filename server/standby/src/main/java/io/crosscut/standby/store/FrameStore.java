package io.crosscut.standby.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ValueOutput;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.store.StoreEntry.DecisionsEntry;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import io.crosscut.standby.store.StoreEntry.StateEntry;
import io.crosscut.standby.store.StoreEntry.TopologyEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log for any number of sequences, so that one fsync covers everything received, with an index
 * and a checkpoint that bounds the replay at start. One thread uses it.
 */
public final class FrameStore implements Closeable {
  /**
   * Slow disk work that no cut should wait for. Any thread may perform it, concurrently with the
   * store's, but not with another such write or with a method that writes a checkpoint.
   */
  @FunctionalInterface
  public interface DeferredWrite {
    void performWrite() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FrameStore.class);

  private static final long CHECKPOINT_INTERVAL_BYTES = 256 << 20;
  private static final long CHECKPOINT_INTERVAL_ENTRIES = 50_000;
  private static final long POSITION_SYNC_INTERVAL_COMMITS = 128;

  /** With less, a start writes no checkpoint, and the next start replays the same entries. */
  private static final long MIN_FREE_BYTES_FOR_FIRST_CHECKPOINT = 1 << 20;

  private final Disk disk;
  private final Path directory;
  private final Map<SequenceId, DeltaAssembler> assemblers = new LinkedHashMap<>();
  private final Map<SequenceId, SequenceSnapshot> sequences = new LinkedHashMap<>();
  private final Set<SequenceId> changedSequences = new LinkedHashSet<>();
  private final DeltaIndex index;
  private final CheckpointFile checkpointFile;
  private final LogRegions regions;
  private final RecordLog log;
  private final RecentEntries recentEntries = new RecentEntries();
  private final AtomicBoolean isPositionSyncPending = new AtomicBoolean();
  private boolean hasRefusedManifest;
  private byte[] entryBuffer = new byte[0];
  private NodeState state;
  private Topology topology;
  private Retention retention;
  private long checkpointPosition;
  private long entriesSinceCheckpoint;
  private long commitsSincePositionSync;

  /** Opens or creates a store inside a locked data directory. */
  public FrameStore(Disk disk, Path directory, long segmentBytes) throws IOException {
    this.disk = disk;
    this.directory = directory;
    index = new DeltaIndex(disk, directory);
    checkpointFile = new CheckpointFile(disk, directory, index);
    Optional<CheckpointFile.Checkpoint> stored = checkpointFile.readCheckpoint();
    CheckpointFile.Checkpoint checkpoint = stored.orElse(CheckpointFile.Checkpoint.EMPTY);
    state = checkpoint.state();
    topology = checkpoint.topology();
    retention = checkpoint.retention();
    checkpoint
        .assemblers()
        .forEach(saved -> assemblers.put(saved.sequence(), new DeltaAssembler(saved)));
    changedSequences.addAll(assemblers.keySet());

    regions = new LogRegions(checkpoint.regions());
    log = recoverLog(segmentBytes, checkpoint.logPosition(), stored.isEmpty());
    log.disablePositionSync();
    log.deferSegmentStarts();
    commit();
    checkpointPosition = checkpoint.logPosition();
    if (disk.getFreeBytes(directory) >= MIN_FREE_BYTES_FOR_FIRST_CHECKPOINT) {
      writeCheckpoint();
    }
  }

  /** Appends {@code frame} unless it is a duplicate. It counts after {@link #commit}. */
  public void appendFrame(Frame frame) throws IOException {
    if (getAssembler(frame.sequence()).needsFrame(frame) && isUnderstood(frame)) {
      appendEntry(new FrameEntry(frame));
    }
  }

  /** An invalid manifest, or one of a later release, would stop this node at every replay. */
  private boolean isUnderstood(Frame frame) {
    try {
      DeltaManifest.checkFrame(frame);
      return true;
    } catch (IOException e) {
      if (!hasRefusedManifest) {
        hasRefusedManifest = true;
        LOGGER.error(
            "storing no delta of {} with such a manifest: {}", frame.sequence(), e.getMessage());
      }
      return false;
    }
  }

  /** Appends those of the values that have changed. They count after {@link #commit}. */
  public void appendMetadata(NodeState newState, Topology newTopology, Retention newRetention)
      throws IOException {
    if (!newTopology.equals(topology)) {
      appendEntry(new TopologyEntry(newTopology));
    }
    if (!newRetention.equals(retention)) {
      appendEntry(new DecisionsEntry(newRetention));
    }
    if (!newState.equals(state)) {
      appendEntry(new StateEntry(newState));
    }
  }

  /** Makes everything appended durable with one fsync, and returns the deltas that it completes. */
  public List<DeltaEntry> commit() throws IOException {
    List<DeltaEntry> completed = new ArrayList<>();
    changedSequences.forEach(
        sequence -> completed.addAll(getAssembler(sequence).findCompleteDeltas()));
    for (DeltaEntry entry : completed) {
      appendEntry(entry);
    }
    log.sync();
    commitsSincePositionSync++;
    changedSequences.forEach(
        sequence -> sequences.put(sequence, getAssembler(sequence).createSnapshot()));
    changedSequences.clear();
    return completed;
  }

  /** Returns the durable content. This and the methods below may be called only between commits. */
  public StoreSnapshot createSnapshot() {
    return new StoreSnapshot(
        state,
        topology,
        retention,
        new LinkedHashMap<>(sequences),
        log.getEndPosition() - log.getStartPosition());
  }

  /** Returns the end of the log, which grows with every entry. */
  public long getEndPosition() {
    return log.getEndPosition();
  }

  public RecentEntries getRecentEntries() {
    return recentEntries;
  }

  public RepairPlan planRepair(RepairRequest request) {
    return assemblers
        .getOrDefault(request.sequence(), new DeltaAssembler(request.sequence()))
        .planRepair(request);
  }

  /** Returns the bytes that only the deltas up to {@code epoch} need. Any thread may call it. */
  public long getBytesThrough(long epoch) {
    return regions.getBytesThrough(epoch);
  }

  /**
   * Makes damaged deltas incomplete, and stops writing to a file that may be gone or truncated.
   * Returns those of {@code checks} whose delta has not expired meanwhile.
   */
  public List<DeltaCheck> reopenDeltas(List<DeltaCheck> checks) throws IOException {
    StoreSnapshot snapshot = createSnapshot();
    List<DeltaCheck> damaged =
        checks.stream()
            .filter(check -> snapshot.getSequence(check.sequence()).isStored(check.epoch()))
            .toList();
    if (!damaged.isEmpty()) {
      for (DeltaCheck check : damaged) {
        getAssembler(check.sequence()).reopenDelta(check);
        changedSequences.add(check.sequence());
      }
      log.startSegment();
      commit();
      writeCheckpoint();
    }
    return damaged;
  }

  /**
   * Removes the deltas {@code epoch - 1} and {@code epoch} if the second does not continue the
   * first, so that repair fetches both. Returns whether it did.
   */
  public boolean discardBrokenLink(SequenceId sequence, long epoch) throws IOException {
    SequenceSnapshot content = createSnapshot().getSequence(sequence);
    if (!content.brokenEpochs().contains(epoch)
        || !content.isStored(epoch - 1)
        || !content.isStored(epoch)) {
      return false;
    }
    try (StoreReader reader = new StoreReader(disk, _ -> directory)) {
      getAssembler(sequence)
          .discardBrokenLink(
              reader.readDelta(sequence, epoch - 1).manifest(),
              reader.readDelta(sequence, epoch).manifest());
    } catch (IOException _) {
      // The scrubber finds this damage, and has the delta repaired.
      return false;
    }
    changedSequences.add(sequence);
    commit();
    writeCheckpoint();
    return true;
  }

  /**
   * Removes each sequence's deltas up to the given epoch, and the whole sequence for {@code
   * Long.MAX_VALUE}. The result makes that durable, and frees their log segments.
   */
  public DeferredWrite expireDeltas(Map<SequenceId, Long> lastEpochs) throws IOException {
    lastEpochs.forEach(
        (sequence, epoch) -> {
          if (epoch == Long.MAX_VALUE) {
            assemblers.remove(sequence);
            sequences.remove(sequence);
          } else {
            getAssembler(sequence).expireThrough(epoch);
          }
        });
    long oldestStoredPosition =
        assemblers.values().stream()
            .map(DeltaAssembler::createSnapshot)
            .filter(content -> !content.getStoredEpochs().isEmpty())
            .map(SequenceSnapshot::expiredThrough)
            .min(Long::compare)
            .map(regions::findTrimPosition)
            .orElse(log.getEndPosition());
    long position =
        assemblers.values().stream()
            .mapToLong(DeltaAssembler::findOldestNeededPosition)
            .reduce(oldestStoredPosition, Math::min);
    if (position == log.getEndPosition()) {
      // No frame is needed, but trimBefore never deletes the active segment.
      log.startSegment();
    }
    regions.trimBefore(position);
    assemblers.values().forEach(assembler -> assembler.discardFramesBefore(position));
    changedSequences.addAll(assemblers.keySet());
    commit();
    DeferredWrite checkpoint = prepareCheckpoint();
    return () -> {
      checkpoint.performWrite();
      log.trimBefore(position);
    };
  }

  /** Deletes the index files of the deltas whose expiry is durable. */
  public void trimIndex() throws IOException {
    index.retainFiles(sequences);
  }

  /** See {@link RecordLog#setSegmentBytes}. */
  public void setSegmentBytes(long byteCount) {
    log.setSegmentBytes(byteCount);
  }

  /** See {@link RecordLog#bypassCache(int)}. */
  public void bypassCache(int bufferBytes) {
    log.bypassCache(bufferBytes);
  }

  /**
   * Returns a checkpoint if enough was written since the last, or else at times {@link
   * RecordLog#syncPositionFile}.
   */
  public Optional<DeferredWrite> prepareDueCheckpoint() throws IOException {
    if (log.getEndPosition() - checkpointPosition >= CHECKPOINT_INTERVAL_BYTES
        || entriesSinceCheckpoint >= CHECKPOINT_INTERVAL_ENTRIES) {
      return Optional.of(prepareCheckpoint());
    }
    if (commitsSincePositionSync < POSITION_SYNC_INTERVAL_COMMITS
        || isPositionSyncPending.getAndSet(true)) {
      return Optional.empty();
    }
    commitsSincePositionSync = 0;
    return Optional.of(
        () -> {
          log.syncPositionFile();
          isPositionSyncPending.set(false);
        });
  }

  /** Lets the next start skip the log written so far. */
  public void writeCheckpoint() throws IOException {
    prepareCheckpoint().performWrite();
  }

  private DeferredWrite prepareCheckpoint() throws IOException {
    index.close();
    entryBuffer = new byte[0];
    checkpointPosition = log.getEndPosition();
    entriesSinceCheckpoint = 0;
    return checkpointFile.prepareWrite(
        new CheckpointFile.Checkpoint(
            checkpointPosition,
            state,
            topology,
            retention,
            assemblers.values().stream().map(DeltaAssembler::saveState).toList(),
            regions.saveState()));
  }

  /**
   * Skips damage, and each delta that has lost a frame to it. The lost entries may include a
   * watermark, so the disk then counts as old. It also counts as old if it has neither its
   * checkpoint nor its whole log.
   */
  private RecordLog recoverLog(long segmentBytes, long replayPosition, boolean isCheckpointMissing)
      throws IOException {
    List<DamagedLogException> damage = new ArrayList<>();
    RecordLog recovered =
        RecordLog.openSkippingDamage(
            disk,
            StoreLayout.getLogDirectory(directory),
            segmentBytes,
            replayPosition,
            stored -> {
              StoreEntry entry = StoreEntry.decode(stored.body());
              if ((damage.isEmpty() && !isCheckpointMissing)
                  || !(entry instanceof DeltaEntry delta)
                  || getAssembler(delta.sequence()).hasFramesOf(delta)) {
                applyEntry(entry, stored.position());
              }
            },
            damage::add);
    RecoveredDataCheck check =
        new RecoveredDataCheck(
            new StoreReader(disk, _ -> directory), assemblers, state.watermark().epoch());
    if (check.discardUnreadableData(!damage.isEmpty()) && damage.isEmpty()) {
      LOGGER.error(
          "the store in {} is damaged before its checkpoint; the lost part will be fetched from the"
              + " peers",
          directory);
    }
    if (!damage.isEmpty()) {
      LOGGER.error(
          "{}; the lost part will be fetched from the peers", damage.getFirst().getMessage());
      recovered.startSegment();
    }
    if (!damage.isEmpty() || (isCheckpointMissing && recovered.getStartPosition() > 0)) {
      state =
          new NodeState(
              state.timeline(),
              state.watermark(),
              true,
              state.peerWatermarks(),
              false,
              state.peerExtraIntervalCounts());
    }
    return recovered;
  }

  private void appendEntry(StoreEntry entry) throws IOException {
    ValueOutput value = BinaryCodec.encodeFields(entry, StoreEntry.class);
    int length = Math.toIntExact(value.getSize());
    if (entryBuffer.length < length) {
      entryBuffer = new byte[length];
    }
    value.copyTo(ByteBuffer.wrap(entryBuffer));
    long position = log.append(entryBuffer, 0, length);
    recentEntries.offerEntry(position, entry, length);
    applyEntry(entry, position);
  }

  private void applyEntry(StoreEntry entry, long position) throws IOException {
    entriesSinceCheckpoint++;
    switch (entry) {
      case FrameEntry(Frame frame) -> {
        getAssembler(frame.sequence()).addFrame(frame, position);
        changedSequences.add(frame.sequence());
      }
      case DeltaEntry delta -> {
        long epoch = delta.delta().manifest().getEpoch();
        getAssembler(delta.sequence()).markComplete(delta);
        changedSequences.add(delta.sequence());
        index.writePosition(delta.sequence(), epoch, position);
        regions.addDelta(
            epoch,
            delta.sets().stream()
                .flatMapToLong(set -> Arrays.stream(set.positions()))
                .min()
                .orElseThrow());
      }
      case StateEntry(NodeState newState) -> state = newState;
      case TopologyEntry(Topology newTopology) -> topology = newTopology;
      case DecisionsEntry(Retention newRetention) -> retention = newRetention;
    }
  }

  private DeltaAssembler getAssembler(SequenceId sequence) {
    return assemblers.computeIfAbsent(sequence, DeltaAssembler::new);
  }

  @Override
  public void close() throws IOException {
    index.close();
    log.close();
  }
}
