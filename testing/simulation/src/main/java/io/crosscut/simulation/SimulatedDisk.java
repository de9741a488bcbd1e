package io.crosscut.simulation;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One host's file system in memory, and the controls for its faults. */
public final class SimulatedDisk {
  /** The durable content of a disk at one instant. */
  public static final class Snapshot {
    private final DirectoryNode root;

    Snapshot(DirectoryNode root) {
      this.root = root;
    }
  }

  /** A name within a directory. */
  record Entry(DirectoryNode directory, String name) {
    @Nullable DiskNode findNode() {
      return directory.entries.get(name);
    }
  }

  /** An atomic creation, deletion or rename of {@code node}. */
  private record NameChange(DiskNode node, @Nullable Entry removed, @Nullable Entry added) {
    boolean affectsDirectory(DirectoryNode directory) {
      return (removed != null && removed.directory.equals(directory))
          || (added != null && added.directory.equals(directory));
    }

    void apply(Function<DirectoryNode, Map<String, DiskNode>> selectEntries) {
      if (removed != null) {
        selectEntries.apply(removed.directory).remove(removed.name);
      }
      if (added != null) {
        selectEntries.apply(added.directory).put(added.name, node);
      }
    }

    void makeDurable() {
      apply(directory -> directory.durableEntries);
    }
  }

  /** The message of the exception that {@link #failSyncAfter} causes. */
  public static final String SYNC_FAILURE_MESSAGE = "Input/output error";

  private final RandomGenerator random;
  private final List<NameChange> unsyncedNameChanges = new ArrayList<>();
  private final Map<DiskNode, ProcessDisk> lockOwners = new HashMap<>();
  private DirectoryNode root = new DirectoryNode();
  private long syncLatencyNanos = 300_000;
  private long capacityBytes = Long.MAX_VALUE;
  private long syncCount;
  private Runnable syncListener = () -> {};
  private int operationsBeforeFault;
  private int syncsBeforeFailure = -1;
  private @Nullable Runnable scheduledFault;

  SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Returns direct access for a test, which belongs to no process and triggers no scheduled fault.
   */
  public Disk openDirectly() {
    return new ProcessDisk(this, null);
  }

  /** Returns a live, read-only view of what is certain to survive a power loss. */
  public Disk openDurableView() {
    return new DurableView(() -> root);
  }

  /** Sets how long each sync delays a worker. The default is 0.3 ms. */
  public void setSyncLatency(Duration latency) {
    syncLatencyNanos = latency.toNanos();
  }

  /** Makes a write fail if it would raise {@link #getUsedBytes} above {@code capacityBytes}. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Acts like {@link #setCapacityBytes}, unless the capacity is already lower. */
  public void lowerCapacityBytes(long maxBytes) {
    capacityBytes = Math.min(capacityBytes, maxBytes);
  }

  public long getUsedBytes() {
    return root.getAllocatedBytes();
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Damages one byte of a synced file. */
  public void flipDurableBit(Path file, long offset) {
    ((FileNode) requireNonNull(new DurableView(() -> root).findNode(file))).flipBit(offset);
  }

  /** Returns whether a range of the synced {@code file} has had a flipped bit or a torn write. */
  public boolean mayHaveInvalidBytes(Path file, long startOffset, long endOffset) {
    return new DurableView(() -> root).findNode(file) instanceof FileNode node
        && node.mayHaveInvalidBytes(startOffset, endOffset);
  }

  /** Runs {@code listener} inside each sync. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  public long getSyncCount() {
    return syncCount;
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(root.copyDurableState());
  }

  /** Lets {@code syncCount} more syncs of files succeed; see {@link FileNode#failSync}. */
  public void failSyncAfter(int syncCount) {
    syncsBeforeFailure = syncCount;
  }

  /** Cancels a kill, power loss or failed sync that still waits for its disk operation. */
  public void cancelScheduledFault() {
    syncsBeforeFailure = -1;
    scheduledFault = null;
  }

  void restoreSnapshot(Snapshot snapshot) {
    root = snapshot.root.copyDurableState();
  }

  long getSyncLatencyNanos() {
    return syncLatencyNanos;
  }

  void scheduleFault(int operationCount, Runnable fault) {
    operationsBeforeFault = operationCount;
    scheduledFault = fault;
  }

  void countModification() {
    Runnable fault = scheduledFault;
    if (fault != null && operationsBeforeFault-- == 0) {
      scheduledFault = null;
      fault.run();
    }
  }

  void checkCapacity(long addedBytes) throws IOException {
    if (capacityBytes != Long.MAX_VALUE
        && addedBytes > 0
        && getUsedBytes() + addedBytes > capacityBytes) {
      throw new IOException("No space left on device");
    }
  }

  void losePower() {
    if (random.nextBoolean()) {
      unsyncedNameChanges.stream()
          .filter(_ -> random.nextBoolean())
          .forEach(NameChange::makeDurable);
    }
    unsyncedNameChanges.clear();
    lockOwners.clear();
    scheduledFault = null;
    root.losePower(random);
  }

  /** Returns the node at {@code path}. Relative paths start at the root. */
  @Nullable DiskNode findNode(@Nullable Path path) {
    DiskNode node = root;
    if (path != null) {
      for (Path name : path) {
        if (!(node instanceof DirectoryNode directory)) {
          return null;
        }
        node = directory.entries.get(name.toString());
      }
    }
    return node;
  }

  void changeName(DiskNode node, @Nullable Entry removed, @Nullable Entry added) {
    NameChange change = new NameChange(node, removed, added);
    change.apply(directory -> directory.entries);
    unsyncedNameChanges.add(change);
  }

  void syncFile(FileNode file, boolean mayFail) throws IOException {
    syncCount++;
    syncListener.run();
    if (mayFail && syncsBeforeFailure >= 0 && syncsBeforeFailure-- == 0) {
      file.failSync(random);
      throw new IOException(SYNC_FAILURE_MESSAGE);
    }
    file.sync();
  }

  void syncDirectory(DirectoryNode directory) {
    syncCount++;
    syncListener.run();
    // A rename from another directory takes the node's earlier changes with it.
    Set<DiskNode> nodes =
        unsyncedNameChanges.stream()
            .filter(change -> change.affectsDirectory(directory))
            .map(NameChange::node)
            .collect(Collectors.toSet());
    unsyncedNameChanges.stream()
        .filter(change -> nodes.contains(change.node))
        .forEach(NameChange::makeDurable);
    unsyncedNameChanges.removeIf(change -> nodes.contains(change.node));
  }

  Optional<Closeable> tryLock(FileNode file, ProcessDisk requester) {
    ProcessDisk owner = lockOwners.get(file);
    if (owner != null && owner.isOpen()) {
      return Optional.empty();
    }
    lockOwners.put(file, requester);
    return Optional.of(() -> lockOwners.remove(file, requester));
  }
}
