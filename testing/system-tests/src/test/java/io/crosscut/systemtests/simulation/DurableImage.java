package io.crosscut.systemtests.simulation;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreEntry;
import io.crosscut.standby.store.StoreEntry.DecisionsEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import io.crosscut.standby.store.StoreEntry.StateEntry;
import io.crosscut.standby.store.StoreEntry.TopologyEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The cuts and the watermark that the synced part of one standby's disk contains. */
final class DurableImage implements LogImage.Listener {
  private record CheckpointTopology(TopologyPrefix topology) {}

  private record TopologyPrefix(int timeline, long epoch) {}

  private final SimulatedDisk disk;
  private final int group;
  private final Disk durableView;
  private final Path basesDirectory;
  private final ExpectedBackup expected;
  private final LogImage deltas;
  private final Map<String, BaseImage> bases = new TreeMap<>();
  private NodeState state = new NodeState(0, Watermark.NONE, true, Map.of());
  private TopologyVersion topologyVersion;
  private long scannedSyncCount = -1;
  private Topology storedCutsTopology;
  private IntervalSet storedCuts;

  DurableImage(SimulatedDisk disk, StandbyConfig standby, ExpectedBackup expected) {
    Path dataDirectory = standby.dataDirectory();
    group = standby.getGroup();
    this.disk = disk;
    this.expected = expected;
    durableView = disk.openDurableView();
    basesDirectory = dataDirectory.resolve("bases");
    deltas = new LogImage(durableView, dataDirectory.resolve("log"), this);
    topologyVersion = readTopologyVersion(dataDirectory.resolve("checkpoint"));
  }

