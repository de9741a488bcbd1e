package io.crosscut.standby.store;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The stores of a standby's bases, complete or not. One thread uses them. */
public final class BaseStores {
  private static final long SEGMENT_BYTES = 512 << 20;

  private final Disk disk;
  private final StoreLayout layout;
  private final Map<SequenceId, FrameStore> stores = new LinkedHashMap<>();
  private final Map<SequenceId, StoreSnapshot> snapshots = new LinkedHashMap<>();

  /** Opens the bases in a locked data directory. */
  public BaseStores(Disk disk, StoreLayout layout) throws IOException {
    this.disk = disk;
    this.layout = layout;
    for (String name : disk.listNames(layout.getBasesDirectory())) {
      SequenceId base = SequenceId.parse(name);
      snapshots.put(base, openStore(base).createSnapshot());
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
      snapshots.put(base, store.createSnapshot());
      if (isComplete(base)) {
        store.writeCheckpoint();
        // Releases the write buffers, of which a node could otherwise have thousands.
        requireNonNull(stores.remove(base)).close();
        var _ = openStore(base);
      } else {
        store.prepareDueCheckpoint().orElse(() -> {}).performWrite();
      }
    }
  }

  public RepairPlan planRepair(RepairRequest request) {
    FrameStore store = stores.get(request.sequence());
    return store == null
        ? new DeltaAssembler(request.sequence()).planRepair(request)
        : store.planRepair(request);
  }

  /** See {@link FrameStore#reopenDeltas}. */
  public List<DeltaCheck> reopenParts(SequenceId base, List<DeltaCheck> checks) throws IOException {
    FrameStore store = stores.get(base);
    if (store == null) {
      return List.of();
    }
    List<DeltaCheck> damaged = store.reopenDeltas(checks);
    snapshots.put(base, store.createSnapshot());
    return damaged;
  }

  /** Renames the base first, so that a crash cannot leave a part of it that looks complete. */
  public void deleteBase(SequenceId base) throws IOException {
    FrameStore store = stores.remove(base);
    if (store != null) {
      snapshots.remove(base);
      store.close();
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

  private FrameStore openStore(SequenceId base) throws IOException {
    FrameStore store = stores.get(base);
    if (store == null) {
      store = new FrameStore(disk, layout.getStoreDirectory(base), SEGMENT_BYTES);
      if (!store.createSnapshot().getSequence(base).isCompleteBase()) {
        store.bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
      }
      stores.put(base, store);
    }
    return store;
  }
}
