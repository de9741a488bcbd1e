package io.crosscut.standby.store;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.store.CheckpointFile.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The stores of a standby's layers, complete or not. One thread uses them. */
public final class BaseStores {
  private static final long SEGMENT_BYTES = 512 << 20;

  private final Disk disk;
  private final StoreLayout layout;

  /** Those of the incomplete layers. A node can have thousands of complete ones. */
  private final Map<SequenceId, FrameStore> stores = new LinkedHashMap<>();

  private final Map<SequenceId, StoreSnapshot> snapshots = new LinkedHashMap<>();

  /** Opens the bases in a locked data directory. */
  public BaseStores(Disk disk, StoreLayout layout) throws IOException {
    this.disk = disk;
    this.layout = layout;
    for (String name : disk.listNames(layout.getBasesDirectory())) {
      SequenceId base = SequenceId.parse(name);
      Optional<StoreSnapshot> complete = readCompleteLayer(base);
      if (complete.isPresent()) {
        snapshots.put(base, complete.get());
      } else {
        updateSnapshot(base, openStore(base));
      }
    }
  }

  /** Returns the durable content of each base. */
  public Map<SequenceId, StoreSnapshot> createSnapshots() {
    return new LinkedHashMap<>(snapshots);
  }

  /** Stores {@code frames} durably. */
  public void writeFrames(List<Frame> frames) throws IOException {
    Set<SequenceId> changedBases = new LinkedHashSet<>();
    for (Frame frame : frames) {
      if (!isComplete(frame.sequence())) {
        openStore(frame.sequence()).appendFrame(frame);
        changedBases.add(frame.sequence());
      }
    }
    for (SequenceId base : changedBases) {
      FrameStore store = openStore(base);
      store.commit();
      if (store.createSnapshot().getSequence(base).isCompleteBase()) {
        store.writeCheckpoint();
      } else {
        store.prepareDueCheckpoint().orElse(() -> {}).performWrite();
      }
      updateSnapshot(base, store);
    }
  }

  public RepairPlan planRepair(RepairRequest request) {
    FrameStore store = stores.get(request.sequence());
    if (store != null) {
      return store.planRepair(request);
    }
    StoreSnapshot complete = snapshots.get(request.sequence());
    return new RepairPlan(
        request,
        complete == null
            ? IntervalSet.EMPTY
            : complete.getSequence(request.sequence()).getStoredEpochs(),
        new TreeMap<>());
  }

  /** See {@link FrameStore#reopenDeltas}. */
  public List<DeltaCheck> reopenParts(SequenceId base, List<DeltaCheck> checks) throws IOException {
    if (!snapshots.containsKey(base)) {
      return List.of();
    }
    FrameStore store = openStore(base);
    // Opening the store can have found the same damage.
    List<DeltaCheck> damaged =
        checks.stream()
            .filter(
                check ->
                    requireNonNull(snapshots.get(base)).getSequence(base).isStored(check.epoch()))
            .toList();
    var _ = store.reopenDeltas(checks);
    updateSnapshot(base, store);
    return damaged;
  }

  /** Renames the base first, so that a crash cannot leave a part of it that looks complete. */
  public void deleteBase(SequenceId base) throws IOException {
    FrameStore store = stores.remove(base);
    if (store != null) {
      store.close();
    }
    if (snapshots.remove(base) != null) {
      Path deleted = layout.getScratchDirectory().resolve("deleted");
      disk.createDirectories(layout.getScratchDirectory());
      disk.rename(layout.getStoreDirectory(base), deleted);
      disk.syncDirectory(layout.getBasesDirectory());
      disk.deleteRecursively(deleted);
    }
  }

  public boolean isComplete(SequenceId base) {
    StoreSnapshot snapshot = snapshots.get(base);
    return snapshot != null && snapshot.getSequence(base).isCompleteBase();
  }

  private void updateSnapshot(SequenceId base, FrameStore store) throws IOException {
    snapshots.put(base, store.createSnapshot());
    if (isComplete(base)) {
      stores.remove(base);
      store.close();
    }
  }

  /**
   * Reads the checkpoint of a complete layer, and writes nothing. Returns empty if the store needs
   * a recovery.
   */
  private Optional<StoreSnapshot> readCompleteLayer(SequenceId layer) throws IOException {
    Path directory = layout.getStoreDirectory(layer);
    Checkpoint checkpoint =
        new CheckpointFile(disk, directory, new DeltaIndex(disk, directory))
            .readCheckpoint()
            .orElse(Checkpoint.EMPTY);
    if (checkpoint.assemblers().size() != 1) {
      return Optional.empty();
    }
    DeltaAssembler assembler = new DeltaAssembler(checkpoint.assemblers().getFirst());
    SequenceSnapshot content = assembler.createSnapshot();
    RecoveredDataCheck check =
        new RecoveredDataCheck(
            new StoreReader(disk, layout), Map.of(layer, assembler), Long.MAX_VALUE);
    return content.isCompleteBase() && !check.discardUnreadableData(/* isLogDamaged= */ false)
        ? Optional.of(
            new StoreSnapshot(
                checkpoint.state(),
                checkpoint.topology(),
                checkpoint.retention(),
                Map.of(layer, content),
                checkpoint.logPosition()))
        : Optional.empty();
  }

  private FrameStore openStore(SequenceId base) throws IOException {
    FrameStore store = stores.get(base);
    if (store == null) {
      store = new FrameStore(disk, layout.getStoreDirectory(base), SEGMENT_BYTES);
      store.bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
      stores.put(base, store);
    }
    return store;
  }
}