  /** The log of an old or damaged disk may no longer have the entry of its topology. */
  private TopologyVersion readTopologyVersion(Path checkpointFile) {
    try {
      return AtomicFiles.readValue(
              durableView, checkpointFile, new FileFormat("XCKP", 2), CheckpointTopology.class)
          .map(stored -> new TopologyVersion(stored.topology.timeline, stored.topology.epoch))
          .orElse(Topology.NONE.getVersion());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  NodeState getState() {
    return state;
  }

  /**
   * Returns whether the disk has a delta below {@code epoch}, or such a layer that is in the chain
   * of neither a hold nor a later layer.
   */
  boolean hasDataBefore(long epoch) {
    return deltas.hasManifestBefore(epoch)
        || bases.values().stream().anyMatch(base -> !isNeeded(base.id, epoch));
  }

  private boolean isNeeded(SequenceId layer, long firstRetainedEpoch) {
    return layer.baseEpoch() >= firstRetainedEpoch
        || isNeededByHold(layer)
        || bases.values().stream()
            .map(base -> base.id)
            .filter(
                child ->
                    child.getDeltas().equals(layer.getDeltas())
                        && child.isIncremental()
                        && child.firstEpoch() == layer.baseEpoch() + 1)
            .anyMatch(child -> isNeeded(child, firstRetainedEpoch));
  }

  /** Returns the layers on the disk, complete or not. */
  List<SequenceId> listLayers() {
    return bases.values().stream().map(base -> base.id).toList();
  }

  /** Returns whether a base of {@code sequence} at or after {@code epoch} exists, even in part. */
  boolean hasBaseFrom(SequenceId sequence, long epoch) {
    return bases.values().stream()
        .anyMatch(base -> base.id.getDeltas().equals(sequence) && base.id.baseEpoch() >= epoch);
  }

  private boolean isNeededByHold(SequenceId base) {
    return expected.getRetention().heldEpochs().contains(base.baseEpoch())
        && expected.listShares(group).stream()
            .anyMatch(
                share ->
                    share.sequence().equals(base.getDeltas())
                        && share.epochs().contains(base.baseEpoch()));
  }

  List<LogImage> listLogs() {
    return Stream.concat(Stream.of(deltas), bases.values().stream().map(base -> base.log)).toList();
  }

  /**
   * Returns the cuts for which the disk has, of every source of its group, a base and all deltas
   * after it.
   */
  @SuppressWarnings("ReferenceEquality") // A topology is replaced whenever it changes.
  IntervalSet getStoredCuts() {
    Topology topology = expected.getTopology();
    if (storedCuts == null || topology != storedCutsTopology) {
      storedCutsTopology = topology;
      storedCuts = computeCuts(Map.of());
    }
    return storedCuts;
  }

  /** Returns the cuts that the disk would have if it also had the deltas {@code addedEpochs}. */
  IntervalSet computeCuts(Map<SequenceId, IntervalSet> addedEpochs) {
    IntervalSet cuts =
        IntervalSet.ofRange(1, expected.getTopology().sources().isEmpty() ? 0 : Topology.MAX_EPOCH);
    for (ExpectedBackup.Share share : expected.listShares(group)) {
      IntervalSet deltaEpochs =
          deltas
              .getCompleteEpochs(share.sequence())
              .unite(addedEpochs.getOrDefault(share.sequence(), IntervalSet.EMPTY));
      cuts =
          cuts.subtract(
              share.epochs().subtract(findReproducibleEpochs(share.sequence(), deltaEpochs)));
    }
    return cuts;
  }

  LogImage getDeltaLog() {
    return deltas;
  }

  /**
   * Returns the stored cuts that the node knows as saved, and of which it repairs no delta. Frames
   * and the watermark can arrive before their topology.
   */
  IntervalSet findRepairedCuts() {
    if (state.watermark().topologyVersion().isNewerThan(topologyVersion)) {
      return IntervalSet.EMPTY;
    }
    return getStoredCuts()
        .intersect(state.watermark().savedEpochs())
        .subtract(
            deltas
                .findUnindexedEpochs(expected.listShares(group))
                .subtract(IntervalSet.ofRange(1, expected.getRetention().floorEpoch())));
  }

  /** Records a flipped bit at {@code offset} of {@code file}. */
  void recordDamage(Path file, long offset) {
    listLogs().forEach(log -> log.recordDamage(file, offset));
  }

  /**
   * Reads and verifies what was synced since the last call. Returns the cuts that are no longer
   * stored only because the node has deleted a damaged frame.
   */
  IntervalSet scanDisk() throws IOException {
    if (scannedSyncCount == disk.getSyncCount()) {
      return IntervalSet.EMPTY;
    }
    scannedSyncCount = disk.getSyncCount();
    List<String> baseNames = durableView.listNames(basesDirectory);
    boolean lostDeltas = deltas.scanLog(disk);
    if (bases.keySet().retainAll(baseNames) || lostDeltas) {
      storedCuts = null;
    }
    for (String name : baseNames) {
      bases.computeIfAbsent(name, BaseImage::new).log.scanLog(disk);
    }
    if (!deltas.hasTrimmedDamagedFrame()) {
      return IntervalSet.EMPTY;
    }
    IntervalSet cutsWithDamagedFrame = getStoredCuts();
    deltas.removeDamagedFrame();
    storedCuts = null;
    return cutsWithDamagedFrame.subtract(getStoredCuts());
  }

  @Override
  public void acceptEntry(StoreEntry entry) throws IOException {
    switch (entry) {
      case StateEntry(NodeState stored) -> state = stored;
      case TopologyEntry(Topology topology) -> {
        // A damaged log can end with an older topology than its checkpoint has.
        if (topology.getVersion().isNewerThan(topologyVersion)) {
          topologyVersion = topology.getVersion();
        }
        expected.acceptTopology(topology);
      }
      case DecisionsEntry(Retention retention) -> expected.acceptRetention(retention);
      case FrameEntry(Frame frame) when frame.set().kind() == FrameSetId.Kind.MANIFEST ->
          Optional.ofNullable(DeltaManifest.decode(frame).markerEntry().nextEpoch())
              .ifPresent(
                  record ->
                      expected.epochRecords.checkRecord(frame.sequence().timeline(), record, this));
      default -> {}
    }
  }

  @Override
  public void acceptDelta(SequenceId sequence, StoredDelta delta) throws IOException {
    storedCuts = null;
    expected.checkDelta(sequence, delta);
  }

  @Override
  public String toString() {
    return "{watermark %d, cuts %s, deltas %s, bases %s}"
        .formatted(state.watermark().epoch(), getStoredCuts(), deltas, bases.keySet());
  }

  private IntervalSet findReproducibleEpochs(SequenceId sequence, IntervalSet deltaEpochs) {
    Set<Long> startEpochs = new TreeSet<>();
    if (expected.startsEmpty(sequence)) {
      startEpochs.add(sequence.generation() - 1);
    }
    bases.values().stream()
        .filter(base -> base.id.getDeltas().equals(sequence) && base.isComplete())
        .map(base -> base.id)
        .sorted(Comparator.comparingLong(SequenceId::baseEpoch))
        .forEachOrdered(
            layer -> {
              if (!layer.isIncremental() || startEpochs.contains(layer.firstEpoch() - 1)) {
                startEpochs.add(layer.baseEpoch());
              }
            });
    return startEpochs.stream()
        .map(start -> IntervalSet.ofRange(start, deltaEpochs.findFirstAbsent(start + 1) - 1))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  private final class BaseImage implements LogImage.Listener {
    final SequenceId id;
    final LogImage log;
    private final NavigableMap<Long, StoredDelta> parts = new TreeMap<>();

    BaseImage(String name) {
      id = SequenceId.parse(name);
      log = new LogImage(durableView, basesDirectory.resolve(name).resolve("log"), this);
    }

    boolean isComplete() {
      return !parts.isEmpty()
          && parts.lastEntry().getValue().manifest().baseEnd() != null
          && log.getCompleteEpochs(id).findFirstAbsent(1) > parts.lastKey();
    }

    @Override
    public void acceptEntry(StoreEntry entry) {}

    @Override
    public void acceptDelta(SequenceId sequence, StoredDelta part) throws IOException {
      storedCuts = null;
      parts.put(part.manifest().getEpoch(), part);
      if (isComplete()) {
        expected.checkBase(id, List.copyOf(parts.values()));
      }
    }
  }
}
